package judge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"keyroute.example/keyroute/lab/witness/record"
)

func object(n uint64) record.Object {
	return record.Object{Content: n, Size: 100, ETag: fmt.Sprint("e", n)}
}

func op(kind record.Kind, from, to int, status int) record.Op {
	return record.Op{Kind: kind, Gateway: "g", Key: "b/k", Start: time.Duration(from) * time.Second, End: time.Duration(to) * time.Second, Status: status}
}

func put(n uint64, from, to int) record.Op {
	return with(op(record.Put, from, to, 200), func(o *record.Op) { o.Sent, o.Got.ETag = object(n), object(n).ETag })
}

// get of version 0 finds nothing.
func get(n uint64, from, to int) record.Op {
	if n == 0 {
		return with(op(record.Get, from, to, 404), func(o *record.Op) { o.Code = "NoSuchKey" })
	}
	return with(op(record.Get, from, to, 200), func(o *record.Op) { o.Got = object(n) })
}

func del(from, to int) record.Op { return op(record.Delete, from, to, 204) }

func list(from, to int, entries ...record.Entry) record.Op {
	return with(op(record.List, from, to, 200), func(o *record.Op) { o.Key, o.Length, o.Entries = "b/", 10, entries })
}

func copied(n uint64, from, to int) record.Op {
	return with(op(record.Copy, from, to, 200), func(o *record.Op) { o.Key, o.Source, o.Got.ETag = "b/c", "b/k", object(n).ETag })
}

func with(o record.Op, change func(*record.Op)) record.Op {
	change(&o)
	return o
}

func failed(o record.Op) record.Op {
	return with(o, func(o *record.Op) { o.Status, o.Got = 503, record.Object{} })
}

func shed(o record.Op) record.Op { return with(failed(o), func(o *record.Op) { o.Code = "SlowDown" }) }

func ofCopy(o record.Op) record.Op { return with(o, func(o *record.Op) { o.Key = "b/c" }) }

func kinds(violations []Violation) (all string) {
	for _, v := range violations {
		all += v.Kind
	}
	return all
}

func TestPlantedViolations(t *testing.T) {
	type ops = []record.Op
	entry := func(key string, n uint64) record.Entry { return record.Entry{Key: key, Object: object(n)} }
	expect := func(o record.Op, e record.Expect) record.Op {
		return with(o, func(o *record.Op) { o.Expect, o.Within = e, 15*time.Second })
	}
	for _, c := range []struct {
		name, want string
		ops        ops
	}{
		{"overlapping writes in either order", "", ops{put(1, 0, 5), put(2, 1, 4), get(1, 6, 7)}},
		{"a failed write takes effect late", "", ops{put(2, 0, 1), failed(put(1, 2, 3)), get(2, 4, 5), get(1, 6, 7)}},
		{"a failed write replaces one beside it", "", ops{failed(put(1, 0, 3)), put(2, 1, 2), get(2, 4, 5), get(1, 6, 7)}},
		{"a shed write has no effect", "", ops{put(1, 0, 1), shed(put(2, 2, 3)), get(1, 4, 5)}},
		{"a failed deletion takes effect late", "", ops{put(1, 0, 1), failed(del(2, 3)), get(1, 4, 5), get(0, 6, 7)}},
		{"a failed copy takes effect", "", ops{put(1, 0, 1), failed(copied(1, 2, 3)), ofCopy(get(1, 4, 5))}},
		{"a copy of an upload has its MD5", "", ops{with(put(1, 0, 1), func(o *record.Op) { o.MD5 = "e8" }), copied(8, 2, 3)}},
		{"a full page ends before a key", "", ops{put(1, 0, 1), ofCopy(put(2, 0, 1)), with(list(2, 3, entry("b/c", 2)), func(o *record.Op) { o.Truncated = true })}},

		{"an old version", Stale, ops{put(1, 0, 1), put(2, 2, 3), get(1, 4, 5)}},
		{"a new version and then an old", Stale, ops{put(1, 0, 1), put(2, 2, 20), get(2, 3, 4), get(1, 5, 6)}},
		{"a failed write comes and goes", Stale, ops{put(1, 0, 1), failed(put(2, 2, 3)), get(2, 4, 5), get(1, 6, 7)}},
		{"two winners", Stale, ops{put(1, 0, 2), put(2, 0, 2), get(1, 3, 4), get(2, 5, 6)}},
		{"a deleted object returns", Stale, ops{put(1, 0, 1), del(2, 3), get(1, 4, 5)}},
		{"an old version is listed", Stale, ops{put(1, 0, 1), put(2, 2, 3), list(4, 5, entry("b/k", 1))}},
		{"an old version is copied", Stale, ops{put(1, 0, 1), put(2, 2, 3), copied(1, 4, 5)}},
		{"a failed write replaces a later one", FailedWon, ops{failed(put(1, 0, 1)), put(2, 2, 3), get(1, 4, 5)}},
		{"a failed write undoes a later deletion", FailedWon, ops{failed(put(1, 0, 1)), del(2, 3), get(1, 4, 5)}},
		{"a failed deletion removes a later write", Lost, ops{failed(del(0, 1)), put(1, 2, 3), get(0, 4, 5)}},
		{"a listing starts too early", WrongListing, ops{put(1, 0, 1), with(list(2, 3, entry("b/k", 1)), func(o *record.Op) { o.After = "b/k" })}},
		{"a sick disk fails a request", NotServed, ops{expect(failed(get(1, 0, 1)), record.Spared)}},
		{"a write is lost", Lost, ops{put(1, 0, 1), get(0, 2, 3)}},
		{"a write after a deletion is lost", Lost, ops{del(0, 1), put(1, 2, 3), get(0, 4, 5)}},
		{"a write is not listed", Lost, ops{put(1, 0, 1), list(2, 3)}},
		{"a copy is lost", Lost, ops{put(1, 0, 1), copied(1, 2, 3), ofCopy(get(0, 4, 5))}},
		{"a key blinks", Lost, ops{put(1, 0, 1), failed(del(2, 3)), get(0, 4, 5), get(1, 6, 7)}},
		{"one failed deletion removes two writes", Lost, ops{failed(del(0, 7)), put(1, 2, 3), get(0, 4, 5), put(2, 6, 7), get(0, 8, 9)}},
		{"bytes that nobody sent", WrongBytes, ops{put(1, 0, 1), get(9, 2, 3)}},
		{"another key's bytes", WrongBytes, ops{put(1, 0, 1), ofCopy(get(1, 2, 3))}},
		{"bytes from the future", WrongBytes, ops{get(1, 0, 1), put(1, 2, 3)}},
		{"a copy has another MD5", WrongBytes, ops{with(put(1, 0, 1), func(o *record.Op) { o.MD5 = "e8" }), copied(9, 2, 3)}},
		{"a wrong size", WrongBytes, ops{put(1, 0, 1), with(get(1, 2, 3), func(o *record.Op) { o.Got.Size-- })}},
		{"another version's metadata", WrongBytes, ops{put(1, 0, 1), with(get(1, 2, 3), func(o *record.Op) { o.Got.Content++ })}},
		{"a wrong body", WrongBytes, ops{put(1, 0, 1), with(get(1, 2, 3), func(o *record.Op) { o.Wrong = "differs" })}},
		{"a listing out of order", WrongListing, ops{put(1, 0, 1), ofCopy(put(2, 0, 1)), list(2, 3, entry("b/k", 1), entry("b/c", 2))}},
		{"a 500", WrongError, ops{op(record.Get, 0, 1, 500)}},
		{"a 507 with room on every disk", WrongError, ops{op(record.Put, 0, 1, 507)}},
		{"a bucket vanishes", WrongError, ops{with(get(0, 0, 1), func(o *record.Op) { o.Code = "NoSuchBucket" })}},
		{"a sound gateway hangs up", WrongError, ops{op(record.Get, 0, 1, 0)}},
		{"no answer", Hung, ops{with(op(record.Get, 0, 90, 503), func(o *record.Op) { o.Silence = o.End })}},
		{"an unsafe write is accepted", NotRefused, ops{expect(put(1, 0, 1), record.Refused)}},
		{"a slow refusal", NotRefused, ops{expect(failed(get(1, 0, 20)), record.Refused)}},
		{"a shed write takes effect", NotShed, ops{shed(put(1, 0, 1)), get(1, 2, 3)}},
		{"a needless refusal", NotServed, ops{expect(failed(get(1, 0, 1)), record.Served)}},
	} {
		violations, _ := Check(record.Record{Ops: c.ops})
		if got := kinds(violations); got != c.want {
			t.Errorf("%s: found %q, want %q", c.name, got, c.want)
		}
	}
}

// TestAgainstPorcupine compares the judge with an exhaustive search on random histories. It must never accuse
// wrongly. Without deletions it must miss nothing, and with them very little.
func TestAgainstPorcupine(t *testing.T) {
	type state struct {
		content uint64
		began   time.Duration // the latest start of an acknowledged write
	}
	model := porcupine.Model{
		Init: func() any { return state{} },
		Step: func(before, in, _ any) (bool, any) {
			switch s, o := before.(state), in.(record.Op); {
			case !o.Kind.Writes():
				return s.content == o.Got.Content, s
			case o.Accepted():
				return true, state{o.Sent.Content, max(s.began, o.Start)}
			case s.began > o.End:
				return true, s
			default:
				return true, state{o.Sent.Content, s.began}
			}
		},
	}
	wrong, missed := 0, 0
	for seed := range uint64(20_000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var ops []record.Op
		var history []porcupine.Operation
		times, last := rng.Perm(40), uint64(0)
		starts := slices.Sorted(slices.Values(times[:9]))
		for _, at := range starts {
			from, to := 2*at, 2*(at+rng.IntN(12))+1
			o := get(last-min(last, rng.Uint64N(5)/4), from, to)
			switch draw := rng.IntN(10); {
			case draw < 3:
				last++
				o = put(last, from, to)
			case draw < 5 && seed%2 == 1:
				o = del(from, to)
			case draw == 5 && seed%2 == 1:
				o = get(0, from, to)
			}
			if o.Kind.Writes() && rng.IntN(4) == 0 {
				o, to = failed(o), 1000
			}
			ops, history = append(ops, o), append(history, porcupine.Operation{Input: o, Call: int64(from), Return: int64(to)})
		}
		violations, _ := Check(record.Record{Ops: ops})
		switch right := porcupine.CheckOperations(model, history); {
		case right && len(violations) > 0:
			t.Fatalf("seed %d: a right history was accused: %+v", seed, violations)
		case !right && len(violations) == 0 && seed%2 == 0:
			t.Fatalf("seed %d: missed a violation in %+v", seed, ops)
		case !right && len(violations) == 0:
			missed++
		case !right:
			wrong++
		}
	}
	t.Logf("caught %d wrong histories, and missed %d", wrong, missed)
	if wrong < 2000 || missed > wrong/100 {
		t.Fail()
	}
}
