package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc"
)

const (
	trio     = "m0 m1 m2"
	majority = "m3 m4 m5 m6 m7" // of nine homes
)

func TestAdmissionTakesThreeMembers(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.admit("ann", "m0 m0 m1 ann stranger m0-pc m2-host")
	w.add(w.claim("ann", "ann-pc", ""))
	w.want("!ann !ann-pc")
	w.admit("ann", "m11")
	w.add(w.claim("ann", "ann-pc", ""))
	w.want("ann ann-pc")
}

func TestExpulsionTakesThreeAndRemovesEverything(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.expel("m0", "m10 m11")
	w.want("m0 m0-pc m0-host")
	w.expel("m0", "m9")
	w.want("!m0 !m0-pc !m0-host")
	if owner, _ := w.Owner(key("m0-pc")); owner != key("m0") || len(w.FoundingHosts()) != 9 {
		t.Error("old signatures and epoch 0 must stay checkable")
	}
	w.settleAll(majority, nil, nil)
	w.admit("m0", "m1 m2 m3")
	w.want("!m0")
}

func TestOnePersonIsOneHome(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.admitHome("m0", "m1 m2 m3")
	w.add(w.claim("m10", "homeless", "m10"), w.claim("m10", "intruder", "m1"), w.claim("m0", "second", "m0"))
	w.want("!homeless !intruder second")
	if homes := w.HomesOf(key("m0")); len(homes) != 1 {
		t.Errorf("m0 keeps %d homes", len(homes))
	}
	w.admitHome("m10", "m10 m1")
	w.want("!homeless")
	w.admitHome("m10", "m2")
	w.want("homeless !intruder")
}

func TestInventedMembersHaveNoSay(t *testing.T) {
	w := newWorld(t, 12, 9)
	fakes, votes := "", []statement.Statement(nil)
	for i := range allowance[admitsMember] {
		fakes, votes = fakes+fmt.Sprint(" fake", i), append(votes, w.votes(w.admission(fmt.Sprint("fake", i)), trio)...)
	}
	w.add(votes...)
	w.want(fakes)
	w.admit("more", "m0 m1"+fakes)
	w.expel("m5", "m0 m1"+fakes)
	w.admitHome("fake0", trio)
	w.admitHome("fake1", trio)
	w.settleAll(trio+fakes, nil, nil)
	w.want("!more m5")
	if w.Round() != 0 {
		t.Error("invented homes made a majority")
	}
	w.admit("one too many", trio)
	w.want("!fake0 !fake19")
}

func TestColludersTakeOneHomeAtMostAndAMajorityUndoesIt(t *testing.T) {
	w := newWorld(t, 12, 9)
	coup := w.expel("m8", trio)
	w.want("!m8-host")
	var purge []roster.Hash
	for _, name := range []string{"m0", "m1", "m2"} {
		purge = append(purge, w.expel(name, "m3"))
	}
	w.settleAll(majority, purge, []roster.Hash{coup})
	w.want("m8 m8-host !m0 !m1 !m2")

	w = newWorld(t, 12, 9)
	w.expel("m8", trio)
	w.expel("m7", trio)
	w.want("m7-host m8-host")
}

func TestOverdrawingAloneUndoesNothing(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.admit("ann", trio)
	var junk []statement.Statement
	for i := range 3 * statement.MaxAdmissions {
		junk = append(junk, w.votes(w.admission(fmt.Sprint("junk", i)), "m0 m1")...)
	}
	w.add(junk...)
	w.want("ann")
}

func TestExpelledMembersCannotVoteOrBackdate(t *testing.T) {
	for _, settled := range []bool{false, true} {
		w := newWorld(t, 12, 9)
		w.admit("before", "m9 m10 m11")
		w.admit("pending", "m9 m10")
		expulsion := w.expel("m9", trio)
		if settled {
			w.vote(&statement.Motion{Kind: statement.Settle, Keep: []roster.Hash{expulsion}}, majority)
		}
		w.admit("pending", "m11")
		w.admit("after", "m9 m10 m11")
		w.expel("m5", "m9 m10 m11")
		w.want("!before !pending !after m5 !m9")
		w.admit("before", "m3")
		w.want("before")
	}
}

func TestTheExpelledCannotExpelTheirExpellers(t *testing.T) {
	for _, expelled := range []string{"m9", "m9 m10 m11"} {
		w := newWorld(t, 12, 9)
		for _, name := range strings.Fields(expelled) {
			w.expel(name, trio)
		}
		w.work("m0 m3 m4", false)
		// One of them keeps no laptop, but has a friend who does and will sign anything.
		w.expel("m0", "m9 m10 m11 m8-host")
		w.want("!m9 m0 m0-host")
		if outcome(w.newNode()) != outcome(w.State) {
			t.Error("a node that hears it all at once decides otherwise")
		}
	}
}

func TestCampsThatExpelEachOtherAtOnceBothGo(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.expel("m9", trio)
	w.expel("m0", "m9 m10 m11")
	w.want("!m9 !m0")
	w.expel("m9", "m3")
	w.want("!m9 m0")
}

func TestSettledAdmissionsOutliveTheirVoters(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.admit("ann", "m9 m10 m11")
	w.settleAll(majority, nil, nil)
	w.vote(&statement.Motion{Kind: statement.Expel, Subject: key("m9")}, trio)
	w.admit("bob", "ann m3 m4")
	w.want("ann !m9 bob")
}

func TestAHomeSettledBeforeItsKeeperIsNotLost(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.admit("ann", trio)
	w.vote(&statement.Motion{Kind: statement.Settle, Keep: []roster.Hash{w.admitHome("ann", trio)}}, majority)
	w.add(w.claim("ann", "ann-host", "ann"))
	w.want("ann-host")
}

// Two decisions pass at once, so a vote for the second has also signed a settlement of it alone, which nobody else will.
func TestSettlingIsNotCapturedByALateVote(t *testing.T) {
	w := newWorld(t, 5, 5)
	cast := func(m *statement.Motion, voter string) { w.cast(statement.For, voter, m) }
	ann, bob := w.admission("ann"), w.admission("bob")
	for _, voter := range []string{"m0", "m1"} {
		cast(ann, voter)
		cast(bob, voter)
	}
	cast(ann, "m2")
	cast(bob, "m2")
	w.admitHome("bob", trio)
	for _, keeper := range []string{"m0", "m1", "m2"} {
		cast(w.settlement(nil, nil), keeper)
	}
	for _, open := range w.Open() {
		if open.Carried {
			t.Errorf("most homes have settled, and a motion of kind %v is still provisional", open.Motion.Kind)
		}
	}
}

func TestFoundersAreNoStandingAuthority(t *testing.T) {
	w := newWorld(t, 3, 3)
	cast := func(m statement.Motion, voters ...string) {
		for _, voter := range voters {
			w.cast(statement.For, voter, w.Propose(m))
		}
	}
	newcomers := []string{"a", "b", "c", "d"}
	for _, name := range newcomers {
		cast(*w.admission(name), "m0", "m1", "m2")
	}
	for _, name := range newcomers {
		cast(statement.Motion{Kind: statement.AdmitHome, Subject: key(name)}, "m0", "m1", "m2")
	}
	w.settleAll("m0 m1 a b", nil, nil)
	round, dir := w.Round(), t.TempDir()
	store, err := Create(dir, w.cooperative, w.charter)
	if err != nil || store.Add(w.all...) != nil {
		t.Fatal(err)
	}

	// The founders were once every home. They sign a longer history in which they expel the rest.
	var forged []statement.Statement
	fork := &statement.Motion{Kind: statement.Settle}
	for _, name := range newcomers {
		in, out := w.admission(name), &statement.Motion{Kind: statement.Expel, Subject: key(name)}
		forged, fork.Keep = append(forged, w.votes(out, trio)...), append(fork.Keep, in.ID(), out.ID())
	}
	for range 2 * round {
		forged, fork = append(forged, w.votes(fork, trio)...), &statement.Motion{Kind: statement.Settle, Parent: fork.ID()}
	}
	w.add(forged...)
	w.want("a b c d")
	if err := store.Add(forged...); err != nil {
		t.Fatal(err)
	}
	if store, err = Open(dir); err != nil || w.Round() != round || outcome(store.State()) != outcome(w.State) {
		t.Fatal("history was replaced")
	}
	w.settleAll("a b c d", []roster.Hash{w.expel("m0", "a"), w.expel("m1", "a"), w.expel("m2", "a")}, nil)
	w.want("a b c d !m0 !m1 !m2")
}

func TestAStolenDeviceCannotComeBack(t *testing.T) {
	w := newWorld(t, 4, 3)
	w.add(w.claim("m0", "phone", ""), w.revoke("m0", "phone"), w.revoke("m0", "m0-pc"))
	// The thief has the device's key, the member's key and an accomplice, but not the phrase.
	stolen := secret("m0")
	w.add(
		statement.NewClaim(w.cooperative, stolen, statement.NewOffer(w.cooperative, secret("thief"), key("m0"), "thief", 0), roster.HomeID{}),
		statement.NewRevoke(w.cooperative, stolen, key("m0"), key("m0-host")),
		w.revoke("m1", "m0-host"),
		w.claim("m1", "phone", ""),
		w.claim("m1", "m0-pc", ""),
	)
	w.vote(&statement.Motion{Kind: statement.AdmitMember, Request: statement.NewRequest(w.cooperative, stolen, key("thief"), "m0")}, "m1 m2 m3")
	w.add(statement.NewClaim(w.cooperative, secret("thief"), statement.NewOffer(w.cooperative, secret("thief"), key("m0"), "thief", 0), roster.HomeID{}))
	w.want("!phone !m0-pc !thief m0-host")
}

func TestAMemberIsExposedByAnyDeviceThatIsShutOut(t *testing.T) {
	w := newWorld(t, 4, 3)
	w.add(w.claim("m0", "phone", ""), w.revoke("m0", "phone"), w.revoke("m0", "m3-pc"))
	w.add(w.claim("m1", "tablet", ""), w.claim("m2", "tablet", ""))
	for member, want := range map[string]bool{"m0": true, "m1": true, "m2": true, "m3": false, "stranger": true} {
		if w.Exposed(key(member)) != want {
			t.Errorf("%s: want %v", member, want)
		}
	}
}

func TestARevokedLaptopExposesNobody(t *testing.T) {
	w := newWorld(t, 4, 3)
	w.add(w.revoke("m0", "m0-host"))
	if w.want("!m0-host"); w.Exposed(key("m0")) {
		t.Error("its keeper is exposed")
	}
}

func TestForgeriesAreRefused(t *testing.T) {
	w, other := newWorld(t, 4, 3), newWorld(t, 5, 3)
	unwilling := statement.NewOffer(w.cooperative, secret("laptop"), key("m1"), "laptop", 0)
	unwilling.Member = key("m0")
	both := w.claim("m0", "x", "")
	both.Revoke = w.revoke("m0", "m0-pc").Revoke
	for name, s := range map[string]statement.Statement{
		"a claim without consent":      statement.NewClaim(w.cooperative, recovery("m0"), unwilling, roster.HomeID{}),
		"another cooperative's vote":   other.memberVotes(&statement.Motion{}, "m0")[1],
		"another cooperative's ballot": other.votes(&statement.Motion{}, "m0")[1],
		"another's request":            {Motion: other.admission("ann")},
		"a name that garbles":          {Motion: w.admission("a\x1b[2J")},
		"too much disk":                statement.NewTerms(w.cooperative, secret("m0-host"), 1, statement.MaxCapacity+1, false),
		"two statements in one":        both,
		"nothing":                      {},
	} {
		if _, err := w.unseen([]statement.Statement{s}); !errors.Is(err, ErrForged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestHostsSetTheirOwnTermsWithinTheCap(t *testing.T) {
	w := newWorld(t, 9, 9)
	terms := func(host string, sequence uint64, capacity int64, retiring bool) roster.Device {
		w.add(statement.NewTerms(w.cooperative, secret(host), sequence, capacity, retiring))
		d, _ := w.Device(key(host))
		return d
	}
	placement := w.Placement()
	if d := terms("m0-host", 1, statement.MaxCapacity, false); d.Capacity != statement.MaxCapacity || d.Weight != roster.HomeWeightCap*300*gb {
		t.Errorf("a boast: %+v", d)
	}
	terms("m0-host", 3, 100*gb, true)
	if d := terms("m0-host", 2, 200*gb, false); d.Capacity != 100*gb || !d.Retiring || d.Weight != 0 {
		t.Errorf("older terms won: %+v", d)
	}
	if d := terms("m1-pc", 1, 100*gb, false); d.IsHost() || d.Capacity != 0 {
		t.Errorf("a device made itself a host: %+v", d)
	}
	if w.Placement() == placement || len(w.records) != 2 {
		t.Errorf("the placement must change, and of %d statements the latest and the largest should stay", len(w.records))
	}
}

func TestDefaultQuota(t *testing.T) {
	if got := newWorld(t, 6, 6).Quota(); got != 250*gb {
		t.Errorf("one of 6 may store %d, not half of the 500 GB that five homes hold", got)
	}
	if got := newWorld(t, 200, 60).Quota(); got != 295*gb {
		t.Errorf("one of 200 may store %d, not ten shares of the 5.9 TB that 59 homes hold", got)
	}
}

func TestJunkIsBounded(t *testing.T) {
	w := newWorld(t, 12, 9)
	var junk []statement.Statement
	for i := range 600 {
		name := fmt.Sprint("junk", i)
		junk = append(junk, w.votes(w.admission(name), "m0 "+name)...)
		junk = append(junk, w.votes(&statement.Motion{Kind: statement.Settle, Attempt: i}, "m0")...)
		junk = append(junk, w.claim("m0", name, ""), w.claim(name, name, ""), w.revoke("m0", name+"?"))
	}
	w.add(junk...)
	if want := 2*(maxIdleAdmissions+maxIdleVotes) + statement.MaxDevices; len(w.records) != want {
		t.Errorf("kept %d statements, want %d", len(w.records), want)
	}
}

func TestRootsAndAccess(t *testing.T) {
	w := newWorld(t, 12, 9)
	store := &Store{}
	store.current.Store(w.State)
	trust, gate := roster.Trust(store), roster.Gate(store)
	homes := func() (homes []roster.HomeID) {
		for _, host := range trust.Hosts()[:9] {
			homes = append(homes, trust.Standing(host).Home)
		}
		return homes
	}
	before := homes()
	w.admitHome("m10", trio)
	for i := range 50 {
		w.add(w.claim("m10", fmt.Sprint("ground", i), "m10"), w.claim("m4", fmt.Sprint("extra", i), "m4"))
	}
	w.add(statement.NewTerms(w.cooperative, secret("m5-host"), 1, statement.MaxCapacity, false))
	store.current.Store(w.State)
	if !slices.Equal(homes(), before) || len(trust.Hosts()) != 109 {
		t.Error("keys or disk changed the order of homes")
	}
	if gate(key("m0-host")) != rpc.Hosts || gate(key("m0-pc")) != rpc.Members || gate(key("m0")) != rpc.Anyone {
		t.Error("wrong access")
	}
}
