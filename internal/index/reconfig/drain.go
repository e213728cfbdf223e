package reconfig

// A freeze that cuts a stream of writes leaves each seat with other records, and writes then wait while all are merged and
// installed again. So a seat first lets no new write begin, and stores those that are on their way. Most seats are then
// frozen with one digest. No answer rests on this: it only delays writes, and the promise.

import (
	"context"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// holdFor is how long new writes are held up for the change. It begins once in an epoch, so an order that freezes
	// nothing cannot stop them for longer.
	holdFor = 3 * time.Second
	// queuePatience is how long a promise waits behind the writes that are queued for the disk.
	queuePatience = 600 * time.Millisecond
)

// HoldsWrites reports whether a write should wait for the next epoch before it begins. This one would not store it any more.
func (s *Voter) HoldsWrites(p uint16) bool {
	c := s.contests.lock(p)
	defer s.contests.unlock()
	return time.Since(c.draining) < holdFor
}

// beginDrain reports whether writes stream in, and have not been held up in this epoch before.
func (s *Voter) beginDrain(p uint16) bool {
	if !s.copier.Streams(p) || !s.host.Store.Status(p).Writable(s.host.Self) {
		return false
	}
	c := s.contests.lock(p)
	defer s.contests.unlock()
	first := c.draining.IsZero()
	if first {
		c.draining = time.Now()
	}
	return first
}

// updater is Store.Update, or one of its kin.
type updater func(partition uint16, apply func(*store.Tx) error) error

// drain waits for the writes that are on their way. It returns how to store the promise, so that it comes after them.
func (s *Voter) drain(ctx context.Context, order wire.Order) updater {
	if order.Ballot.Round == 0 || !s.beginDrain(order.News.Partition) {
		return s.host.Store.UpdateFirst
	}
	wake.After(ctx, policy.ForWritesInFlight(s.host.Peers.RoundTrip()))
	return s.updateInTurn
}

// updateInTurn is Store.Update, and goes first after all if that has not begun in time. apply may so run twice.
func (s *Voter) updateInTurn(p uint16, apply func(*store.Tx) error) error {
	var begun atomic.Bool
	stored := make(chan error, 1)
	s.host.Tasks.Go(func(context.Context) {
		stored <- s.host.Store.Update(p, func(tx *store.Tx) error {
			begun.Store(true)
			return apply(tx)
		})
	})
	select {
	case err := <-stored:
		if err == nil {
			return nil
		}
	case <-time.After(queuePatience):
		if begun.Load() { // a second update would cost a slow disk a second commit
			return <-stored
		}
	}
	return s.host.Store.UpdateFirst(p, apply)
}

// installEarly has the newcomers copy this host's records as soon as it is frozen. After a drain those are mostly the merged
// ones already, and the slowest seat has yet to promise.
func (pr *attempt) installEarly() {
	old := pr.Config
	if pr.parking || !pr.voter.HoldsWrites(old.Partition) || !pr.isProven() {
		return
	}
	var newcomers []identity.Key
	for _, next := range pr.planned {
		if !old.Has(next.Key) {
			newcomers = append(newcomers, next.Key)
		}
	}
	pr.early = pr.dispatch(wire.Install, newcomers, wire.Order{})
}

// noteEarly takes the answers to installEarly that have come.
func (pr *attempt) noteEarly() error {
	for len(pr.early) > 0 {
		if one := <-pr.early; one.err == nil {
			if _, err := pr.note(wire.Install, one); err != nil {
				return err
			}
		}
	}
	return nil
}
