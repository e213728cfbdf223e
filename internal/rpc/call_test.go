package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/rpc/simnet"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var countedMethod = Method{ID: 9, Name: "counted", Access: Members, MaxRequest: MaxMessage}

func (s *sim) pair() (a, b *simnode) { return s.node(s.home(), nil), s.node(s.home(), nil) }

// quiet checks that the nodes hold nothing once their calls have ended.
func (s *sim) quiet(nodes ...*simnode) {
	s.t.Helper()
	time.Sleep(2 * abandonAfter)
	for _, n := range nodes {
		n.mu.Lock()
		if len(n.calls)+len(n.jobs)+len(n.queue)+n.downlink.senders != 0 || n.admission.all != (load{}) || n.admission.strangers != (load{}) {
			s.t.Errorf("left over: %d calls, %d jobs, %d queued, %d senders, %+v", len(n.calls), len(n.jobs), len(n.queue), n.downlink.senders, n.admission)
		}
		for _, p := range n.peers {
			if p.inFlight != 0 || p.exchanges != 0 || p.load != (load{}) {
				s.t.Errorf("left over for a peer: %+v", p)
			}
		}
		n.mu.Unlock()
	}
}

func TestEverySizeOnEveryPath(t *testing.T) {
	for kind := mesh.Routed; kind <= mesh.LAN; kind++ {
		simulate(t, func(s *sim) {
			lossy := func(h *simnet.Home) { h.Up.Loss = 0.02 }
			a, b := s.node(s.home(lossy), nil), s.node(s.home(lossy), nil)
			s.route(a, b, kind)
			for _, size := range []int{0, 1, onePacket, onePacket + 1, 1379, 1380, smallMessage, smallMessage + 1, 140_000, 2 << 20} {
				for _, class := range []pace.Class{pace.Index, pace.Live, pace.Repair} {
					a.get(b, class, size)
					a.put(b, class, size)
					a.get(a, class, size)
				}
			}
			s.quiet(a, b)
		})
	}
}

func TestASmallCallIsOnePacketEachWay(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.pair()
		a.get(b, pace.Index, onePacket)
		a.put(b, pace.Index, onePacket)
		s.quiet(a, b)
		s.expect(a.Packets == 2 && b.Packets == 2, "%d and %d packets", a.Packets, b.Packets)
	})
}

// Whatever is lost, repeated or reordered, and however the path changes, a call gives the right bytes
// or ErrUnreachable, and a handler that is not read-only runs at most once.
func TestCallsOnAWildNetwork(t *testing.T) {
	for seed := range uint64(24) {
		simulate(t, func(s *sim) {
			a, b := s.pair()
			random := rand.New(rand.NewPCG(seed, 0))
			s.Tamper = func(_, _ *simnet.Device, _ []byte) []time.Duration {
				late := time.Duration(s.Random.IntN(2000)) * ms
				return [][]time.Duration{nil, nil, {0, 0}, {0, late}, {late / 20}, {0}}[min(5, s.Random.IntN(12+4*int(seed)))]
			}
			var runs [40]atomic.Int32
			b.Handle(countedMethod, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
				runs[body[0]].Add(1)
				time.Sleep(time.Duration(body[0]%4) * 200 * ms)
				return body[:1+len(body)*int(body[0]%2)/2], nil
			})
			var (
				wg       sync.WaitGroup
				answered atomic.Int32
			)
			for i := range runs {
				body := append([]byte{byte(i)}, content[i:i+random.IntN(1<<random.IntN(19))]...)
				seam := len(body) * (i % 7) / 6
				wg.Go(func() {
					reply, err := a.Call(s.t.Context(), Call{To: b.Key, Method: countedMethod, Class: pace.Class(i % pace.Classes), Body: body[:seam], Tail: body[seam:]})
					if err == nil && bytes.Equal(reply, body[:1+len(body)*(i%2)/2]) {
						answered.Add(1)
					} else if !errors.Is(err, ErrUnreachable) {
						t.Errorf("seed %d call %d: %d bytes, %v", seed, i, len(reply), err)
					}
				})
				s.route(a, b, mesh.Routed+mesh.PathKind(random.IntN(4)))
				time.Sleep(time.Duration(random.IntN(100)) * ms)
			}
			wg.Wait()
			s.quiet(a, b)
			for i := range runs {
				if runs[i].Load() > 1 {
					t.Errorf("seed %d: call %d ran %d times", seed, i, runs[i].Load())
				}
			}
			if answered.Load() < 38 {
				t.Errorf("seed %d: only %d calls were answered", seed, answered.Load())
			}
		})
	}
}

func TestAnyOneLostPacketCostsLittle(t *testing.T) {
	for _, size := range []int{100, 60_000} {
		for victim := range 3 + size/1100 {
			simulate(t, func(s *sim) {
				a, b := s.pair()
				count := 0
				s.Tamper = func(_, _ *simnet.Device, _ []byte) []time.Duration {
					if count++; count == victim+1 {
						return nil
					}
					return []time.Duration{0}
				}
				if took := a.get(b, pace.Live, size); took > 220*ms {
					t.Errorf("%d bytes without packet %d took %v", size, victim, took)
				}
				s.quiet(a, b)
			})
		}
	}
}

func TestSilence(t *testing.T) {
	for _, size := range []int{10, 4 << 20} {
		simulate(t, func(s *sim) {
			a, b := s.pair()
			time.AfterFunc(time.Duration(size)*100, func() { s.Locked(func() { b.Deaf = true }) })
			start := time.Now()
			_, err := a.Call(s.t.Context(), Call{To: b.Key, Method: putMethod, Class: pace.Live, Body: content[:size]})
			took := time.Since(start)
			var suspects, sent int
			s.Locked(func() { suspects, sent = a.Suspects, a.Bytes })
			s.expect(errors.Is(err, ErrUnreachable) && took > silenceLimit && took < silenceLimit+2*pollEvery && suspects > 1 && sent < 2<<20,
				"%v after %v, %d suspicions, %d bytes", err, took, suspects, sent)
			s.quiet(a, b)
		})
	}
}

func TestASlowNeighbourhoodIsNotFloodedWithRetries(t *testing.T) {
	simulate(t, func(s *sim) {
		a := s.fresh()
		s.Tamper = func(_, _ *simnet.Device, _ []byte) []time.Duration {
			return []time.Duration{time.Duration(200+s.Random.IntN(250)) * ms}
		}
		const calls = 500
		var wg sync.WaitGroup
		for range calls {
			b := s.fresh()
			s.route(a, b, mesh.Routed)
			wg.Go(func() { a.get(b, pace.Index, 100) })
			time.Sleep(20 * ms)
		}
		wg.Wait()
		s.expect(a.Packets < calls*12/10 && a.Suspects < calls/5, "%d packets and %d suspicions", a.Packets, a.Suspects)
	})
}

func TestASlowHandlerIsNotSilence(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.pair()
		b.Handle(countedMethod, func(ctx context.Context, _ identity.Key, _ []byte) ([]byte, error) {
			time.Sleep(time.Minute)
			return nil, ctx.Err()
		})
		_, err := a.Call(s.t.Context(), Call{To: b.Key, Method: countedMethod})
		s.expect(err == nil && a.Suspects == 0 && a.Packets < 80, "%v, %d suspicions, %d packets", err, a.Suspects, a.Packets)
	})
}

// After SIGSTOP, timers fire late and the clock shows it.
func TestAStoppedProcessDoesNotBlameItsPeer(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.pair()
		s.Locked(func() { b.Deaf = true })
		done := make(chan time.Duration)
		go func() { done <- a.get(b, pace.Live, 140_000) }()
		time.Sleep(ms)
		a.mu.Lock()
		for _, c := range a.calls {
			a.postpone(c, time.Hour) // it fires an hour late
		}
		a.mu.Unlock()
		s.Locked(func() { b.Deaf = false })
		took := <-done
		s.expect(took < time.Hour+time.Second, "answered %v after waking", took-time.Hour)
	})
}

func TestCancelStopsTheSender(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.pair()
		ctx, cancel := context.WithCancel(s.t.Context())
		call := getCall(b, pace.Live, MaxMessage)
		call.Progress = func(_, received int) {
			if received > 1<<20 {
				cancel()
			}
		}
		_, err := a.Call(ctx, call)
		s.quiet(a, b)
		s.expect(errors.Is(err, context.Canceled) && b.Bytes < 1400<<10, "%v with %d bytes sent", err, b.Bytes)

		stopped := make(chan time.Time, 1)
		b.Handle(countedMethod, func(ctx context.Context, _ identity.Key, _ []byte) ([]byte, error) {
			<-ctx.Done()
			stopped <- time.Now()
			return nil, nil
		})
		ctx, cancel = context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		_, _ = a.Call(ctx, Call{To: b.Key, Method: countedMethod})
		gaveUp := time.Now()
		lag := (<-stopped).Sub(gaveUp)
		s.expect(lag < 30*ms, "the handler stopped after %v", lag)
	})
}

func TestARestartedServer(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.pair()
		for _, transfer := range []func(*simnode, pace.Class, int) time.Duration{a.get, a.put} {
			done := make(chan time.Duration)
			go func() { done <- transfer(b, pace.Live, 4<<20) }()
			time.Sleep(time.Second)
			b.boot(nil)
			took := <-done
			s.expect(took < 4*time.Second, "took %v", took)
		}
		s.quiet(a, b)
	})
}

// The poll that opens a session is answered with "unknown", by a path that may be slower than the data's.
func TestALateAnswerToTheFirstPollIsHarmless(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.pair()
		s.route(a, b, mesh.NoPath)
		time.AfterFunc(30*ms, func() { s.route(a, b, mesh.Direct) })
		s.Tamper = func(_, _ *simnet.Device, payload []byte) []time.Duration {
			if kind(payload[0]&0xf) == kindUnknown {
				return []time.Duration{60 * ms}
			}
			return []time.Duration{0}
		}
		a.put(b, pace.Live, 140_000)
		s.expect(a.Bytes < 160_000, "%d bytes", a.Bytes)
	})
}

func TestEarlyDatagrams(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.pair()
		s.route(a, b, mesh.NoPath)
		took := a.get(b, pace.Index, onePacket)
		s.expect(took < 55*ms && a.Packets == 1, "a first call took %v", took)
		time.AfterFunc(20*ms, func() { s.route(a, b, mesh.Direct) })
		took = a.get(b, pace.Live, 100_000)
		s.expect(took < 150*ms, "a first large reply took %v", took)

		// A replay comes from someone who cannot answer.
		s.quiet(a, b)
		s.Locked(func() { a.Deaf = true })
		b.Handle(countedMethod, func(context.Context, identity.Key, []byte) ([]byte, error) {
			t.Error("a replay ran a method that is not read-only")
			return nil, nil
		})
		for id, p := range []packet{
			{kind: kindRequest, flags: a.stated, method: getMethod.ID, total: 4, data: []byte{0, 0, 3, 0}},
			{kind: kindRequest, flags: a.stated, method: getMethod.ID, total: 4, data: []byte{0, 3, 0, 0}},
			{kind: kindRequest, method: getMethod.ID, total: 4, data: []byte{0, 0, 3, 0}}, // of an old program
			{kind: kindRequest, flags: a.stated, method: countedMethod.ID},
			{kind: kindNotify, flags: a.stated, method: countedMethod.ID},
			{kind: kindPoll},
		} {
			p.id = uint64(id)
			payload, before := p.append(nil), b.Bytes-simnet.Overhead*b.Packets
			b.Deliver(mesh.Datagram{From: a.Key, Payload: payload, Early: true})
			s.quiet(b)
			earned := b.Bytes - simnet.Overhead*b.Packets - before
			s.expect(earned <= earlyFactor*len(payload), "%d bytes earned %d", len(payload), earned)
		}
	})
}

func TestRefusals(t *testing.T) {
	simulate(t, func(s *sim) {
		var access atomic.Uint32
		a, b := s.node(s.home(), nil), s.node(s.home(), func(identity.Key) Access { return Access(access.Load()) })
		small := Method{ID: 20, Access: Members, MaxRequest: 5000}
		b.Handle(small, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
			return nil, []error{ErrBusy, ErrDenied, fmt.Errorf("further on: %w", ErrBusy)}[len(body)]
		})
		small.MaxRequest = MaxMessage
		for _, tc := range []struct {
			access Access
			method Method
			size   int
			want   string
		}{
			{Members, putMethod, 10, "<nil>"},
			{Anyone, putMethod, 10, ErrDenied.Error()},
			{Anyone, putMethod, 1 << 20, ErrDenied.Error()},
			{Anyone, echoMethod, 100_000, "<nil>"},
			{Anyone, echoMethod, 3 << 20, ErrBusy.Error()},
			{Members, Method{ID: 99}, 0, ErrNoMethod.Error()},
			{Members, small, 1 << 20, ErrTooLarge.Error()},
			{Members, getMethod, 1 << 20, ErrTooLarge.Error()},
			{Members, small, 0, ErrBusy.Error()},
			{Members, small, 1, ErrDenied.Error()},
			{Members, small, 2, "peer: further on: " + ErrBusy.Error()},
		} {
			access.Store(uint32(tc.access))
			start := time.Now()
			_, err := a.Call(s.t.Context(), Call{To: b.Key, Method: tc.method, Class: pace.Live, Body: content[:tc.size]})
			if took := time.Since(start); fmt.Sprint(err) != tc.want || err != nil && took > 100*ms {
				t.Errorf("%+v: %v after %v", tc, err, took)
			}
		}
		s.quiet(a, b)
	})
}

func TestOverloadIsRefusedQuicklyAndSparesTheIndex(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.pair()
		var (
			wg   sync.WaitGroup
			busy atomic.Int32
		)
		for range 30 {
			wg.Go(func() {
				if _, err := a.Call(s.t.Context(), getCall(b, pace.Live, 1<<20)); errors.Is(err, ErrBusy) {
					busy.Add(1)
				} else if err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(200 * ms)
		refused, took := busy.Load(), a.get(b, pace.Index, 8000)
		s.expect(refused == 10 && took < 100*ms, "%d refused; an index call took %v", refused, took)
		wg.Wait()
		s.quiet(a, b)
	})
}

func TestOrder(t *testing.T) {
	scenario(t, "and backlog", func(s *sim) {
		a, b := s.pair()
		var (
			wg    sync.WaitGroup
			order []string
		)
		for _, m := range []struct {
			name  string
			class pace.Class
			size  int
		}{
			{"repair", pace.Repair, 500_000}, {"copy", pace.Copy, 500_000}, {"first", pace.Live, 1 << 20},
			{"second", pace.Live, 1 << 20}, {"small", pace.Live, 140_000}, {"index", pace.Index, 200_000},
		} {
			wg.Go(func() {
				a.put(b, m.class, m.size)
				s.Locked(func() { order = append(order, m.name) })
			})
			time.Sleep(ms)
		}
		promised := a.Backlog(pace.Live, 1<<20)
		took := a.put(b, pace.Live, 1<<20) - 45*ms
		wg.Wait()
		s.expect(fmt.Sprint(order) == "[index small first second copy repair]" && (took-promised).Abs() < took/8,
			"%v; a backlog of %v took %v", order, promised, took)
	})
	scenario(t, "without starving", func(s *sim) {
		a, b := s.pair()
		defer background(4, func(context.Context, int) { a.put(b, pace.Live, 140_000) })()
		large, third := a.put(b, pace.Live, 1<<20), a.put(b, pace.Copy, 1<<20)
		s.expect(large < 5*time.Second && third < 7*time.Second, "a large message took %v, a third copy %v", large, third)
	})
	scenario(t, "a small read behind the member's own backup", func(s *sim) {
		a, b := s.node(s.home(func(h *simnet.Home) { h.Up.Buffer = time.Second }), nil), s.fresh()
		idle := a.get(b, pace.Live, 100_000)
		defer a.upload(pace.Live, s.fresh)()
		var worst time.Duration
		for range 100 {
			worst = max(worst, a.get(b, pace.Live, 100_000))
		}
		s.expect(worst < idle+40*ms, "at worst %v, idle %v", worst, idle)
	})
}
