package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// invite has three seniors approve m0's invitations, as the commands do.
func (w *world) invite(codes ...string) *statement.Motion {
	m := &statement.Motion{Kind: statement.Invite, Subject: key("m0")}
	for _, code := range codes {
		m.Keep = append(m.Keep, roster.Hash(key(code)))
	}
	panel := w.NamePanel(secret("m0-pc"), m)
	w.cast(statement.For, trio, m)
	w.add(panel...)
	return m
}

// knock is a newcomer's visit to a node, which takes their introduction if it passes.
func (w *world) knock(name, code string) error {
	admission := statement.NewAdmission(w.cooperative, w.admission(name).Request, secret(code))
	claim := w.claim(name, name+"-pc", "")
	err := w.Vet(key(name+"-pc"), claim.Claim, admission)
	if err == nil {
		w.add(statement.Statement{Motion: admission}, claim)
	}
	return err
}

// Several people use one code at laptops that compare their rosters in any order.
func TestNobodyWhomAnInvitationHasAdmittedIsPutOutAgain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		homes := rapid.SampledFrom([]int{3, 4, 9}).Draw(t, "homes")
		w, users := newWorld(t, 12, homes), []string{"ann", "bob", "cat"}[:rapid.IntRange(2, 3).Draw(t, "users")]
		w.invite("code")
		var laptops []*world
		for range homes {
			laptops = append(laptops, w.branch(t))
		}
		everIn := map[string]bool{}
		step := func(i int, act func(laptop *world)) {
			laptop := laptops[i]
			was := slices.DeleteFunc(slices.Clone(users), func(user string) bool { return !laptop.IsMember(key(user)) })
			act(laptop)
			laptop.work(fmt.Sprint("m", i), false)
			laptop.want(strings.Join(was, " "))
			for _, user := range users {
				if laptop.IsMember(key(user)) {
					everIn[user] = true
				} else if laptop.WasMember(key(user)) {
					t.Fatalf("%s is told that they have been put out", user)
				}
			}
		}
		hear := func(from int) func(*world) {
			return func(laptop *world) { laptop.State = laptop.with(laptops[from].records) }
		}
		anyLaptop := rapid.IntRange(0, homes-1)
		step(anyLaptop.Draw(t, "first"), func(laptop *world) { _ = laptop.knock(users[0], "code") })
		for range rapid.IntRange(1, 30).Draw(t, "steps") {
			act := hear(anyLaptop.Draw(t, "peer"))
			if rapid.Bool().Draw(t, "a knock") {
				user := rapid.SampledFrom(users).Draw(t, "user")
				act = func(laptop *world) { _ = laptop.knock(user, "code") }
			}
			step(anyLaptop.Draw(t, "laptop"), act)
		}
		for range 3 {
			for i := range homes * homes {
				step(i%homes, hear(i/homes))
			}
		}
		// Users can split the panel, but one who is alone cannot.
		if len(everIn) > 1 || len(everIn) == 0 && len(laptops[0].holders) < 2 {
			t.Fatalf("the code has admitted %v", everIn)
		}
	})
}

func TestAnInvitedMemberIsSettledAndOutlastsThePanel(t *testing.T) {
	w := newWorld(t, 12, 9)
	panel := w.panelOf(w.invite("code")).laptops
	must(t, w.knock("ann", "code"))
	w.want("!ann")
	must(t, w.knock("ann", "code")) // she goes on knocking while the panel sleeps
	if err := w.knock("bob", "code"); !errors.Is(err, ErrInviteUsed) {
		t.Errorf("a second user is told %v", err)
	}
	w.work(nine, false)
	must(t, w.knock("ann", "code"))
	w.want("ann ann-pc")
	for _, keeper := range strings.Fields(nine) {
		if slices.Contains(panel[:4], key(keeper+"-host")) {
			w.add(w.revoke(keeper, keeper+"-host"))
		}
	}
	for range 6 {
		w.want("ann ann-pc")
		w.wantSameForSleepers()
		w.weeks(1, nine)
	}
	if !w.member("ann").Established || len(w.countersignatures) > 0 {
		t.Errorf("she is %+v, and the roster keeps %d countersignatures", w.member("ann"), len(w.countersignatures))
	}
}

func TestOnlyThePanelCountersigns(t *testing.T) {
	w := newWorld(t, 12, 9)
	panel := w.panelOf(w.invite("code")).laptops
	must(t, w.knock("ann", "code"))
	c := statement.Countersignature{Pass: key("code"), Admission: w.holders[0]}
	for _, keeper := range strings.Fields(nine) {
		if !slices.Contains(panel[3:], key(keeper+"-host")) {
			w.add(statement.NewCountersignature(w.cooperative, secret(keeper+"-host"), c))
		}
	}
	if w.want("!ann"); len(w.countersignatures) != 3 {
		t.Errorf("the roster keeps %d countersignatures", len(w.countersignatures))
	}
}

func TestAnInvitationWithNoPanelKeepsItsUserAndTakesNoMoreFromLevelFour(t *testing.T) {
	w := newWorldAt(t, level.Checks, 12, 9)
	w.invite("early", "late")
	for _, keeper := range strings.Fields(nine) {
		w.announce(keeper, level.Fourth, roster.DefaultGeneration)
	}
	w.weeks(1, nine)
	must(t, w.knock("ann", "early"))
	for range 4 {
		w.want("ann ann-pc")
		w.weeks(1, nine)
	}
	if err := w.knock("bob", "late"); w.Level() != level.Fourth || !errors.Is(err, ErrInviteUsed) {
		t.Errorf("at level %d a newcomer is told %v", w.Level(), err)
	}
}

// panelWorks has some laptops of a panel sign what they should.
func (w *world) panelWorks(laptops ...identity.Key) {
	for _, laptop := range laptops {
		w.add(w.Duties(w.secretOf(laptop), false)...)
	}
}

func (w *world) secretOf(laptop identity.Key) identity.Secret {
	owner, _ := w.Owner(laptop)
	return secret(w.settled.member(owner).Name + "-host")
}

func TestALaptopCannotCrowdOutItsOwnCountersignature(t *testing.T) {
	w := newWorld(t, 12, 9)
	panel := w.panelOf(w.invite("code")).laptops
	must(t, w.knock("ann", "code"))
	w.panelWorks(panel[:4]...)
	must(t, w.knock("ann", "code"))
	for i := range 200 {
		c := statement.Countersignature{Pass: key("code"), Admission: roster.Hash{byte(i)}}
		w.add(statement.NewCountersignature(w.cooperative, w.secretOf(panel[0]), c))
		w.want("ann ann-pc")
	}
	if len(w.countersignatures) > 6 {
		t.Errorf("the roster keeps %d countersignatures", len(w.countersignatures))
	}
}

// One laptop countersigns both users, and the others are divided between them in every way.
func TestALaptopThatCountersignsTwoUsersPutsNeitherOut(t *testing.T) {
	for _, homes := range []int{3, 4, 5, 9} {
		start := newWorld(t, 12, homes)
		panel := start.panelOf(start.invite("code")).laptops
		for altered := range panel {
			here, there := start.branch(t), start.branch(t)
			must(t, here.knock("ann", "code"))
			must(t, there.knock("bob", "code"))
			here.panelWorks(panel[:altered+1]...)
			there.panelWorks(panel[altered:]...)
			var admitted []string
			for user, side := range map[string]*world{"ann": here, "bob": there} {
				if side.IsMember(key(user)) {
					admitted = append(admitted, user)
				}
			}
			here.State = here.with(there.records)
			here.want(strings.Join(admitted, " "))
		}
	}
}

// An altered program can name any panel for its member's invitations.
func TestNoPanelLetsOneLaptopAdmitAlone(t *testing.T) {
	own := key("m0-host")
	for _, panel := range []statement.Panel{{own}, {own, own}, {own, own, own, key("m1-host")}} {
		w := newWorld(t, 12, 9)
		m := &statement.Motion{
			Kind: statement.Invite, Subject: key("m0"), Keep: []roster.Hash{roster.Hash(key("code"))}, Parent: panel.ID(),
		}
		w.cast(statement.For, trio, m)
		if named := statement.NewPanel(w.cooperative, secret("m0-pc"), key("m0"), panel); named.Valid(w.cooperative) {
			w.add(named)
		}
		_ = w.knock("ann", "code") // a refusal is as good
		w.panelWorks(own)
		w.want("!ann")
	}
}
