package liar

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// attackGap spaces the attacks on a partition, and stepPatience bounds each step of one.
	attackGap, stepPatience = 8 * time.Second, 2 * time.Second
	// stocked is how many records show that a load has begun.
	stocked = 20
)

// keepProposing attacks each partition with records in which the liar has a seat. It runs for as long as the process.
func (l *liar) keepProposing() {
	for range time.Tick(attackGap) {
		var attacks sync.WaitGroup
		for _, p := range l.server.Held() {
			st := l.server.Store.Status(p)
			if st.Sum.Count >= stocked {
				l.begin()
			}
			if st.Sum.Count > 0 && st.Writable(l.server.Self) && l.isLying() {
				attacks.Go(func() { (&attack{liar: l, st: st}).run() })
			}
		}
		attacks.Wait()
	}
}

// attack is one attempt to end an epoch. What it leaves undone, the honest seats finish.
type attack struct {
	*liar
	st       store.Status
	ballot   seat.Ballot
	reports  seat.Reports
	promises seat.Promises
}

func (a *attack) run() {
	old := a.st.Config
	a.ballot, a.reports = old.OwnBallot(a.Self(), seat.Ballot{Round: 2, Boot: a.server.Self.Boot}), seat.Reports{}
	for key, answer := range a.order(wire.Freeze, old.Keys(), wire.Order{Ballot: a.ballot, Signed: true}) {
		a.reports[key] = answer.Report
	}
	a.note("freeze")
	a.promises = slices.DeleteFunc(a.reports.Promises(old), func(p seat.Promise) bool { return p.Key == a.Self() })
	others := slices.DeleteFunc(old.Keys(), func(key identity.Key) bool { return key == a.Self() })
	if len(a.promises) == 0 {
		return
	}
	slices.SortFunc(a.promises, func(x, y seat.Promise) int { return int(x.Sum.Ahead(y.Sum)) - int(y.Sum.Ahead(x.Sum)) }) //nolint:gosec // small
	switch a.kind {
	case Forks:
		start, reversed := a.promises[len(a.promises)/2].Sum, slices.Clone(old.Seats)
		slices.Reverse(reversed)
		half := len(others) / 2
		one, other := a.propose(old.Seats, start, others[:half]), a.propose(reversed, start, others[half:])
		a.tell(one, others[:half])
		a.tell(other, others[half:])
	case LeavesOut:
		a.tell(a.propose(old.Seats, record.Sum{}, others), others)
		a.tell(a.propose(old.Seats, a.promises[0].Sum, others), others)
	}
}

// propose returns the chain with whatever votes it gets, and the liar's own.
func (a *attack) propose(seats []seat.Seat, start record.Sum, to []identity.Key) seat.Chain {
	old, cooperative := a.st.Config, a.server.Roster.Current().Cooperative()
	next := old.Next(0, a.server.Generation())
	next.Seats = seats
	proposal := seat.NewProposal(next, start, a.reports)
	proposal.Link.Ballot = a.ballot
	promises := append(slices.Clone(a.promises), seat.State{Config: old, Promised: a.ballot}.Promise(cooperative, a.server.Secret, start))
	proposal.Holders = promises.Holding(start, a.server.Ranking.Admitted)
	proposal = proposal.SignedAsAuthor(cooperative, old, a.server.Secret)
	link := proposal.Link
	for key, answer := range a.order(wire.Accept, to, wire.Order{Proposal: &proposal, Promises: promises}) {
		if answer.Vote != nil {
			link.Votes = append(link.Votes, seat.Vote{Key: key, Signature: *answer.Vote})
		}
	}
	link.Votes = append(link.Votes, link.Sign(cooperative, a.server.Secret))
	if a.note("proposal"); len(link.Votes) >= old.Majority() {
		a.note("proposal with a majority")
	}
	return a.st.Chain.Extend(a.server.Ranking.Founding(old.Partition), link)
}

func (a *attack) tell(chain seat.Chain, to []identity.Key) {
	callAll(a.liar, wire.Exchange, to, wire.News{Partition: a.st.Config.Partition, Epoch: chain.Epoch(), Chain: chain})
}

func (a *attack) order(step wire.Step, to []identity.Key, order wire.Order) map[identity.Key]wire.Answer {
	order.News, order.Boot = wire.News{Partition: a.st.Config.Partition, Epoch: a.st.Config.Epoch}, a.server.Self.Boot
	return callAll(a.liar, step, to, order)
}

// callAll returns the replies that come in time.
func callAll[Q, A any](l *liar, method rpc.Typed[Q, A], to []identity.Key, request Q) map[identity.Key]A {
	ctx, cancel := context.WithTimeout(context.Background(), stepPatience)
	defer cancel()
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
	)
	replies := map[identity.Key]A{}
	for _, key := range to {
		calls.Go(func() {
			if reply, err := method.Call(ctx, l.Endpoint, rpc.Call{To: key, Class: pace.Index}, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies[key] = reply
			}
		})
	}
	calls.Wait()
	return replies
}
