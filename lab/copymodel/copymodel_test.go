package copymodel

import "testing"

func TestOnlyClonesOutlastEverything(t *testing.T) {
	all := Findings{Loss: true, Unmetered: true, Entangled: true}
	for rules, want := range map[Rules]Findings{
		{Design: Clone, Restores: true, DeletesBucket: true}: {},
		{Design: Clone, LateCommit: true}:                    {Loss: true},
		{Design: Share}:                                      {Loss: true, Unmetered: true},
		{Design: Loan}:                                       {Entangled: true},
		{Design: Loan, Restores: true}:                       all,
		{Design: Loan, DeletesBucket: true}:                  all,
	} {
		found, states := rules.Search()
		t.Logf("%+v: %d states", rules, states)
		if found != want {
			t.Errorf("%+v: found %+v, want %+v", rules, found, want)
		}
	}
}
