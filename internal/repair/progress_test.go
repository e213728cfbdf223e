package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestRateIsRightFromTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := flow{total: prometheus.NewCounter(prometheus.CounterOpts{Name: "bytes"})}
		for _, perSecond := range []float64{500_000, 20_000} {
			if rate := f.rate(); rate != 0 {
				t.Errorf("%v bytes a second at rest", rate)
			}
			for second := 1; second <= 100; second++ {
				time.Sleep(time.Second)
				f.add(int64(perSecond))
				if rate := f.rate(); (rate != 0 || second >= 10) && (rate < 0.8*perSecond || rate > 1.1*perSecond) {
					t.Fatalf("after %d s the rate is %v, not %v", second, rate, perSecond)
				}
			}
			time.Sleep(time.Hour)
		}
	})
}
