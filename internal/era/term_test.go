package era

import (
	"errors"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// choir is a group that m0, m1 and m2 have founded. m3 and m4 are members too.
type choir struct {
	*household
	key identity.Key
}

func keysNamed(names string) (keys []identity.Key) {
	for name := range strings.FieldsSeq(names) {
		keys = append(keys, rostertest.Key(name))
	}
	return keys
}

func newChoir(t *testing.T) choir {
	h := &household{Signer: rostertest.NewSigner(5, 3), t: t, dirs: map[string]string{}}
	var err error
	h.store, err = ledger.Create(t.TempDir(), h.Cooperative, h.Charter)
	h.must(err)
	t.Cleanup(h.store.Close)
	founding, err := Found(h.store.State(), rostertest.Phrase("m0"), "choir", keysNamed("m0 m1 m2"))
	h.must(err)
	c := choir{h, founding.About()}
	c.sign(founding, "m0 m1 m2")
	for _, voter := range []string{"m0-pc", "m1-pc", "m2-pc"} {
		votes, err := h.store.State().Cast(rostertest.Secret(voter), statement.For, founding)
		h.must(err)
		h.must(h.store.Add(votes...))
	}
	return c
}

func (c choir) sign(m *statement.Motion, signers string) {
	c.t.Helper()
	for name := range strings.FieldsSeq(signers) {
		s, p := c.store.State(), rostertest.Phrase(name)
		statements, err := s.SignTerm(p.Recovery(), p.Member().Key(), m)
		c.must(err)
		first, err := BeginOfGroup(s, p, m, true)
		c.must(err)
		c.must(c.store.Add(append(statements, first)...))
	}
}

func (c choir) propose(author, managers string) *statement.Motion {
	g, _ := c.store.State().Group(c.key)
	m, err := Propose(c.store.State(), rostertest.Phrase(author), c.dir(author+"-pc"), g, keysNamed(managers))
	c.must(err)
	return m
}

func (c choir) renewal(manager string) (statement.Statement, error) {
	s := c.store.State()
	g, _ := s.Group(c.key)
	return BeginOfGroup(s, rostertest.Phrase(manager), s.TermsUpTo(g.TermID)[0], false)
}

func (c choir) renew(manager string) int {
	next, err := c.renewal(manager)
	c.must(err)
	c.must(c.store.Add(next))
	return c.era()
}

func (c choir) era() int {
	era, _ := c.store.State().Era(c.key)
	return era
}

// has starts a device afresh, and reports whether it holds an era. The present one must then be the roster's.
func (c choir) has(device string, era int) bool {
	c.t.Helper()
	member, _, _ := strings.Cut(device, "-")
	own, err := Open(c.dir(device), rostertest.Secret(device), rostertest.Secret(member), c.store)
	c.must(err)
	ring, err := own.OpenGroup(c.key)
	c.must(err)
	secret, err := ring.Secret(era)
	if present, key := c.store.State().Era(c.key); err == nil && era == present && secret.Key() != key {
		c.t.Errorf("%s has a false key for era %d", device, era)
	}
	return err == nil
}

func TestARemovedManagerGetsNoLaterKeyAndANewcomerGetsAll(t *testing.T) {
	c := newChoir(t)
	first, second := c.era(), c.renew("m2")
	if !c.has("m2-pc", second) || c.has("m2-pc", second+1) || c.has("m3-pc", 0) {
		t.Fatal("the wrong devices hold the first term's keys")
	}
	next := c.propose("m0", "m0 m1 m3")
	c.sign(next, "m0 m1 m3")
	third := c.era()
	if _, err := openTerm(c.store.State(), rostertest.Phrase("m2"), next); err == nil || c.has("m2-pc", third) || third <= second {
		t.Error("the removed manager opens the next term")
	}
	c.sign(c.propose("m3", "m1 m3 m4"), "m3 m1 m4")
	for _, era := range []int{0, first, second, third, c.era()} {
		if !c.has("m4-pc", era) {
			t.Errorf("the newcomer lacks era %d", era)
		}
	}
}

func TestNobodySignsATermThatWithholdsAKey(t *testing.T) {
	c := newChoir(t)
	c.sign(c.propose("m0", "m0 m1 m2"), "m0 m1")
	earlier := func(edit func(chains)) func(*statement.Motion) {
		return func(m *statement.Motion) {
			all, err := openTerm(c.store.State(), rostertest.Phrase("m0"), m)
			c.must(err)
			delete(all, m.Term.Serial)
			edit(all)
			m.Term.Earlier, err = seal.WrapTo(m.Term.Eras[0], earlierPurpose, all.encode())
			c.must(err)
		}
	}
	for what, spoil := range map[string]func(*statement.Motion){
		"a false wrapping":        func(m *statement.Motion) { m.Term.Wrapped[rostertest.Key("m3")] = []byte("junk") },
		"a foreign key of an era": func(m *statement.Motion) { m.Term.Eras[7] = identity.Generate().Key() },
		"a missing term":          earlier(func(all chains) { delete(all, 1) }),
		"a false term":            earlier(func(all chains) { all[1] = drawLink(all[1].number) }),
		"half a term":             earlier(func(all chains) { all[2] = all[2].back(all[2].number - 1) }),
		"a false secret":          earlier(func(all chains) { all[0] = drawLink(0) }),
	} {
		m := c.propose("m0", "m0 m1 m3")
		spoil(m)
		if _, err := BeginOfGroup(c.store.State(), rostertest.Phrase("m3"), m, true); !errors.Is(err, errFalseTerm) {
			t.Errorf("%s gives %v", what, err)
		}
	}
}

func TestAManagerWhoWrapsFalselyOrUsesTheErasUpWithholdsNothing(t *testing.T) {
	c := newChoir(t)
	first := c.era()
	g, _ := c.store.State().Group(c.key)
	spoil := func(step, era int) int {
		e := statement.GroupEra{Term: g.TermID, Step: step, For: map[identity.Key]statement.Wrapped{rostertest.Key("m0"): {Era: era}}}
		c.must(c.store.Add(statement.NewGroupEra(c.Cooperative, rostertest.Phrase("m2").Recovery(), rostertest.Key("m2"), e)))
		return c.era()
	}
	withheld := spoil(5, 0)
	if c.has("m0-pc", withheld) || !c.has("m0-pc", first) {
		t.Fatal("the false era has opened, or has taken an earlier one away")
	}
	if c.renew("m1"); !c.has("m0-pc", withheld) {
		t.Error("another manager's phrase does not give what was withheld")
	}
	last := spoil(lastStep, -1)
	if _, err := c.renewal("m0"); !errors.Is(err, ErrErasSpent) || !c.store.State().EraLeaked(c.key) {
		t.Fatalf("a renewal after the last era gives %v", err)
	}
	c.sign(c.propose("m0", "m0 m1 m3"), "m0 m1 m3")
	if c.store.State().EraLeaked(c.key) || !c.has("m3-pc", last) || !c.has("m3-pc", c.era()) {
		t.Error("the removal has not mended the group")
	}
}

func TestAManagersRevokedDeviceGetsNoLaterKeyOfTheGroup(t *testing.T) {
	c := newChoir(t)
	c.must(c.store.Add(c.Claim("m0", "m0-phone", ""), c.Claim("m0", "m0-tablet", "")))
	crossing, err := c.renewal("m1")
	c.must(err)
	c.must(c.store.Add(c.revocation("m0-phone")...))
	own, err := c.renewal("m0")
	c.must(err)
	c.must(c.store.Add(own, crossing))
	if !c.has("m0-phone", c.era()) || !c.store.State().EraLeaked(c.key) {
		t.Fatal("a renewal that crossed the revocation passes for fit")
	}
	if era := c.renew("m2"); c.has("m0-phone", era) || !c.has("m0-pc", era) || c.store.State().EraLeaked(c.key) {
		t.Fatal("the next renewal has not mended that")
	}

	// A manager whose own keys have leaked, and who is away, stops nobody.
	c.must(c.store.Add(c.Revoke("m0", "m0-tablet")))
	if !c.store.State().EraLeaked(c.key) {
		t.Fatal("the revoked device's era passes for fit")
	}
	if era := c.renew("m1"); c.has("m0-tablet", era) || !c.has("m2-pc", era) || c.store.State().EraLeaked(c.key) {
		t.Error("the others cannot go on without that manager")
	}
}
