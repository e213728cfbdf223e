package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

const nine = trio + " " + majority + " m8"

func (w *world) member(name string) Member {
	m, _ := w.Member(key(name))
	return m
}

func (w *world) wantSameForSleepers() {
	w.Helper()
	if got := w.newNode(); outcome(got) != outcome(w.State) || got.digest != w.digest {
		w.Fatalf("a node that slept through it all is in round %d, not %d", got.Round(), w.Round())
	}
}

func TestLaptopsSettleAnAdmissionThatStoodForAWeek(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.admit("ann", trio)
	if w.weeks(1, majority); w.member("ann").Established {
		t.Fatal("settled with no time to object")
	}
	if w.weeks(1, majority); !w.member("ann").Established || w.member("ann").Senior {
		t.Fatalf("%+v", w.member("ann"))
	}
	w.admit("bob", "ann m3 m4")
	w.admitHome("m10", "ann m3 m4")
	if w.want("bob"); len(w.HomesOf(key("m10"))) > 0 {
		t.Error("a member whom no senior but the vouchers has looked at decided about a home")
	}
	w.wantSameForSleepers()
}

func TestAnObjectionStopsTheLaptops(t *testing.T) {
	w := newWorld(t, 12, 9)
	ann := w.admission("ann")
	w.cast(statement.For, trio, ann)
	w.weeks(1, nine)
	w.cast(statement.Against, "m5", ann)
	if w.weeks(3, nine); w.member("ann").Established || w.Week() != 4 {
		t.Fatalf("in week %d: %+v", w.Week(), w.member("ann"))
	}
	w.want("ann")
	w.cast(statement.For, "m3", ann)
	if w.weeks(2, nine); !w.member("ann").Established {
		t.Error("a further vote did not answer the objection")
	}
}

func TestSixSeniorsSettleOrUndoAnExpulsion(t *testing.T) {
	w := newWorld(t, 14, 9)
	coup := w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m8")})
	w.cast(statement.For, trio, coup)
	if w.weeks(3, nine); w.SettledMember(key("m8")).Expelled {
		t.Fatal("three votes alone became final")
	}
	w.cast(statement.Against, majority, coup)
	w.want("!m8")
	w.cast(statement.Against, "m9", coup)
	w.want("m8 m8-host")
	if w.weeks(2, nine); len(w.Open()) > 0 {
		t.Fatal("the overruled motion stays open")
	}

	w.expel("m13", trio)
	w.cast(statement.For, "m9 m10 m11", w.settlement(nil, nil))
	if w.weeks(2, nine); !w.SettledMember(key("m13")).Expelled {
		t.Error("three voters and three who ran `settle` were not enough")
	}
	w.wantSameForSleepers()
}

func TestVotesToSettleDoNotSplit(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.admit("ann", trio)
	early := w.settlement(nil, nil)
	w.admit("bob", trio)
	w.cast(statement.For, "m1 m2", w.settlement(nil, nil))
	w.cast(statement.For, "m0", early)
	for _, keeper := range []string{"m3", "m4", "m5"} {
		proposals, _ := w.Settlements(nil, nil)
		w.cast(statement.For, keeper, proposals...)
	}
	if !w.member("bob").Established {
		t.Error("five keepers who agree did not settle")
	}
}

func TestAVoteCanBeWithdrawn(t *testing.T) {
	for _, homes := range []int{9, 5} { // with five, each vote brings a settlement
		w := newWorld(t, 12, homes)
		m := w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m11")})
		w.cast(statement.For, "m0 m1", m)
		sent := slices.Clone(w.all)
		w.cast(statement.Withdrawn, "m0", m)
		w.cast(statement.For, "m2", m)
		w.add(sent...)
		w.want("m11")
		w.cast(statement.For, "m0", m)
		w.want("!m11")
	}
}

func TestVotesToExpelNeverSplit(t *testing.T) {
	w := newWorld(t, 12, 9)
	for i, voter := range strings.Fields(trio) {
		w.cast(statement.For, voter, w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m8")}))
		w.admit(fmt.Sprint("new", i), "m8 m9 m10")
	}
	w.want("!m8")
}

func TestSettlingOutlivesHalfTheKeepers(t *testing.T) {
	w := newWorld(t, 20, 20)
	var running []string
	for i := range 20 {
		running = append(running, fmt.Sprint("m", i))
	}
	for ; len(running) >= 7; running = running[:len(running)-3] {
		before := w.Week()
		if w.weeks(IdleWeeks+1, strings.Join(running, " ")); w.Week() != before+IdleWeeks+1 || len(w.Hosts()) != len(running) {
			t.Fatalf("with %d homes left: week %d, %d hosts", len(running), w.Week(), len(w.Hosts()))
		}
	}
	if _, reachable := roster.Laptop(w, key("m8-host")); !reachable || len(w.Removed()) == 12 {
		t.Errorf("the lately abandoned, and no others, should be listed: %d", len(w.Removed()))
	}
	w.work("m19", false)
	w.want("m19-host !m18-host m18 m18-pc")
	w.wantSameForSleepers()
}

func TestThreeHomesThatOutlastTheRestCannotSettle(t *testing.T) {
	w := newWorld(t, 9, 9)
	for _, running := range []string{nine, trio + " m3 m4", trio + " m3", trio} {
		w.weeks(IdleWeeks+2, running)
	}
	round := w.Round()
	w.vote(&statement.Motion{Kind: statement.Settle, Parent: w.settled.head}, trio)
	if w.weeks(1, trio); w.Round() != round {
		t.Fatal("three settled")
	}
	if w.weeks(2, trio+" m3 m8"); w.Round() == round {
		t.Error("homes that returned could not settle")
	}
}

func TestMostSeniorsSettleWhenMostHomesGoAtOnce(t *testing.T) {
	w := newWorld(t, 12, 7)
	w.admit("ann", trio)
	w.settleAll(trio+" m7 m8 m9 m3-host", nil, nil) // m3's laptop makes four homes
	w.admit("bob", trio)
	if w.settleAll(trio+" m7 m8 m9", nil, nil); w.Round() != 1 {
		t.Fatal("six of thirteen settled")
	}
	if w.settleAll("m10", nil, nil); !w.member("bob").Established {
		t.Error("seven of thirteen did not")
	}
}

// Nobody else is ever at a keyboard. The three sign anything, as do their laptops and the members whom they invent.
func TestPatientColludersNeitherTakeOverNorStopIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w, gang := newWorld(t, 9, 7), slices.Concat(founders[:3], invented)
		for _, name := range invented {
			w.admit(name, trio)
		}
		for week := range 8 {
			for range rapid.IntRange(0, 4).Draw(t, "steps") {
				w.add(anything(t, w, gang)...)
			}
			w.weeks(1, "m3 m4 m5 m6")
			lost := 4 - countOf([]identity.Key{key("m3"), key("m4"), key("m5"), key("m6")}, w.IsMember)
			for _, m := range w.settled.members {
				if founder := slices.Contains(founders, m.Name); m.Senior != founder || m.Expelled {
					t.Fatalf("they settled this: %+v", m)
				}
			}
			if lost > 1 || len(w.now.homes) > 7+allowance[admitsHome] || len(w.settled.homes) != 7 {
				t.Fatalf("they removed %d homes, and made it %d", lost, len(w.now.homes))
			}
			if w.Week() != week+1 {
				t.Fatalf("they stopped the laptops in week %d", w.Week())
			}
		}
	})
}

func TestPatientColludersInventOnlySoMany(t *testing.T) {
	w := newWorld(t, 7, 7)
	for round := range 4 {
		var batch []*statement.Motion
		for i := range 120 {
			batch = append(batch, w.admission(fmt.Sprint("fake", round, "x", i)))
		}
		w.cast(statement.For, trio, batch...)
		w.weeks(2, nine)
	}
	if len(w.settled.members) != 7*membersPerHome {
		t.Errorf("%d members are settled", len(w.settled.members))
	}
}

func TestARevokedDevicesVotesCountForNothing(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.expel("m8", trio)
	w.add(w.revoke("m0", "m0-pc"))
	w.want("m8")
	w.admit("ann", trio)
	w.vote(&statement.Motion{Kind: statement.Settle}, trio+" m3 m4")
	if w.want("!ann"); w.Round() != 0 {
		t.Error("a revoked device completed a settlement")
	}
	w.add(w.claim("m0", "m0-new", ""))
	w.admit("ann", "m0-new")
	w.want("ann")

	// The thief has the member's key too.
	w.add(statement.NewEra(w.cooperative, recovery("m0"), key("m0"), statement.Era{Number: 1}))
	w.add(w.memberVotes(w.admission("bob"), trio)...)
	w.want("!bob")
}

func TestHistoryOutlivesItsSigners(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.cast(statement.For, trio, w.admission("ann"))
	w.work(trio, false)
	w.add(w.revoke("m0", "m0-pc"))
	w.want("ann")
	w.weeks(2, trio)
	w.add(w.claim("m1", "m1-old", "m1"))
	w.add(w.revoke("m1", "m1-host"), w.claim("m0", "m1-old", ""))
	w.want("ann")
	w.wantSameForSleepers()
}

func TestAKeeperCannotCrowdOutTheLaptopThatSigned(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.add(w.claim("m0", "second-host", "m0"))
	w.weeks(3, "second m1 m2")
	var claims []statement.Statement
	for i := range 8 * statement.MaxDevices {
		claims = append(claims, w.claim("m0", fmt.Sprint("junk", i), ""))
	}
	if w.add(claims...); w.Week() != 3 {
		t.Errorf("week %d", w.Week())
	}
	w.wantSameForSleepers()
}

func TestNobodyIsForgotten(t *testing.T) {
	for name, remove := range map[string]func(w *world, admission, home *statement.Motion){
		"dropped": func(w *world, a, h *statement.Motion) {
			w.settleAll(majority, nil, []roster.Hash{a.ID(), h.ID()})
			w.weeks(2, nine)
		},
		"withdrawn": func(w *world, a, h *statement.Motion) { w.cast(statement.Withdrawn, trio, a, h) },
		"voided":    func(w *world, _, _ *statement.Motion) { w.add(w.revoke("m0", "m0-pc")) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 12, 9)
			admission, home := w.admission("ann"), &statement.Motion{Kind: statement.AdmitHome, Subject: key("ann")}
			w.cast(statement.For, trio, admission, home)
			w.add(w.claim("ann", "ann-pc", ""), w.claim("ann", "ann-host", "ann"), w.claim("ann", "stolen", ""), w.revoke("ann", "stolen"))
			remove(w, admission, home)
			w.want("!ann !ann-pc !ann-host")
			if owner, _ := w.Owner(key("ann-pc")); owner != key("ann") || !w.WasMember(owner) || len(w.Removed()) != 1 {
				t.Fatalf("her blocks cannot be repaired, or her laptop copied from: %v", w.Removed())
			}
			w.wantSameForSleepers()
			w.cast(statement.For, "m3 m4 m5", w.Propose(*admission))
			w.add(w.claim("ann", "stolen", ""))
			w.want("ann ann-pc !stolen")
		})
	}
}

func TestReadmissionAndForfeiture(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.expel("m8", trio)
	w.expel("m9", trio)
	w.settleAll(majority, nil, nil)
	old := slices.Clone(w.all)
	w.weeks(ForfeitWeeks-1, majority)
	w.cast(statement.For, "m3 m4 m5", w.Propose(statement.Motion{Kind: statement.Readmit, Subject: key("m8")}))
	w.settleAll(majority, nil, nil)
	w.add(old...)
	w.vote(&statement.Motion{Kind: statement.Expel, Subject: key("m8"), Attempt: 1}, trio)
	if w.want("m8 m8-pc m8-host"); w.Forfeited(key("m9")) {
		t.Fatal("forfeited early")
	}
	if w.weeks(1, majority); !w.Forfeited(key("m9")) || w.Forfeited(key("m8")) {
		t.Error("only m9 has been gone for a year")
	}
	w.expel("m8", trio)
	w.want("!m8")
}

func TestLeavingTakesThePhrase(t *testing.T) {
	w := newWorld(t, 12, 9)
	m := w.Propose(statement.Motion{Kind: statement.Leave, Subject: key("m11")})
	w.vote(m, "m11 "+trio)
	w.add(statement.NewBallot(w.cooperative, recovery("m0"), key("m11"), statement.Ballot{Motion: m.ID()}))
	w.want("m11")
	w.add(statement.NewBallot(w.cooperative, recovery("m11"), key("m11"), statement.Ballot{Motion: m.ID()}))
	w.want("!m11 !m11-pc")
	if w.weeks(2, nine); !w.SettledMember(key("m11")).Left {
		t.Error("the laptops did not settle it")
	}
}

func TestAHomeIsHandedOverWithItsLaptops(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.weeks(1, nine)
	before := w.Hosts()
	m := &statement.Motion{Kind: statement.HandOver, Subject: key("m0"), Transfer: &statement.Transfer{Heir: key("m10"), Home: statement.HomeOf(key("m0")), Laptops: []identity.Key{key("m0-host")}}}
	if w.cast(statement.For, trio, m); len(w.HomesOf(key("m10"))) > 0 {
		t.Fatal("handed over without the heir's consent")
	}
	w.cast(statement.For, "m10 m3 m4", m)
	w.weeks(3, nine)
	w.add(w.claim("m0", "late", "m0"), w.revoke("m0", "m0-host"), w.claim("m10", "added", "m0"))
	w.expel("m0", "m1 m2 m3")
	w.want("m0-host added !late !m0")
	for _, was := range before {
		if now, _ := w.Device(was.Key); now.Home != was.Home || now.Weight != was.Weight {
			t.Errorf("%+v became %+v", was, now)
		}
	}
	w.add(w.revoke("m10", "m0-host"))
	w.want("!m0-host")
	w.wantSameForSleepers()
}

func TestAnApprovedInvitationAdmitsOnePerson(t *testing.T) {
	w := newWorld(t, 12, 9)
	invite := &statement.Motion{
		Kind: statement.Invite, Subject: key("m0"), Keep: []roster.Hash{roster.Hash(key("first")), roster.Hash(key("second"))},
	}
	knock := func(name, pass string) error { // and again, once the panel has heard
		if err := w.knock(name, pass); err != nil {
			return err
		}
		w.work(nine, false)
		return w.knock(name, pass)
	}
	panel := w.NamePanel(secret("m0-pc"), invite)
	w.cast(statement.For, "m0 m1", invite)
	w.add(panel...)
	w.add(statement.Statement{Motion: statement.NewAdmission(w.cooperative, w.admission("eve").Request, secret("first"))})
	if err := knock("ann", "first"); !errors.Is(err, ErrNotYet) {
		t.Fatal(err)
	}
	w.cast(statement.For, "m2", invite)
	for i, want := range []error{nil, ErrInviteUsed} {
		if err := knock([]string{"ann", "bob"}[i], "first"); !errors.Is(err, want) {
			t.Fatal(err)
		}
	}
	w.want("ann ann-pc !bob !eve")
	w.weeks(4, nine)
	for i := range 20 {
		w.add(statement.Statement{Motion: statement.NewAdmission(w.cooperative, w.admission(fmt.Sprint("late", i)).Request, secret("first"))})
		w.want(fmt.Sprint("ann !late", i))
	}
	if w.weeks(passWeeks, nine); !errors.Is(knock("cat", "second"), ErrInviteUsed) || !w.member("ann").Established {
		t.Error("invitations should expire, and their admissions settle")
	}
}

// Each vote brings a settlement with it, but a week passes between them.
func TestASmallCooperativeSettlesVotesThatCameWeeksApart(t *testing.T) {
	w := newWorld(t, 4, 3)
	m := w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m3")})
	for _, voter := range strings.Fields(trio) {
		w.cast(statement.For, voter, m)
		w.weeks(1, trio)
	}
	if w.weeks(1+ForfeitWeeks, trio); !w.Forfeited(key("m3")) {
		t.Errorf("the expulsion has %+v", w.Open())
	}
}

func TestOverlappingDecisionsAllBecomeFinalAmongFewHomes(t *testing.T) {
	w := newWorld(t, 3, 3)
	motions := []*statement.Motion{w.admission("ann"), w.admission("bob"), w.admission("cat"), w.admission("dan")}
	for _, voter := range strings.Fields(trio) {
		for _, m := range motions {
			w.cast(statement.For, voter, m)
		}
	}
	w.cast(statement.Withdrawn, "m0", motions[3])
	for range motions {
		for _, voter := range strings.Fields(trio) {
			w.add(w.RideAgain(secret(voter + "-pc"))...)
		}
	}
	for name, want := range map[string]bool{"ann": true, "bob": true, "cat": true, "dan": false} {
		if w.settled.isSenior(key(name)) != want {
			t.Errorf("%s is senior: %v", name, !want)
		}
	}
}

func TestAVoteToSettleThatWasOvertakenIsCastAgain(t *testing.T) {
	w := newWorld(t, 7, 7)
	w.admit("ann", trio)
	bob := w.admit("bob", trio)
	was, signed := w.State, w.settlement(nil, nil)
	w.cast(statement.For, "m0", signed)
	w.vote(&statement.Motion{Kind: statement.Settle, Keep: []roster.Hash{bob}}, "m3 m4 m5 m6")
	w.cast(statement.For, "m1 m2 m3", w.settlement(nil, nil))
	w.admit("cat", trio)
	w.add(w.Again(secret("m0-pc"), was, signed)...)
	if !w.SettledMember(key("ann")).Established || w.SettledMember(key("cat")).Established || w.Again(secret("m0-pc"), was, signed) != nil {
		t.Errorf("open: %+v", w.Open())
	}
}

// All three sign a settlement, and vote on the next motion before any has seen it hold. The settlement that rides
// on those votes wins the tie.
func TestASettlementThatLosesToALaterVoteIsMadeAgain(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.admit("ann", trio)
	was, signed := w.State, w.settlement(nil, nil)
	w.cast(statement.For, trio, signed)
	for i := 0; w.SettledMember(key("ann")).Established; i++ {
		for _, voter := range strings.Fields(trio) {
			statements, err := was.Cast(secret(voter+"-pc"), statement.For, w.admission(fmt.Sprint("next", i)))
			must(t, err)
			w.add(statements...)
		}
	}
	for _, voter := range strings.Fields(trio) {
		w.add(w.Again(secret(voter+"-pc"), was, signed)...)
	}
	if !w.SettledMember(key("ann")).Established {
		t.Error("what all three settled is open for good")
	}
}

func TestAVoteBringsNoRivalToItsVotersSettlement(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.admit("ann", trio)
	w.cast(statement.For, "m0", w.settlement(nil, nil))
	if w.cast(statement.For, trio, w.admission("bob")); w.Round() > 0 {
		t.Error("the vote settled itself")
	}
}
