package launch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAProgramThatHangsAndCanBeTakenBackCrashes(t *testing.T) {
	for _, c := range []struct {
		mayGoBack bool
		takes     time.Duration // each probe from the second day on
		want      bool
	}{{true, 0, false}, {true, 9 * time.Minute, false}, {true, time.Hour, true}, {false, time.Hour, false}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 48*time.Hour)
			defer cancel()
			began := time.Now()
			probe := func(ctx context.Context) {
				if time.Since(began) < 24*time.Hour {
					return
				}
				select {
				case <-ctx.Done():
				case <-time.After(c.takes):
				}
			}
			if got := hangs(ctx, func() bool { return c.mayGoBack }, probe); got != c.want {
				t.Errorf("%+v: it crashes: %v, after %v", c, got, time.Since(began))
			}
		})
	}
}
