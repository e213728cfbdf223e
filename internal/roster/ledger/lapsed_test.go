package ledger

import (
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

func (w *world) leave(name string) {
	w.Helper()
	m := w.Propose(statement.Motion{Kind: statement.Leave, Subject: key(name)})
	w.add(statement.Statement{Motion: m}, statement.NewBallot(w.cooperative, recovery(name), key(name), statement.Ballot{Motion: m.ID()}))
}

// Three votes readmit a member, and it takes six to make that final. Until then the member stores as anyone does.
func TestForfeitureCountsFromTheLatestSettledRemoval(t *testing.T) {
	start := newWorld(t, 12, 9)
	start.leave("m11")
	start.weeks(3, nine)
	readmission := start.Propose(statement.Motion{Kind: statement.Readmit, Subject: key("m11")})
	start.cast(statement.For, trio, readmission)
	start.weeks(ForfeitWeeks, nine)
	start.want("m11 m11-pc")
	for name, c := range map[string]struct {
		remove  func(w *world)
		settled bool
	}{
		"a voter replaces a device": {remove: func(w *world) { w.add(w.claim("m0", "m0-new", ""), w.revoke("m0", "m0-pc")) }},
		"all voters withdraw":       {remove: func(w *world) { w.cast(statement.Withdrawn, trio, readmission) }},
		"a voter is expelled":       {remove: func(w *world) { w.expel("m0", majority+" m8") }},
		"three expel the member":    {remove: func(w *world) { w.expel("m11", trio) }},
		"the member leaves again":   {func(w *world) { w.leave("m11"); w.weeks(2, nine) }, true},
		"it is dropped":             {func(w *world) { w.settleAll(majority, nil, []roster.Hash{readmission.ID()}) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := start.branch(t)
			c.remove(w)
			w.want("!m11")
			for week := range ForfeitWeeks {
				if w.Forfeited(key("m11")) {
					t.Fatalf("the seats may delete the records of one who was a member %d weeks ago", week)
				}
				w.weeks(1, nine)
			}
			if got := w.Forfeited(key("m11")); got != c.settled || w.newNode().Forfeited(key("m11")) != got {
				t.Errorf("a year later, forfeited is %v", got)
			}
		})
	}
}

func TestTooFewVotesToReadmitPutNoForfeitureOff(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.leave("m11")
	w.weeks(2, nine)
	w.cast(statement.For, "m0 m1", w.Propose(statement.Motion{Kind: statement.Readmit, Subject: key("m11")}))
	if w.weeks(ForfeitWeeks, nine); !w.Forfeited(key("m11")) {
		t.Error("two members keep a former member's data for ever")
	}
}

func handOver(keeper, heir, laptops string) *statement.Motion {
	transfer := &statement.Transfer{Heir: key(heir), Home: statement.HomeOf(key(keeper))}
	for _, name := range strings.Fields(laptops) {
		transfer.Laptops = append(transfer.Laptops, key(name))
	}
	return &statement.Motion{Kind: statement.HandOver, Subject: key(keeper), Transfer: transfer}
}

// donate has a member claim a laptop for the home that they keep now.
func (w *world) donate(member, laptop string) {
	w.Helper()
	offer := statement.NewOffer(w.cooperative, secret(laptop), key(member), laptop, 300*gb)
	w.add(statement.NewClaim(w.cooperative, recovery(member), offer, w.HomesOf(key(member))[0]))
}

func TestALaptopThatWasAdmittedCanBeCopiedFromWhateverLapses(t *testing.T) {
	const six = "m3 m4 m5 m6 m7 m8"
	homeOf := func(name string) *statement.Motion {
		return &statement.Motion{Kind: statement.AdmitHome, Subject: key(name)}
	}
	// Each case gives a member a home, and returns the motion that it hangs on, which has the votes of m0, m1 and m2.
	cases := map[string]func(w *world) (string, *statement.Motion){
		"its keeper's admission": func(w *world) (string, *statement.Motion) {
			w.cast(statement.For, trio, w.admission("ann"))
			w.cast(statement.For, "m3 m4 m5", homeOf("ann"))
			return "ann", w.admission("ann")
		},
		"its keeper's invitation": func(w *world) (string, *statement.Motion) {
			invite := &statement.Motion{Kind: statement.Invite, Keep: []roster.Hash{roster.Hash(key("code"))}}
			w.cast(statement.For, trio, invite)
			w.add(statement.Statement{Motion: statement.NewAdmission(w.cooperative, w.admission("ann").Request, secret("code"))})
			w.cast(statement.For, "m3 m4 m5", homeOf("ann"))
			return "ann", invite
		},
		"its keeper's readmission": func(w *world) (string, *statement.Motion) {
			w.expel("m8", "m3 m4 m5 m6 m7 m9")
			w.weeks(2+removedWeeks, nine)
			m := w.Propose(statement.Motion{Kind: statement.Readmit, Subject: key("m8")})
			w.cast(statement.For, trio, m)
			return "m8", m
		},
		"its home's hand-over": func(w *world) (string, *statement.Motion) {
			m := handOver("m0", "ann", "m0-host")
			w.admit("ann", trio)
			w.weeks(2, nine)
			w.vote(m, trio+" ann")
			return "ann", m
		},
		"a former keeper's second home": func(w *world) (string, *statement.Motion) {
			w.cast(statement.For, six+" m10", handOver("m8", "m10", "m8-host"))
			w.weeks(2, nine)
			w.cast(statement.For, trio, homeOf("m8"))
			return "m8", homeOf("m8")
		},
	}
	lapses := map[string]func(w *world, m *statement.Motion){
		"is voided":    func(w *world, _ *statement.Motion) { w.add(w.revoke("m0", "m0-pc")) },
		"is withdrawn": func(w *world, m *statement.Motion) { w.cast(statement.Withdrawn, trio, m) },
		"is dropped": func(w *world, m *statement.Motion) {
			w.vote(&statement.Motion{Kind: statement.Settle, Parent: w.settled.head, Drop: []roster.Hash{m.ID()}}, majority)
		},
	}
	for name, giveHome := range cases {
		for how, lapse := range lapses {
			t.Run(name+" "+how, func(t *testing.T) {
				w := newWorld(t, 12, 9)
				keeper, m := giveHome(w)
				w.donate(keeper, "donated")
				w.want("donated")
				lapse(w, m)
				for week := range 4 {
					w.want("!donated")
					if _, listed := roster.Laptop(w, key("donated")); !listed {
						t.Fatalf("after %d weeks it is neither admitted nor among the removed", week)
					}
					w.weeks(1, nine)
				}
				w.wantSameForSleepers()
			})
		}
	}
}
