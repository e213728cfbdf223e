package seat

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/record"
)

func keeping(old Config) Config {
	next := old.Next(0, time.Hour)
	next.Seats = old.Seats[:2]
	return next.Keeping(old)
}

func TestOnlyAThirdSeatIsKeptWithoutRecords(t *testing.T) {
	old := config(4, 0, 1, 2)
	accepts := func(old, next Config) bool {
		_, ok := State{Config: old}.Accept(NewProposal(next, record.Sum{}, nil).at(Ballot{Round: 1}))
		return ok
	}
	if first := keeping(old); !accepts(old, first) || !accepts(first, keeping(first)) {
		t.Error("a sleeper is refused")
	}
	for name, spoil := range map[string]func(*Config){
		"a newcomer":       func(c *Config) { c.Seats[2].Key = secrets[9].Key() },
		"a new generation": func(c *Config) { c.Generation++ },
		"a longer past":    func(c *Config) { c.Given[Fewest]++ },
		"another run":      func(c *Config) { c.Seats[2].Boot++ },
	} {
		next := keeping(old)
		if spoil(&next); accepts(old, next) {
			t.Errorf("%s is accepted", name)
		}
	}
	if accepts(config(4, 0, 1, 2, 6), keeping(old)) {
		t.Error("one seat of four is kept")
	}
}

func (p Proposal) at(ballot Ballot) Proposal {
	p.Link.Ballot = ballot
	return p
}

func TestASleeperIsTrustedOnlyIfItsDiskHasBeenASeatsThroughout(t *testing.T) {
	old := config(4, 0, 1, 2)
	head, restarted := keeping(keeping(old)), []Seat{{Key: secrets[2].Key(), Boot: 2}}
	for name, c := range map[string]struct {
		known Config
		blank bool
	}{
		"its own epoch": {old, false}, "the next": {keeping(old), false},
		"an earlier seat": {config(3, 0, 1, 2), true}, "an empty disk": {Config{}, true},
	} {
		if next, _ := (State{Config: c.known}).Learn(restarted, record.Sum{}, trust.Founding, Chain{signed(head)}); next.Blank != c.blank {
			t.Errorf("%s: blank %v", name, next.Blank)
		}
	}
}

// It gains nothing by that: it would count just the same if the news of that epoch had come late.
func TestASleeperNeedNotHaveHeardOfTheEpochThatGaveItTheRecords(t *testing.T) {
	before, given := config(3, 0, 1, 2), config(4, 0, 1, 2)
	runs := []Seat{given.Seats[2], {Key: secrets[2].Key(), Boot: 2}}
	for name, c := range map[string]struct {
		disk  State
		runs  []Seat
		blank bool
	}{
		"a seat":           {State{Config: before}, runs, false},
		"a newcomer":       {State{Config: config(3, 0, 1, 6), Matched: true}, runs, false},
		"a standby":        {State{Config: config(3, 0, 1, 6)}, runs, true},
		"not installed":    {State{Config: before, Diverged: true}, runs, true},
		"lost records":     {State{Config: before, Matched: true, Blank: true}, runs, true},
		"before that run":  {State{Config: before}, runs[1:], true},
		"an earlier epoch": {State{Config: config(2, 0, 1, 2)}, runs, true},
	} {
		learn := func(s State, head Config) State {
			s, _ = s.Learn(c.runs, record.Sum{Count: 1}, trust.Founding, Chain{signed(head)})
			return s
		}
		head := keeping(keeping(given))
		next, stepwise := learn(c.disk, head), learn(learn(c.disk, given), head)
		if next.Blank != c.blank || stepwise.Blank && !next.Blank || !next.Diverged {
			t.Errorf("%s: blank %v, or %v step by step; diverged %v", name, next.Blank, stepwise.Blank, next.Diverged)
		}
	}
}
