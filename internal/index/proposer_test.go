package index_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// offer has some of the honest seats vote, and returns the link with their votes and the liar's.
func (l *liar) offer(order wire.Order, to []*indextest.Host) (_ seat.Chain, votes int) {
	link := order.Proposal.Link
	for key, answer := range l.order(wire.Accept, to, order) {
		if answer.Vote != nil {
			link.Votes = append(link.Votes, seat.Vote{Key: key, Signature: *answer.Vote})
		}
	}
	votes = len(link.Votes)
	link.Votes = append(link.Votes, link.Sign(l.Roster.Current().Cooperative(), l.self.Secret))
	return l.news.Chain.Extend(l.honest[0].Server.Ranking.Founding(l.news.Partition), link), votes
}

// twoValues returns two sound proposals, which seat the honest seats and a standby in different orders.
func (l *liar) twoValues() (one, other seat.Proposal) {
	one = l.recruit(slices.Concat(l.honest, l.spares[:1]))
	other = one
	other.Link.Config.Seats, other.Receipts = slices.Clone(one.Link.Config.Seats), slices.Clone(one.Receipts)
	slices.Reverse(other.Link.Config.Seats)
	slices.Reverse(other.Receipts)
	return one, other
}

// tellOnly shows a chain to some hosts.
func (l *liar) tellOnly(chain seat.Chain, hosts []*indextest.Host) {
	for _, h := range hosts {
		_, _ = wire.Exchange.Call(l.t.Context(), l.endpoint, rpc.Call{To: h.Key}, wire.News{Partition: l.news.Partition, Chain: chain})
	}
}

// branches counts the different epochs that honest hosts hold under the next number.
func (l *liar) branches() int {
	var held []seat.Config
	for _, h := range l.except(l.self) {
		config := h.Server.Store.Status(l.news.Partition).Config
		if config.Epoch == l.news.Epoch+1 && !slices.ContainsFunc(held, config.Same) {
			held = append(held, config)
		}
	}
	return len(held)
}

// recovers lets the honest seats go on without the liar.
func (l *liar) recovers(want string) {
	l.Net.Remove(l.self.Key)
	l.drop(nil)
	l.Await(2*time.Minute, "a new epoch", func() bool { return l.Latest().Epoch > l.news.Epoch && l.Converged() })
	l.expect(l.Gateway("owner"), "a", want)
}

func TestALyingProposerHasNoSecondValueDecided(t *testing.T) {
	second := seat.Ballot{Round: 2, Boot: 1}
	for how, order := range map[string]func(l *liar, first wire.Order, value seat.Proposal) wire.Order{
		"with true promises": func(l *liar, _ wire.Order, value seat.Proposal) wire.Order { return l.prove(value, second) },
		"with the first ballot's": func(l *liar, first wire.Order, value seat.Proposal) wire.Order {
			value = *l.prove(value, second).Proposal
			value.Holders = first.Proposal.Holders
			return wire.Order{Proposal: &value, Promises: first.Promises}
		},
		"under the same ballot": func(l *liar, first wire.Order, value seat.Proposal) wire.Order {
			value = *l.prove(value, seat.Ballot{Round: 1, Boot: 1}).Proposal
			value.Holders = first.Proposal.Holders
			return wire.Order{Proposal: &value, Promises: first.Promises}
		},
		"by its word that it has accepted that": func(l *liar, _ wire.Order, value seat.Proposal) wire.Order {
			order := l.prove(value, second)
			own := seat.State{Config: l.news.Chain.Head(seat.Config{}), Promised: order.Proposal.Link.Ballot, Accepted: order.Proposal}
			order.Promises[0] = own.Promise(l.Roster.Current().Cooperative(), l.self.Secret, value.Sum)
			order.Proposal.Holders[0] = order.Promises[0]
			return order
		},
	} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 12}, func(s scene) {
				s.widen(8)
				l := s.corrupt()
				one, other := l.twoValues()
				first := l.prove(one, seat.Ballot{Round: 1, Boot: 1})
				if _, votes := l.offer(first, l.honest); votes != len(l.honest) {
					s.t.Fatal("the first value has votes:", votes)
				}
				for range 2 {
					if _, votes := l.offer(order(l, first, other), l.honest); votes > 0 {
						s.t.Fatal("the second value has votes:", votes)
					}
					time.Sleep(time.Minute) // nor once the seats relent
				}
				l.recovers("1")
			})
		})
	}
}

// Each value is signed by about half of the honest seats, and by the liar.
func TestALyingProposerForksNoEpochByVotingTwice(t *testing.T) {
	for i := range uint64(4) {
		ballots, tellsAll := 1+i%2, i < 2 // or it keeps the decided value to itself, and the seats must work that out
		t.Run(fmt.Sprint(ballots, " ballots, told: ", tellsAll), func(t *testing.T) {
			play(t, indextest.Options{Homes: 12}, func(s scene) {
				s.widen(8)
				l := s.corrupt()
				one, other := l.twoValues()
				first := l.prove(one, seat.Ballot{Round: 1, Boot: 1})
				second := l.prove(other, seat.Ballot{Round: 1, Boot: 1})
				a, votesA := l.offer(first, l.honest[:4])
				if ballots > 1 {
					second = l.prove(other, seat.Ballot{Round: 2, Boot: 1})
				}
				b, votesB := l.offer(second, l.honest[4:])
				if votesA != 4 || ballots == 1 && votesB != 3 {
					s.t.Fatal("the votes are", votesA, votesB)
				}
				l.tellOnly(b, l.honest[4:])
				if tellsAll {
					l.tellOnly(a, l.honest[:4])
				}
				if l.branches() > 1 {
					s.t.Fatal("the epoch has forked")
				}
				l.recovers("1")
				if config := l.honest[0].Server.Store.Status(l.news.Partition).Config; config.Same(other.Link.Config) {
					s.t.Fatal("the value that was not decided has begun")
				}
			})
		})
	}
}

// Six votes convince a host that does not know the epoch, and the founders among them make the chain sound.
func TestSeatsTakeNoEpochThatAMinorityOfThemHasSigned(t *testing.T) {
	play(t, indextest.Options{Homes: 40}, func(s scene) {
		s.widen(16)
		l := s.corrupt()
		founders := l.honest[0].Server.Ranking.Founding(l.news.Partition)
		slices.SortStableFunc(l.honest, func(a, b *indextest.Host) int {
			return slices.Index(founders.Keys(), b.Key) - slices.Index(founders.Keys(), a.Key)
		})
		one, _ := l.twoValues()
		chain, votes := l.offer(l.prove(one, seat.Ballot{Round: 1, Boot: 1}), l.honest[:5])
		if err := chain.Verify(l.honest[0].Server.Ranking.Trust(l.news.Partition), nil); votes != 5 || err != nil {
			s.t.Fatal(votes, err)
		}
		l.tellOnly(chain, l.honest)
		if l.branches() > 0 {
			s.t.Fatal("a seat has taken it")
		}
		l.recovers("1")
	})
}

// The write has missed three honest seats. The liar names their records as the start, while one of its holders sleeps.
func TestALyingProposerNamesNoStartThatLacksAWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 12}, func(s scene) {
		seats := s.widen(8)
		s.only(seats[3:]...)
		s.put("a", "2")
		l := s.corrupt()
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return call.Method == wire.Probe.Method || call.Method == wire.Survey.Method && among(seats[:3], from)
		})
		seats[3].Sleep()
		l.honest = slices.Delete(slices.Clone(l.honest), 3, 4)
		for _, start := range []string{"the stale records", "no records"} {
			proposal := l.recruit(l.honest)
			if start == "no records" {
				proposal = seat.NewProposal(proposal.Link.Config, record.Sum{}, nil)
			}
			for range 2 {
				if _, voted := l.decide(proposal); voted {
					s.t.Fatal("a seat has voted for", start)
				}
				time.Sleep(time.Minute) // nor once the seats relent
			}
		}
		l.recovers("2")
	})
}

// Only a bare majority is awake, and one of those is leaving and has missed a write.
func TestASeatThatLeavesIsGivenTheRecordsIfTheProofNeedsIt(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Hints: true}, func(s scene) {
		seats := s.widen(6)
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			return call.Method == wire.Put.Method && call.To == seats[3].Key || call.Method == wire.Check.Method && call.To == seats[3].Key
		})
		s.put("a", "2")
		go seats[3].Server.LeaveFor(time.Minute)
		each(seats[4:], (*indextest.Host).Sleep)
		s.drop(nil)
		s.replaced(15*time.Second, seats[3:]...)
		s.expect(s.Gateway("owner"), "a", "2")
	})
}

// The liar has a value decided in secret, and all but one of its honest voters sleep. It then says that it has accepted another.
func TestALyingProposerReplacesNoValueWhileItsVotersSleep(t *testing.T) {
	proposeAgainFor(t, 0, 9*time.Minute)
}

func TestALyingProposerReplacesNoValueHoweverLongItsVotersSleep(t *testing.T) {
	if knownbug.Open(t, "two-epochs-follow-one", "the second value has votes") {
		return
	}
	proposeAgainFor(t, 0, 12*time.Minute)
}

// A freeze with no ballot only asks for a report, so the epoch serves on and no honest seat tries to end it.
func TestALiarsQuestionUsesUpNoSeatsPatience(t *testing.T) {
	proposeAgainFor(t, 11*time.Minute, time.Minute)
}

// Seats allow higher ballots as time passes. Two that allowed far more than the others could be put out of their reach.
func TestALiarsQuestionLetsItUseUpNoBallots(t *testing.T) {
	const first, halfAnHour = 1 << 20, 30 * 60 * 1000 // see highestRound
	for _, round := range []uint64{first, first + halfAnHour} {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			play(t, indextest.Options{Homes: 8}, func(s scene) {
				s.widen(6)
				l := s.corrupt()
				l.order(wire.Freeze, l.honest[:2], wire.Order{})
				time.Sleep(31 * time.Minute)
				l.order(wire.Freeze, l.honest[:2], wire.Order{Ballot: seat.Ballot{Round: round, Boot: 1}})
				l.recovers("1")
			})
		})
	}
}

// proposeAgainFor has the liar first ask the seats for a report, if asked is not zero, and wait for so long.
func proposeAgainFor(t *testing.T, asked, long time.Duration) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.widen(6)
		l := s.corrupt()
		if asked > 0 {
			l.order(wire.Freeze, l.honest, wire.Order{})
			time.Sleep(asked)
		}
		one, other := l.twoValues()
		if _, votes := l.offer(l.prove(one, seat.Ballot{Round: 1, Boot: 1}), l.honest[:3]); votes != 3 {
			s.t.Fatal("the first value has votes:", votes)
		}
		kill(l.honest[:2]...)
		l.honest = l.honest[2:]
		order := l.prove(other, seat.Ballot{Round: 2, Boot: 1})
		own := seat.State{Config: l.news.Chain.Head(seat.Config{}), Promised: order.Proposal.Link.Ballot, Accepted: order.Proposal}
		claim := own.Promise(l.Roster.Current().Cooperative(), l.self.Secret, other.Sum)
		order.Promises[0], order.Proposal.Holders[0] = claim, claim
		wire.Freeze.Handle(l.endpoint, func(context.Context, identity.Key, wire.Order) (wire.Answer, error) {
			return wire.Answer{Report: seat.Report{Epoch: l.news.Epoch, Promised: own.Promised, Accepted: own.Accepted, Promise: &claim}}, nil
		})
		l.order(wire.Freeze, l.honest, wire.Order{Ballot: own.Promised})
		l.staysAwake()
		for range long / (30 * time.Second) {
			if _, votes := l.offer(order, l.honest); votes > 0 {
				s.t.Fatal("the second value has votes:", votes)
			}
			time.Sleep(30 * time.Second)
		}
	})
}

// staysAwake has the liar answer pings, or the seats would not ask it.
func (l *liar) staysAwake() {
	boot := l.news.Chain.Head(seat.Config{}).RunOf(l.self.Key)
	wire.Check.Handle(l.endpoint, func(context.Context, identity.Key, wire.Claims) (wire.Claims, error) {
		return wire.Claims{Boot: boot}, nil
	})
}

// The honest seats are kept from agreeing for minutes: three have the write, and two lack it.
func TestALyingProposerThatStallsNamesNoStartThatLacksAWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		seats := s.widen(6)
		s.only(seats[2:]...)
		s.put("a", "2")
		l := s.corrupt()
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return call.Method == wire.Probe.Method || call.Method == wire.Survey.Method && among(seats[:2], from)
		})
		proposal := l.recruit(slices.Concat(l.honest, l.spares[:1]))
		l.order(wire.Freeze, l.honest, wire.Order{Ballot: seat.Ballot{Round: 1, Boot: 1}})
		for range 4 {
			if _, voted := l.decide(proposal); voted {
				s.t.Fatal("a seat has voted for the stale records")
			}
			time.Sleep(30 * time.Second)
		}
		l.recovers("2")
	})
}

func TestNoSeatProposesUnderAnothersBallot(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.widen(6)
		l := s.corrupt()
		old := l.news.Chain.Head(seat.Config{})
		order := s.prove(old, l.honest[0], l.recruit(slices.Concat(l.honest, l.spares[:1])), seat.Ballot{Round: 1, Boot: 1})
		forged := order.Proposal.SignedAsAuthor(s.Roster.Current().Cooperative(), old, l.self.Secret)
		if _, votes := l.offer(wire.Order{Proposal: &forged, Promises: order.Promises}, l.honest); votes > 0 {
			s.t.Fatal("it has votes:", votes)
		}
		if _, votes := l.offer(order, l.honest); votes == 0 {
			s.t.Fatal("nor has the true proposal any")
		}
	})
}

// One of them has two values accepted by half of the honest seats each. Both then fall silent, so either may have been decided.
func TestTwoColludersStopNoPartitionForGood(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.widen(8)
		l := s.corrupt()
		one, other := l.twoValues()
		first, second := l.prove(one, seat.Ballot{Round: 1, Boot: 1}), l.prove(other, seat.Ballot{Round: 1, Boot: 1})
		_, votesA := l.offer(first, l.honest[:3])
		if _, votesB := l.offer(second, l.honest[3:6]); votesA != 3 || votesB != 3 {
			s.t.Fatal("the votes are", votesA, votesB)
		}
		l.honest[6].Kill()
		s.Net.Remove(l.self.Key)
		s.drop(nil)
		s.t.Log(s.Await(20*time.Minute, "a new epoch", func() bool { return s.Latest().Epoch > l.news.Epoch && s.Converged() }))
		s.expect(s.Gateway("owner"), "a", "1")
	})
}
