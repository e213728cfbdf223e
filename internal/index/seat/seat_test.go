package seat

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

var secrets = func() (all [15]identity.Secret) {
	for i := range all {
		all[i] = identity.FromSeed([32]byte{byte(i)})
	}
	return all
}()

func config(epoch uint64, hosts ...int) Config {
	c := Config{Epoch: epoch, Generation: 1}
	for _, h := range hosts {
		c.Seats = append(c.Seats, Seat{Key: secrets[h].Key(), Boot: 1})
	}
	return c
}

var trust = Trust{Founding: config(0, 0, 1, 2, 3, 4), Threshold: 3, Member: func(identity.Key) bool { return false }}

func signed(c Config, signers ...int) Link {
	link := Link{Config: c, Ballot: Ballot{Round: 1}}
	for _, s := range signers {
		link.Votes = append(link.Votes, link.Sign(trust.Cooperative, secrets[s]))
	}
	return link
}

func TestQuorum(t *testing.T) {
	// One letter for each seat: live, restarted, blank, or - for absent.
	for seats, enough := range map[string]bool{
		"lll--": true, "ll---": false, "llr--": false, "llrr-": true, "rrrr-": true, "rrrb-": true, "rrbb-": false, "rrrbb": true,
		"ll-": true, "lr-": false, "rrr": true, "rrb": true, "rbb": false, "rrr-": true, "rrb-": false, "rb": true, "ll--": false, "rr": true, "l-": false,
	} {
		c := config(1, []int{0, 1, 2, 3, 4}[:len(seats)]...)
		voters := []Voter{{Seat: Seat{Key: secrets[9].Key(), Boot: 1}}} // an outsider never counts
		for i, kind := range seats {
			if kind == 'l' {
				voters = append(voters, Voter{Seat: c.Seats[i]})
			} else if kind != '-' {
				voters = append(voters, Voter{Seat: Seat{Key: c.Seats[i].Key, Boot: 2}, Blank: kind == 'b'})
			}
		}
		if got := c.Quorum(voters) != nil; got != enough {
			t.Errorf("%s: %v", seats, got)
		}
	}
}

func TestALaterBallotInheritsWhatMayHaveBeenDecided(t *testing.T) {
	old := config(1, 0, 1, 2)
	states := []State{{Config: old}, {Config: old}, {Config: old}}
	report := func(i int) Report {
		return Report{Boot: 1, Epoch: 1, Promised: states[i].Promised, Accepted: states[i].Accepted}
	}
	freeze := func(c *Change, seats ...int) {
		for _, i := range seats {
			states[i], _ = states[i].Freeze(c.Ballot())
			c.Promise(old.Seats[i].Key, report(i))
		}
	}
	first := NewChange(old, old.Seats[0], nil)
	freeze(first, 0, 1)
	link := first.Propose(Proposal{Link: Link{Config: config(2, 3, 4, 5)}})
	states[1], _ = states[1].Accept(link)

	second := NewChange(old, old.Seats[2], Reports{old.Seats[1].Key: report(1)})
	if freeze(second, 2); second.Frozen() {
		t.Fatal("one promise freezes")
	}
	freeze(second, 1)
	if next := second.Inheritable(); !second.Frozen() || second.Free() || len(next) != 1 || !slices.Equal(next[0].Link.Config.Seats, link.Link.Config.Seats) {
		t.Fatalf("inherited %+v", next)
	}
	if _, ok := states[2].Accept(link); ok {
		t.Fatal("accepted a ballot below its promise")
	}
}

// Ballots get promises and votes from random seats, and propose any value that they may.
func TestNoTwoBallotsDecideDifferently(t *testing.T) {
	choices := 0
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		old := config(1, 0, 1, 2, 3, 4)
		states := slices.Repeat([]State{{Config: old}}, len(old.Seats))
		var decided *Config
		for round := range 8 {
			c := NewChange(old, old.Seats[0], Reports{{}: {Promised: Ballot{Round: uint64(round)}}})
			for _, i := range rng.Perm(5)[:3+rng.IntN(3)] {
				states[i], _ = states[i].Freeze(c.Ballot())
				c.Promise(old.Seats[i].Key, Report{Boot: 1, Epoch: 1, Promised: states[i].Promised, Accepted: states[i].Accepted})
			}
			value := Proposal{Link: Link{Config: config(2, 0, 1, 2+round)}}
			if values := c.Inheritable(); !c.Free() {
				value, choices = values[rng.IntN(len(values))], choices+len(values)-1
			}
			value = c.Propose(value)
			for _, i := range rng.Perm(5)[:rng.IntN(4)] {
				states[i], _ = states[i].Accept(value)
				c.Vote(Vote{Key: old.Seats[i].Key}, Report{Boot: 1})
			}
			link, ok := c.Decided()
			if decided != nil && !decided.Same(link.Config) {
				t.Fatalf("seed %d: round %d proposes another value than was decided", seed, round)
			} else if ok {
				decided = &link.Config
			}
		}
	}
	if choices == 0 {
		t.Fatal("no ballot had a choice")
	}
}

func TestChainNeedsAMajorityOfTheSeatsBefore(t *testing.T) {
	next := config(1, 5, 6, 7)
	altered := signed(next, 0, 1, 2)
	altered.Config = config(1, 8, 9, 10)
	elsewhere := next
	elsewhere.Partition++
	recovery := Link{Config: config(RecoveryLeap, 5)}
	for i := range 3 {
		recovery.Votes = append(recovery.Votes, recovery.Sign(trust.Cooperative, secrets[i]))
	}
	for name, link := range map[string]Link{
		"a minority": signed(next, 0, 1), "one seat thrice": signed(next, 0, 0, 0), "outsiders": signed(next, 0, 5, 6),
		"altered": altered, "another partition": signed(elsewhere, 0, 1, 2), "no later": signed(config(0, 5), 0, 1, 2),
		"one host twice": signed(config(1, 5, 5, 6), 0, 1, 2), "no seats": signed(config(1), 0, 1, 2), "a recovery by hosts": recovery,
	} {
		if (Chain{link}).Verify(trust, nil) == nil {
			t.Errorf("%s passes", name)
		}
	}
	if err := (Chain{signed(next, 0, 1, 2)}).Verify(trust, nil); err != nil {
		t.Error(err)
	}
}

// Each night some seats move down the ranking, and each morning they drift back.
func TestChainStaysShort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var chain Chain
	seats, longest := []int{0, 1, 2, 3, 4}, 0
	for epoch := uint64(1); epoch <= 1000; epoch++ {
		signers := slices.Clone(seats)
		random.Shuffle(len(signers), func(i, j int) { signers[i], signers[j] = signers[j], signers[i] })
		if other := random.IntN(len(secrets)); epoch%5 == 0 {
			seats = []int{0, 1, 2, 3, 4}
		} else if !slices.Contains(seats, other) {
			seats[slices.Index(seats, signers[4])] = other
		}
		before := chain
		chain = chain.Extend(trust.Founding, signed(config(epoch, seats...), signers[:3]...))
		if err := chain.Verify(trust, before); err != nil || chain.Epoch() != epoch {
			t.Fatal(epoch, err)
		}
		longest = max(longest, len(chain))
	}
	if err := chain.Verify(trust, nil); err != nil || longest > 12 {
		t.Fatalf("%d links, %v", longest, err)
	}
	t.Logf("at most %d links; now %d, in %d bytes", longest, len(chain), len(codec.Marshal(chain)))
}

func FuzzChain(f *testing.F) {
	good := Chain{signed(config(1, 5, 6, 7), 0, 1, 2)}
	f.Add(codec.Marshal(good))
	f.Fuzz(func(t *testing.T, data []byte) {
		var chain Chain
		if codec.Unmarshal(data, &chain) == nil && len(chain) > 0 && chain.Verify(trust, nil) == nil &&
			!slices.Equal(chain.Head(trust.Founding).Seats, good[0].Config.Seats) {
			t.Fatalf("accepted %+v", chain)
		}
	})
}

func TestAVoteThatWasGoodCountsForNothingElse(t *testing.T) {
	link := signed(config(1, 5, 6, 7), 0, 1)
	vote := link.Votes[0]
	if !link.Signed(trust.Cooperative, vote) {
		t.Fatal("the vote is refused")
	}
	other, stolen, forged := link, vote, vote
	other.Config.Generation++
	stolen.Key = link.Votes[1].Key
	forged.Signature[0]++
	for range 2 { // a refusal must not be remembered as a pass
		if other.Signed(trust.Cooperative, vote) || link.Signed([32]byte{1}, vote) ||
			link.Signed(trust.Cooperative, stolen) || link.Signed(trust.Cooperative, forged) {
			t.Fatal("a changed vote passes")
		}
	}
}
