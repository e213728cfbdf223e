package block

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

var svc = 400 * time.Millisecond

// TestRetrySweep logs how many retries a program that keeps asking gets served, and what a backup client loses.
func TestRetrySweep(t *testing.T) {
	for _, perSecond := range []float64{0.4, 1, 1.5, 2, 3, 4} {
		withSwampedGateway(t, 0.5, func(g *swampedGateway) {
			random := rand.New(rand.NewPCG(1, 1))
			var wg sync.WaitGroup
			for name := range 4000 {
				time.Sleep(time.Duration(random.ExpFloat64() / perSecond * 1e9))
				wg.Go(func() { g.fetch(name) })
			}
			g.Logf("%v a second: %d retries served for 100 new requests", perSecond, 100*g.retried.Load()/g.fresh.Load())
			wg.Wait()
		})
	}
	for _, svc = range []time.Duration{20 * time.Second, 3 * time.Second, 400 * time.Millisecond} {
		for _, atOnce := range []int{1, 4, 10, 16, 32, 64, 128} {
			for _, shed := range []float64{0.02, 0.1, 0.15, 0.25, 0.5, 0.9} {
				withSwampedGateway(t, shed, func(g *swampedGateway) {
					var wg sync.WaitGroup
					start := time.Now()
					for worker := range atOnce {
						wg.Go(func() {
							for file := range 100 {
								g.fetch(worker*100 + file)
							}
						})
					}
					wg.Wait()
					g.Logf("%v each, %d at once, %v shed: %d lost in %v", svc, atOnce, shed, g.lost.Load(), time.Since(start))
				})
			}
		}
	}
}
