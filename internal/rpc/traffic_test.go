package rpc

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/rpc/simnet"
	"keyroute.example/keyroute/mesh/pace"
)

const ms = time.Millisecond

// background runs work in so many loops until the returned function is called.
func background(loops int, work func(ctx context.Context, loop int)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	for i := range loops {
		wg.Go(func() {
			for ctx.Err() == nil {
				work(ctx, i)
			}
		})
		time.Sleep(13 * apart)
	}
	return func() { cancel(); wg.Wait() }
}

// upload keeps a device's uplink busy with blocks of a megabyte, each to the peer that next returns.
func (d *simnode) upload(class pace.Class, next func() *simnode) (stop func()) {
	return background(3, func(ctx context.Context, _ int) {
		_, err := d.Call(ctx, Call{To: next().Key, Method: putMethod, Class: class, Body: content[:1<<20]})
		if err != nil && ctx.Err() == nil {
			d.net.t.Errorf("upload: %v", err)
		}
	})
}

func always(d *simnode) func() *simnode { return func() *simnode { return d } }

// fresh makes a peer that was never met, in a home of its own.
func (s *sim) fresh() *simnode {
	return s.node(s.home(func(h *simnet.Home) {
		s.Locked(func() { h.Up.Delay = 5*ms + time.Duration(s.Random.Int64N(int64(12*ms))) })
		h.Down.Delay = h.Up.Delay
	}), nil)
}

// laptops puts devices in a home, and lets them idle for a while.
func (s *sim) laptops(h *simnet.Home, count int) (devices []*simnode) {
	for range count {
		devices = append(devices, s.node(h, nil))
	}
	time.Sleep(5*time.Second + apart/2)
	return devices
}

// usage is what a line carried during a measurement.
type usage struct {
	fill, dropped float64
	p50, p95      time.Duration // of the queue
}

func (u usage) String() string {
	return fmt.Sprintf("fill %.3f, dropped %.3f, queue p50 %v p95 %v", u.fill, u.dropped, u.p50, u.p95)
}

func (s *sim) watch(l *simnet.Line, span time.Duration) (u usage) {
	s.Locked(func() { l.Bytes, l.Dropped, l.Waits = 0, 0, nil })
	time.Sleep(span)
	s.Locked(func() {
		u = usage{
			fill: float64(l.Bytes) * 8 / 1e6 / span.Seconds() / l.Mbit, dropped: float64(l.Dropped) / float64(len(l.Waits)+1),
			p50: quantile(l.Waits, 0.5), p95: quantile(l.Waits, 0.95),
		}
	})
	return u
}

// mbit returns a function that gives the rate at which the counter has grown since.
func (s *sim) mbit(counter *int) func() float64 {
	var before int
	s.Locked(func() { before = *counter })
	start := time.Now()
	return func() (rate float64) {
		s.Locked(func() { rate = float64(*counter-before) * 8 / 1e6 / time.Since(start).Seconds() })
		return rate
	}
}

func quantile(times []time.Duration, q float64) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[int(q*float64(len(times)-1))].Round(100 * time.Microsecond)
}

// steady sends other traffic through a line at a fixed rate.
func (s *sim) steady(l *simnet.Line, mbit float64) (stop func()) {
	return background(1, func(context.Context, int) {
		s.Locked(func() { s.Cross(1500, []*simnet.Line{l}, func() {}) })
		time.Sleep(time.Duration(1500 * 8e3 / mbit))
	})
}

// household is an upload that slows only for loss, as TCP Reno does.
type household struct {
	net                       *sim
	line                      *simnet.Line
	window                    float64
	loss                      float64 // evenly spaced, so that its rate varies only with the round trip
	started                   bool    // slow start is over
	sent, acked, recoverUntil int
	bytes                     int
}

func (s *sim) household(l *simnet.Line, loss float64) *household {
	h := &household{net: s, line: l, window: 10, loss: loss}
	s.Locked(h.fill)
	return h
}

func (h *household) fill() {
	for float64(h.sent-h.acked) < h.window {
		h.sent++
		number := h.sent
		if h.loss > 0 && number%int(1/h.loss) == 0 {
			continue
		}
		h.net.Cross(1500, []*simnet.Line{h.line}, func() {
			h.net.Locked(func() {
				h.net.At(time.Now().Add(33*ms), func() { h.net.Locked(func() { h.acknowledge(number) }) })
			})
		})
	}
}

func (h *household) acknowledge(number int) {
	switch {
	case number > h.acked+1 && number > h.recoverUntil:
		h.window, h.recoverUntil, h.started = max(4, h.window*0.7), h.sent, true
	case h.started:
		h.window += 1 / h.window
	default:
		h.window++
	}
	h.acked, h.bytes = number, h.bytes+1500
	h.fill()
}
