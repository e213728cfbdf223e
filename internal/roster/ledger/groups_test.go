package ledger

import (
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

const choirsKeepers = "m0 m1 m2 m3 m4 m5 m6 m7 m8 m9 m10 m11 m12 m13"

// term has made-up keys. Its first manager is its author.
func term(serial int, managers string) *statement.Term {
	t := &statement.Term{Serial: serial, Eras: make([]identity.Key, statement.TermEras), Wrapped: map[identity.Key][]byte{}}
	for _, name := range strings.Fields(managers) {
		t.Managers, t.Wrapped[key(name)] = append(t.Managers, key(name)), []byte{1}
	}
	t.Author = t.Managers[0]
	slices.SortFunc(t.Managers, identity.Key.Compare)
	return t
}

func (w *world) sign(m *statement.Motion, signers string) *statement.Motion {
	w.Helper()
	statements := []statement.Statement{{Motion: m}}
	for _, name := range strings.Fields(signers) {
		statements = append(statements, statement.NewBallot(w.cooperative, recovery(name), key(name), statement.Ballot{Motion: m.ID()}))
	}
	w.add(statements...)
	return m
}

func (w *world) founding() *statement.Motion {
	request := statement.NewRequest(w.cooperative, secret("choir"), statement.NoRecovery, "choir")
	return &statement.Motion{Kind: statement.AdmitMember, Request: request, Term: term(1, "m0 m1 m2")}
}

// choirWorld has a settled group, which m0, m1 and m2 manage.
func choirWorld(t *testing.T) (*world, *statement.Motion) {
	w := newWorld(t, 16, 14)
	founding := w.sign(w.founding(), "m0 m1 m2")
	w.vote(founding, "m3 m4 m5")
	w.weeks(2, choirsKeepers)
	return w, founding
}

func after(parent *statement.Motion, serial int, managers string) *statement.Motion {
	return &statement.Motion{Kind: statement.SetManagers, Subject: key("choir"), Parent: parent.ID(), Term: term(serial, managers)}
}

// managedBy also checks a node that gets all the statements at once.
func (w *world) managedBy(managers string) {
	w.Helper()
	for _, s := range []*State{w.State, w.newNode()} {
		if g, _ := s.Group(key("choir")); g.Term == nil || !slices.Equal(g.Managers, term(1, managers).Managers) {
			w.Fatalf("the choir is not managed by %s: %v", managers, g.Term)
		}
	}
}

func (w *world) delegateOf(manager, device string) identity.Key {
	office := w.Office(key("choir"), key(manager))
	return secret(device).Derive(office[:]).Key()
}

func (w *world) acts(delegate identity.Key, want bool) {
	w.Helper()
	_, admitted := w.Device(delegate)
	if owner, _ := w.Owner(delegate); admitted != want || owner != key("choir") {
		w.Fatalf("the delegate is of %s, and admitted: %v", w.Name(owner), admitted)
	}
}

func TestAGroupTakesEachManagersPhraseAndTheVotesOfAnAdmission(t *testing.T) {
	w := newWorld(t, 16, 14)
	founding := w.sign(w.founding(), "m0 m1")
	if _, err := w.Cast(secret("m3-pc"), statement.For, founding); err == nil {
		t.Error("a vote is taken before all have signed")
	}
	w.vote(founding, "m2 m3 m4") // a manager's device is not their phrase
	w.want("!choir")
	w.sign(founding, "m2")
	w.want("choir")
	w.weeks(2, choirsKeepers)
	if m := w.SettledMember(key("choir")); !m.Group || m.Established || m.Senior || len(w.Members()) != 16 {
		t.Errorf("the group is %+v, among %d members", m, len(w.Members()))
	}
	if _, err := statement.NoRecovery.X25519(); err == nil {
		t.Error("somebody might sign with a group's recovery key")
	}
	if !w.Exposed(key("choir")) {
		t.Error("a record would be believed that only the group's own key has signed")
	}

	old := newWorld(t, 16, 14)
	old.charter.Format = int(level.Fourth) - 1
	old.State = fold(newOrigin(old.charter.Hash(), old.charter), nil, roster.Hash{})
	old.vote(old.sign(old.founding(), "m0 m1 m2"), "m3 m4 m5")
	old.want("!choir")
}

func TestMostManagersAndEachNewcomerChangeTheManagers(t *testing.T) {
	w, first := choirWorld(t)
	kept, removed, office := w.delegateOf("m0", "m0-pc"), w.delegateOf("m2", "m2-pc"), w.Office(key("choir"), key("m2"))
	if _, isKnown := w.Owner(w.delegateOf("m0", "m0-host")); isKnown {
		t.Error("a donated laptop has a delegate")
	}
	second := w.sign(after(first, 2, "m0 m1 m3"), "m0 m3")
	w.vote(second, "m1 m4 m5 m6 m7 m8 m9")
	w.expel("m1", "m4 m5 m6") // which must not make one manager most
	w.expel("m2", "m7 m8 m9")
	w.managedBy("m0 m1 m2")

	w, first = choirWorld(t)
	second = w.sign(after(first, 2, "m0 m1 m3"), "m0 m1")
	w.managedBy("m0 m1 m2")
	w.sign(second, "m3")
	w.managedBy("m0 m1 m3")
	w.acts(kept, true)
	w.acts(removed, false)
	w.acts(office, false)
	w.acts(w.delegateOf("m3", "m3-pc"), true)

	// The same device comes back as another delegate, so an epoch that shuts the old one out does no harm.
	w.sign(after(second, 3, "m0 m2 m3"), "m0 m2 m3")
	w.weeks(2, choirsKeepers)
	w.managedBy("m0 m2 m3")
	w.acts(removed, false)
	w.acts(w.delegateOf("m2", "m2-pc"), true)
	if open := w.Open(); len(open) > 0 {
		t.Errorf("%s is not final", w.Describe(open[0].Motion))
	}
	w.add(w.revoke("m0", "m0-pc"))
	w.acts(kept, false)
}

func TestNobodyIsAskedToSignKeysThatOneWhoGoesHasDrawn(t *testing.T) {
	w, first := choirWorld(t)
	forged := w.sign(after(first, 2, "m0 m1 m3"), "m2 m3")
	if drafts := w.Drafts(); len(drafts) > 0 {
		t.Error("it is offered, though its author has not signed it")
	}
	w.sign(forged, "m1")
	w.managedBy("m0 m1 m2")
	own := after(first, 3, "m0 m1 m3")
	own.Term.Author = key("m2")
	if _, err := w.unseen([]statement.Statement{{Motion: own}}); err == nil {
		t.Error("a term is taken whose author does not stay")
	}
}

func TestFormerManagersCannotReplaceTheTermThatRemovedThem(t *testing.T) {
	for serial := 4; serial < 12; serial++ { // so that some rivals have the lower ID
		w, first := choirWorld(t)
		second := w.sign(after(first, 2, "m0 m1 m3"), "m0 m1 m3")
		w.work(choirsKeepers, false)
		w.sign(after(second, 3, "m0 m3 m4"), "m0 m3 m4")
		w.work(choirsKeepers, false)
		rival := w.sign(after(first, serial, "m1 m2 m5"), "m1 m2 m5")
		w.vote(rival, "m1-host m2-host m5-host")
		w.work(choirsKeepers, false)
		w.managedBy("m0 m3 m4")
		w.weeks(2, choirsKeepers)
		w.vote(w.sign(after(first, 20, "m1 m2 m6"), "m1 m2 m6"), strings.ReplaceAll(choirsKeepers+" ", " ", "-host "))
		w.managedBy("m0 m3 m4")
	}
}

func TestTheWritersOfATermThatLostARaceStayKnown(t *testing.T) {
	w, first := choirWorld(t)
	elsewhere := w.branch(t)
	elsewhere.sign(after(first, 5, "m2 m1 m4"), "m1 m2 m4")
	elsewhere.work("m0 m1", false)
	loser := elsewhere.delegateOf("m4", "m4-pc")
	w.sign(after(first, 2, "m0 m1 m3"), "m0 m1 m3")
	w.work("m2 m3 m4", false)
	w.add(elsewhere.all...)
	w.managedBy("m0 m1 m3")
	w.weeks(5, choirsKeepers)
	w.managedBy("m0 m1 m3")
	w.acts(loser, false)
	if g, _ := w.Group(key("choir")); w.NextSerial(g, roster.Hash{}) != 6 {
		t.Error("the next term's eras would not follow the loser's")
	}
}

func TestAGroupsQuotaIsSetByAVote(t *testing.T) {
	w, _ := choirWorld(t)
	has := func(quotas, peak int64) {
		t.Helper()
		if w.QuotaOf(key("choir")) != quotas*w.Quota() || w.QuotaOf(key("m0")) != w.Quota() || w.PeakQuota(key("choir")) < peak*w.Quota() {
			t.Fatalf("the group has %d, at most %d, and a member %d", w.QuotaOf(key("choir")), w.PeakQuota(key("choir")), w.Quota())
		}
	}
	propose := func(quotas int64) *statement.Motion {
		g, _ := w.Group(key("choir"))
		return w.ProposeShares(g, quotas)
	}
	modest := propose(5)
	w.cast(statement.For, "m0 m1 m2 m3 m4", modest)
	has(1, 1)
	w.cast(statement.For, "m5", modest)
	has(5, 5)
	large := propose(6)
	w.cast(statement.For, "m0 m1 m2 m3 m4 m5 m6", large)
	has(5, 5)
	w.cast(statement.For, "m7", large)
	has(6, 6)
	w.weeks(2, choirsKeepers)
	w.cast(statement.For, "m0 m1 m2 m3 m4 m5", propose(2))
	w.weeks(2, choirsKeepers)
	has(2, 6)
}

func TestOneManagerCannotSwellTheRoster(t *testing.T) {
	w, first := choirWorld(t)
	before := len(w.records)
	for serial := 2; serial < 60; serial++ {
		w.sign(after(first, serial, "m0 m1 m2"), "m0")
		w.sign(after(first, serial, "m9 m1 m2"), "m9") // who is no manager
		e := statement.GroupEra{Term: first.ID(), Step: serial}
		w.add(statement.NewGroupEra(w.cooperative, recovery("m0"), key("m0"), e))
	}
	if grown := len(w.records) - before; grown > 2*idleSignatures+1 {
		t.Errorf("the roster has grown by %d statements", grown)
	}
	honest := w.sign(after(first, 2, "m1 m2 m3"), "m1")
	w.sign(honest, "m3")
	w.sign(honest, "m2")
	w.managedBy("m1 m2 m3")
}

// forgeRestore has a removed manager sign that the group has left for a successor, and has been restored there.
func forgeRestore(t *testing.T) (*world, roster.Successor) {
	w, first := choirWorld(t)
	office := w.Office(key("choir"), key("m2"))
	removed := secret("m2-pc").Derive(office[:])
	w.sign(after(first, 2, "m0 m1 m3"), "m0 m1 m3")
	w.weeks(3, choirsKeepers)
	s := w.propose(7)
	w.back(s, "m2-pc m14-pc m15-pc")
	w.add(statement.NewLeft(w.cooperative, removed, key("choir"), s.ID), statement.NewRestored(w.cooperative, removed, key("choir"), s.ID))
	return w, s
}

func TestARemovedManagerCannotHaveAGroupCountAsRestored(t *testing.T) {
	if w, s := forgeRestore(t); roster.HasRestored(w, key("choir"), s.ID) {
		t.Error("the group counts as restored")
	}
}

func TestARemovedManagerCannotMoveAGroupsBucketsToASuccessor(t *testing.T) {
	if knownbug.Open(t, "revoked-device-leaves", `the group has left`) {
		return
	}
	if w, s := forgeRestore(t); roster.Uses(w, key("choir"), s.ID) {
		t.Error("the group has left")
	}
}
