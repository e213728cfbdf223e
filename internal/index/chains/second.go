package chains

// A bare majority may end an epoch. If the number of seats is odd, one liar can so have two next epochs signed: each by
// half of the honest seats, and both by itself. The seats that have not signed the one are then all honest, and have all
// voted for the other. So a host that is shown a bare majority's link first asks those seats. One that takes the link will
// vote for no other, which then cannot be decided.
//
// If none of them answers, the host takes the link anyway, as half of the seats may really have gone. So a fork also needs
// a cut in the network that parts the honest seats exactly in half.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// objectors is how many seats' word keeps a link out. One could be the liar, and stop a change by that.
const objectors = 2

var errRivalled = errors.New("the seats that have not signed that epoch have voted for another")

// follows reports whether the chain's head is the very next epoch after a host's own.
func follows(known seat.State, chain seat.Chain) bool {
	return known.Config.Epoch > 0 && chain.Head(known.Config).Epoch == known.Config.Epoch+1
}

// isBare reports whether a verified chain ends the host's epoch with too few votes to rule a rival out.
func (s *Verifier) isBare(known seat.State, chain seat.Chain) bool {
	old, cooperative := known.Config, s.host.Roster.Current().Cooperative()
	enough := s.host.Ranking.WriteQuorum(old)
	if !follows(known, chain) || enough == old.Majority() || old.Start == nil {
		return false
	}
	return chain.Extends(cooperative, old) && !chain[len(chain)-1].SignedBy(cooperative, enough, old.Has)
}

func hasSigned(link seat.Link, key identity.Key) bool {
	return slices.ContainsFunc(link.Votes, func(vote seat.Vote) bool { return vote.Key == key })
}

// rivals reports whether a seat has voted for another epoch that may have been decided beside the link. One of an earlier ballot
// gives way, as in Paxos.
func rivals(state seat.State, link seat.Link) bool {
	own := state.Accepted
	return own != nil && !own.Link.Config.Same(link.Config) && own.Link.Ballot.Compare(link.Ballot) >= 0
}

// adoptUnrivalled is Adopt for a chain that another host has sent.
func (s *Verifier) adoptUnrivalled(ctx context.Context, p uint16, chain seat.Chain) error {
	known := s.host.Store.Status(p).State
	if !s.isBare(known, chain) {
		return s.Adopt(p, chain)
	}
	link := chain[len(chain)-1]
	if known.Config.Has(s.host.Self.Key) && !hasSigned(link, s.host.Self.Key) {
		return s.adopt(p, chain, func(state seat.State) bool { return !state.Config.Same(known.Config) || !rivals(state, link) })
	}
	asked := s.seconding.DoChan(fmt.Sprint(link.Config, link.Config.Start, link.Votes), func() (any, error) {
		return nil, s.askNonSigners(s.host.Tasks.Context, known.Config, chain)
	})
	select {
	case result := <-asked:
		if result.Err != nil {
			return result.Err
		}
		return s.Adopt(p, chain)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// askNonSigners fails if some of them object to the chain's head, and none takes it.
func (s *Verifier) askNonSigners(ctx context.Context, old seat.Config, chain seat.Chain) error {
	ctx, cancel := context.WithTimeout(ctx, s.host.Peers.Patience(true))
	defer cancel()
	asked := slices.DeleteFunc(old.Keys(), func(key identity.Key) bool {
		return hasSigned(chain[len(chain)-1], key) || s.host.BeliefOf(key).Absent()
	})
	replies := make(chan wire.SecondReply, len(asked))
	for _, key := range asked {
		go func() {
			news := wire.News{Partition: old.Partition, Epoch: old.Epoch, Chain: chain}
			reply, _ := local.Call(ctx, s.host, wire.Second, rpc.Call{To: key, Class: pace.Index}, news) // silence says nothing
			replies <- reply
		}()
	}
	objections := 0
	for range asked {
		reply := <-replies
		if reply.Taken {
			return nil
		}
		if reply.Rivalled {
			objections++
		}
	}
	if objections >= objectors {
		return errRivalled
	}
	return nil
}

// second answers a host that has been shown a link without this seat's vote.
func (s *Verifier) second(_ context.Context, _ identity.Key, news wire.News) (reply wire.SecondReply, _ error) {
	if news.Partition >= record.Partitions || len(news.Chain) == 0 {
		return reply, local.ErrNotSeat
	}
	link := news.Chain[len(news.Chain)-1]
	if hasSigned(link, s.host.Self.Key) {
		return reply, local.ErrNotSeat
	}
	err := s.Learn(news.Partition, news.Chain)
	held := s.host.Store.Status(news.Partition).Config
	reply.Taken = held.Same(link.Config)
	reply.Rivalled = errors.Is(err, errRivalled) || held.Epoch == link.Config.Epoch && !reply.Taken
	return reply, nil
}
