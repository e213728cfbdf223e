package roster

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/codec"
)

var (
	founders = strings.Fields("m0 m1 m2 m3 m4 m5 m6 m7 m8")
	invented = strings.Fields("n0 n1 n2 n3 n4")
	everyone = slices.Concat(founders, invented)
)

// anything is a few statements of any kind, signed by some of signers.
func anything(t *rapid.T, w *world, signers []string) []Statement {
	anyone, signer := rapid.SampledFrom(everyone).Draw(t, "subject"), rapid.SampledFrom(signers).Draw(t, "signer")
	voters := strings.Join(rapid.Permutation(signers).Draw(t, "voters")[:rapid.IntRange(min(2, len(signers)), len(signers)).Draw(t, "count")], " ")
	device := fmt.Sprint("d", rapid.IntRange(0, 3).Draw(t, "device"))
	some := func() (ids []Hash) {
		for _, id := range w.order {
			if rapid.Bool().Draw(t, "listed") {
				ids = append(ids, id)
			}
		}
		return ids
	}
	switch rapid.IntRange(0, 7).Draw(t, "kind") {
	case 0:
		return w.votes(w.admission(anyone), voters)
	case 1:
		return w.votes(&Motion{Kind: AdmitHome, Subject: key(anyone)}, voters)
	case 2:
		return w.votes(&Motion{Kind: Expel, Subject: key(anyone), Keep: some()}, voters)
	case 3:
		return w.votes(&Motion{Kind: Settle, Parent: w.settled.head, Keep: some(), Drop: some()}, voters)
	case 4:
		if len(w.order) > 0 {
			return w.votes(w.motions[rapid.SampledFrom(w.order).Draw(t, "motion")], signer)
		}
		return nil
	case 5:
		return []Statement{w.claim(signer, device, rapid.SampledFrom([]string{"", signer, anyone}).Draw(t, "keeper"))}
	case 6:
		return []Statement{w.revoke(signer, device)}
	default:
		return []Statement{NewTerms(w.cooperative, secret(device), rapid.SampledFrom([]uint64{0, 1, 2, 65, 99}).Draw(t, "sequence"), gb, rapid.Bool().Draw(t, "retiring"))}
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
				s = s.with(w.charter, s.settled.before, batch)
			}
			nodes = append(nodes, s)
		}
		for range 3 {
			for i := range nodes {
				for _, peer := range nodes {
					nodes[i] = nodes[i].with(w.charter, nodes[i].settled.before, peer.entries)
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
		w.admit("ann", trio)
		w.admitHome("ann", trio)
		w.expel("m8", trio)
		before := fmt.Sprint(w.Members(), w.now.homes)
		for range rapid.IntRange(1, 30).Draw(t, "steps") {
			w.add(anything(t, w, slices.Concat(founders[:2], invented, []string{"ann"}))...)
			if fmt.Sprint(w.Members(), w.now.homes) != before {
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
	start := w.State
	w.admit("ann", trio)
	w.settleAll(trio, nil, nil)
	w.admitHome("ann", trio)
	w.expel("m4", trio)
	w.add(w.claim("ann", "ann-host", "ann"), w.revoke("m0", "m0-pc"), NewTerms(w.cooperative, secret("m1-host"), 1, gb, true))
	f.Add(codec.Marshal(pullReply{Charter: w.charter, Statements: w.all}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var page pullReply
		if codec.Unmarshal(data, &page) != nil {
			return
		}
		charter := w.charter
		if page.Charter != nil && page.Charter.check() == nil {
			charter = page.Charter
		}
		var entries []entry
		for _, s := range page.Statements {
			if id := s.id(); id != (Hash{}) && (s.valid(w.cooperative) || s.Vote != nil || s.Revoke != nil) {
				entries = append(entries, entry{ID: id, Statement: s})
			}
		}
		s := start.with(charter, page.Anchor, entries)
		s.Open()
		if again := s.with(charter, page.Anchor, nil); outcome(again) != outcome(s) {
			t.Error("folding what was kept gives another state")
		}
	})
}
