package seat

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

func keeping(old Config, witnesses int) Config {
	next := old.Next(0, time.Hour)
	next.Seats = old.Seats[:2]
	return next.Keeping(old, config(0, 3, 4, 5).Keys()[:witnesses])
}

// Every elector may be absent, live, restarted or blank. Any two quorums must share two disks, as one may have gone back,
// or a run that is live in both. Each must hold every write, and silence every majority that could answer a read.
func TestQuorumsWithWitnessesOverlap(t *testing.T) {
	const absent, live, restarted, blank, kinds = 0, 1, 2, 3, 4
	for _, witnesses := range []int{1, MostWitnesses} {
		c := keeping(config(1, 0, 1, 2), witnesses)
		electors := c.Electors()
		kind := func(shape, i int) int { return shape >> (2 * i) % kinds }
		var quorums []int
		for shape := range 1 << (2 * len(electors)) {
			reports := Reports{}
			for i, key := range electors {
				if k := kind(shape, i); k != absent {
					reports[key] = Report{Boot: Boot(min(k, restarted)), Blank: k == blank}
				}
			}
			relied := c.Quorum(reports.Voters(c))
			if relied == nil {
				continue
			}
			quorums = append(quorums, shape)
			holders := slices.DeleteFunc(relied, func(v Voter) bool { return c.Sleeper(v.Seat.Key) })
			if slices.ContainsFunc(holders, func(v Voter) bool { return !c.Has(v.Seat.Key) }) || len(holders) < 2 && !slices.ContainsFunc(holders, c.Live) {
				t.Fatalf("%d witnesses: %#x may lack a write", witnesses, shape)
			}
		}
		for _, one := range quorums {
			for _, other := range quorums {
				disks, run := 0, false
				for i := range electors {
					if kind(one, i) != absent && kind(other, i) != absent {
						disks++
					}
					run = run || i < 2 && kind(one, i) == live && kind(other, i) == live
				}
				if disks < 2 && !run {
					t.Fatalf("%d witnesses: %#x and %#x may decide differently", witnesses, one, other)
				}
			}
		}
		if len(quorums) == 0 {
			t.Fatal("nothing is a quorum")
		}
	}
}

func TestOnlyAThirdSeatIsKeptWithoutRecords(t *testing.T) {
	old := config(4, 0, 1, 2)
	accepts := func(old, next Config) bool {
		_, ok := State{Config: old}.Accept(NewProposal(next, record.Sum{}, nil).at(Ballot{Round: 1}))
		return ok
	}
	for _, witnesses := range []int{0, 1, MostWitnesses} {
		if first := keeping(old, witnesses); !accepts(old, first) || !accepts(first, keeping(first, witnesses)) {
			t.Errorf("%d witnesses are refused", witnesses)
		}
	}
	for name, spoil := range map[string]func(*Config){
		"a newcomer":               func(c *Config) { c.Seats[2].Key = secrets[9].Key() },
		"a new generation":         func(c *Config) { c.Generation++ },
		"a longer past":            func(c *Config) { c.Given[Floor]++ },
		"a run beside a witness":   func(c *Config) { c.Seats[2].Boot = 1 },
		"part of a key":            func(c *Config) { c.Given = c.Given[:len(c.Given)-1] },
		"two witnesses":            func(c *Config) { *c = keeping(old, 2) },
		"a witness that is a seat": func(c *Config) { c.Seats = c.Seats[:2]; *c = c.Keeping(old, []identity.Key{c.Seats[0].Key}) },
	} {
		next := keeping(old, 1)
		if spoil(&next); accepts(old, next) {
			t.Errorf("%s is accepted", name)
		}
	}
	if accepts(config(4, 0, 1, 2, 6), keeping(old, 1)) {
		t.Error("one seat of four is kept")
	}
}

func (p Proposal) at(ballot Ballot) Proposal {
	p.Link.Ballot = ballot
	return p
}

func TestASleeperIsTrustedOnlyIfItsDiskHasBeenASeatsThroughout(t *testing.T) {
	old := config(4, 0, 1, 2)
	head, restarted := keeping(keeping(old, 1), 1), []Seat{{Key: secrets[2].Key(), Boot: 2}}
	for name, c := range map[string]struct {
		known Config
		blank bool
	}{
		"its own epoch": {old, false}, "the next": {keeping(old, 1), false},
		"an earlier seat": {config(3, 0, 1, 2), true}, "an empty disk": {Config{}, true},
	} {
		if next, _ := (State{Config: c.known}).Learn(restarted, record.Sum{}, trust.Founding, Chain{signed(head)}); next.Blank != c.blank {
			t.Errorf("%s: blank %v", name, next.Blank)
		}
	}
	if _, enough := Sound([]Disk{{Unsure: true}, {Late: true}, {Sleeper: true}}); enough {
		t.Error("a sleeper stands for earlier writes")
	}
}
