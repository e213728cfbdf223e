package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	founders = strings.Fields("m0 m1 m2 m3 m4 m5 m6 m7 m8")
	invented = strings.Fields("n0 n1 n2 n3 n4")
	everyone = slices.Concat(founders, invented)
)

// anything is a few statements of any kind, signed by some of signers.
func anything(t *rapid.T, w *world, signers []string) []statement.Statement {
	anyone, signer := rapid.SampledFrom(everyone).Draw(t, "subject"), rapid.SampledFrom(signers).Draw(t, "signer")
	voters := strings.Join(rapid.Permutation(signers).Draw(t, "voters")[:rapid.IntRange(min(2, len(signers)), len(signers)).Draw(t, "count")], " ")
	device := fmt.Sprint("d", rapid.IntRange(0, 3).Draw(t, "device"))
	some := func() (ids []roster.Hash) {
		for id := range w.allMotions() {
			if rapid.Bool().Draw(t, "listed") {
				ids = append(ids, id)
			}
		}
		return ids
	}
	switch rapid.IntRange(0, 14).Draw(t, "kind") {
	case 0:
		return w.votes(w.admission(anyone), voters)
	case 1:
		return w.votes(&statement.Motion{Kind: statement.AdmitHome, Subject: key(anyone)}, voters)
	case 2:
		return w.votes(&statement.Motion{Kind: statement.Expel, Subject: key(anyone), Keep: some()}, voters)
	case 3:
		return w.votes(&statement.Motion{Kind: statement.Settle, Parent: w.settled.head, Keep: some(), Drop: some()}, voters)
	case 4:
		if len(w.motions) > 0 {
			return w.votes(&rapid.SampledFrom(w.motions).Draw(t, "motion").Motion, signer)
		}
		return nil
	case 5:
		return []statement.Statement{w.claim(signer, device, rapid.SampledFrom([]string{"", signer, anyone}).Draw(t, "keeper"))}
	case 6:
		return []statement.Statement{w.revoke(signer, device)}
	case 7:
		if len(w.motions) > 0 {
			b := statement.Ballot{Stance: statement.Stance(rapid.IntRange(0, 2).Draw(t, "stance")), Sequence: uint16(rapid.IntRange(0, 2).Draw(t, "sequence"))}
			return w.ballots(&rapid.SampledFrom(w.motions).Draw(t, "motion").Motion, b, signer+rapid.SampledFrom([]string{"", "-host"}).Draw(t, "role"))
		}
		return nil
	case 8:
		return w.votes(w.Propose(statement.Motion{Kind: statement.Readmit, Subject: key(anyone)}), voters)
	case 9:
		transfer := &statement.Transfer{Heir: key(signer), Home: statement.HomeOf(key(anyone)), Laptops: []identity.Key{key(anyone + "-host")}}
		return w.votes(&statement.Motion{Kind: statement.HandOver, Subject: key(anyone), Transfer: transfer}, voters)
	case 10:
		return w.votes(&statement.Motion{Kind: statement.Invite, Keep: []roster.Hash{roster.Hash(key(device))}}, voters)
	case 11:
		return []statement.Statement{{Motion: statement.NewAdmission(w.cooperative, w.admission(anyone).Request, secret(device))}}
	case 12:
		return w.votes(w.Weekly(key(signer)), strings.ReplaceAll(voters+" ", " ", "-host "))
	case 13:
		b := statement.Ballot{Motion: rapid.SampledFrom([]roster.Hash{{}, {1}, w.settled.head, w.settled.before}).Draw(t, "named"), Seen: rapid.Bool().Draw(t, "seen")}
		return []statement.Statement{statement.NewBallot(w.cooperative, secret(signer+rapid.SampledFrom([]string{"-pc", "-host"}).Draw(t, "role")), key(signer), b)}
	default:
		return []statement.Statement{statement.NewTerms(w.cooperative, secret(device), rapid.SampledFrom([]uint64{0, 1, 2, 65, 99}).Draw(t, "sequence"), gb, rapid.Bool().Draw(t, "retiring"))}
	}
}

// Nodes get the statements in different orders and batches, drop what they cannot use yet, and then
// compare as gossip does.
func TestAnyOrderFoldsToOneState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, 9, 5)
		for range rapid.IntRange(1, 25).Draw(t, "steps") {
			w.add(anything(t, w, everyone)...)
		}
		all, _ := newWorld(t, 9, 5).unseen(w.all)
		nodes := []*State{w.State}
		for range 2 {
			s := newWorld(t, 9, 5).State
			for batch := range slices.Chunk(rapid.Permutation(all).Draw(t, "order"), rapid.IntRange(1, 200).Draw(t, "batch")) {
				s = s.with(batch)
			}
			nodes = append(nodes, s)
		}
		for range 3 {
			for i := range nodes {
				for _, peer := range nodes {
					nodes[i] = nodes[i].with(peer.records)
				}
			}
		}
		for _, s := range nodes[1:] {
			if outcome(s) != outcome(nodes[0]) || s.digest != nodes[0].digest {
				t.Fatalf("two nodes differ:\n%s\n%s", outcome(s), outcome(nodes[0]))
			}
		}
	})
}

func TestFewerThanThreeChangeNobody(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, 9, rapid.IntRange(3, 9).Draw(t, "homes"))
		// The two are not among the voters, who may withdraw.
		w.admit("ann", "m2 m3 m4")
		w.admitHome("ann", "m2 m3 m4")
		w.expel("m8", "m2 m3 m4")
		belongs := func() string {
			return fmt.Sprint(slices.DeleteFunc(w.Members(), func(m Member) bool { return m.Lapsed }), w.now.homes)
		}
		before := belongs()
		for range rapid.IntRange(1, 30).Draw(t, "steps") {
			w.add(anything(t, w, slices.Concat(founders[:2], invented, []string{"ann"}))...)
			if belongs() != before {
				t.Fatalf("two members changed who belongs")
			}
		}
	})
}

func TestThreeColludersAreBounded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, 9, 7)
		for range rapid.IntRange(1, 40).Draw(t, "steps") {
			w.add(anything(t, w, slices.Concat(founders[:3], invented))...)
			lost := 0
			for _, keeper := range founders[3:7] {
				if _, ok := w.Device(key(keeper + "-host")); !ok {
					lost++
				}
			}
			if lost > 1 || len(w.now.homes) > 7+allowance[admitsHome] || w.Round() > 0 {
				t.Fatalf("three members removed %d homes, made it %d, and settled %d times", lost, len(w.now.homes), w.Round())
			}
		}
	})
}

// FuzzStatements folds whatever decodes, signed or not, since a member can sign anything.
func FuzzStatements(f *testing.F) {
	w := newWorld(f, 5, 3)
	w.admit("ann", trio)
	w.settleAll(trio, nil, nil)
	w.admitHome("ann", trio)
	w.expel("m4", trio)
	w.add(w.claim("ann", "ann-host", "ann"), w.revoke("m0", "m0-pc"), statement.NewTerms(w.cooperative, secret("m1-host"), 1, gb, true))
	type copyOfRoster struct {
		Charter    *statement.Charter
		Anchor     roster.Hash
		Statements []statement.Statement
	}
	f.Add(codec.Marshal(copyOfRoster{Charter: w.charter, Statements: w.all}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var page copyOfRoster
		if codec.Unmarshal(data, &page) != nil {
			return
		}
		charter := w.charter
		if page.Charter != nil && page.Charter.Check() == nil {
			charter = page.Charter
		}
		var records []record
		for _, s := range page.Statements {
			if id := s.ID(); id != (roster.Hash{}) && (s.Motion == nil && s.Claim == nil && s.Terms == nil || s.Valid(w.cooperative)) {
				records = newIntake().appendUnsaved(records, id, s)
			}
		}
		s := refold(newOrigin(w.cooperative, charter), page.Anchor, nil, records)
		s.Open()
		s.Weekly(key("m0"))
		if again := refold(s.origin, s.anchor, nil, s.records); outcome(again) != outcome(s) {
			t.Error("folding what was kept gives another state")
		}
	})
}

// FuzzMotions has everybody sign a motion, as FuzzStatements cannot: a changed motion has another ID.
func FuzzMotions(f *testing.F) {
	const keepers = "m0 m1 m2 m3 m4 m5 m6 m7 m8"
	base := newWorld(f, 11, 9)
	founding := base.sign(base.founding(), "m0 m1 m2")
	base.vote(founding, "m3 m4 m5")
	base.add(base.claim("m0", "second", "m0"))
	base.weeks(3, keepers)
	base.add(base.revoke("m0", "second"), base.claim("m1", "third", "m1"))
	for _, m := range []*statement.Motion{
		after(founding, 2, "m0 m1 m3"), base.Weekly(key("m0")), base.mandateFor("m0 m1 m2 m3 m4 m5", 5, 4),
		{Kind: statement.SetShares, Subject: key("choir"), Shares: &statement.Shares{Serial: 1, Quotas: 2}},
		base.Propose(statement.Motion{Kind: statement.Expel, Subject: key("choir")}),
	} {
		f.Add(codec.Marshal(m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		w, m := base.branch(t), new(statement.Motion)
		if codec.Unmarshal(data, m) != nil || !(statement.Statement{Motion: m}).Valid(w.cooperative) {
			return
		}
		if m.Week != nil {
			w.vote(m, strings.ReplaceAll(keepers+" ", " ", "-host "))
		} else {
			w.vote(w.sign(m, "m0 m1 m2 m3"), keepers)
		}
		for range 2 {
			group, _ := w.Group(key("choir"))
			again := w.newNode()
			if other, _ := again.Group(key("choir")); outcome(again) != outcome(w.State) || !slices.Equal(group.Managers, other.Managers) {
				t.Fatalf("a new node has another state:\n%s\n%s", outcome(again), outcome(w.State))
			}
			w.weeks(1, keepers)
		}
	})
}
