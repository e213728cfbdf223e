package rpc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/rpc/simnet"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/pace"
)

// These tests hold the transport and the pacer together to what they promise on shaped lines. They run
// on a virtual clock, so the machine's speed plays no part. Run with -v for the figures.

func scenario(t *testing.T, name string, run func(*sim)) {
	t.Run(name, func(t *testing.T) {
		if testing.Short() {
			t.Skip("it simulates many seconds of full lines")
		}
		t.Parallel()
		simulate(t, func(s *sim) {
			s.settle()
			run(s)
		})
	})
}

func (s *sim) expect(ok bool, format string, args ...any) {
	s.t.Helper()
	if ok {
		s.t.Logf(s.t.Name()+": "+format, args...)
	} else {
		s.t.Errorf(s.t.Name()+": MISSED "+format, args...)
	}
}

func TestOneSenderFillsItsLine(t *testing.T) {
	for _, tc := range []struct {
		mbit, loss, cross float64
		buffer, queue     time.Duration
		cold              bool
	}{
		{mbit: 20, buffer: 50 * ms, queue: 30 * ms},
		{mbit: 20, buffer: 1000 * ms, queue: 30 * ms},
		{mbit: 20, buffer: 150 * ms, queue: 30 * ms, loss: 0.002},
		{mbit: 20, buffer: 1000 * ms, queue: 30 * ms, cold: true},
		{mbit: 20, buffer: 250 * ms, queue: 45 * ms, cross: 10},
		{mbit: 2, buffer: 1000 * ms, queue: 60 * ms},
		{mbit: 90, buffer: 50 * ms, queue: 30 * ms},
	} {
		scenario(t, fmt.Sprint(tc), func(s *sim) {
			h := s.home(func(h *simnet.Home) { h.Up.Mbit, h.Up.Buffer, h.Up.Loss = tc.mbit, tc.buffer, tc.loss })
			a, next := s.node(h, nil), s.fresh
			if !tc.cold {
				next = always(s.node(s.home(), nil))
			}
			if tc.cross > 0 {
				defer s.steady(&h.Up, tc.cross)()
			}
			defer a.upload(pace.Live, next)()
			first := s.watch(&h.Up, 3*time.Second)
			u := s.watch(&h.Up, 20*time.Second)
			s.expect(u.fill >= 0.95 && u.p95 <= tc.queue && u.dropped < 0.005, "%v after %v; estimate %.1f", u, first, a.Uplink.Rate()*8/1e6)
		})
	}
}

func TestAJitteryLine(t *testing.T) {
	for _, jitter := range []time.Duration{7 * ms, 20 * ms} {
		for class, fill := range map[pace.Class]float64{pace.Live: 0.93, pace.Repair: 0.7} {
			if class == pace.Repair && jitter > 10*ms {
				fill = 0.3 // it cannot tell such jitter from a queue, but must not stop
			}
			scenario(t, fmt.Sprint(class, jitter), func(s *sim) {
				h := s.home(func(h *simnet.Home) { h.Up.Jitter, h.Up.Loss, h.Up.Buffer = jitter, 0.01, 2*time.Second })
				a := s.laptops(h, 1)[0]
				defer a.upload(class, s.fresh)()
				time.Sleep(3 * time.Second)
				u := s.watch(&h.Up, 15*time.Second)
				s.expect(u.fill >= fill && u.p95 < 30*ms+jitter, "%v; estimate %.1f", u, a.Uplink.Rate()*8/1e6)
			})
		}
	}
}

func TestTheLineChanges(t *testing.T) {
	scenario(t, "from the office to home", func(s *sim) {
		fast := func(h *simnet.Home) { h.Up.Mbit, h.Down.Mbit = 400, 400 }
		h := s.home(fast)
		a, b := s.laptops(h, 1)[0], s.node(s.home(fast), nil)
		stop := a.upload(pace.Live, always(b))
		time.Sleep(2 * time.Second)
		stop()
		office := a.Uplink.Rate() * 8 / 1e6
		time.Sleep(time.Second)
		s.Locked(func() { h.Up.Mbit = 20 })
		a.put(s.fresh(), pace.Live, 140_000)
		home := a.Uplink.Rate() * 8 / 1e6
		s.expect(office > 100 && home > 18 && home < 25, "%.0f Mbit/s, and %.1f after one photo", office, home)
	})
}

func TestWireOverhead(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.node(s.home(), nil), s.node(s.home(), nil)
		took := a.put(b, pace.Live, MaxMessage)
		extra := float64(a.Bytes+b.Bytes)/MaxMessage - 1
		s.expect(extra < 0.08 && a.Packets >= 8*a.Sends && a.Packets >= 8*b.Packets,
			"%.1f%% in %v; %d packets, %d sends, %d acknowledgements", 100*extra, took, a.Packets, a.Sends, b.Packets)
	})
}

func TestSiblingsShareALine(t *testing.T) {
	for _, tc := range []struct {
		laptops int
		noLAN   bool
	}{{2, true}, {4, true}, {13, true}, {4, false}, {13, false}} {
		scenario(t, fmt.Sprint(tc), func(s *sim) {
			laptops := tc.laptops
			s.Locked(func() { s.NoLAN = tc.noLAN })
			h := s.home(func(h *simnet.Home) { h.Up.Buffer = 250 * ms })
			siblings := s.laptops(h, laptops)
			for _, d := range siblings {
				defer d.upload(pace.Live, s.fresh)()
				time.Sleep(300 * ms)
			}
			time.Sleep(5 * time.Second)
			var rates []func() float64
			for _, d := range siblings {
				rates = append(rates, s.mbit(&d.Bytes))
			}
			u, least := s.watch(&h.Up, 20*time.Second), 20.0
			for _, rate := range rates {
				least = min(least, rate())
			}
			s.expect(u.fill >= 0.95 && u.p50 < 40*ms+time.Duration(laptops)*5*ms && least > 20/float64(laptops)/3, "%v; slowest %.1f Mbit/s", u, least)
		})
	}
}

// readers fetch previews and the odd megabyte from random laptops, using a share of their line.
func (s *sim) readers(laptops []*simnode, share float64, span time.Duration) (previews []time.Duration, late float64) {
	var wg sync.WaitGroup
	requests, random := 0.0, rand.New(rand.NewPCG(3, 4))
	for end := time.Now().Add(span); time.Now().Before(end); requests++ {
		from, gap, size := laptops[random.IntN(len(laptops))], random.ExpFloat64(), 140_000
		if random.IntN(20) == 0 {
			size = 1_000_000
		}
		reader := s.fresh()
		wg.Go(func() {
			took := reader.get(from, pace.Live, size)
			s.Locked(func() {
				if size == 140_000 {
					previews = append(previews, took)
				}
				if took > 600*ms+time.Duration(size)*800 {
					late++
				}
			})
		})
		time.Sleep(time.Duration(gap * 183_000 / (2.35e6 * share) * 1e9))
	}
	wg.Wait()
	return previews, late / requests
}

func TestBurstySiblings(t *testing.T) {
	for _, laptops := range []int{1, 3, 13} {
		for _, buffer := range []time.Duration{50 * ms, 250 * ms} {
			scenario(t, fmt.Sprint(laptops, buffer), func(s *sim) {
				h := s.home(func(h *simnet.Home) { h.Up.Buffer, h.Up.Loss = buffer, 0.001 })
				previews, late := s.readers(s.laptops(h, laptops), 0.45, 40*time.Second)
				s.expect(quantile(previews, 0.5) < 200*ms && late < 0.04, "previews p50 %v p99 %v, late %.3f",
					quantile(previews, 0.5), quantile(previews, 0.99), late)
			})
		}
	}
}

func TestAgainstTheHousehold(t *testing.T) {
	type loss struct{ line, household float64 } // at random for everyone; evenly spaced for the household alone
	for buffer, losses := range map[time.Duration][]loss{50 * ms: {{}}, 250 * ms: {{}, {line: 0.002}, {household: 0.002}}, 1000 * ms: {{}}} {
		for _, loss := range losses {
			for _, class := range []pace.Class{pace.Live, pace.Repair} {
				scenario(t, fmt.Sprint(class, buffer, loss), func(s *sim) {
					h := s.home(func(h *simnet.Home) { h.Up.Buffer, h.Up.Loss = buffer, loss.line })
					a, tcp := s.laptops(h, 1)[0], s.household(&h.Up, loss.household)
					time.Sleep(5 * time.Second)
					rate := s.mbit(&tcp.bytes)
					before, alone := s.watch(&h.Up, 30*time.Second), rate()
					defer a.upload(class, s.fresh)()
					time.Sleep(2 * time.Second)
					rate, ours := s.mbit(&tcp.bytes), s.mbit(&a.Bytes)
					u := s.watch(&h.Up, 30*time.Second)
					ok := ours() > 3 && rate() > alone/4
					if class == pace.Repair {
						ok = rate() >= 0.8*alone && u.p95 <= before.p95+30*ms
					}
					s.expect(ok, "ours %.1f; household %.1f, alone %.1f; %v, alone %v", ours(), rate(), alone, u, before)
				})
			}
		}
	}
}

func TestRepair(t *testing.T) {
	for _, laptops := range []int{1, 4} {
		scenario(t, fmt.Sprint("idle line ", laptops), func(s *sim) {
			h := s.home(func(h *simnet.Home) { h.Up.Loss = 0.002 })
			for range laptops {
				defer s.node(h, nil).upload(pace.Repair, s.fresh)()
			}
			u := s.watch(&h.Up, 30*time.Second)
			s.expect(u.fill >= 0.75 && u.p95 < 30*ms, "%v", u)
		})
	}
	scenario(t, "a sibling's upload", func(s *sim) {
		h := s.home()
		a, b := s.node(h, nil), s.node(h, nil)
		defer a.upload(pace.Repair, s.fresh)()
		time.Sleep(5 * time.Second)
		defer b.upload(pace.Live, always(s.fresh()))()
		live := s.mbit(&b.Bytes)
		u := s.watch(&h.Up, 20*time.Second)
		s.expect(live() > 16, "live %.1f; %v", live(), u)
	})
	scenario(t, "evening peak", func(s *sim) {
		h := s.home()
		siblings := s.laptops(h, 3)
		before, _ := s.readers(siblings, 0.45, 60*time.Second)
		for _, d := range siblings {
			defer d.upload(pace.Repair, s.fresh)()
		}
		with, _ := s.readers(siblings, 0.45, 60*time.Second)
		var repaired float64
		for _, d := range siblings {
			repaired += float64(d.Uplink.Sent(pace.Repair)) / 60 / 2.5e6
		}
		s.expect(repaired > 0.2 && quantile(with, 0.99) < quantile(before, 0.99)*11/10, "repair has %.2f of the line; previews p50 %v p90 %v p99 %v, without %v %v %v",
			repaired, quantile(with, 0.5), quantile(with, 0.9), quantile(with, 0.99), quantile(before, 0.5), quantile(before, 0.9), quantile(before, 0.99))
	})
}

func TestManySendersOneDownlink(t *testing.T) {
	for _, tc := range []struct {
		senders int
		mbit    float64
	}{{4, 50}, {16, 50}, {16, 200}} {
		scenario(t, fmt.Sprint(tc), func(s *sim) {
			h := s.home(func(h *simnet.Home) { h.Down.Mbit, h.Down.Buffer = tc.mbit, 50*ms })
			a := s.node(h, nil)
			defer background(tc.senders, func(ctx context.Context, _ int) {
				_, _ = a.Call(ctx, getCall(s.fresh(), pace.Live, 1<<20))
			})()
			u := s.watch(&h.Down, 10*time.Second)
			s.expect(u.fill > 0.9 && u.dropped < 0.03, "%v", u)
		})
	}
}

func TestASlowPeerDoesNotSlowOthers(t *testing.T) {
	for _, kind := range []mesh.PathKind{mesh.Relayed, mesh.Direct} {
		scenario(t, kind.String(), func(s *sim) {
			narrow := s.home(func(h *simnet.Home) { h.Down.Mbit, h.Down.Buffer = 5, time.Second })
			a, slow := s.node(s.home(), nil), s.node(narrow, nil)
			if kind == mesh.Relayed {
				slow = s.fresh()
				s.route(a, slow, kind, narrow)
			}
			defer a.upload(pace.Live, always(slow))()
			time.Sleep(3 * time.Second)
			defer a.upload(pace.Live, always(s.fresh()))()
			time.Sleep(2 * time.Second)
			rate := s.mbit(&a.Bytes)
			u := s.watch(&narrow.Down, 15*time.Second)
			s.expect(rate() > 17.5 && u.p50 < 60*ms && u.p95 < 120*ms && u.dropped == 0, "uplink %.1f; the slow line %v", rate(), u)
		})
	}
}

func TestAChangeOfRelayIsNotALoss(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.pair()
		via := []*simnet.Home{s.home(), s.home()}
		defer background(1, func(context.Context, int) {
			for hops := range via {
				s.route(a, b, mesh.Relayed, via[:hops+1]...)
				time.Sleep(300 * ms)
			}
		})()
		took := a.put(b, pace.Live, MaxMessage)
		extra := float64(a.Bytes)/MaxMessage - 1
		s.expect(extra < 0.09 && took < 5*time.Second, "%.1f%% more bytes, in %v", 100*extra, took)
	})
}

func TestIndirectPaths(t *testing.T) {
	for _, senders := range []int{1, 4} {
		for _, kind := range []mesh.PathKind{mesh.Relayed, mesh.Routed} {
			scenario(t, fmt.Sprint(kind, senders), func(s *sim) {
				via := []*simnet.Home{s.home(func(h *simnet.Home) { h.Up.Loss = 0.002 })}
				if kind == mesh.Routed {
					via = append(via, s.home(), s.home())
				}
				for range senders {
					a, b := s.fresh(), s.fresh()
					s.route(a, b, kind, via...)
					defer a.upload(pace.Live, always(b))()
				}
				time.Sleep(2 * time.Second)
				u := s.watch(&via[0].Up, 15*time.Second)
				s.expect(u.fill > 0.8 && u.p95 < 80*ms, "%v", u)
			})
		}
	}
}
