package clerk

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh"
)

type line struct{ down atomic.Bool }

func (l *line) Links() []mesh.Link {
	if l.down.Load() {
		return nil
	}
	return []mesh.Link{{Key: rostertest.Key("m0-pc")}}
}

func TestAWeekIsTimeSpentRunningAndInTouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const week = 4 * time.Hour
		signer, network, dirs := rostertest.NewSigner(3, 3), &line{}, []string{t.TempDir(), t.TempDir(), t.TempDir()}
		store, err := ledger.Create(t.TempDir(), signer.Cooperative, signer.Charter)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		// run starts the three laptops, and stops them after a time.
		run := func(d time.Duration, wantWeek int) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), d+time.Second)
			defer cancel()
			for i, dir := range dirs {
				secret := rostertest.Secret(fmt.Sprintf("m%d-host", i))
				go Run(ctx, Config{Dir: dir, Week: week, Secret: secret, Store: store, Network: network, Log: slog.New(slog.DiscardHandler)})
			}
			<-ctx.Done()
			if synctest.Wait(); store.State().Week() != wantWeek {
				t.Fatalf("week %d, want %d", store.State().Week(), wantWeek)
			}
		}
		run(week/2, 0)
		time.Sleep(10 * week)
		network.down.Store(true)
		run(2*week, 0)
		network.down.Store(false)
		run(week/4, 0)
		run(week/4, 1)
		run(week/2, 1)
		run(week/2+time.Hour, 2)
	})
}
