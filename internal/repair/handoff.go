package repair

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/collect"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// receiptLife is how long after asking for receipts a host may act on them.
	receiptLife = 30 * time.Second
	// handoffWidth is how many volumes are handed off at once. One is left for later after maxFailures batches in a row.
	handoffWidth, maxFailures = 4, 2
	// handedOffMemory is how many copies a host remembers having handed off.
	handedOffMemory = 2048
)

// handoffQueue is the volumes of which this host may have copies to hand off.
type handoffQueue struct {
	wake chan struct{}

	mu        sync.Mutex
	queued    map[block.Volume][]identity.Key // with the hosts that have just answered
	busy      map[block.Volume]bool
	surplus   map[block.Volume]summary     // what is held of volumes that belong elsewhere
	garbage   map[block.Volume]collect.Set // of those, what nobody will take
	forked    map[block.Ref]bool           // and what their writers have spoilt, with whether it may be left behind; only while retiring
	handedOff []store.Info
}

func newHandoffQueue() *handoffQueue {
	return &handoffQueue{
		wake: make(chan struct{}, 1), queued: map[block.Volume][]identity.Key{}, busy: map[block.Volume]bool{},
		surplus: map[block.Volume]summary{}, garbage: map[block.Volume]collect.Set{}, forked: map[block.Ref]bool{},
	}
}

func (q *handoffQueue) add(v block.Volume, answered []identity.Key) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.queued[v] = answered
	wake.Signal(q.wake)
}

func (q *handoffQueue) take() (block.Volume, []identity.Key, bool) {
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

func (q *handoffQueue) release(v block.Volume) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.busy, v)
}

// set records what is held of a volume, and whether it belongs elsewhere.
func (q *handoffQueue) set(v block.Volume, held summary, surplus bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.surplus[v] = held; !surplus {
		delete(q.surplus, v)
		delete(q.garbage, v)
		maps.DeleteFunc(q.forked, func(ref block.Ref, _ bool) bool { return ref.Volume == v })
	}
}

func (q *handoffQueue) dropped(info store.Info) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.forked, info.Ref)
	q.handedOff = append(q.handedOff[max(0, len(q.handedOff)-handedOffMemory+1):], info)
	if held, ok := q.surplus[info.Volume]; ok && held.blocks > 0 {
		q.surplus[info.Volume] = summary{blocks: held.blocks - 1, bytes: held.bytes - int64(info.Size)}
	}
}

// HandedOff lists the latest copies that this host has deleted because better-ranked hosts have them. A stand-in
// may have signed for a write, and nothing else shows when it had the block.
func (s *Service) HandedOff() []store.Info {
	s.handingOff.mu.Lock()
	defer s.handingOff.mu.Unlock()
	return slices.Clone(s.handingOff.handedOff)
}

func (s *Service) handoff(ctx context.Context) {
	q := s.handingOff
	each(make([]struct{}, handoffWidth), handoffWidth, func(struct{}) {
		for ctx.Err() == nil {
			if v, answered, ok := q.take(); ok {
				wake.Signal(q.wake) // there may be more
				s.handoffVolume(ctx, v, answered)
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

// handoffVolume drops the blocks that better hosts have. Their lists only say which to try.
func (s *Service) handoffVolume(ctx context.Context, v block.Volume, answered []identity.Key) {
	held, err := s.stock.list(v)
	if err != nil {
		return
	}
	o, lists := s.outlook(), s.askLists(ctx, s.unaccused(v, answered), v, held, false)
	var unplaced []store.Info
	placed := map[[placement.Copies]identity.Key][]store.Info{}
	succession := placement.Succession(o.view, uint16(v), nil)
	for _, info := range held {
		if holders := s.relieversIn(o, succession, having(lists, info)); len(holders) == 0 {
			unplaced = append(unplaced, info)
		} else {
			three := [placement.Copies]identity.Key(holders)
			placed[three] = append(placed[three], info)
		}
	}
	for holders, blocks := range placed {
		s.handoffTo(ctx, holders[:], blocks)
	}
	// Nobody takes garbage, and its grace period should not hold up a retirement.
	if s.retiring() {
		s.noteContested(ctx, unplaced, lists)
		unplaced = slices.DeleteFunc(unplaced, func(info store.Info) bool { return s.ageOf(info) != old })
		if len(unplaced) <= planBlocks || len(unplaced) == len(held) {
			garbage, certain := s.collector.GarbageAmong(ctx, unplaced, s.cfg.Store.Header)
			for _, info := range unplaced { // a silent host may need it, so it must not be the last copy
				if !certain.Has(info.ID, info.Generation) && len(having(lists, info)) == 0 {
					delete(garbage, collect.UploadOf(info.ID))
				}
			}
			s.handingOff.mu.Lock()
			defer s.handingOff.mu.Unlock()
			maps.Copy(garbage, s.handingOff.garbage[v])
			s.handingOff.garbage[v] = garbage
		}
	}
}

// handoffTo drops some blocks of one volume, which three relievers list.
func (s *Service) handoffTo(ctx context.Context, holders []identity.Key, blocks []store.Info) {
	most := batchBlocks
	if s.cfg.Roster.Current().Level() < level.Fourth { // each takes calls of its own
		most = 1
	}
	for failures := 0; len(blocks) > 0 && failures < maxFailures && ctx.Err() == nil; {
		var refs []block.Ref
		for bytes := 0; len(refs) < min(len(blocks), most) && bytes < batchBytes; {
			bytes, refs = bytes+blocks[len(refs)].Size, append(refs, blocks[len(refs)].Ref)
		}
		dropped, busy := s.drop(ctx, refs, holders)
		if busy >= 0 { // it is asked first from now on, so that the others read nothing in vain
			holders[0], holders[busy] = holders[busy], holders[0]
			if failures++; failures < maxFailures {
				wake.After(ctx, busyPause/2+rand.N(busyPause))
			}
			continue
		}
		progress := len(dropped) > 0
		unproved := 0
		for _, info := range blocks[:len(refs)] {
			switch {
			case slices.Contains(dropped, info.Ref):
				s.handingOff.dropped(info)
				s.schedule.hasten(info.Volume)
				s.meters.dropped.Add(float64(info.Size))
			case unproved >= maxFailures: // one of them has gone to sleep, most likely
			case s.keepForked(ctx, info.Ref, holders): // no failure of theirs, so the volume's other blocks go on
				progress = true
			default:
				unproved++
			}
		}
		if failures++; progress {
			failures = 0
		}
		blocks = blocks[len(refs):]
	}
}

// relievers picks the three of some hosts, in three homes, whose copies would let this host drop its own. All of them
// outrank it, or one of its own home does. It returns none if there are no such three.
func (s *Service) relievers(o outlook, v block.Volume, hosts []identity.Key) []identity.Key {
	if len(hosts) < placement.Copies {
		return nil
	}
	return s.relieversIn(o, placement.Succession(o.view, uint16(v), nil), hosts)
}

func (s *Service) relieversIn(o outlook, succession []roster.Device, hosts []identity.Key) (picked []identity.Key) {
	for _, host := range succession {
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

// drop deletes this host's copies of those blocks of one volume for which three relievers vouch now, under this host's
// roster. It also says which of them, if any, was too busy to answer.
//
// Under one roster, take each home's best-ranked host that has a block. The best three of those have no relievers, so they
// keep it. Across rosters, two hosts could each rely on the other only if one signed under a new roster
// and then deleted under an old one. It cannot: a receipt takes the roster before it takes the block's
// lock, and a deletion checks the roster while it has that lock. Verdicts and presence play no part.
func (s *Service) drop(ctx context.Context, refs []block.Ref, holders []identity.Key) (dropped []block.Ref, busy int) {
	o, asked := s.outlook(), clock.Now()
	above := s.relievers(o, refs[0].Volume, holders)
	if len(above) < placement.Copies {
		return nil, -1
	}
	var blocks []block.Block
	for _, ref := range refs {
		if b, err := s.read(ref); err == nil {
			blocks = append(blocks, b)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, receiptLife)
	defer cancel()
	for i, host := range holders {
		if len(blocks) == 0 || !slices.Contains(above, host) {
			continue
		}
		var err error
		if blocks, err = s.vouched(ctx, o, host, blocks); errors.Is(err, errDiskBusy) {
			return nil, i
		}
	}
	for _, b := range blocks {
		deleted, err := s.cfg.Store.DeleteIf(b.Ref, func(h block.Header) bool {
			recent := asked.Elapsed() < receiptLife
			return recent && h == b.Header && s.rosters.Load() == o.rosters && s.cfg.Roster.Current().Placement() == o.view.Placement()
		})
		if err != nil && !errors.Is(err, block.ErrNotHeld) {
			s.cfg.Log.Warn("cannot delete a surplus copy", "block", b.Ref, "err", err)
		}
		if deleted {
			s.stock.noteDeleted(b.Ref)
			dropped = append(dropped, b.Ref)
		}
	}
	return dropped, -1
}
