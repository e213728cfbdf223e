package rpc

import (
	"context"
	"errors"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc/simnet"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var slowMethod = Method{ID: 9, Name: "slow"}

func answerAfter(d time.Duration) Handler {
	return func(ctx context.Context, _ identity.Key, _ []byte) ([]byte, error) {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
		return nil, nil
	}
}

func TestACallThatIsNeverAnsweredEnds(t *testing.T) {
	for name, c := range map[string]struct {
		class              pace.Class
		patience, deadline time.Duration
		self               bool
		want               error
		after              time.Duration
	}{
		"index":        {class: pace.Index, want: ErrStalled, after: time.Minute},
		"to itself":    {class: pace.Index, self: true, want: ErrStalled, after: time.Minute},
		"live":         {class: pace.Live, want: ErrStalled, after: 5 * time.Minute},
		"repair waits": {class: pace.Repair, after: 10 * time.Minute},
		"a deadline":   {class: pace.Index, deadline: time.Hour, after: 10 * time.Minute},
		"the method's": {class: pace.Repair, patience: 10 * time.Second, deadline: time.Hour, want: ErrStalled, after: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *sim) {
				a, b, method, ctx := s.fresh(), s.fresh(), slowMethod, context.Background()
				if method.Patience = c.patience; c.self {
					b = a
				}
				b.Handle(method, answerAfter(10*time.Minute))
				if c.deadline > 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, c.deadline)
					defer cancel()
				}
				began := time.Now()
				_, err := a.Call(ctx, Call{To: b.Key, Method: method, Class: c.class})
				if took := time.Since(began); !errors.Is(err, c.want) || took < c.after || took > c.after+2*time.Second {
					s.t.Errorf("ended after %v with %v", took, err)
				}
			})
		})
	}
}

// The server sends a byte of a long reply so often that none of the caller's timers fires.
func TestATrickleKeepsNoCallAlive(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.fresh(), s.fresh()
		_ = b.Close()
		ids := make(chan uint64, 1)
		b.network.Handle(func(d mesh.Datagram) {
			if p := new(packet); p.parse(d.Payload) && p.kind == kindRequest && len(ids) == 0 {
				ids <- p.id
			}
		})
		defer background(1, func(ctx context.Context, _ int) {
			for p := (packet{kind: kindReply, flags: flagAck | levelFlags(level.Supported), id: <-ids, total: MaxMessage, data: []byte{1}}); ctx.Err() == nil && p.offset < 3000; p.offset++ {
				_ = b.network.Send(a.Key, urgent, p.append(nil))
				time.Sleep(100 * ms)
			}
		})()
		began := time.Now()
		if _, err := a.Call(context.Background(), getCall(b, pace.Index, 1)); !errors.Is(err, ErrStalled) || time.Since(began) > 70*time.Second {
			s.t.Errorf("ended after %v with %v", time.Since(began), err)
		}
	})
}

func TestASlowLineIsNoStall(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.node(s.home(func(h *simnet.Home) { h.Up.Mbit = 1 }), nil), s.fresh()
		put, get := Call{To: b.Key, Method: putMethod, Class: pace.Live, Body: content[:2<<20]}, getCall(a, pace.Live, 2<<20)
		put.Method.Patience, get.Method.Patience = 5*time.Second, 5*time.Second
		errs := make(chan error)
		for range 3 { // the last waits half a minute for its own line
			go func() {
				_, err := a.Call(context.Background(), put)
				errs <- err
			}()
			time.Sleep(apart)
		}
		err := errors.Join(<-errs, <-errs, <-errs)
		if _, getErr := b.Call(context.Background(), get); err != nil || getErr != nil {
			s.t.Error(err, getErr)
		}
	})
}

func TestAReplyOverItsMethodsLimitIsNotTakenIn(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.fresh(), s.fresh()
		for size, want := range map[int]error{100: nil, 101: ErrLongReply, MaxMessage: ErrLongReply} {
			call := getCall(b, pace.Index, size)
			call.Method.MaxReply = 100
			if _, err := a.Call(context.Background(), call); !errors.Is(err, want) {
				s.t.Errorf("a reply of %d bytes: %v", size, err)
			}
		}
	})
}
