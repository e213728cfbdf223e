package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/roster/statement"
)

var longestList = make([]roster.Hash, statement.MaxListed)

// padding is the largest idle motions that a member can sign, more of each kind than any node keeps.
func (w *world) padding(member string) (statements []statement.Statement) {
	for i := range maxIdleVotes + 1 {
		for _, m := range []statement.Motion{{Kind: statement.Expel, Subject: key("m0")}, {Kind: statement.Expel, Subject: key("nobody")}, {Kind: statement.Settle, Parent: w.settled.head}} {
			m.Attempt, m.Keep = i, append([]roster.Hash{roster.Hash(key(member))}, longestList[1:]...)
			statements = append(statements, w.votes(&m, member)...)
		}
	}
	return statements
}

func (w *world) size() (n int) {
	for _, r := range w.records {
		encoded, _ := new(logfile.File).Read(r.head().id, &r.head().place) // none is saved
		n += len(encoded)
	}
	return n
}

func TestIdleMotionsTakeLittleRoom(t *testing.T) {
	w := newWorld(t, 9, 7)
	w.admit("invented", trio)
	w.add(w.claim("invented", "invented-pc", ""))
	for member, limit := range map[string]int{"invented": 0, "m8": 500_000, "m1": 1_000_000} {
		before := w.size()
		w.add(w.padding(member)...)
		grown := w.size() - before
		if t.Logf("%s added %d bytes", member, grown); grown > limit {
			t.Errorf("want at most %d", limit)
		}
	}
}

// Dropping the proof would carry a motion that an earlier version, which kept it all, did not.
func TestLargeIdleMotionsStillProveAnOverdraft(t *testing.T) {
	w := newWorld(t, 9, 7)
	for _, member := range strings.Fields(trio) {
		w.add(w.padding(member)...)
	}
	w.expel("m8", trio)
	w.expel("m6", trio)
	w.want("m8 m6")
}

func TestVotesForWhatIsLongSettledAreBounded(t *testing.T) {
	w, all := newWorld(t, 60, 3), ""
	for i := range 60 {
		all += fmt.Sprint(" m", i)
	}
	for _, name := range []string{"ann", "bob"} {
		w.admit(name, trio)
		w.settleAll(trio, nil, nil)
	}
	if id := w.admit("ann", all); len(w.tally.ballots[id]) > 0 {
		t.Errorf("%d votes are kept", len(w.tally.ballots[id]))
	}
	w.want("ann bob")
}

func TestAHostCannotKeepBlocksMoving(t *testing.T) {
	for name, sequence := range map[string]func(i int) uint64{
		"by counting up":          func(i int) uint64 { return uint64(i + 1) },
		"by ever lower hashes":    func(int) uint64 { return 1 },
		"from beyond the numbers": func(i int) uint64 { return 1<<40 + uint64(i) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 5, 5)
			var terms []statement.Statement
			for i := range 300 {
				terms = append(terms, statement.NewTerms(w.cooperative, secret("m0-host"), sequence(i), int64(i+1)*gb, i%7 == 0))
			}
			if sequence(0) == sequence(1) {
				slices.SortFunc(terms, func(a, b statement.Statement) int { return b.ID().Compare(a.ID()) })
			}
			moves := 0
			for _, s := range terms {
				before := w.Placement()
				if w.add(s); w.Placement() != before {
					moves++
				}
			}
			if moves > 66 || len(w.records) > 2 {
				t.Errorf("the layout changed %d times, and %d statements are kept", moves, len(w.records))
			}
			slices.Reverse(terms)
			other := newWorld(t, 5, 5)
			for _, s := range terms {
				other.add(s)
			}
			if outcome(other.State) != outcome(w.State) || other.digest != w.digest {
				t.Error("another order gives another state")
			}
		})
	}
}

// A stored roster holds only a host's latest terms, whatever their number.
func TestTermsWithAnyNumberCountIfTheyAreAlone(t *testing.T) {
	w := newWorld(t, 5, 5)
	w.add(statement.NewTerms(w.cooperative, secret("m0-host"), 5000, 123*gb, false))
	if d, _ := w.Device(key("m0-host")); d.Weight != 123*gb {
		t.Errorf("%+v", d)
	}
}
