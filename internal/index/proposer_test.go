package index_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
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

// twoValues returns two sound proposals, which seat the honest seats in different orders.
func (l *liar) twoValues() (one, other seat.Proposal) {
	one = l.recruit(l.honest)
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
		"with the first ballot's": func(_ *liar, first wire.Order, value seat.Proposal) wire.Order {
			value.Link.Ballot, value.Holders = second, first.Proposal.Holders
			return wire.Order{Proposal: &value, Promises: first.Promises}
		},
		"under the same ballot": func(_ *liar, first wire.Order, value seat.Proposal) wire.Order {
			value.Link.Ballot, value.Holders = first.Proposal.Link.Ballot, first.Proposal.Holders
			return wire.Order{Proposal: &value, Promises: first.Promises}
		},
		"by its word that it has accepted that": func(l *liar, _ wire.Order, value seat.Proposal) wire.Order {
			order := l.prove(value, second)
			own := seat.State{Config: l.news.Chain.Head(seat.Config{}), Promised: second, Accepted: order.Proposal}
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
	for _, ballots := range []uint64{1, 2} {
		t.Run(fmt.Sprint(ballots, " ballots"), func(t *testing.T) {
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
				l.tellOnly(a, l.honest[:4])
				l.tellOnly(b, l.honest[4:])
				if l.branches() > 1 {
					s.t.Fatal("the epoch has forked")
				}
				l.recovers("1")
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
