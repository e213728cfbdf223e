package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// receiptLife is how long after asking for receipts a host may act on them.
	receiptLife = 30 * time.Second
	// handOnWidth is how many volumes are handed on at once, and drops how many blocks of each.
	handOnWidth, drops = 4, 2
	// handedOnMemory is how many copies a host remembers having handed on.
	handedOnMemory = 2048
)

// handOnQueue is the volumes of which this host may have copies to hand on.
type handOnQueue struct {
	wake chan struct{}

	mu       sync.Mutex
	queued   map[block.Volume][]identity.Key // with the hosts that have just answered
	busy     map[block.Volume]bool
	surplus  map[block.Volume]summary    // what is held of volumes that belong elsewhere
	garbage  map[block.Volume]garbageSet // of those, what nobody will take
	forked   map[block.Ref]bool          // and what their writers have spoilt, with whether it may be left behind; only while retiring
	handedOn []store.Info
}

func newHandOnQueue() *handOnQueue {
	return &handOnQueue{
		wake: make(chan struct{}, 1), queued: map[block.Volume][]identity.Key{}, busy: map[block.Volume]bool{},
		surplus: map[block.Volume]summary{}, garbage: map[block.Volume]garbageSet{}, forked: map[block.Ref]bool{},
	}
}

func (q *handOnQueue) add(v block.Volume, answered []identity.Key) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.queued[v] = answered
	wake.Signal(q.wake)
}

func (q *handOnQueue) take() (block.Volume, []identity.Key, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for v, answered := range q.queued {
		if !q.busy[v] {
			delete(q.queued, v)
			q.busy[v] = true
			return v, answered, true
		}
	}
	return 0, nil, false
}

func (q *handOnQueue) release(v block.Volume) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.busy, v)
}

// set records what is held of a volume, and whether it belongs elsewhere.
func (q *handOnQueue) set(v block.Volume, held summary, surplus bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.surplus[v] = held; !surplus {
		delete(q.surplus, v)
		delete(q.garbage, v)
		maps.DeleteFunc(q.forked, func(ref block.Ref, _ bool) bool { return ref.Volume == v })
	}
}

func (q *handOnQueue) dropped(info store.Info) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.forked, info.Ref)
	q.handedOn = append(q.handedOn[max(0, len(q.handedOn)-handedOnMemory+1):], info)
	if held, ok := q.surplus[info.Volume]; ok && held.blocks > 0 {
		q.surplus[info.Volume] = summary{blocks: held.blocks - 1, bytes: held.bytes - int64(info.Size)}
	}
}

// HandedOn lists the latest copies that this host has deleted because better-ranked hosts have them. A stand-in
// may have signed for a write, and nothing else shows when it had the block.
func (s *Service) HandedOn() []store.Info {
	s.handingOn.mu.Lock()
	defer s.handingOn.mu.Unlock()
	return slices.Clone(s.handingOn.handedOn)
}

func (s *Service) handOn(ctx context.Context) {
	q := s.handingOn
	each(make([]struct{}, handOnWidth), handOnWidth, func(struct{}) {
		for ctx.Err() == nil {
			if v, answered, ok := q.take(); ok {
				wake.Signal(q.wake) // there may be more
				s.handOnVolume(ctx, v, answered)
				q.release(v)
				continue
			}
			select {
			case <-ctx.Done():
			case <-q.wake:
			}
		}
	})
}

// handOnVolume drops the blocks that better hosts have. Their lists only say which to try.
func (s *Service) handOnVolume(ctx context.Context, v block.Volume, answered []identity.Key) {
	held, err := s.stock.list(v)
	if err != nil {
		return
	}
	o, lists := s.outlook(), s.askLists(ctx, s.unaccused(v, answered), v, held, false)
	var (
		failures atomic.Int64
		mu       sync.Mutex
		unplaced []store.Info
	)
	each(held, drops, func(info store.Info) {
		holders := s.relievers(o, v, having(lists, info))
		switch {
		case len(holders) == 0:
			mu.Lock()
			defer mu.Unlock()
			unplaced = append(unplaced, info)
		case failures.Load() >= drops: // one of them has gone to sleep, most likely
		case s.drop(ctx, info.Ref, holders):
			failures.Store(0)
			s.handingOn.dropped(info)
			s.schedule.hasten(v)
			s.meters.dropped.Add(float64(info.Size))
		case s.keepForked(ctx, info.Ref, holders): // no failure of theirs, so the volume's other blocks go on
		default:
			failures.Add(1)
		}
	})
	// Nobody takes garbage, and its grace period should not hold up a retirement.
	if s.retiring() {
		s.noteContested(ctx, unplaced, lists)
		unplaced = slices.DeleteFunc(unplaced, func(info store.Info) bool { return s.ageOf(info) != old })
		if len(unplaced) <= planBlocks || len(unplaced) == len(held) {
			garbage, certain := s.garbageAmong(ctx, unplaced, s.cfg.Store.Header)
			for _, info := range unplaced { // a silent host may need it, so it must not be the last copy
				if !certain.has(info.ID, info.Generation) && len(having(lists, info)) == 0 {
					delete(garbage, upload{info.ID.Partition, info.ID.Upload})
				}
			}
			s.handingOn.mu.Lock()
			defer s.handingOn.mu.Unlock()
			maps.Copy(garbage, s.handingOn.garbage[v])
			s.handingOn.garbage[v] = garbage
		}
	}
}

// relievers picks the three of some hosts, in three homes, whose copies would let this host drop its own. All of them
// outrank it, or one of its own home does. It returns none if there are no such three.
func (s *Service) relievers(o outlook, v block.Volume, hosts []identity.Key) []identity.Key {
	if len(hosts) < placement.Copies {
		return nil
	}
	var picked []identity.Key
	for _, host := range placement.Succession(o.view, uint16(v), nil) {
		if host.Key == s.self && !o.inHomeOf(s.self, picked) {
			break
		}
		if slices.Contains(hosts, host.Key) && !o.inHomeOf(host.Key, picked) {
			if picked = append(picked, host.Key); len(picked) == placement.Copies {
				return picked
			}
		}
	}
	return nil
}

// drop deletes this host's copy of a block if three relievers, under this host's roster, each sign for a
// good copy now and prove that they have its bytes.
//
// Under one roster, take each home's best-ranked host that has a block. The best three of those have no relievers, so they
// keep it. Across rosters, two hosts could each rely on the other only if one signed under a new roster
// and then deleted under an old one. It cannot: a receipt takes the roster before it takes the block's
// lock, and a deletion checks the roster while it has that lock. Verdicts and presence play no part.
func (s *Service) drop(ctx context.Context, ref block.Ref, holders []identity.Key) bool {
	o, asked := s.outlook(), clock.Now()
	above := s.relievers(o, ref.Volume, holders)
	b, err := s.read(ref)
	if err != nil || len(above) < placement.Copies {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, receiptLife)
	defer cancel()
	var good atomic.Int64
	each(above, len(above), func(host identity.Key) {
		receipt, err := s.cfg.Blocks.Confirm(ctx, host, b.Header)
		if err == nil && receipt.Holder == host && receipt.Placement == o.view.Placement() && s.prove(ctx, host, b) == proved {
			good.Add(1)
		}
	})
	if good.Load() < placement.Copies {
		return false
	}
	deleted, err := s.cfg.Store.DeleteIf(ref, func(h block.Header) bool {
		recent := asked.Elapsed() < receiptLife
		return recent && h == b.Header && s.rosters.Load() == o.rosters && s.cfg.Roster.Current().Placement() == o.view.Placement()
	})
	if err != nil && !errors.Is(err, block.ErrNotHeld) {
		s.cfg.Log.Warn("cannot delete a surplus copy", "block", ref, "err", err)
	}
	if deleted {
		s.stock.noteDeleted(ref)
	}
	return deleted
}
