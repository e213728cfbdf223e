package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// maxOwed bounds memory. A comparison finds whatever is left out.
	maxOwed = 1 << 14
	// standInAfter is how long the third holder may be silent before the next host in the plan takes the copy.
	// Otherwise the block would spend the night in two homes.
	standInAfter = 15 * time.Second
	// owedLife is how long a third copy is urgent. After that it is left to comparisons.
	owedLife = 10 * time.Minute
)

var (
	urgeRetry  = budget.Backoff{First: time.Second, Max: 15 * time.Second}
	errRefused = errors.New("the host takes no blocks")
)

// thirds has other hosts fetch the third copies of new blocks at once. They order them as in any repair,
// from whichever of the first two holders is free, so a holder whose line is full delays nothing.
type thirds struct {
	*Service
	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mu      sync.Mutex
	queues  map[errand][]owed // each has a goroutine
	missing int
	watched map[block.Ref]*time.Timer // see deputy.go
}

// errand is what some third copies have in common.
type errand struct {
	volume       block.Volume
	third, first identity.Key // as in holder.Fresh
}

type owed struct {
	entry
	since time.Time
}

func newThirds(s *Service) *thirds {
	ctx, stop := context.WithCancel(context.Background())
	return &thirds{
		Service: s, ctx: ctx, stop: stop, queues: map[errand][]owed{}, watched: map[block.Ref]*time.Timer{},
	}
}

// Owed is how many third copies this host knows to be missing.
func (s *Service) Owed() int {
	s.thirds.mu.Lock()
	defer s.thirds.mu.Unlock()
	return s.thirds.missing
}

// Close stops seeing to third copies. The comparisons at the next start complete them.
func (s *Service) Close() {
	s.thirds.mu.Lock()
	s.thirds.stop()
	s.thirds.mu.Unlock()
	s.thirds.work.Wait()
	s.replicator.Close()
}

// add has every holder of a new block compare its volume later. A writer that resends or gives up can leave the
// duty with nobody, so that does not depend on what the writer said.
func (t *thirds) add(b holder.Fresh) {
	t.schedule.later(b.Volume, settleTime)
	t.mu.Lock()
	defer t.mu.Unlock()
	if b.Third.IsZero() {
		t.watch(b.Header)
		return
	}
	t.unwatch(b.Ref)
	t.owe(errand{b.Volume, b.Third, b.First}, b.Header)
}

// owe needs t.mu.
func (t *thirds) owe(e errand, b block.Header) {
	if t.missing >= maxOwed || t.ctx.Err() != nil {
		return
	}
	waiting, running := t.queues[e]
	t.queues[e] = append(waiting, owed{entry{ID: b.ID, Generation: b.Generation, Size: uint32(b.Size)}, time.Now()})
	if t.missing++; !running {
		t.work.Go(func() { t.run(e) })
	}
}

// next forgets the first done of an errand's blocks, and returns the next few.
func (t *thirds) next(e errand, done int) []owed {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.missing -= done
	waiting := t.queues[e][done:]
	if t.queues[e] = waiting; len(waiting) == 0 {
		delete(t.queues, e)
	}
	n := min(len(waiting), queue.OrderBlocks)
	return waiting[:n:n]
}

func (t *thirds) run(e errand) {
	to := []identity.Key{e.third} // and then those that stand in for it
	for batch := t.next(e, 0); len(batch) > 0 && t.ctx.Err() == nil; batch = t.next(e, len(batch)) {
		for began, pause := time.Now(), time.Duration(0); ; {
			err := t.urge(e, to[len(to)-1], batch)
			if err == nil {
				t.tellMade(e, batch)
				break
			}
			t.cfg.Log.Debug("a third copy is late", "volume", e.volume, "host", to[len(to)-1].Short(), "err", err)
			if time.Since(batch[0].since) > owedLife {
				t.schedule.later(e.volume, retry.First)
				break
			}
			if standIn, ok := t.standIn(e, to); ok && (errors.Is(err, errRefused) || time.Since(began) >= standInAfter) {
				to, pause = append(to, standIn), 0
			} else if pause = urgeRetry.Next(pause); !wake.After(t.ctx, pause) {
				return
			} else if !ok {
				to = to[:1] // any of them may be back
			}
		}
	}
}

// standIn is the best host that is awake and has not been tried, in a home that does not have the blocks.
func (t *thirds) standIn(e errand, tried []identity.Key) (identity.Key, bool) {
	o, have := t.outlook(), []identity.Key{t.self}
	if e.first != e.third {
		have = append(have, e.first)
	}
	for _, host := range o.succession(e.volume) {
		if !o.inHomeOf(host, have) && !slices.Contains(tried, host) && !t.cfg.Presence.Asleep(host) {
			return host, true
		}
	}
	return identity.Key{}, false
}

// urge returns nil once a host has all of the blocks that this one still has.
func (t *thirds) urge(e errand, to identity.Key, batch []owed) error {
	request := urgeRequest{Volume: e.volume, Other: e.first}
	for _, o := range batch {
		if t.cfg.Store.Has(block.Ref{ID: o.ID, Volume: e.volume}, 0) {
			request.Entries = append(request.Entries, o.entry)
		}
	}
	ctx, cancel := context.WithTimeout(t.ctx, queue.OrderPatience)
	defer cancel()
	reply, err := urgeMethod.Call(ctx, t.cfg.Endpoint, rpc.Call{To: to, Class: pace.Index, Punch: true}, request)
	switch {
	case err != nil || reply.Done:
		return err
	case reply.Refused:
		return errRefused
	}
	return block.ErrNotHeld
}

func (s *Service) serveUrge(ctx context.Context, from identity.Key, request urgeRequest) (urgeReply, error) {
	switch {
	case request.Volume >= layout.Volumes:
		return urgeReply{}, errNoVolume
	case len(request.Entries) > queue.OrderBlocks:
		return urgeReply{}, rpc.ErrTooLarge
	}
	o, sources := s.outlook(), []identity.Key{from}
	if other, _ := o.view.Device(request.Other); other.IsHost() && other.Key != from && other.Key != s.self {
		sources = append(sources, other.Key)
	}
	var wants []*queue.Want
	for _, e := range request.Entries {
		// A file may be there although its write has stalled or failed, so it counts only once it is confirmed.
		h, err := s.cfg.Store.Header(block.Ref{ID: e.ID, Volume: request.Volume})
		if err != nil || h.Generation < e.Generation || s.cfg.Store.Confirm(h) != nil {
			wants = append(wants, e.in(request.Volume, queue.Third, sources))
		}
	}
	if len(wants) == 0 {
		return urgeReply{Done: true}, nil
	}
	if !slices.Contains(o.succession(request.Volume), s.self) || s.stock.full() {
		return urgeReply{Refused: true}, nil
	}
	report := s.replicator.Fetch(ctx, queue.Plan{Wants: wants, Prefer: s.bestSender(sources)}, transfer.Work{
		Store:   s.cfg.Blocks.Adopt,
		Refused: func() bool { return s.stock.noteRefusal(request.Volume) },
	})
	return urgeReply{Done: report.Arrived == len(wants), Refused: report.Refused}, nil
}

// bestSender is the source that has a head start. A new block's first holder has sent it once already, so that is the
// second, which is listed first. But a relay's line would carry the block too, so a source that needs none goes before it.
func (s *Service) bestSender(sources []identity.Key) identity.Key {
	for _, source := range sources {
		if s.cfg.Endpoint.Path(source).ExpectedDirect() {
			return source
		}
	}
	return sources[0]
}
