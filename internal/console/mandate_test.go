package console

import (
	"errors"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
)

func TestAVoterIsWarnedBeforeTheyVouchForAMandate(t *testing.T) {
	o := newOffice(t, 8, 7, "m0-pc")
	terms := statement.Mandate{Homes: 200, Weeks: 13}
	for name := range strings.FieldsSeq("m1 m2 m3 m4 m5 m6") {
		terms.Volunteers = append(terms.Volunteers, rostertest.Key(name))
	}
	mandate, newcomer := o.desk().state.ProposeMandate(terms), o.Admission("new")
	o.hear(o.Votes(mandate, "m1")...)
	o.hear(o.Votes(newcomer, "m1")...)

	errNo := errors.New("no")
	d := o.desk()
	d.Confirm = func() error {
		if shown := o.out.String(); !strings.Contains(shown, "200 homes") || !strings.Contains(shown, "could invent a majority") {
			t.Errorf("they are asked after %q", shown)
		}
		return errNo
	}
	must(t, d.Vouch(t.Context(), newcomer.ID().Short()))
	if err := d.Vouch(t.Context(), mandate.ID().Short()); !errors.Is(err, errNo) {
		t.Errorf("they were not asked: %v", err)
	}
	for _, open := range o.desk().state.Open() {
		if open.ID == mandate.ID() && len(open.Voters) != 1 {
			t.Errorf("it has %d votes", len(open.Voters))
		}
	}
}
