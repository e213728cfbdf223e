//go:build linux

package main

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
)

func attempt(n int, o Op) Op {
	o.Invocation, o.Attempts = 99, n
	return o
}

func answered(status int, code string, o Op) Op {
	o.Status, o.Code = status, code
	if addsVersion(&o) {
		o.Version = ""
	}
	return o
}

func provided(condition int64, o Op) Op {
	o.If, o.Attempts = condition, max(1, o.Attempts)
	return o
}

// overlapping is inTurn, but the request at a place lasts until the next has ended.
func overlapping(place int, requests ...Op) []*Op {
	ops := inTurn(requests...)
	ops[place].End = ops[place+1].End
	return ops
}

func nullPut(write, content int64) Op {
	return Op{Kind: "V-PUT", Bucket: switchedPrefix, Version: nullVersion, Write: write, Content: content}
}

func current(write, content int64) Op { return Op{Kind: "V-CURRENT", Write: write, Content: content} }

var (
	noneCurrent = Op{Kind: "V-CURRENT", Status: 404, Code: "NoSuchKey"}
	deleteNull  = Op{Kind: "V-DELETE", Bucket: switchedPrefix, Version: nullVersion}
)

// Each kind of write meets each refusal. The judge must name it whether or not it saw the first answer.
func TestARefusedRepeatOfAWriteThatWasMadeIsNamed(t *testing.T) {
	old := Op{Kind: "V-PUT", Version: "a", Write: 2, Content: 2}
	put := Op{Kind: "V-PUT", Version: "b", Write: 3, Content: 3}
	by := func(how string, o Op) Op {
		o.How = how
		return o
	}
	copied := by(byCopy, put)
	copied.FromKey = "source"
	remove := Op{Kind: "V-DELETE", Version: "a", If: 2}
	for kind, w := range map[string]struct{ write, effect Op }{
		"put":      {put, current(3, 3)},
		"copy":     {copied, current(3, 3)},
		"complete": {by(byComplete, put), current(3, 3)},
		"marker":   {Op{Kind: "V-MARK", Version: "m"}, noneCurrent},
		"delete":   {remove, noneCurrent},
		"batch":    {by(byBatch, remove), noneCurrent},
		"tag":      {Op{Kind: "V-TAG", Version: "a", Write: 7}, Op{Kind: "V-TAGS", Version: "a", Write: 7}},
		"hold":     {Op{Kind: "V-LOCK", Version: "a", Lock: holdOn}, Op{Kind: "V-DELETE", Version: "a", Status: 403}},
	} {
		source := &Op{Kind: "V-PUT", Key: "source", Version: "s", Write: 4, Content: 3, Start: -2, End: -1, Status: 200}
		record := func(first, second Op) []*Op {
			first.Unsure, second.Unsure = true, true
			return append(inTurn(old, attempt(1, first), attempt(2, second), w.effect), source)
		}
		cutOff := answered(503, "", w.write)
		plants := []planted{
			{kind + " answered twice", "", record(w.write, w.write)},
			{kind + " answered at last", "", record(cutOff, w.write)},
			{kind + " that cannot tell", "", record(w.write, answered(409, "ConditionalRequestConflict", w.write))},
		}
		for _, code := range []string{"AccessDenied", "NoSuchVersion", "PreconditionFailed", "InsufficientStorage"} {
			refused := answered(statusOfCode[code], code, w.write)
			plants = append(plants,
				planted{kind + " answered, then " + code, "P82 a repeat is not", record(w.write, refused)},
				planted{kind + " cut off, then " + code, "P", record(cutOff, refused)},
			)
		}
		judgeAll(t, plants)
	}
}

func TestARepeatThatWritesAgainIsNamed(t *testing.T) {
	lock, next := nullPut(2, 2), nullPut(3, 2)
	release := provided(2, deleteNull)
	again := attempt(2, release)
	unmet := answered(412, "PreconditionFailed", again)
	version := func(id string) Op { return Op{Kind: "V-PUT", Version: id, Write: 2, Content: 2} }
	twice := Op{Kind: "V-LIST", Versions: []Listed{{"b", 2}, {"a", 2}}}
	create := Op{Kind: "PUT", If: ifAbsent, Write: 2, Content: 2}
	erase, seen := Op{Kind: "DELETE"}, Op{Kind: "GET", Write: 2, Content: 2}
	judgeAll(t, []planted{
		{"a delete that only reports", "", inTurn(lock, attempt(1, release), next, again, current(3, 2))},
		{"a delete of the next holder's lock", "P69", inTurn(lock, attempt(1, release), next, again, noneCurrent)},
		{
			"the same after a first attempt that was only seen",
			"P6",
			inTurn(lock, attempt(1, answered(503, "", release)), noneCurrent, next, again, noneCurrent),
		},
		{
			"a refusal whose condition holds by the repeat",
			"",
			inTurn(nullPut(4, 4), attempt(1, answered(412, "PreconditionFailed", release)), next, again, noneCurrent),
		},
		{
			"a first attempt that comes last, and is refused",
			"",
			inTurn(nullPut(4, 4), unmet, next, attempt(1, answered(409, "", release)), current(3, 2)),
		},
		{"one that is made", "P67 P82", inTurn(nullPut(4, 4), unmet, next, attempt(1, release))},
		{"one that fails and is made", "P6", inTurn(nullPut(4, 4), unmet, next, attempt(1, answered(503, "", release)), noneCurrent)},
		{"one that is made a second time", "P69", inTurn(lock, again, next, attempt(1, release), noneCurrent)},
		{"a plain write that is made again", "P69", inTurn(attempt(1, lock), nullPut(4, 4), attempt(2, lock), current(2, 2))},
		{"a plain write that is not", "", inTurn(attempt(1, lock), nullPut(4, 4), attempt(2, lock), current(4, 4))},
		{"another id", "P82 a repeat gets", inTurn(attempt(1, version("a")), attempt(2, version("b")))},
		{"a second version", "P69", inTurn(attempt(1, answered(503, "", version(""))), attempt(2, version("b")), twice)},
		{"a key without versions", "P", inTurn(attempt(1, create), erase, attempt(2, create), seen)},
	})
}

func TestAConditionHoldsUnderEveryName(t *testing.T) {
	a, b := Op{Kind: "V-PUT", Version: "a", Write: 2, Content: 2}, Op{Kind: "V-PUT", Version: "b", Write: 3, Content: 3}
	claim := provided(2, Op{Kind: "V-DELETE", Version: "a"})
	claimNull := provided(2, deleteNull)
	mark := Op{Kind: "V-MARK", Version: "m"}
	const promise = "P67 a condition"
	unmet := func(o Op) Op { return answered(412, "PreconditionFailed", o) }
	conflict := answered(409, "ConditionalRequestConflict", provided(2, b))
	judgeAll(t, []planted{
		{"one claim wins", "", inTurn(a, claim, answered(404, "NoSuchVersion", claim))},
		{"an older version is tested by itself", "", inTurn(a, b, claim, current(3, 3))},
		{"two claims of an id win", promise, inTurn(a, claim, claim)},
		{"two claims of null win", promise, inTurn(nullPut(2, 2), claimNull, claimNull)},
		{"null is deleted with another's ETag", promise, inTurn(nullPut(3, 3), claimNull)},
		{"a claim is refused for nothing", promise, inTurn(a, unmet(claim))},
		{"a version is added over another", promise, inTurn(a, provided(ifAbsent, b))},
		{"a version is added over a marker", "", inTurn(a, mark, provided(ifAbsent, b))},
		{"a marker is matched", promise, inTurn(a, mark, provided(2, b))},
		{"a marker is added over another version", promise, inTurn(a, b, provided(2, mark))},
		{"412 where 404 is due", promise, inTurn(a, mark, unmet(provided(2, b)))},
		{"a refused version shows", "P", inTurn(a, unmet(provided(ifAbsent, b)), current(3, 3))},
		{"a 409 with a rival", "", overlapping(1, a, conflict, mark)},
		{"a 409 with none", "P67 only", inTurn(a, conflict, mark)},
		{"a tag on the current version", "", inTurn(a, b, Op{Kind: "V-TAG", Write: 7}, Op{Kind: "V-TAGS", Version: "b", Write: 7})},
		{"a tag on an older one", "P69", inTurn(a, b, Op{Kind: "V-TAG", Write: 7}, Op{Kind: "V-TAGS", Version: "a", Write: 7})},
	})
}

func TestACopyReadsWhatItsSourceHeld(t *testing.T) {
	from := func(id string, o Op) Op {
		o.How, o.FromKey, o.FromVersion = byCopy, "k", id
		return o
	}
	old, rival := nullPut(2, 2), nullPut(3, 3)
	var plants []planted
	for _, id := range []string{"", nullVersion} {
		relabel := from(id, nullPut(4, 2))
		plants = append(plants,
			planted{"it comes first, from " + id, "", overlapping(1, old, relabel, rival, current(3, 3))},
			planted{"it comes last, from " + id, "", overlapping(1, old, from(id, nullPut(4, 3)), rival, current(4, 3))},
			planted{"it undoes a PUT, from " + id, "P2 a change", overlapping(1, old, relabel, rival, current(4, 2))},
			planted{"it undoes a DELETE, from " + id, "P2 a change", overlapping(1, old, relabel, deleteNull, current(4, 2))},
			planted{"it misses its source, from " + id, "P69", inTurn(old, answered(404, "NoSuchKey", relabel))},
		)
	}
	a := Op{Kind: "V-PUT", Version: "a", Write: 2, Content: 2}
	restore := from("a", Op{Kind: "V-PUT", Version: "b", Write: 3, Content: 2})
	remove := Op{Kind: "V-DELETE", Version: "a"}
	judgeAll(t, append(plants,
		planted{"a version is restored", "", overlapping(1, a, restore, remove, current(3, 2))},
		planted{"a deleted version is copied", "P69", inTurn(a, remove, restore)},
		planted{"a deleted version is missed", "", inTurn(a, remove, answered(404, "NoSuchVersion", restore))},
		planted{"a living version is missed", "P69", inTurn(a, answered(404, "NoSuchVersion", restore))},
	))
}

func TestAnSDKMarksEachAttemptAndLosesItsFirstAnswer(t *testing.T) {
	marks := make(chan [2]string, 9)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		marks <- [2]string{r.Header.Get("Amz-Sdk-Invocation-Id"), r.Header.Get("Amz-Sdk-Request")}
		w.WriteHeader(204)
	}))
	defer gateway.Close()
	g := &Client{Node: &Node{s3: gateway.Listener.Addr().String()}, record: &Record{began: time.Now()}}
	var before [2]string
	last := g.sdk(func() {
		select {
		case before = <-marks:
		default: // it hung up before the request was read
		}
	}).remove("b", "k", "a", 0)
	ops := g.record.all()
	if len(ops) != 2 || !ops[0].Repeated || last.Repeated || last.Attempts != 2 || ops[0].Invocation != last.Invocation {
		t.Fatalf("the record has %v", ops)
	}
	after := <-marks
	if before[0] != "" && !slices.Equal([]string{before[0], before[1], after[1]},
		[]string{after[0], "attempt=1; max=9", "attempt=2; max=9"}) {
		t.Errorf("the gateway saw %q and %q", before, after)
	}
}
