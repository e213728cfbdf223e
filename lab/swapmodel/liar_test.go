package swapmodel

import (
	"testing"

	"keyroute.example/keyroute/lab/history"
)

// tally adds up many histories.
type tally struct {
	wrong, answered, requests, held, changes int
	first                                    error
}

func search(rules Rules) (t tally) {
	for seed := range *seeds {
		result, err := Run(seed, rules)
		if err != nil {
			if t.wrong++; t.first == nil {
				t.first = err
			}
		}
		t.held, t.changes = t.held+result.Held, t.changes+result.Changes
		for _, r := range result.Requests[1:] {
			if t.requests++; r.Answer == history.Done || r.Answer == history.Unmet {
				t.answered++
			}
		}
	}
	return t
}

func TestOneLyingSeat(t *testing.T) {
	t.Parallel()
	const both = Forgets | Forges
	for name, c := range map[string]struct {
		Rules
		wrong bool
	}{
		"it forgets, and majorities write":    {Rules{Lies: Forgets}, true},
		"it forgets, and writes take more":    {Rules{Lies: Forgets, OneMore: true}, false},
		"it forgets, among an even number":    {Rules{Lies: Forgets, Seats: 4}, false},
		"a bare majority settles a swap":      {Rules{Lies: Forgets, OneMore: true, Fault: BareMajoritySettles}, true},
		"it teases readers":                   {Rules{Lies: Forgets | Teases, OneMore: true}, true},
		"it teases, among an even number":     {Rules{Lies: Forgets | Teases, Seats: 4}, false},
		"it forges, and signatures count":     {Rules{Lies: Forges, OneMore: true}, true},
		"two seats vouch":                     {Rules{Lies: both, OneMore: true, Copies: TwoSeats}, false},
		"every record has its ticket":         {Rules{Lies: both, OneMore: true, Copies: EveryCert}, false},
		"two seats or a ticket":               {Rules{Lies: both, OneMore: true, Copies: TwoSeatsOrCert}, false},
		"two seats or a ticket, among seven":  {Rules{Lies: both, OneMore: true, Copies: TwoSeatsOrCert, Seats: 7}, false},
		"it forges, and majorities write":     {Rules{Lies: Forges, Copies: TwoSeatsOrCert}, false},
		"it hoards, and every ticket counts":  {Rules{Lies: Hoards, Seats: 4, Copies: EveryCert}, true},
		"it hoards, and records are endorsed": {Rules{Lies: both | Teases | Hoards, Seats: 4, Copies: Endorsed}, false},
		"a lone record is taken if in doubt":  {Rules{Lies: both, OneMore: true, Copies: TwoSeats, Fault: LoneRecordIsTaken}, true},
		"a lone record is left out, in doubt": {Rules{Lies: both, OneMore: true, Copies: TwoSeats, Fault: LoneRecordIsLeftOut}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.Seats == 0 {
				c.Seats = 5
			}
			found := search(c.Rules)
			t.Logf("%d of %d histories are wrong; %d of %d requests are answered", found.wrong, *seeds, found.answered, found.requests)
			if found.wrong > 0 != c.wrong || found.answered == 0 {
				t.Error(found.first)
			}
		})
	}
}

// No seat lies here. Each change hears a bare majority, as when a quarter of the laptops have just gone.
func TestWhatEachKindOfEvidenceHoldsUp(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{3, 5, 7} {
		for name, evidence := range map[string]Evidence{"two seats": TwoSeats, "every ticket": EveryCert, "two seats or a ticket": TwoSeatsOrCert, "endorsed": Endorsed} {
			found := search(Rules{Seats: seats, OneMore: seats > 5, Copies: evidence})
			t.Logf("%d seats, %s: %d of %d changes wait; %d of %d requests are answered",
				seats, name, found.held, found.changes, found.answered, found.requests)
			if found.wrong > 0 || (evidence == EveryCert || evidence == Endorsed) && found.held > 0 || evidence == TwoSeats && found.held == 0 {
				t.Error(seats, name, found.first)
			}
		}
	}
}
