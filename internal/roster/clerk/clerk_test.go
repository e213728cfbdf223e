package clerk

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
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

// Members' votes, cast just before the first weekly settlement was heard of, bring a settlement that replaces it.
func TestKeepersHaveAWeekToObjectAfterASettlementIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const week = 4 * time.Hour
		signer := rostertest.NewSigner(6, 3)
		store, err := ledger.Create(t.TempDir(), signer.Cooperative, signer.Charter)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		add := func(statements ...[]statement.Statement) {
			if err := store.Add(slices.Concat(statements...)...); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		for i := range 3 {
			secret := rostertest.Secret(fmt.Sprintf("m%d-host", i))
			go Run(ctx, Config{Dir: t.TempDir(), Week: week, Secret: secret, Store: store, Network: &line{}, Log: slog.New(slog.DiscardHandler)})
		}
		time.Sleep(week + time.Minute)
		first := &statement.Motion{Kind: statement.Settle}
		add(signer.Votes(first, "m0 m1 m2"), signer.Votes(&statement.Motion{Kind: statement.Settle, Parent: first.ID()}, "m0 m1 m2"))
		if store.State().Week() != 0 {
			t.Fatal("the longer chain did not replace the weekly settlement")
		}
		time.Sleep(week - 5*time.Minute)
		add(signer.Votes(signer.Admission("ann"), "m3 m4 m5"))
		established := func() bool { return store.State().SettledMember(rostertest.Key("ann")).Established }
		if time.Sleep(week - 5*time.Minute); established() {
			t.Error("a motion was given notice of, and made final, within a week of its votes")
		}
		if time.Sleep(2 * week); !established() {
			t.Error("it was never made final")
		}
	})
}
