package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

const gb = 1e9

// failer is what testing.T and rapid.T share.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func secret(name string) identity.Secret { return identity.FromSeed(sha256.Sum256([]byte(name))) }
func key(name string) identity.Key       { return secret(name).Key() }
func recovery(name string) identity.Secret {
	return secret(name + "'s phrase")
}

// world is a cooperative whose founders are m0, m1 and so on. Each has a device mN-pc, and the first
// few keep a home with the host mN-host. Its methods sign whatever they are told to, as a hostile
// member's software would.
type world struct {
	failer
	charter *statement.Charter
	all     []statement.Statement
	*State
}

func newWorld(t failer, members, homes int) *world {
	c := &statement.Charter{Format: statement.Format, Threshold: 3}
	for i := range members {
		name := fmt.Sprint("m", i)
		c.Members = append(c.Members, statement.Card{Key: key(name), Recovery: recovery(name).Key(), Name: name})
		c.Devices = append(c.Devices, statement.FoundingDevice{Key: key(name + "-pc"), Member: key(name), Name: "pc"})
		if i < homes {
			c.Homes = append(c.Homes, statement.FoundingHome{ID: statement.HomeOf(key(name)), Keeper: key(name)})
			c.Devices = append(c.Devices, statement.FoundingDevice{
				Key: key(name + "-host"), Member: key(name), Name: "host", Home: statement.HomeOf(key(name)), Capacity: 300 * gb})
		}
	}
	if err := c.Check(); err != nil {
		t.Fatalf("%v", err)
	}
	return &world{failer: t, charter: c, State: fold(newOrigin(c.Hash(), c), nil, roster.Hash{})}
}

// branch is a copy of w for a subtest.
func (w *world) branch(t failer) *world { return &world{t, w.charter, slices.Clone(w.all), w.State} }

func (w *world) add(statements ...statement.Statement) {
	w.Helper()
	fresh, err := w.unseen(statements)
	if err != nil {
		w.Fatalf("%v", err)
	}
	w.all = append(w.all, statements...)
	w.State = w.with(fresh)
}

// ballots signs for each of voters: a device, or a member's name for their device NAME-pc, which it claims too.
func (w *world) ballots(m *statement.Motion, b statement.Ballot, voters string) []statement.Statement {
	statements := []statement.Statement{{Motion: m}}
	b.Motion = m.ID()
	for _, device := range strings.Fields(voters) {
		member, _, named := strings.Cut(device, "-")
		if !named {
			device += "-pc"
		}
		if _, known := w.Owner(key(device)); !known && !named {
			statements = append(statements, w.claim(member, device, ""))
		}
		statements = append(statements, statement.NewBallot(w.cooperative, secret(device), key(member), b))
	}
	return statements
}

func (w *world) votes(m *statement.Motion, voters string) []statement.Statement {
	return w.ballots(m, statement.Ballot{}, voters)
}

// cast takes a stance as the commands do.
func (w *world) cast(stance statement.Stance, voters string, motions ...*statement.Motion) {
	w.Helper()
	for _, voter := range strings.Fields(voters) {
		statements, err := w.Cast(secret(voter+"-pc"), stance, motions...)
		if err != nil {
			w.Fatalf("%s: %v", voter, err)
		}
		w.add(statements...)
	}
}

// memberVotes are signed with the members' own keys, as the first releases did.
func (w *world) memberVotes(m *statement.Motion, voters string) []statement.Statement {
	statements := []statement.Statement{{Motion: m}}
	for _, name := range strings.Fields(voters) {
		v := &statement.Vote{Motion: m.ID(), Member: key(name)}
		v.Sig = secret(name).Sign("keyroute roster v1", append(w.cooperative[:], codec.Marshal([]any{"vote", v.Motion, v.Member})...))
		statements = append(statements, statement.Statement{Vote: v})
	}
	return statements
}

// work has the keepers' laptops sign what they should, all at once.
func (w *world) work(keepers string, weekIsUp bool) {
	w.Helper()
	var statements []statement.Statement
	for _, keeper := range strings.Fields(keepers) {
		statements = append(statements, w.Duties(secret(keeper+"-host"), weekIsUp)...)
	}
	w.add(statements...)
}

// weeks passes while the keepers' laptops run and nobody is at a keyboard.
func (w *world) weeks(n int, keepers string) {
	w.Helper()
	for range n {
		w.work(keepers, true)
		w.work(keepers, false)
	}
}

// newNode is what a node makes of w's statements if it has slept since the founding.
func (w *world) newNode() *State { return refold(w.origin, roster.Hash{}, nil, w.records) }

func (w *world) vote(m *statement.Motion, voters string) roster.Hash {
	w.Helper()
	w.add(w.votes(m, voters)...)
	return m.ID()
}

func (w *world) admission(name string) *statement.Motion {
	return &statement.Motion{Kind: statement.AdmitMember, Request: statement.NewRequest(w.cooperative, secret(name), recovery(name).Key(), name)}
}

func (w *world) admit(name, voters string) roster.Hash { return w.vote(w.admission(name), voters) }

func (w *world) admitHome(keeper, voters string) roster.Hash {
	return w.vote(&statement.Motion{Kind: statement.AdmitHome, Subject: key(keeper)}, voters)
}

func (w *world) expel(name, voters string) roster.Hash {
	return w.vote(w.Propose(statement.Motion{Kind: statement.Expel, Subject: key(name)}), voters)
}

func (w *world) settleAll(voters string, also, drop []roster.Hash) {
	w.Helper()
	w.vote(w.settlement(also, drop), voters)
}

func (w *world) settlement(also, drop []roster.Hash) *statement.Motion {
	w.Helper()
	proposals, err := w.Settlements(also, drop)
	if err != nil {
		w.Fatalf("%v", err)
	}
	return append(proposals, &statement.Motion{Kind: statement.Settle, Parent: w.settled.head})[0]
}

// claim is member's claim of a device, as a host in keeper's home unless keeper is empty.
func (w *world) claim(member, device, keeper string) statement.Statement {
	home, capacity := roster.HomeID{}, int64(0)
	if keeper != "" {
		home, capacity = statement.HomeOf(key(keeper)), 300*gb
	}
	return statement.NewClaim(w.cooperative, recovery(member), statement.NewOffer(w.cooperative, secret(device), key(member), device, capacity), home)
}

func (w *world) revoke(member, device string) statement.Statement {
	return statement.NewRevoke(w.cooperative, recovery(member), key(member), key(device))
}

// want checks names of members or devices. One that starts with "!" must not be admitted.
func (w *world) want(names string) {
	w.Helper()
	for _, word := range strings.Fields(names) {
		name, out := strings.CutPrefix(word, "!")
		if _, device := w.Device(key(name)); (device || w.IsMember(key(name))) == out {
			w.Fatalf("want %s", word)
		}
	}
}

// outcome is everything that a state decides.
func outcome(s *State) string {
	return fmt.Sprint(s.Members(), s.Devices(), s.Hosts(), s.Placement(), s.Quota(), s.Round())
}
