//go:build linux

package main

import (
	"cmp"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
)

// inTurn gives the requests one key, and times that follow each other.
func inTurn(requests ...Op) (ops []*Op) {
	for i, o := range requests {
		o.Bucket, o.Key = cmp.Or(o.Bucket, "b"), "k"
		o.Start, o.End = float64(2*i), float64(2*i+1)
		o.Status = cmp.Or(o.Status, 200)
		ops = append(ops, &o)
	}
	return ops
}

func judgeAll(t *testing.T, plants []planted) {
	for _, p := range plants {
		t.Run(p.what, func(t *testing.T) {
			v := newVerdict()
			judge(v, p.ops)
			demandNamed(t, v, p.promise)
		})
	}
}

func TestPlantedFaultsOfVersionsAndLocksAreNamed(t *testing.T) {
	a := Op{Kind: "V-PUT", Version: "a", Write: 2, Content: 2}
	b := Op{Kind: "V-PUT", Version: "b", Write: 3, Content: 3}
	failed := Op{Kind: "V-PUT", Write: 2, Content: 2, Status: 503}
	mark := Op{Kind: "V-MARK", Version: "m"}
	remove := Op{Kind: "V-DELETE", Version: "a"}
	force := Op{Kind: "V-DELETE", Version: "a", Bypass: true}
	refused := Op{Kind: "V-DELETE", Version: "a", Status: 403}
	current := Op{Kind: "V-CURRENT", Write: 2, Content: 2}
	there := Op{Kind: "V-GET", Version: "a", Write: 2, Content: 2}
	gone := Op{Kind: "V-GET", Version: "a", Status: 404}
	lock := func(mode string, until float64) Op { return Op{Kind: "V-LOCK", Version: "a", Lock: mode, Until: until} }
	absent := Op{Kind: "V-CURRENT", Status: 404}
	tag := func(n int64) Op { return Op{Kind: "V-TAG", Version: "a", Write: n} }
	tags := func(n int64) Op { return Op{Kind: "V-TAGS", Version: "a", Write: n} }
	dated := func(until float64) Op {
		return Op{Kind: "V-PUT", Write: 2, Content: 2, Lock: compliance, Until: until, Status: 400, Code: "InvalidArgument",
			Message: "the retain until date must be in the future"}
	}
	list := func(entries ...Listed) Op { return Op{Kind: "V-LIST", Versions: entries} }
	judgeAll(t, []planted{
		{"nothing", "", inTurn(a, b, mark, there, list(Listed{"m", 0}, Listed{"b", 3}, Listed{"a", 2}), remove, gone)},
		{"a failed write that shows", "", inTurn(failed, current, list(Listed{"x", 2}))},
		{"a lock that has ended", "", inTurn(a, lock(compliance, 5), refused, remove, gone)},
		{"a bypass", "", inTurn(a, lock(governance, never), refused, force, gone)},
		{"a lost version", "P69", inTurn(a, b, gone)},
		{"a version that returns", "P69", inTurn(a, remove, there)},
		{"a stale current version", "P69", inTurn(a, b, current)},
		{"a marker that hides nothing", "P69", inTurn(a, mark, current)},
		{"a failed write on top of a later one", "P69", inTurn(failed, b, current)},
		{"an unlisted version", "P69", inTurn(a, b, list(Listed{"b", 3}))},
		{"an unlisted marker", "P69", inTurn(a, mark, list(Listed{"a", 2}))},
		{"one write with two versions", "P69", inTurn(failed, list(Listed{"x", 2}, Listed{"y", 2}))},
		{"the oldest first", "P69", inTurn(a, b, list(Listed{"a", 2}, Listed{"b", 3}))},
		{"a marker under an older version", "P69", inTurn(a, mark, list(Listed{"a", 2}, Listed{"m", 0}))},
		{"a failed write that shows after a delete by id", "P69", inTurn(failed, remove, absent, current)},
		{"a date that passes during the PUT", "", inTurn(dated(0.5), absent)},
		{"a date in the future that is refused", "P28", inTurn(dated(9))},
		{"a PUT that is refused for its date and stored", "P69", inTurn(dated(0.5), current)},
		{"tags that stay", "", inTurn(a, tag(7), b, tags(7))},
		{"tags that go back", "P69", inTurn(a, tag(7), tag(8), tags(7))},
		{"compliance that is bypassed", "P70", inTurn(a, lock(compliance, never), force)},
		{"compliance that is weakened", "P70", inTurn(a, lock(compliance, never), lock(governance, never))},
		{"a lock that ends early", "P70", inTurn(a, lock(compliance, 10), remove)},
		{"governance that needs no bypass", "P70", inTurn(a, lock(governance, never), remove)},
		{"a hold that does not hold", "P70", inTurn(a, lock(holdOn, 0), force)},
		{"a hold that does not end", "P70", inTurn(a, lock(holdOn, 0), lock(holdOff, 0), refused)},
		{"a refused delete that took effect", "P69", inTurn(a, lock(holdOn, 0), refused, gone)},
	})
}

func TestPlantedFaultsOfNullVersionsAreNamed(t *testing.T) {
	put := func(id string, write int64) Op {
		return Op{Kind: "V-PUT", Bucket: switchedPrefix, Version: id, Write: write, Content: write}
	}
	failed := put("", 3)
	failed.Status = 503
	null := func(write int64) Op { return Op{Kind: "V-GET", Version: nullVersion, Write: write, Content: write} }
	both := Op{Kind: "V-LIST", Versions: []Listed{{nullVersion, 3}, {nullVersion, 2}}}
	judgeAll(t, []planted{
		{"one replaces another", "", inTurn(put(nullVersion, 2), put("b", 4), put(nullVersion, 3), null(3))},
		{"a failed write replaces it", "", inTurn(put(nullVersion, 2), failed, null(3))},
		{"a version with an id replaces it", "P69", inTurn(put(nullVersion, 2), put("b", 3), null(3))},
		{"it outlasts its replacement", "P69", inTurn(put(nullVersion, 2), put(nullVersion, 3), both)},
	})
}

func TestALockThatOutlastsItsTimeInServiceIsNamed(t *testing.T) {
	siege := func(outage int) []*Op {
		ops := []*Op{{Kind: "V-PUT", Version: "a", Lock: compliance, Until: 8, Status: 200, Punctual: true}}
		for i := range 20 {
			at := float64(i + 1)
			o := &Op{Kind: "V-DELETE", Version: "a", Start: at, End: at + 0.1, Status: 403, Punctual: true}
			if i < outage {
				o.Status = 503
			}
			ops = append(ops, o)
		}
		return ops
	}
	judgeAll(t, []planted{
		{"an outage as long as the delay", "", siege(10)},
		{"a shorter one", "P70 a lock ends", siege(3)},
	})
}

func TestABatchThatWasRefusedHasNoEffect(t *testing.T) {
	put := Op{Kind: "PUT", Write: 2, Content: 2}
	absent := Op{Kind: "GET", Status: 404, Code: "NoSuchKey"}
	batch := func(status int) Op { return Op{Kind: "BATCH-DELETE", Status: status, Unsure: true} }
	judgeAll(t, []planted{
		{"503", "", inTurn(put, batch(503), absent)},
		{"403", "P2 ", inTurn(put, batch(403), absent)},
	})
}

func TestPlantedFaultsOfConditionsAreNamed(t *testing.T) {
	first := Op{Kind: "PUT", If: ifAbsent, Write: 2, Content: 2}
	second := Op{Kind: "PUT", If: ifAbsent, Write: 3, Content: 3}
	refused := Op{Kind: "PUT", If: ifAbsent, Write: 3, Content: 3, Status: 412}
	judgeAll(t, []planted{
		{"nothing", "", inTurn(first, refused)},
		{"a second winner", "P", inTurn(first, second)},
		{"a refusal with no reason", "P67", inTurn(refused)},
		{"a refused write that took effect", "P7", inTurn(first, refused, Op{Kind: "GET", Write: 3, Content: 3})},
	})
}

func TestACompleteThatTakesEffectTwiceIsNamed(t *testing.T) {
	cutOff := Op{Kind: "COMPLETE", Write: 2, Content: 2, Status: 503}
	complete := Op{Kind: "COMPLETE", Write: 2, Content: 2}
	put := Op{Kind: "PUT", Write: 3, Content: 3}
	sees := func(write int64) Op { return Op{Kind: "GET", Write: write, Content: write} }
	judgeAll(t, []planted{
		{"a repeat that only reports", "", inTurn(cutOff, sees(2), put, complete, sees(3))},
		{"a repeat of one that had no effect", "", inTurn(cutOff, put, complete, sees(2))},
		{"a repeat of one that was seen", "P19", inTurn(cutOff, sees(2), put, complete, sees(2))},
		{"a repeat of one that succeeded", "P19", inTurn(complete, put, complete, sees(2))},
	})
}

func TestPlantedFaultsOfUpgradesAreNamed(t *testing.T) {
	did := func(what, who string) Op { return Op{Kind: "FAULT", Code: what, Via: who} }
	judgeAll(t, []planted{
		{"nothing", "", inTurn(did(consents, "h1"), did(carried, ""), did(hasRelease, "h1"))},
		{"no consent", "P71", inTurn(did(consents, "h1"), did(carried, ""), did(hasRelease, "h0"))},
		{"no majority", "P71", inTurn(did(consents, "h1"), did(hasRelease, "h1"), did(carried, ""))},
	})
}

// Spreading, clones, rows and lenders are hidden from clients. Their faults can only show as such replies.
func TestPlantedWrongBytesAreNamed(t *testing.T) {
	const block = 1 << 20
	what, data := newContent(2 * block)
	_, other := newContent(2 * block)
	flipped := slices.Clone(data)
	flipped[len(data)-1] ^= 1
	for _, p := range []struct {
		what, promise string
		body          []byte
	}{
		{"nothing", "", data},
		{"a spread object's blocks in the wrong order", "P23", slices.Concat(data[block:], data[:block])},
		{"a lender's copy of another block", "P23", other},
		{"one bit that a row rebuilt wrongly", "P23", flipped},
	} {
		t.Run(p.what, func(t *testing.T) {
			gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("ETag", fmt.Sprintf("%x", md5.Sum(data)))
				w.Header().Set("Content-Length", fmt.Sprint(len(data)))
				w.Header().Set("X-Amz-Meta-Write", marker+"2")
				w.Write(p.body)
			}))
			defer gateway.Close()
			g := &Client{Node: &Node{s3: gateway.Listener.Addr().String()}, record: &Record{began: time.Now()}}
			v := newVerdict()
			judge(v, inTurn(Op{Kind: "PUT", Write: 2, Content: what.id}, *g.get("b", "k")))
			demandNamed(t, v, p.promise)
		})
	}
}
