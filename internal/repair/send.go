package repair

import (
	"context"
	"errors"
	"slices"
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
	// pushes is how many of an order's blocks are on their way at once.
	pushes = 8
	// A host that refused a block is sent one of that writer's each refusalPause, until it takes one. More would
	// cross the line only to be refused too. refusals is how many are remembered.
	refusalPause, refusals = time.Minute, 256
)

type refusal struct{ host, writer identity.Key }

// admit waits for an order's turn, and says how to send it. Third copies go ahead of all repair.
func (s *Service) admit(ctx context.Context, request sendRequest) (class pace.Class, admitted bool, leave func()) {
	if request.Urgent == 0 {
		admitted, leave = s.gate.Enter(ctx, request.Copies)
		return pace.Repair, admitted, leave
	}
	if s.cfg.Endpoint.Backlog(pace.Copy, 0) > request.Urgent.Duration() {
		return pace.Copy, false, func() {}
	}
	admitted, leave = s.urgentGate.Enter(ctx, request.Copies)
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
