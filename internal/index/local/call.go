package local

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// StepTimeout ends a step at a host that answers pings but is stuck. Copies resume where they stopped.
	StepTimeout = 5 * time.Second
	// CopyTimeout is the same for a copy.
	CopyTimeout = 2 * time.Minute
	// stallTimeout ends a read whose reply has stopped coming, though its host still answers pings.
	stallTimeout = 8 * time.Second
)

// The ways in which work on a partition fails.
var (
	ErrNotSeat    = errors.New("not a seat of that epoch")
	ErrSuperseded = errors.New("the epoch has ended")
)

// Call calls a host, and gives up as soon as that host is declared silent.
func Call[Q, A any](ctx context.Context, s *Host, method rpc.Typed[Q, A], how rpc.Call, request Q) (A, error) {
	if how.To == s.Self.Key {
		return method.Call(ctx, s.Endpoint, how, request)
	}
	p := s.Peers.lock(how.To)
	calls := p.calls
	s.Peers.mu.Unlock()
	if calls.Err() != nil {
		s.Peers.Ping(how.To) // it may be back
		var none A
		return none, errSilent
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(calls, cancel)()
	defer time.AfterFunc(s.Peers.Patience(true)*2, func() { s.Peers.Ping(how.To) }).Stop()
	if method.ReadOnly {
		// A copy holds its partition's lock, so one lost reply must not keep out the copy that a change needs.
		stalled := time.AfterFunc(stallTimeout, cancel)
		defer stalled.Stop()
		var most atomic.Int64
		how.Progress = func(_, received int) {
			if most.Swap(int64(received)) < int64(received) {
				stalled.Reset(stallTimeout)
			}
		}
	}
	reply, err := method.Call(ctx, s.Endpoint, how, request)
	if errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, rpc.ErrNoMethod) || errors.Is(err, rpc.ErrDenied) {
		s.Peers.Ping(how.To)
	}
	return reply, err
}

// ReportOf asks a host how it stands in a partition. No host is in the epoch that the probe names, so it changes nothing.
func (s *Host) ReportOf(ctx context.Context, of identity.Key, p uint16) (seat.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, StepTimeout)
	defer cancel()
	order := wire.Order{News: wire.News{Partition: p, Epoch: math.MaxUint64}}
	answer, err := wire.Probe.Call(ctx, s.Endpoint, rpc.Call{To: of, Class: pace.Index}, order)
	return answer.Report, err
}

// AskToFreeze freezes an epoch at another seat, with the lowest ballot. That seat then proposes, if it can.
func (s *Host) AskToFreeze(ctx context.Context, other identity.Key, epoch seat.Config) (wire.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, StepTimeout)
	defer cancel()
	news := wire.News{Partition: epoch.Partition, Epoch: epoch.Epoch}
	order := wire.Order{News: news, Boot: s.Self.Boot, Ballot: seat.Ballot{Round: 1, Boot: 1}}
	return Call(ctx, s, wire.Freeze, rpc.Call{To: other, Class: pace.Index}, order)
}

// Reports asks an epoch's seats how they stand, this host too. It leaves out those that are away or in another epoch.
func (s *Host) Reports(ctx context.Context, epoch seat.Config) seat.Reports {
	var mu sync.Mutex
	var calls sync.WaitGroup
	reports := seat.Reports{}
	for _, key := range epoch.Keys() {
		if s.BeliefOf(key).Absent() {
			continue
		}
		calls.Go(func() {
			report, err := s.ReportOf(ctx, key, epoch.Partition)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && report.Epoch == epoch.Epoch {
				reports[key] = report
			}
		})
	}
	calls.Wait()
	return reports
}

// AwakeSeats lists a partition's other seats that seem awake, in a random order.
func (s *Host) AwakeSeats(p uint16) []identity.Key {
	seats := slices.DeleteFunc(s.Store.Status(p).Config.Keys(), func(key identity.Key) bool {
		return key == s.Self.Key || s.BeliefOf(key).Absent()
	})
	rand.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	return seats
}
