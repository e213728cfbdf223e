package roster

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
)

var longestList = make([]Hash, maxListed)

// padding is the largest idle motions that a member can sign, more of each kind than any node keeps.
func (w *world) padding(member string) (statements []Statement) {
	for i := range maxIdleVotes + 1 {
		for _, m := range []Motion{{Kind: Expel, Subject: key("m0")}, {Kind: Expel, Subject: key("nobody")}, {Kind: Settle, Parent: w.settled.head}} {
			m.Attempt, m.Keep = i, append([]Hash{Hash(key(member))}, longestList[1:]...)
			statements = append(statements, w.votes(&m, member)...)
		}
	}
	return statements
}

func (w *world) size() int { return len(codec.Marshal(w.entries)) }

func TestIdleMotionsTakeLittleRoom(t *testing.T) {
	w := newWorld(t, 9, 7)
	w.admit("invented", trio)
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
	if id := w.admit("ann", all); len(w.voters[id]) > 11 {
		t.Errorf("%d votes are kept", len(w.voters[id]))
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
			var terms []Statement
			for i := range 300 {
				terms = append(terms, NewTerms(w.cooperative, secret("m0-host"), sequence(i), int64(i+1)*gb, i%7 == 0))
			}
			if sequence(0) == sequence(1) {
				slices.SortFunc(terms, func(a, b Statement) int { return b.id().Compare(a.id()) })
			}
			moves := 0
			for _, s := range terms {
				before := w.Placement()
				if w.add(s); w.Placement() != before {
					moves++
				}
			}
			if moves > 66 || len(w.entries) > 2 {
				t.Errorf("the layout changed %d times, and %d statements are kept", moves, len(w.entries))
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
	w.add(NewTerms(w.cooperative, secret("m0-host"), 5000, 123*gb, false))
	if d, _ := w.Device(key("m0-host")); d.Weight != 123*gb {
		t.Errorf("%+v", d)
	}
}

func (v *village) wantFetched(statements []Statement) {
	v.t.Helper()
	source, _ := v.start("m0-pc", v.charter)
	v.tell(source, append(statements, v.claim("m1", "new-pc", ""))...)
	store, _ := v.start("new-pc", nil, "m0-pc")
	for range 60 {
		if time.Sleep(time.Second); store.State().digest == source.State().digest {
			return
		}
	}
	v.t.Errorf("a new node has %d of %d statements", len(store.State().entries), len(source.State().entries))
}

func TestANewNodeFetchesWhatTwentyMembersHavePadded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 30)
		var statements []Statement
		for i := range 20 {
			statements = append(statements, v.padding(fmt.Sprint("m", i))...)
		}
		v.wantFetched(statements)
	})
}

// A reply holds 8 MiB at most, and members can choose which bucket their statements fall in.
func TestALargeBucketComesInPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 9)
		for i, attempt := 0, 0; i < 9; attempt++ {
			if m := (&Motion{Kind: Expel, Subject: key("nobody"), Attempt: attempt, Keep: longestList}); m.ID()[0] == 0 {
				v.vote(m, fmt.Sprint("m", i))
				i++
			}
		}
		store := &Store{}
		store.current.Store(v.State)
		page, _ := (&Gossip{GossipConfig: GossipConfig{Store: store}}).onPull(t.Context(), key("m0-pc"), pullRequest{After: &Hash{}})
		if size := len(codec.Marshal(page)); size > 2*pageBytes {
			t.Errorf("a page has %d bytes", size)
		}
		v.wantFetched(v.all)
	})
}

func TestAPullOfTooManyDevicesTakesSomeWhole(t *testing.T) {
	w := newWorld(t, 5, 3)
	var all []Statement
	for i := range 200 {
		name := fmt.Sprint("device", i)
		all = append(all, w.claim("m0", name, ""), w.revoke("m0", name))
	}
	all = append(all, w.votes(w.admission("ann"), trio)...)
	slices.SortFunc(all, func(a, b Statement) int { return a.id().Compare(b.id()) })
	pulls := 0
	for ; len(w.entries) < len(all) && pulls < 30; pulls++ {
		h := newHaul(w.State, 20_000)
		if err := h.add(all); err != nil || len(codec.Marshal(h.statements())) > 2*20_000 {
			t.Fatalf("%d statements, %v", len(h.statements()), err)
		}
		w.add(h.statements()...)
		w.want("ann")
		for i := range 200 {
			w.want(fmt.Sprint("!device", i))
		}
	}
	if pulls < 2 || pulls == 30 {
		t.Errorf("%d pulls brought %d of %d statements", pulls, len(w.entries), len(all))
	}
}
