package reconfig

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

// Serve registers the handlers.
func (s *Voter) Serve() {
	s.handleStep(wire.Probe, func(_ context.Context, from identity.Key, order wire.Order, _ *wire.Answer) error {
		// A standby that lacks only the latest writes has them by the time that it is told to copy ahead.
		st := s.host.Store.Status(order.News.Partition)
		theirs, standby := order.Sum, st.Sum.Count > 0 && !st.Config.Has(s.host.Self.Key)
		if standby && theirs != nil && *theirs != st.Sum && !policy.FarBehind(st.Config, st.Sum, *theirs) {
			s.copier.CatchUp(from, st, *theirs, func() {})
		}
		return nil
	})

	s.handleStep(wire.CopyAhead, func(ctx context.Context, from identity.Key, order wire.Order, _ *wire.Answer) error {
		return s.copier.PullAhead(ctx, from, source(order), order.Sum)
	})

	s.handleStep(wire.Install, func(ctx context.Context, from identity.Key, order wire.Order, _ *wire.Answer) error {
		mode := copies.Mirror
		if st := s.host.Store.Status(order.News.Partition); st.Holds(s.host.Self) && !st.Diverged && !s.mayShed(st, order.Promises) {
			mode = copies.Complete
		}
		if err := s.copier.Install(ctx, from, source(order), mode, order.Sum); err != nil {
			return err
		}
		return s.markInstalled(order.News.Partition, order.News.Epoch)
	})

	s.handleStep(wire.Freeze, func(ctx context.Context, from identity.Key, order wire.Order, _ *wire.Answer) error {
		// With no ballot the question is what a promise would report. A seat that can store none is in no quorum.
		if err := s.host.Store.Failure(); err != nil && order.Ballot.Round == 0 {
			return err
		}
		if order.Ballot.Round > s.highestRound(order.News.Partition) { // that limit rises only once this seat is frozen
			order.Ballot = seat.Ballot{Round: 1}
		}
		_, err := s.vote(s.drain(ctx, order), from, order, order.Ballot, func(state seat.State, _ record.Sum) (seat.State, bool) {
			return state.Freeze(order.Ballot)
		})
		return err
	})

	s.handleStep(wire.Accept, func(ctx context.Context, from identity.Key, order wire.Order, answer *wire.Answer) error {
		if order.Proposal == nil {
			return errors.New("the order has no proposal")
		}
		st := s.host.Store.Status(order.News.Partition)
		if _, fits := st.Accept(*order.Proposal); !fits {
			return nil
		}
		next := order.Proposal.Link.Config
		if (next.Hashed() || next.Strict && !st.Config.Strict) && s.host.Roster.Current().Level() < level.Fourth { // 0.6 could not read it
			return nil
		}
		if err := s.vetProof(ctx, st, *order.Proposal, order.Promises); err != nil {
			return err
		}
		if err := s.vet(ctx, st, *order.Proposal); err != nil {
			return err
		}
		ballot := order.Proposal.Link.Ballot
		accepted, err := s.vote(s.host.Store.UpdateFirst, from, order, ballot, func(state seat.State, sum record.Sum) (seat.State, bool) {
			if order.Proposal.Link.Config.Parked() && sum != st.Sum { // it must freeze the records that it has vetted
				return state, false
			}
			return state.Accept(*order.Proposal)
		})
		if accepted {
			vote := order.Proposal.Link.Sign(s.host.Roster.Current().Cooperative(), s.host.Secret)
			answer.Vote = &vote.Signature
		}
		return err
	})
}

func source(order wire.Order) wire.Source {
	return wire.Source{Partition: order.News.Partition, Epoch: order.News.Epoch, Boot: order.Boot}
}

// handleStep takes the step if the order comes from a seat or outside proposer of the latest epoch known here, and reports.
func (s *Voter) handleStep(method wire.Step, take func(context.Context, identity.Key, wire.Order, *wire.Answer) error) {
	method.Handle(s.host.Endpoint, func(ctx context.Context, from identity.Key, order wire.Order) (wire.Answer, error) {
		var answer wire.Answer
		p := order.News.Partition
		if err := s.believeProposer(from, order.News); err != nil {
			return answer, err
		}
		if err := s.verifier.Consider(ctx, p, order.News.Chain); err != nil {
			return answer, err
		}
		if config := s.host.Store.Status(p).Config; config.Epoch == order.News.Epoch {
			if !s.host.Ranking.MayPropose(config, from) || !order.News.Chain.Head(config).Same(config) {
				return answer, local.ErrNotSeat
			}
			s.copier.InUse(p)
			s.scheduler.GiveWay(ctx, p)
			if err := take(ctx, from, order, &answer); err != nil {
				return answer, err
			}
		}
		busy, engaged := s.noteStep(method, from, order.News)
		st := s.host.Store.Status(p)
		answer.Chain = local.Newer(st.State, order.News.Epoch)
		answer.Report = seat.Report{
			Boot: s.host.Self.Boot, Epoch: st.Config.Epoch, Blank: st.Blank, Late: st.Late, Diverged: st.Diverged,
			Leaving: s.host.Leaving(), Busy: busy, Engaged: engaged, Foreign: st.Foreign, Marked: st.Installed(s.host.Self),
			Promised: st.Promised, Sum: st.Sum, Ailing: s.host.Ailing(), Earlier: s.host.Store.Lineage(),
			Hailers: s.host.Hailers(st.Config), Sat: st.Config.Parked() && s.host.HasSat(p),
		}
		if method == wire.Freeze {
			answer.Report.ToShut = s.host.ToShutOut(st.Config)
			answer.Report.Accepted = st.Accepted
		}
		if order.Signed {
			answer.Report.Promise = s.promise(st)
		}
		if method != wire.Accept {
			answer.Report.Receipt = s.receipt(st)
		}
		return answer, nil
	})
}

// noteStep remembers a proposer's progress. It reports whether this host is at work on the change itself, and whether it would
// refuse that proposer a new promise.
func (s *Voter) noteStep(method wire.Step, from identity.Key, news wire.News) (busy, engaged bool) {
	p, votes := news.Partition, method == wire.Freeze || method == wire.Accept
	c := s.contests.lock(p)
	waits := time.Since(c.awaitsSkipped) < awaitSkippedFor // another seat may reach the hosts that it waits for
	engaged = c.stall.withholds(from)
	progresses := from != s.host.Self.Key && method != wire.Probe && !c.stalled()
	// Seats ask less of a proposal as time passes. So that time counts only while this one is frozen, and tries to end the epoch itself.
	if votes && c.frozen.IsZero() && c.epoch == news.Epoch && s.host.Store.Status(p).Frozen() {
		c.frozen = time.Now()
	}
	s.contests.unlock()
	if progresses {
		s.scheduler.Yield(p)
	}
	if votes {
		s.scheduler.LookAt(p)
	}
	return s.scheduler.Busy(p) && !waits, engaged
}

// vote applies a Paxos step to the stored state, and reports whether it was taken and is on disk.
func (s *Voter) vote(
	update updater, from identity.Key, order wire.Order, ballot seat.Ballot, step func(seat.State, record.Sum) (seat.State, bool),
) (bool, error) {
	p := order.News.Partition
	if ballot.Round > s.highestRound(p) || ballot.Compare(s.host.Store.Status(p).Promised) > 0 && !s.mayPromise(p, from) {
		return false, nil
	}
	var taken atomic.Bool
	err := update(p, func(tx *store.Tx) error {
		state := tx.State()
		if state.Config.Epoch != order.News.Epoch || !state.Config.Has(s.host.Self.Key) {
			return nil
		}
		state, fits := step(state, tx.Sum())
		if taken.Store(fits); fits {
			tx.SetState(state)
		}
		return nil
	})
	return taken.Load() && err == nil, err
}

// highestRound keeps a liar from drawing a promise that no ballot can exceed. It starts beyond what honest
// proposers reach, and rises by one a millisecond while the epoch is frozen, so any promise is soon passed.
func (s *Voter) highestRound(p uint16) uint64 {
	const first = 1 << 20
	return first + uint64(s.contests.frozenFor(p).Milliseconds())
}

// receipt signs only if the records have changed since the last step.
func (s *Voter) receipt(st store.Status) identity.Signature {
	holding := seat.Holding{
		Cooperative: s.host.Roster.Current().Cooperative(), Partition: st.Config.Partition, Epoch: st.Config.Epoch,
		Boot: s.host.Self.Boot, Sum: st.Sum,
	}
	last, ok := s.receipts.Get(holding)
	if !ok {
		last = holding.Sign(s.host.Secret)
		s.receipts.Add(holding, last)
	}
	return last
}

// believeProposer has a removed laptop believe a proposer's chain that gives it a seat. It may have missed that epoch, can hold
// no hearing, and may be needed for a quorum. It has no rank, so its belief sways nobody. But it keeps to a stranded
// epoch whose records it holds, which a forged chain would leave without a quorum.
func (s *Voter) believeProposer(from identity.Key, news wire.News) error {
	if len(news.Chain) == 0 || news.Partition >= record.Partitions || !s.host.Removed() {
		return nil
	}
	known, link := s.host.Store.Status(news.Partition), news.Chain[len(news.Chain)-1]
	needed := known.Config.Epoch > 0 && known.Holds(s.host.Self) && s.host.Ranking.Stranded(known.Config)
	if needed || link.Config.Epoch <= known.Config.Epoch || link.Recovery() || !link.Config.Has(s.host.Self.Key) ||
		news.Chain.Verify(s.host.Ranking.Trust(news.Partition), known.Chain) != nil || !s.host.Ranking.MayPropose(link.Config, from) {
		return nil
	}
	return s.verifier.Adopt(news.Partition, news.Chain)
}

// Outrun starts to end an epoch, because a rival branch has as high a number.
func (s *Voter) Outrun(own seat.Config) error {
	if s.observer.Facts(own.Partition).Began.Awake() < outrunGap {
		return nil
	}
	s.host.Log.Warn("a seat of the index has voted for two epochs; they are being merged",
		"partition", own.Partition, "epoch", own.Epoch)
	defer s.scheduler.LookAt(own.Partition)
	ballot := seat.Ballot{Round: 1, Boot: s.host.Self.Boot}
	_, err := s.vote(s.host.Store.UpdateFirst, s.host.Self.Key, wire.Order{News: wire.News{Partition: own.Partition, Epoch: own.Epoch}}, ballot,
		func(state seat.State, _ record.Sum) (seat.State, bool) { return state.Freeze(ballot) })
	return err
}
