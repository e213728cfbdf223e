package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// gateWidth is how many orders a host sends at once: one fills the line while another is synced.
	// Third copies are mostly small and for different hosts, so more of them go at once.
	gateWidth, urgentWidth = 3, 6
	// gatePatience is how long an order waits for its turn before its blocks are free for another source.
	gatePatience = time.Second
	// pushes is how many of an order's blocks are on their way at once.
	pushes = 8
	// A host that refused a block is sent one of that writer's each refusalPause, until it takes one. More would
	// cross the line only to be refused too. refusals is how many are remembered.
	refusalPause, refusals = time.Minute, 256
)

type refusal struct{ host, writer identity.Key }

// gate lets orders out a few at a time, and none while another's blocks have fewer copies. The pacer
// sets their speed.
type gate struct {
	width int

	mu     sync.Mutex
	orders []*gatePass // by copies, then by arrival
}

type gatePass struct {
	copies   uint8
	admitted bool
	admit    chan struct{}
}

// enter waits for an order's turn, but not for long. The caller leaves in either case.
func (g *gate) enter(ctx context.Context, copies uint8) (admitted bool, leave func()) {
	pass := &gatePass{copies: copies, admit: make(chan struct{})}
	g.change(func() { g.orders = append(g.orders, pass) })
	ctx, cancel := context.WithTimeout(ctx, gatePatience)
	defer cancel()
	select {
	case <-pass.admit:
		admitted = true
	case <-ctx.Done():
	}
	return admitted, func() {
		g.change(func() { g.orders = slices.DeleteFunc(g.orders, func(p *gatePass) bool { return p == pass }) })
	}
}

func (g *gate) idle() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.orders) == 0
}

func (g *gate) change(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
	slices.SortStableFunc(g.orders, func(a, b *gatePass) int { return int(a.copies) - int(b.copies) })
	free := g.width
	for _, p := range g.orders {
		if p.admitted {
			free--
		}
	}
	for _, p := range g.orders {
		if free > 0 && !p.admitted && p.copies == g.orders[0].copies {
			p.admitted, free = true, free-1
			close(p.admit)
		}
	}
}

// admit waits for an order's turn, and says how to send it. Third copies go ahead of all repair.
func (s *Service) admit(ctx context.Context, request sendRequest) (class pace.Class, admitted bool, leave func()) {
	if request.Urgent == 0 {
		admitted, leave = s.gate.enter(ctx, request.Copies)
		return pace.Repair, admitted, leave
	}
	if s.cfg.Endpoint.Backlog(pace.Copy, 0) > request.Urgent.Duration() {
		return pace.Copy, false, func() {}
	}
	admitted, leave = s.urgentGate.enter(ctx, request.Copies)
	return pace.Copy, admitted, leave
}

func (s *Service) serveSend(ctx context.Context, from identity.Key, request sendRequest) (sendReply, error) {
	switch {
	case request.Volume >= layout.Volumes:
		return sendReply{}, errNoVolume
	case len(request.IDs) > orderBlocks:
		return sendReply{}, rpc.ErrTooLarge
	}
	class, admitted, leave := s.admit(ctx, request)
	defer leave()
	if !admitted {
		return sendReply{Busy: true}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, orderPatience)
	defer cancel()
	var (
		sent    atomic.Uint64
		refused atomic.Bool
	)
	each(request.IDs, pushes, func(id block.ID) {
		if ctx.Err() != nil {
			return
		}
		b, err := s.read(block.Ref{ID: id, Volume: request.Volume})
		if err != nil {
			return
		}
		which := refusal{from, b.Writer}
		if trials, ok := s.refused.Get(which); ok && !trials.Allow() {
			refused.Store(true)
			return
		}
		switch _, err := s.cfg.Blocks.Push(ctx, from, b, class); {
		case err == nil:
			s.refused.Remove(which)
			sent.Or(1 << slices.Index(request.IDs, id))
			if class == pace.Repair {
				s.meters.sent.add(int64(b.Size))
			}
		case errors.Is(err, block.ErrFull):
			trials := rate.NewLimiter(rate.Every(refusalPause), 1)
			trials.Allow() // this was one
			s.refused.Add(which, trials)
			refused.Store(true)
		case errors.Is(err, block.ErrRetiring):
			refused.Store(true)
		case errors.Is(err, rpc.ErrUnreachable):
			cancel()
		}
	})
	return sendReply{Sent: sent.Load(), Refused: refused.Load()}, nil
}
