package clerk

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/habit"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
)

func TestALaptopBecomesSteadyAfterAWeekIfOthersSleep(t *testing.T) {
	const day, laptops = time.Minute, 3
	for _, awake := range []int{1, laptops} {
		synctest.Test(t, func(t *testing.T) {
			signer := rostertest.NewSigner(laptops, laptops)
			store, err := ledger.Create(t.TempDir(), signer.Cooperative, signer.Charter)
			if err != nil {
				t.Fatal(err)
			}
			defer store.Close()
			var running sync.WaitGroup
			defer running.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var dark atomic.Bool
			for i := range awake {
				dir := t.TempDir()
				// The diary cannot be saved, which costs nothing while the laptop runs.
				tracker := habit.Open(filepath.Join(dir, "missing", "habit.json"), func() time.Duration { return day })
				c := Config{
					Dir: dir, Secret: rostertest.Secret(fmt.Sprintf("m%d-host", i)), Store: store, Network: &line{}, Habits: tracker,
					Daytime: func() bool { return !dark.Load() },
					Program: statement.Program{Supports: level.Supported, Generation: day}, Log: slog.New(slog.DiscardHandler),
				}
				running.Go(func() { tracker.Run(ctx) })
				running.Go(func() { _ = Run(ctx, c) })
			}
			time.AfterFunc(day*7/8, func() {
				if store.State().Habit(rostertest.Key("m0-host")) != roster.Sleeps {
					t.Error("a laptop claimed its first night before that had ended")
				}
				dark.Store(false)
			})
			for night := 1; night <= 8; night++ {
				dark.Store(night == 1 || night == 7) // the claim and the turn that are due then must wait
				time.Sleep(day)
				want := roster.UpLastNight
				if night >= 3 {
					want = roster.UpEveryNight
				}
				d, _ := store.State().Device(rostertest.Key("m0-host"))
				if got := store.State().Habit(d.Key); got != want || d.Steady != (night > 7 && awake < laptops) {
					t.Fatalf("%d awake, night %d: habit %d, steady %t", awake, night, got, d.Steady)
				}
			}
		})
	}
}

func TestAProgramAnnouncesItsLevelOnlyAfterItsTrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := rostertest.NewSigner(3, 3)
		store, err := ledger.Create(t.TempDir(), signer.Cooperative, signer.Charter)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		for _, want := range []level.Level{signer.Charter.Level(), level.Supported + 1} {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			_ = Run(ctx, Config{
				Dir: t.TempDir(), Secret: rostertest.Secret("m0-host"), Store: store, Network: &line{},
				Program: statement.Program{Supports: level.Supported + 1, Generation: time.Hour},
				OnTrial: func() bool { return want <= level.Supported }, Log: slog.New(slog.DiscardHandler),
			})
			cancel()
			if got := store.State().Announcement(rostertest.Key("m0-host")).Program.Supports; got != want {
				t.Errorf("it has announced level %d, want %d", got, want)
			}
		}
	})
}
