package copies

// A removed laptop may call nobody, so it cannot offer what a rescue left out. The seats of a salvaging partition
// fetch that themselves, by the rules of an offer.

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// recall is what one removed laptop has to hand in.
type recall struct {
	listed   time.Time
	holdings map[uint16]wire.Holding
	taken    map[uint16]record.Sum // the copies that have nothing more to give
}

// keepRecalling visits the removed laptops while this host has a seat in a salvaging partition.
func (s *Copier) keepRecalling(ctx context.Context) {
	recalls := map[identity.Key]*recall{}
	for wake.After(ctx, local.Jitter(local.CheckEvery)) {
		s.Paused(ctx)
		removed := s.Roster.Current().Removed()
		var salvaging []uint16
		if len(removed) > 0 {
			salvaging = s.Store.Partitions(func(state *seat.State) bool { return state.Config.Salvaging() && state.Writable(s.Self) })
		}
		if len(salvaging) == 0 {
			s.recalling.Store(false)
			continue
		}
		var mu sync.Mutex
		var group sync.WaitGroup
		var running []identity.Key
		request := wire.MusterRequest{Rescues: s.Rescues()} // which also stops them serving what was given up
		for _, laptop := range removed {
			group.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, local.StepTimeout)
				defer cancel()
				if _, err := wire.Muster.Call(ctx, s.Endpoint, rpc.Call{To: laptop.Key, Class: pace.Index}, request); err == nil {
					s.Peers.Pardon(laptop.Key)
					mu.Lock()
					defer mu.Unlock()
					running = append(running, laptop.Key)
				}
			})
		}
		group.Wait()
		for _, laptop := range running {
			if recalls[laptop] == nil {
				recalls[laptop] = &recall{taken: map[uint16]record.Sum{}}
			}
			r := recalls[laptop]
			group.Go(func() { s.recall(ctx, laptop, r, salvaging, running) })
		}
		group.Wait()
		s.recalling.Store(slices.ContainsFunc(running, func(laptop identity.Key) bool {
			return slices.ContainsFunc(salvaging, func(p uint16) bool { return recalls[laptop].hasMore(p, s.Store.Status(p).Config) })
		}))
	}
}

// Recalling reports whether a removed laptop that runs has records which this host's seats have yet to look at.
func (s *Copier) Recalling() bool { return s.recalling.Load() }

func (r *recall) hasMore(p uint16, rescued seat.Config) bool {
	held := r.holdings[p]
	return held.Sum.Count > 0 && r.taken[p] != held.Sum && !outdated(held.News.Chain.Head(seat.Config{}), rescued)
}

// recall copies from one of the removed laptops that are running. The others may be its records' second home.
func (s *Copier) recall(ctx context.Context, laptop identity.Key, r *recall, salvaging []uint16, running []identity.Key) {
	ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout)
	defer cancel()
	if time.Since(r.listed) >= offerAgain {
		inventory, err := local.Call(ctx, s.Host, wire.Inventory, rpc.Call{To: laptop, Class: pace.Copy}, struct{}{})
		if err != nil {
			return
		}
		r.listed, r.holdings = time.Now(), map[uint16]wire.Holding{}
		for _, held := range inventory {
			r.holdings[held.News.Partition] = held
		}
	}
	for _, p := range salvaging {
		st, held := s.Store.Status(p), r.holdings[p]
		if !r.hasMore(p, st.Config) {
			continue
		}
		s.recalling.Store(true)
		waiting, err := s.takeFrom(ctx, laptop, wire.News{Partition: p, Epoch: st.Config.Epoch}, running)
		switch {
		case err != nil || s.Store.Status(p).Sum.Count != st.Sum.Count: // a record may have waited for its bucket's policy
		case waiting:
			delete(r.holdings, p) // until the next inventory
		default:
			r.taken[p] = held.Sum
		}
	}
}

// outdated reports whether a copy was last in use so long before a rescue that it may hold names whose tombstones
// have expired.
func outdated(theirs, rescued seat.Config) bool {
	return seat.Passed(theirs.Generation)+seat.TombstoneGenerations < rescued.Generation/seat.RecoveryLeap
}
