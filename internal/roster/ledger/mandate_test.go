package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster/statement"
)

const mandateHomes = 20

var allKeepers, mostKeepers = numbered("m", 0, mandateHomes), numbered("m", 9, mandateHomes)

func (w *world) mandateFor(volunteers string, homes, weeks int) *statement.Motion {
	terms := statement.Mandate{Homes: homes, Weeks: weeks}
	for name := range strings.FieldsSeq(volunteers) {
		terms.Volunteers = append(terms.Volunteers, key(name))
	}
	return w.ProposeMandate(terms)
}

// withMandate has so many more members, who keep no home.
func withMandate(t *testing.T, others, homes, weeks int) *world {
	w := newWorldAt(t, level.Fourth, mandateHomes+others, mandateHomes)
	w.vote(w.mandateFor(sixSeniors, homes, weeks), mostKeepers)
	w.weeks(2, allKeepers)
	if left := w.Mandate(); left.Homes != homes || left.Weeks != weeks {
		t.Fatalf("the mandate is %+v", left)
	}
	return w
}

// admitByMandate votes as an altered program might, for the homes of some members. Each has a laptop.
func (w *world) admitByMandate(keepers, voters string) {
	var statements []statement.Statement
	for name := range strings.FieldsSeq(keepers) {
		m := &statement.Motion{Kind: statement.AdmitHome, Subject: key(name), ByMandate: true}
		statements = append(append(statements, w.votes(m, voters)...), w.claim(name, name+"-host", name))
	}
	w.add(statements...)
}

func (w *world) wantHomes(inForce, settled int) {
	w.Helper()
	if len(w.Hosts()) != inForce || len(w.settled.homes) != settled {
		w.Fatalf("%d homes are in force and %d settled, want %d and %d", len(w.Hosts()), len(w.settled.homes), inForce, settled)
	}
}

func TestSixVolunteersAdmit220HomesInASeason(t *testing.T) {
	const more, perWeek = 200, 20
	w, homes := withMandate(t, more, more, 13), mandateHomes
	for homes < mandateHomes+more {
		var motions []*statement.Motion
		var claims []statement.Statement
		for name := range strings.FieldsSeq(numbered("m", homes, homes+perWeek)) {
			motions = append(motions, w.ProposeHome(key("m0"), key(name)))
			claims = append(claims, w.claim(name, name+"-host", name))
		}
		w.cast(statement.For, sixSeniors, motions...)
		w.add(claims...)
		homes += perWeek
		w.weeks(1, numbered("m", 0, homes))
	}
	w.weeks(1, numbered("m", 0, homes))
	if w.wantHomes(homes, homes); w.Week() > 13 || w.Mandate().Homes != 0 {
		t.Errorf("after %d weeks, %+v is left", w.Week(), w.Mandate())
	}
	w.wantSameForSleepers()
}

func TestAMandateTakesMostKeepersAndLevelFour(t *testing.T) {
	for founded, voters := range map[level.Level]string{level.Fourth: numbered("m", 0, mandateHomes/2), level.Checks: allKeepers} {
		w := newWorldAt(t, founded, mandateHomes+1, mandateHomes)
		w.vote(w.mandateFor(sixSeniors, 10, 10), voters)
		w.weeks(3, allKeepers)
		w.admitByMandate(fmt.Sprint("m", mandateHomes), sixSeniors)
		w.weeks(3, allKeepers)
		w.wantHomes(mandateHomes, mandateHomes)
	}
}

func TestAMandateHoldsOnlyWithinItsTerms(t *testing.T) {
	const others = 8
	base, newcomers := withMandate(t, others, 5, 3), numbered("m", mandateHomes, mandateHomes+others)
	for name, c := range map[string]struct {
		before func(*world)
		voters string
		more   int
	}{
		"the number":              {voters: sixSeniors, more: 5},
		"five volunteers":         {voters: numbered("m", 0, 5)},
		"five, and other seniors": {voters: numbered("m", 1, 9)},
		"the last week":           {func(w *world) { w.weeks(2, allKeepers) }, sixSeniors, 5},
		"too late":                {before: func(w *world) { w.weeks(3, allKeepers) }, voters: sixSeniors},
		"ended": {voters: sixSeniors, before: func(w *world) {
			w.vote(w.mandateFor("", 0, 0), mostKeepers)
			w.settleAll(mostKeepers, nil, nil)
		}},
		"renewed by the volunteers": {voters: sixSeniors, before: func(w *world) {
			w.vote(w.mandateFor(sixSeniors, 100, 26), sixSeniors)
			w.weeks(3, allKeepers)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := base.branch(t)
			if c.before != nil {
				c.before(w)
			}
			w.admitByMandate(newcomers, c.voters)
			w.wantHomes(mandateHomes+c.more, mandateHomes)
			w.work(newcomers, false)
			for range 4 {
				if w.weeks(1, allKeepers+" "+newcomers); len(w.Hosts()) != mandateHomes+c.more {
					t.Fatalf("in week %d, %d homes are in force", w.Week(), len(w.Hosts()))
				}
			}
			w.wantHomes(mandateHomes+c.more, mandateHomes+c.more)
			w.wantSameForSleepers()
		})
	}
}

func TestAVotePastAMandatesNumberTakesNoHomesPlace(t *testing.T) {
	const others = 4
	w := withMandate(t, others, 2, 10)
	var motions []*statement.Motion
	for name := range strings.FieldsSeq(numbered("m", mandateHomes, mandateHomes+others)) {
		motions = append(motions, w.ProposeHome(key("m0"), key(name)))
	}
	slices.SortFunc(motions, func(a, b *statement.Motion) int { return b.ID().Compare(a.ID()) }) // each would outrank the last
	w.cast(statement.For, numbered("m", 0, 5), motions...)
	refused := func(more ...*statement.Motion) {
		t.Helper()
		if _, err := w.Cast(secret("m5-pc"), statement.For, more...); err == nil || !strings.Contains(err.Error(), "room") {
			t.Fatalf("a vote for %d more gives %v", len(more), err)
		}
	}
	w.cast(statement.For, "m5", motions[0])
	refused(motions[1:3]...)
	w.cast(statement.For, "m5", motions[:2]...)
	refused(motions[3])
	w.cast(statement.Withdrawn, "m0", motions[2:]...)
	if !w.InForce(motions[0].ID()) || !w.InForce(motions[1].ID()) {
		t.Error("a home has lost its place")
	}
}

func TestOneObjectionKeepsAVolunteersHomeFromBeingFinal(t *testing.T) {
	w, name := withMandate(t, 1, 5, 10), fmt.Sprint("m", mandateHomes)
	w.admitByMandate(name, sixSeniors)
	w.cast(statement.Against, "m10", w.ProposeHome(key("m10"), key(name)))
	w.weeks(3, allKeepers)
	w.wantHomes(mandateHomes+1, mandateHomes)
}
