package admit

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// swampedGateway sheds a share of new requests, and takes a while over the rest.
type swampedGateway struct {
	*testing.T
	*gate
	takes                         time.Duration
	shed                          float64
	fresh, retried, lost, running atomic.Int32
}

func withSwampedGateway(t *testing.T, shed float64, test func(*swampedGateway)) {
	synctest.Test(t, func(t *testing.T) {
		test(&swampedGateway{T: t, gate: newGate(), shed: shed, takes: 400 * time.Millisecond})
	})
}

func (g *swampedGateway) refused(name int) { g.add(Name{Key: strconv.Itoa(name)}, 1) }

func (g *swampedGateway) try(name int, serve func(retried bool) error) error {
	tries := g.begin(Name{Key: strconv.Itoa(name)}, true)
	for {
		retry, err := tries.await(g.Context())
		if err == nil {
			err = serve(retry)
		}
		if !tries.end(g.Context(), Outcome{Failed: err != nil, Overloaded: errors.Is(err, errShed) || errors.Is(err, ErrHeld)}) {
			return err
		}
	}
}

var errShed = errors.New("shed")

// fetch tries three times, as the aws cli does.
func (g *swampedGateway) fetch(name int) {
	random := rand.New(rand.NewPCG(uint64(name), 1))
	serve := func(retried bool) error {
		if time.Sleep(100 * time.Millisecond); !retried && random.Float64() < g.shed {
			return errShed
		}
		time.Sleep(g.takes)
		if retried {
			g.retried.Add(1)
		} else {
			g.fresh.Add(1)
		}
		return nil
	}
	for attempt := range 3 {
		time.Sleep(time.Duration(random.Float64() * float64(attempt) * float64(time.Second)))
		if g.try(name, serve) == nil {
			return
		}
	}
	g.lost.Add(1)
}

func TestAClientThatSlowsDownLosesNothing(t *testing.T) {
	for _, shed := range []float64{0.005, 0.02, 0.05, 0.1, 0.15, 0.25, 0.5, 1} {
		for _, client := range []struct {
			atOnce int
			takes  time.Duration
		}{{1, time.Second}, {10, time.Second}, {fewRetries, 3 * time.Second}, {fewRetries, 20 * time.Second}, {maxRetries, 400 * time.Millisecond}, {maxRetries, 20 * time.Second}} {
			withSwampedGateway(t, shed, func(g *swampedGateway) {
				const files = 200
				g.takes = client.takes
				var wg sync.WaitGroup
				for worker := range client.atOnce {
					wg.Go(func() {
						for file := range files {
							g.fetch(worker*files + file)
						}
					})
				}
				if wg.Wait(); g.lost.Load() > 0 {
					g.Errorf("%+v, %v shed: %d files were lost", client, shed, g.lost.Load())
				}
			})
		}
	}
}

func TestRetriesDoNotCrowdOutAClientThatKeepsAsking(t *testing.T) {
	for _, perSecond := range []float64{6, 15, 100} {
		withSwampedGateway(t, 0.5, func(g *swampedGateway) {
			random := rand.New(rand.NewPCG(1, 1))
			var wg sync.WaitGroup
			for name := range int(600 * perSecond) {
				time.Sleep(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
				wg.Go(func() { g.fetch(name) })
			}
			if retried, fresh := g.retried.Load(), g.fresh.Load(); retried > fresh/8 {
				g.Errorf("at %v a second, %d retries were served beside %d new requests", perSecond, retried, fresh)
			}
			wg.Wait()
		})
	}
}

func TestRetriesAreBoundedAndTakeTurns(t *testing.T) {
	withSwampedGateway(t, 0, func(g *swampedGateway) {
		const beyond = 5
		for range maxRetries + beyond {
			g.refused(0)
		}
		var wg sync.WaitGroup
		for range maxRetries + beyond {
			wg.Go(func() {
				err := g.try(0, func(retried bool) error {
					if running := g.running.Add(1); running > 4 || !retried {
						g.Errorf("%d are running, and this one is a retry: %v", running, retried)
					}
					time.Sleep(100 * time.Millisecond)
					g.running.Add(-1)
					return nil
				})
				if err != nil {
					g.lost.Add(1)
				}
			})
		}
		if wg.Wait(); g.lost.Load() != beyond {
			g.Errorf("%d were refused, want only those beyond the limit", g.lost.Load())
		}
	})
}

func TestAFewRepeatsAreNotHeld(t *testing.T) {
	withSwampedGateway(t, 0, func(g *swampedGateway) {
		for name := range 1000 {
			g.refused(-name - 1) // so that there is never a lull
			if name%20 == 0 {
				g.refused(name)
			}
			start := time.Now()
			if g.fetch(name); time.Since(start) > time.Second {
				g.Fatalf("request %d took %v", name, time.Since(start))
			}
		}
	})
}

func TestARetryThatRanOutOfTimeIsStillARetry(t *testing.T) {
	withSwampedGateway(t, 1, func(g *swampedGateway) {
		g.refused(0)
		_ = g.try(0, func(bool) error { return context.Canceled })
		_ = g.try(0, func(retried bool) error {
			if !retried {
				g.Error("the client's last attempt could be shed")
			}
			return nil
		})
	})
}
