package rpc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/rpc/simnet"
	"keyroute.example/keyroute/mesh/pace"
)

// starve has each device's process wait for the processor, again and again, for up to longest.
func (s *sim) starve(longest time.Duration, devices ...*simnode) (stop func()) {
	return background(len(devices), func(ctx context.Context, i int) {
		for random := rand.New(rand.NewPCG(5, uint64(i))); ctx.Err() == nil; {
			wait := time.Duration(random.Int64N(int64(longest)))
			s.Locked(func() { devices[i].WaitsTo = time.Now().Add(wait) })
			time.Sleep(wait + 3*ms)
		}
	})
}

func TestWaitingForTheProcessorIsNoQueue(t *testing.T) {
	for _, mbit := range []float64{20, 100} {
		scenario(t, fmt.Sprint(mbit), func(s *sim) {
			h := s.home(func(h *simnet.Home) { h.Up.Mbit = mbit })
			a, b := s.laptops(h, 1)[0], s.node(s.home(func(h *simnet.Home) { h.Down.Mbit = 400 }), nil)
			defer s.starve(80*ms, append([]*simnode{a, b}, s.neighbours...)...)()
			defer a.upload(pace.Live, always(b))()
			time.Sleep(4 * time.Second)
			u := s.watch(&h.Up, 6*time.Second)
			s.expect(u.fill > 0.85 && u.p95 < 50*ms, "%v", u)
		})
	}
}

// A transfer that starts while the uplink seems to have a queue takes that queue for part of its peer's delay.
func TestAFalseQueueAtTheStartIsForgotten(t *testing.T) {
	scenario(t, "late neighbours", func(s *sim) {
		h := s.home(func(h *simnet.Home) { h.Up.Mbit = 100 })
		a := s.laptops(h, 1)[0]
		b := s.node(s.home(func(h *simnet.Home) { h.Down.Mbit, h.Down.Delay = 400, 40*ms }), nil)
		delay := func(by time.Duration) {
			s.Locked(func() {
				for _, d := range s.neighbours {
					d.Home.Down.Delay += by
				}
			})
		}
		stop := a.upload(pace.Live, always(s.fresh()))
		time.Sleep(time.Second)
		delay(45 * ms)
		time.Sleep(200 * ms)
		defer a.upload(pace.Live, always(b))()
		stop()
		time.Sleep(300 * ms)
		delay(-45 * ms)
		time.Sleep(5 * time.Second)
		u := s.watch(&h.Up, 5*time.Second)
		s.expect(u.fill > 0.9, "%v", u)
	})
}

func TestLossesInTheSendersHomesCostADownloadLittle(t *testing.T) {
	scenario(t, "three at once", func(s *sim) {
		h := s.home(func(h *simnet.Home) { h.Up.Delay, h.Down.Delay = 25*ms, 25*ms })
		a, senders := s.node(h, nil), []*simnode{s.node(s.home(), nil), s.node(s.home(), nil), s.node(s.home(), nil)}
		defer background(3*len(senders), func(ctx context.Context, i int) {
			_, _ = a.Call(ctx, getCall(senders[i%len(senders)], pace.Live, 256<<10))
		})()
		for _, loss := range []float64{0, 0.05, 0} {
			s.Locked(func() {
				for _, d := range senders {
					d.Home.Up.Loss = loss
				}
			})
			time.Sleep(500 * ms)
		}
		u := s.watch(&h.Down, 8*time.Second)
		s.expect(u.fill > 0.54, "%v", u) // three uplinks are 0.6
	})
}
