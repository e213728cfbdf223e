//go:build linux

package main

// Planted records whose requests overlap as their times say.

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
)

func timed(kind string, from, to float64) *Op {
	return &Op{Kind: kind, Bucket: "b", Key: "k", Start: from, End: to, Status: 200, Attempts: 1}
}

func edited(o *Op, change func(*Op)) *Op {
	o = new(*o)
	change(o)
	return o
}

func put(n int64, from, to float64) *Op {
	return edited(timed("PUT", from, to), func(o *Op) { o.Write, o.Content, o.Size = n, n, 100 })
}

// get of write 0 finds nothing.
func get(n int64, from, to float64) *Op {
	if n == 0 {
		return says(404, "NoSuchKey", timed("GET", from, to))
	}
	return edited(timed("GET", from, to), func(o *Op) { o.Write, o.Content = n, n })
}

func del(from, to float64) *Op { return timed("DELETE", from, to) }

// listing shows one key with a content, or nothing.
func listing(from, to float64, key string, content int64) *Op {
	page := &Page{Objects: map[string]int64{}}
	if content != 0 {
		page.Objects[key] = content
	}
	return edited(timed("LIST", from, to), func(o *Op) { o.Key, o.Page = "", page })
}

// copied copies the key "k" to "c".
func copied(n int64, from, to float64) *Op {
	return edited(ofCopy(timed("COPY", from, to)), func(o *Op) { o.FromBucket, o.FromKey, o.Write, o.Content = "b", "k", n, n })
}

func ofCopy(o *Op) *Op { return edited(o, func(o *Op) { o.Key = "c" }) }

func says(status int, code string, o *Op) *Op {
	return edited(o, func(o *Op) {
		o.Status, o.Code = status, code
		if o.Kind == "COPY" {
			o.Content = anyContent
		} else if isRead(o) {
			o.Write, o.Content = 0, 0
		}
	})
}

func failed(o *Op) *Op { return says(503, "ServiceUnavailable", o) }

func shed(o *Op) *Op { return says(503, "SlowDown", o) }

func TestPlantedOrdersAreNamed(t *testing.T) {
	type ops = []*Op
	const stale, lost, wrong = "P19", "P2 P24", "P23"
	judgeAll(t, []planted{
		{"overlapping writes in either order", "", ops{put(1, 0, 5), put(2, 1, 4), get(1, 6, 7)}},
		{"a failed write takes effect late", "", ops{put(2, 0, 1), failed(put(1, 2, 3)), get(2, 4, 5), get(1, 6, 7)}},
		{"a failed write replaces one beside it", "", ops{failed(put(1, 0, 3)), put(2, 1, 2), get(2, 4, 5), get(1, 6, 7)}},
		{"a shed write has no effect", "", ops{put(1, 0, 1), shed(put(2, 2, 3)), get(1, 4, 5)}},
		{"a failed deletion takes effect late", "", ops{put(1, 0, 1), failed(del(2, 3)), get(1, 4, 5), get(0, 6, 7)}},
		{"a failed copy takes effect", "", ops{put(1, 0, 1), failed(copied(1, 2, 3)), ofCopy(get(1, 4, 5))}},
		{
			"a full page ends before a key",
			"",
			ops{put(1, 0, 1), ofCopy(put(2, 0, 1)), edited(listing(2, 3, "c", 2), func(o *Op) { o.Page.Last = "c" })},
		},

		{"an old version", stale, ops{put(1, 0, 1), put(2, 2, 3), get(1, 4, 5)}},
		{"a new version and then an old", stale, ops{put(1, 0, 1), put(2, 2, 20), get(2, 3, 4), get(1, 5, 6)}},
		{"a failed write comes and goes", stale, ops{put(1, 0, 1), failed(put(2, 2, 3)), get(2, 4, 5), get(1, 6, 7)}},
		{"two winners", stale, ops{put(1, 0, 2), put(2, 0, 2), get(1, 3, 4), get(2, 5, 6)}},
		{"a deleted object returns", stale, ops{put(1, 0, 1), del(2, 3), get(1, 4, 5)}},
		{"an old version is listed", "P20", ops{put(1, 0, 1), put(2, 2, 3), listing(4, 5, "k", 1)}},
		{"an old version is copied", stale, ops{put(1, 0, 1), put(2, 2, 3), copied(1, 4, 5)}},
		{"a failed write replaces a later one", "P6", ops{failed(put(1, 0, 1)), put(2, 2, 3), get(1, 4, 5)}},
		{"a failed write undoes a later deletion", "P6", ops{failed(put(1, 0, 1)), del(2, 3), get(1, 4, 5)}},
		{"a failed deletion removes a later write", lost, ops{failed(del(0, 1)), put(1, 2, 3), get(0, 4, 5)}},
		{
			"a listing starts too early",
			"P20",
			ops{put(1, 0, 1), edited(listing(2, 3, "k", 1), func(o *Op) { o.Page.After = "k" })},
		},
		{"a write is lost", lost, ops{put(1, 0, 1), get(0, 2, 3)}},
		{"a write after a deletion is lost", lost, ops{del(0, 1), put(1, 2, 3), get(0, 4, 5)}},
		{"a write is not listed", "P20", ops{put(1, 0, 1), listing(2, 3, "k", 0)}},
		{"a copy is lost", lost, ops{put(1, 0, 1), copied(1, 2, 3), ofCopy(get(0, 4, 5))}},
		{"a key blinks", "P2", ops{put(1, 0, 1), failed(del(2, 3)), get(0, 4, 5), get(1, 6, 7)}},
		{
			"one failed deletion removes two writes",
			"P22",
			ops{failed(del(0, 7)), put(1, 2, 3), get(0, 4, 5), put(2, 6, 7), get(0, 8, 9)},
		},
		{"bytes that nobody sent", wrong, ops{put(1, 0, 1), get(9, 2, 3)}},
		{"another key's bytes", wrong, ops{put(1, 0, 1), ofCopy(get(1, 2, 3))}},
		{"bytes from the future", wrong, ops{get(1, 0, 1), put(1, 2, 3)}},
		{"a copy has another MD5", stale, ops{put(1, 0, 1), copied(9, 2, 3)}},
		{"a failed copy has what its source never had", wrong, ops{put(1, 0, 1), failed(copied(9, 2, 3)), ofCopy(get(9, 4, 5))}},
		{"another version's metadata", wrong, ops{put(1, 0, 1), edited(get(1, 2, 3), func(o *Op) { o.Write++ })}},
		{"a wrong body", wrong, ops{put(1, 0, 1), edited(get(1, 2, 3), func(o *Op) { o.Wrong = "differs" })}},
		{"a bucket vanishes", "P24", ops{says(404, "NoSuchBucket", get(0, 0, 1))}},
		{"a shed write takes effect", "P7", ops{shed(put(1, 0, 1)), get(1, 2, 3)}},
	})
}

func TestAnAnswerThatIsNotPlainIsNamed(t *testing.T) {
	strict := func(o *Op) []*Op { return []*Op{{Kind: "FAULT", Code: strictRecord}, put(1, -2, -1), o} }
	hungUp := says(0, "Broken", get(1, 0, 1))
	judgeAll(t, []planted{
		{"a gateway that was killed hangs up", "", strict(edited(hungUp, func(o *Op) { o.Struck = true }))},
		{"a frozen one answers late", "", strict(edited(get(1, 0, 90), func(o *Op) { o.Slow = true }))},
		{"a sound gateway hangs up", "P28 a sound", strict(hungUp)},
		{"a 500", "P28", strict(says(500, "", get(1, 0, 1)))},
		{"a 404 for a plain PUT", "P28 a request", strict(says(404, "NoSuchKey", put(2, 0, 1)))},
		{"a 409 for a plain PUT", "P28 a request", strict(says(409, "ConditionalRequestConflict", put(2, 0, 1)))},
		{"no answer", "P26", strict(failed(get(1, 0, 90)))},
		{"an answer after a minute", "P26 a gateway", strict(get(1, 0, 90))},
	})
}

func TestA507NeedsFullDisks(t *testing.T) {
	spell := []*Op{{Kind: "FAULT", Code: disksFull, Start: 5, End: 5}, {Kind: "FAULT", Code: disksFree, Start: 9, End: 9}}
	for at, promise := range map[float64]string{0: "P42", 6: "", 10: "P42"} {
		v := newVerdict()
		judgeRoom(v, append(spell, says(507, "InsufficientStorage", put(1, at, at+1))))
		demandNamed(t, v, promise)
	}
}

func TestWhatASceneDemandsOfOneRequestIsNamed(t *testing.T) {
	for o, promise := range map[*Op]string{failed(get(1, 0, 1)): "", put(1, 0, 1): "P5", failed(get(1, 0, 20)): "P5"} {
		c := emptyCoop()
		c.demandRefusal("P5 it is refused", 15, o)
		demandNamed(t, c.Verdict, promise)
	}
	for o, promise := range map[*Op]string{get(1, -2, -1): "", shed(get(1, -2, -1)): "", failed(get(1, -2, -1)): "P33"} {
		c := emptyCoop()
		c.lab = "small"
		c.add(o)
		c.demandNoRefusal("P33", -9)
		demandNamed(t, c.Verdict, promise)
	}
}

func TestPlantedBucketRacesAreNamed(t *testing.T) {
	type ops = []*Op
	mb := func(from, to float64) *Op { return timed("MAKE-BUCKET", from, to) }
	rb := func(from, to float64) *Op { return timed("DELETE-BUCKET", from, to) }
	head := func(from, to float64) *Op { return timed("HEAD-BUCKET", from, to) }
	gone := func(o *Op) *Op { return says(404, "NoSuchBucket", o) }
	full := func(o *Op) *Op { return says(409, "BucketNotEmpty", o) }
	exists := func(o *Op) *Op { return says(409, "BucketAlreadyOwnedByYou", o) }
	plants := []planted{
		{"the write wins", "", ops{put(1, 2, 5), full(rb(3, 4)), get(1, 6, 7), listing(6, 7, raceKey(0), 1)}},
		{"the removal wins", "", ops{gone(put(1, 2, 5)), rb(3, 4), gone(get(1, 6, 7)), mb(8, 9), get(0, 10, 11)}},
		{"a failed removal takes effect late", "", ops{failed(rb(2, 3)), head(4, 5), gone(head(6, 7))}},
		{"a failed write takes effect late", "", ops{failed(put(1, 2, 3)), get(0, 4, 5), full(rb(6, 7))}},
		{"a creation finds the bucket", "", ops{exists(mb(2, 3))}},

		{"both win", "P9", ops{put(1, 2, 5), rb(3, 4)}},
		{"a write is lost in a bucket that stays", "P9", ops{put(1, 2, 5), failed(rb(3, 4)), get(0, 6, 7)}},
		{"a full bucket is missing", "P9", ops{put(1, 2, 5), failed(rb(3, 4)), gone(head(6, 7))}},
		{"a removed bucket serves", "P9", ops{failed(put(1, 2, 5)), rb(3, 4), get(1, 6, 7)}},
		{"a refused write is in the next bucket", "P9", ops{gone(put(1, 2, 5)), rb(3, 4), mb(6, 7), get(1, 8, 9)}},
		{"a failed write is in the next bucket", "P9", ops{failed(put(1, 2, 3)), rb(4, 5), mb(6, 7), get(1, 8, 9)}},
		{"a failed removal undoes a later creation", "P9", ops{failed(rb(2, 3)), mb(4, 5), gone(head(6, 7))}},
		{"the same after another removal", "P9", ops{failed(rb(2, 3)), rb(4, 5), mb(6, 7), gone(head(8, 9))}},
		{"an empty bucket is called full", "P9", ops{full(rb(2, 3))}},
		{"a write is not listed", "P9", ops{put(1, 2, 3), listing(4, 5, "", 0)}},
		{"a bucket is not listed", "P9", ops{timed("FIND-BUCKET", 2, 3)}},
	}
	for i := range plants {
		plants[i].ops = append(plants[i].ops, mb(0, 1))
		for _, o := range plants[i].ops {
			o.Bucket, o.Key = racePrefix, raceKey(0)
		}
	}
	judgeAll(t, plants)
}

func TestPlantedContestsAreNamed(t *testing.T) {
	type ops = []*Op
	swap := func(from, to float64, old, n int64, status int) *Op {
		return edited(put(n, from, to), func(o *Op) { o.If, o.Status = old, status })
	}
	const a, b, c, d, x = 2, 3, 4, 5, 9
	first := swap(0, 1, ifAbsent, a, 200)
	judgeAll(t, []planted{
		{"one of two wins", "", ops{first, swap(2, 5, a, b, 200), swap(3, 4, a, c, 412)}},
		{"both win", "P67 two", ops{first, swap(2, 5, a, b, 200), swap(3, 4, a, c, 200)}},
		{"both lose", "P", ops{first, swap(2, 5, a, b, 412), swap(3, 4, a, c, 412)}},
		{"one loses to one that fails", "", ops{first, swap(2, 5, a, b, 503), swap(3, 4, a, c, 412)}},
		{"one that failed wins too", "P67 two", ops{first, swap(2, 5, a, b, 200), swap(3, 4, a, c, 503), get(c, 6, 7)}},
		{"a refused one is seen", "P", ops{first, swap(2, 3, x, b, 412), get(b, 4, 5)}},
		{"a failed one is seen, though its condition never held", "P67", ops{put(a, 0, 1), swap(2, 3, x, b, 503), get(b, 4, 5)}},
		{"two create", "P", ops{first, swap(0, 1, ifAbsent, b, 200)}},
		{"a second creator is refused", "", ops{first, swap(0, 1, ifAbsent, b, 412)}},
		{"the only creator is refused", "P", ops{swap(0, 1, ifAbsent, b, 412)}},
		{"a plain write came first", "P", ops{first, put(b, 2, 3), swap(4, 5, a, c, 200)}},
		{"a plain write comes last", "", ops{first, put(b, 3, 4), swap(2, 5, a, c, 200), get(b, 6, 7)}},
		{"a plain write comes between", "P", ops{first, put(b, 3, 4), swap(2, 5, a, c, 200), get(c, 6, 7)}},
		{"a 409 was replaced at once", "", ops{first, swap(2, 7, a, b, 409), get(b, 3, 4), put(c, 5, 6), get(c, 8, 9)}},
		{"a 409 stays current", "P", ops{first, swap(2, 7, a, b, 409), failed(put(c, 5, 6)), get(b, 3, 4), get(b, 8, 9)}},
		{"a 409 lands later", "P", ops{first, swap(2, 5, a, b, 409), failed(put(c, 3, 4)), get(a, 6, 7), get(b, 8, 9)}},
		{"a 409 is built on later", "P", ops{first, swap(2, 5, a, b, 409), failed(put(c, 3, 4)), swap(6, 7, b, d, 200)}},
		{"a 409 has no rival", "P", ops{first, swap(2, 3, a, b, 409), put(c, 4, 5)}},
		{"a 409 has an undecided rival", "", ops{first, failed(put(c, 2, 3)), swap(4, 5, a, b, 409)}},
	})
}

// randomHistory has nine requests of one key. Only odd seeds have deletions.
func randomHistory(seed uint64) (ops []*Op, history []porcupine.Operation) {
	random := rand.New(rand.NewPCG(seed, 0))
	last := int64(0)
	for _, at := range slices.Sorted(slices.Values(random.Perm(40)[:9])) {
		from, to := float64(2*at), float64(2*(at+random.IntN(12))+1)
		o := get(last-min(last, random.Int64N(5)/4), from, to)
		switch draw := random.IntN(10); {
		case draw < 3:
			last++
			o = put(last, from, to)
		case draw < 5 && seed%2 == 1:
			o = del(from, to)
		case draw == 5 && seed%2 == 1:
			o = get(0, from, to)
		}
		if isWrite(o) && random.IntN(4) == 0 {
			o, to = failed(o), 1000
		}
		ops, history = append(ops, o), append(history, porcupine.Operation{Input: o, Call: int64(from), Return: int64(to)})
	}
	return ops, history
}

// The judge is compared with a model that was written apart from it. It must never accuse wrongly, and miss nothing.
// Its quick check is all that a busy key gets. That must miss nothing without deletions, and with them very little.
func TestTheJudgeAgreesWithAnExhaustiveSearch(t *testing.T) {
	type state struct {
		content int64
		began   float64 // the latest start of an acknowledged write
	}
	model := porcupine.Model{
		Init: func() any { return state{} },
		Step: func(before, in, _ any) (bool, any) {
			switch s, o := before.(state), in.(*Op); {
			case !isWrite(o):
				return s.content == o.Content, s
			case o.ok():
				return true, state{o.Content, max(s.began, o.Start)}
			case s.began > o.End:
				return true, s
			default:
				return true, state{o.Content, s.began}
			}
		},
	}
	wrong, missedQuickly := 0, 0
	for seed := range uint64(20_000) {
		ops, history := randomHistory(seed)
		v := newVerdict()
		judge(v, ops)
		right := porcupine.CheckOperations(model, history)
		if right != (len(v.broken) == 0) {
			t.Fatalf("seed %d: the history is right: %v, but the judge found %q in %v", seed, right, v.broken, ops)
		}
		if right {
			continue
		}
		wrong++
		if judgeKey(newVerdict(), "", histories(v, "b", ops)["k"]) {
			if missedQuickly++; seed%2 == 0 {
				t.Fatalf("seed %d: the quick check missed a violation in %v", seed, ops)
			}
		}
	}
	t.Logf("the quick check missed %d of %d wrong histories", missedQuickly, wrong)
	if wrong < 2000 || missedQuickly > wrong/100 {
		t.Fail()
	}
}
