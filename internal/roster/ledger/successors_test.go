package ledger

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

func (w *world) propose(partitions ...uint16) roster.Successor {
	var answering []identity.Key
	for _, host := range w.Hosts() {
		answering = append(answering, host.Key)
	}
	return w.ProposeSuccessor(roster.PartitionsOf(partitions...), answering)
}

// back signs without Back's checks, for devices named MEMBER-ANYTHING.
func (w *world) back(s roster.Successor, devices string) {
	for _, device := range strings.Fields(devices) {
		member, _, _ := strings.Cut(device, "-")
		proposal := statement.Successor{Number: s.Number, Partitions: s.Partitions, Founders: s.Founders}
		w.add(statement.NewBacking(w.cooperative, secret(device), key(member), proposal))
	}
}

func (w *world) leaveFor(s roster.Successor, device string) {
	member, _, _ := strings.Cut(device, "-")
	w.add(statement.NewLeft(w.cooperative, secret(device), key(member), s.ID))
}

func (w *world) restored(s roster.Successor, device string) {
	member, _, _ := strings.Cut(device, "-")
	w.add(statement.NewRestored(w.cooperative, secret(device), key(member), s.ID))
}

func (w *world) wantSuccessors(why string, want ...roster.Successor) {
	w.Helper()
	same := func(a, b roster.Successor) bool { return a.ID == b.ID }
	for _, state := range []*State{w.State, w.newNode()} {
		if !slices.EqualFunc(state.Successors(), want, same) {
			w.Fatalf("%s: there are %d successors, not the %d expected", why, len(state.Successors()), len(want))
		}
	}
}

func TestASuccessorTakesTheVotesOfTSettledMembers(t *testing.T) {
	w := newWorld(t, 9, 9)
	w.admit("new", "m0 m1 m2")
	w.add(w.claim("new", "new-pc", ""), w.claim("m0", "m0-phone", ""))
	s := w.propose(7)
	w.back(s, "m0-pc m0-phone m1-pc m2-host m3-unclaimed new-pc stranger-pc")
	w.leaveFor(s, "m0-pc")
	w.wantSuccessors("two members have voted")
	if got := w.Proposals(); len(got) != 1 || len(got[0].Voters) != 2 || len(w.Left(key("m0"))) > 0 {
		t.Fatalf("the proposals are %v, and m0 has left for %v", got, w.Left(key("m0")))
	}
	if _, err := w.Back(secret("new-pc"), s); err == nil {
		t.Fatal("a newcomer was let vote in vain")
	}
	vote, err := w.Back(secret("m2-pc"), w.Proposals()[0].Successor)
	must(t, err)
	w.add(vote)
	w.wantSuccessors("a third has", s)
	w.weeks(6, numbered("m", 0, 9))
	w.wantSuccessors("weeks have been settled", s)
	if next := w.propose(7); next.Compare(s) <= 0 || next.Number != 2 {
		t.Fatalf("the next successor has the number %d", next.Number)
	}
}

func TestASuccessorLapsesOnlyWhileNobodyHasLeftForIt(t *testing.T) {
	w := newWorld(t, 9, 9)
	unused, used := w.propose(1), w.propose(2)
	w.back(unused, "m0-pc m1-pc m2-pc")
	w.back(used, "m0-pc m1-pc m2-pc")
	early := w.branch(t) // a node that has heard of the revocations before the departure
	w.leaveFor(used, "m8-pc")
	for _, w := range []*world{w, early} {
		w.add(w.revoke("m0", "m0-pc"), w.revoke("m1", "m1-pc"), w.revoke("m2", "m2-pc"), w.revoke("m8", "m8-pc"))
	}
	early.wantSuccessors("all votes are void")
	early.leaveFor(used, "m8-pc")
	early.wantSuccessors("the departure has arrived", used)
	w.expel("m2", "m3 m4 m5")
	w.weeks(60, numbered("m", 3, 9))
	w.wantSuccessors("a year has passed", used)
	if got := roster.IndexOf(w, key("m8"), 2); got.ID != used.ID || !got.Used || got.Dormant {
		t.Fatalf("m8 uses %+v", got)
	}
	if roster.IndexOf(w, key("m8"), 1).Number != 0 || roster.IndexOf(w, key("m7"), 2).Number != 0 {
		t.Fatal("another partition or another member has moved too")
	}
}

func TestASuccessorOfExpelledMembersIsDormant(t *testing.T) {
	w := newWorld(t, 9, 9)
	s := w.propose(1)
	w.back(s, "m6-pc m7-pc m8-pc")
	w.leaveFor(s, "m8-pc")
	w.expel("m8", "m0 m1 m2")
	w.wantSuccessors("it may have m8's data", s)
	if got := w.Successors()[0]; got.Used || !got.Dormant {
		t.Fatalf("it is used: %v, and dormant: %v", got.Used, got.Dormant)
	}
}

func TestOnlyThePhraseLetsGoAndOnlyOfEarlierIndexes(t *testing.T) {
	w := newWorld(t, 4, 4)
	s := w.propose(1)
	w.back(s, "m0-pc m1-pc m2-pc")
	w.leaveFor(s, "m0-pc")
	letGo := func(by identity.Secret, member string) {
		w.add(statement.NewLetGo(w.cooperative, by, key(member), s.ID))
	}
	w.leaveFor(s, "m1-pc")
	w.restored(s, "m0-pc")
	w.restored(s, "m2-pc") // which has not left
	if !roster.HasRestored(w, key("m0"), s.ID) || roster.HasRestored(w, key("m2"), s.ID) {
		t.Fatal("the wrong members have restored")
	}
	letGo(secret("m0-pc"), "m0")
	letGo(secret("m0"), "m0")
	letGo(recovery("m1"), "m0")
	letGo(recovery("m1"), "m1") // who has not restored
	givenUp := func(member string, index roster.Successor, p uint16) bool {
		return roster.GivenUp(w.newNode(), key(member), index, p)
	}
	if givenUp("m0", roster.Successor{}, 1) || givenUp("m1", roster.Successor{}, 1) {
		t.Fatal("data was given up without its owner's phrase, or before a restore")
	}
	letGo(recovery("m0"), "m0")
	if !givenUp("m0", roster.Successor{}, 1) || givenUp("m0", roster.Successor{}, 2) || givenUp("m0", s, 1) {
		t.Fatal("letting go covers the wrong index or partition")
	}
}

func TestATrueRestoreOutlastsTheRevocationOfItsDevice(t *testing.T) {
	for _, how := range []string{"upheld", "let go", "neither"} {
		w := newWorld(t, 4, 4)
		w.add(w.claim("m0", "m0-tablet", ""))
		s := w.propose(1)
		w.back(s, "m0-pc m1-pc m2-pc")
		w.leaveFor(s, "m0-pc")
		w.leaveFor(s, "m0-tablet")
		w.restored(s, "m0-tablet")
		switch how {
		case "upheld":
			w.addSigned(w.Upholding(secret("m0-pc"), w.revoke("m0", "m0-tablet")))
		case "let go":
			w.add(statement.NewLetGo(w.cooperative, recovery("m0"), key("m0"), s.ID))
		}
		w.add(w.revoke("m0", "m0-tablet"))
		if counts := roster.HasRestored(w.newNode(), key("m0"), s.ID); counts == (how == "neither") {
			t.Errorf("%s: the restore counts: %v", how, counts)
		}
	}
}

func TestVotesForSuccessorsAreBoundedAndPushOutNoneInUse(t *testing.T) {
	w := newWorld(t, 4, 4)
	w.add(w.claim("m0", "m0-stolen", ""))
	used := w.propose(1000)
	used.Number = 3
	w.back(used, "m0-pc m1-pc m2-pc")
	used = w.Successors()[0]
	w.leaveFor(used, "m3-pc")
	held := len(w.records)
	for p := range uint16(100) {
		junk := w.propose(p)
		junk.Number = 1
		w.back(junk, "m0-stolen")
		w.leaveFor(junk, "m0-stolen")
	}
	if grown := len(w.records) - held; grown != maxIdleBackings {
		t.Fatalf("one device has added %d statements", grown)
	}
	w.wantSuccessors("a voter has flooded the roster", used)
	next := w.propose(5)
	if _, err := w.Back(secret("m0-pc"), next); err == nil {
		t.Fatal("a vote past the bound was signed in vain")
	}
	w.add(w.revoke("m0", "m0-stolen"))
	w.back(next, "m0-pc m1-pc m2-pc")
	w.wantSuccessors("the thief is shut out", used, next)
}

func TestAForgedNumberUsesNoNumbersUp(t *testing.T) {
	w := newWorld(t, 4, 4)
	forged := w.propose(1)
	forged.Number = roster.MaxSuccessor
	w.back(forged, "m0-pc m1-pc m2-pc")
	if got := w.propose(1).Number; len(w.Successors()) != 1 || got != 1 {
		t.Fatalf("the next number is %d", got)
	}
}

func TestStatementsAboutSuccessorsMayArriveInAnyOrder(t *testing.T) {
	w := newWorld(t, 4, 4)
	for _, s := range []roster.Successor{w.propose(1), w.propose(1, 2)} {
		w.back(s, "m0-pc m1-pc m2-pc")
		w.leaveFor(s, "m3-pc")
		w.restored(s, "m3-pc")
		w.add(statement.NewLetGo(w.cooperative, recovery("m3"), key("m3"), s.ID))
	}
	w.add(w.revoke("m0", "m0-pc"))
	for range 20 {
		other := newWorld(t, 4, 4)
		for range 5 { // a statement that comes too early is fetched again
			for _, i := range rand.Perm(len(w.all)) {
				other.add(w.all[i])
			}
		}
		if other.digest != w.digest || len(other.LetGo(key("m3"))) != 2 {
			t.Fatal("two nodes differ")
		}
	}
}

func TestNoVoteIsSignedForASuccessorThatCouldNotServe(t *testing.T) {
	w := newWorld(t, 10, 10)
	two := []identity.Key{key("m0-host"), key("m1-host")}
	back := func() error {
		_, err := w.Back(secret("m0-pc"), w.ProposeSuccessor(roster.PartitionsOf(1), two))
		return err
	}
	if err := back(); err == nil || !strings.Contains(err.Error(), "2 of 10 homes") {
		t.Fatalf("with most homes silent: %v", err)
	}
	w.add(w.revoke("m2", "m2-host"))
	must(t, back())
}

func TestALargeCooperativeCanVoteForASuccessorOfEveryPartition(t *testing.T) {
	w := newWorld(t, 100, 100)
	var all []uint16
	for p := range uint16(roster.Partitions) {
		all = append(all, p)
	}
	s := w.propose(all...)
	w.back(s, "m0-pc m1-pc m2-pc")
	w.wantSuccessors("it has all the founders that it may", s)
	if len(s.Founders) != statement.MaxFounders {
		t.Fatalf("it has %d founders", len(s.Founders))
	}
}

func TestALetGoCarriesAsManyVisitsAsItMay(t *testing.T) {
	w := newWorld(t, 4, 4)
	s := w.propose(1)
	w.back(s, "m0-pc m1-pc m2-pc")
	w.leaveFor(s, "m0-pc")
	w.restored(s, "m0-pc")
	visits := slices.Repeat([]roster.Visit{{Owner: key("m1"), Partition: 1023}}, statement.MaxVisits)
	w.add(statement.NewLetGo(w.cooperative, recovery("m0"), key("m0"), s.ID, visits...))
	if !slices.Equal(w.Visits(key("m0")), visits) || !roster.UploadsGivenUp(w, key("m0"), roster.Successor{}, 1) {
		t.Fatalf("%d visits count", len(w.Visits(key("m0"))))
	}
}
