package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/clerk"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh"
)

func TestNoRestartRestsOnAnOldViewOfTheVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer, dir := rostertest.NewSigner(3, 3), t.TempDir()
		store, err := ledger.Create(dir, signer.Cooperative, signer.Charter)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		id := release.ID{Version: release.Version{9, 0, 0}, Hash: release.Hash{1}}
		vote := func(member int, withdraw bool) {
			s, err := store.State().Endorse(rostertest.Secret(fmt.Sprintf("m%d-pc", member)), id, withdraw)
			if err := errors.Join(err, store.Add(s)); err != nil {
				t.Fatal(err)
			}
		}
		for member := range 3 {
			vote(member, false)
		}
		s := New(Config{
			Dir: dir, Roster: store, Endpoint: rpctest.New().Add(rostertest.Key("m0-pc"), nil),
			IsIdle: func() bool { return true }, RefreshRoster: func(context.Context) bool { return true },
		})
		if err := errors.Join(s.shelf.SaveConsent(release.Consent{To: id}), s.StillCarried(t.Context(), id)); err != nil {
			t.Fatal(err)
		}

		for _, morning := range []struct {
			what    string
			refresh func(context.Context) bool
			want    error
		}{
			{"nobody answers", func(context.Context) bool { return false }, errVoteUnknown},
			{"the lid closes on the answer", func(context.Context) bool { time.Sleep(time.Hour); return true }, errVoteUnknown},
			{"a vote was withdrawn", func(context.Context) bool { vote(2, true); return true }, ErrWithdrawn},
		} {
			time.Sleep(8 * time.Hour)
			s.RefreshRoster = morning.refresh
			if s.commit(t.Context(), id) == nil || s.shelf.Record().Tries > 0 {
				t.Fatalf("%s, and the node restarts", morning.what)
			}
			if err := s.StillCarried(t.Context(), id); !errors.Is(err, morning.want) {
				t.Errorf("%s, and a trial hears: %v", morning.what, err)
			}
		}
		vote(2, false)
		if err := s.commit(t.Context(), id); err != nil {
			t.Errorf("with the release carried again: %v", err)
		}
	})
}

func TestALaptopThatTheLevelHasPassedGoesOnAskingForTheVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer, dir := rostertest.NewSigner(3, 3), t.TempDir()
		store, err := ledger.Create(dir, signer.Cooperative, signer.Charter)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		var asked atomic.Bool
		s := New(Config{
			Dir: dir, Roster: store, Endpoint: rpctest.New().Add(rostertest.Key("m0-host"), nil),
			RefreshRoster: func(context.Context) bool { asked.Store(true); return true },
		})
		asks := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			return s.Run(ctx) == nil && asked.Load()
		}
		if asks() {
			t.Error("a laptop that hears gossip asks too")
		}
		passLevel(t, store)
		if !asks() {
			t.Error("the laptop never learns of a later vote")
		}
	})
}

func TestAnAbandonedLaptopMayFetchAReleaseAndAStrangerMayNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer, dir, network := rostertest.NewSigner(4, 4), t.TempDir(), rpctest.New()
		defer network.Close()
		store, err := ledger.Create(dir, signer.Cooperative, signer.Charter)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		source := rostertest.Key("m0-host")
		New(Config{Dir: dir, Roster: store, Endpoint: network.Add(source, roster.Gate(store))})
		passLevel(t, store)
		if err := store.Add(signer.Revoke("m2", "m2-pc")); err != nil {
			t.Fatal(err)
		}
		if d, _ := store.State().Enrolled(rostertest.Key("m3-host")); !d.Abandoned {
			t.Fatal("the fourth laptop has not been abandoned")
		}
		for name, may := range map[string]bool{"m1-pc": true, "m3-host": true, "m2-pc": false, "stranger": false} {
			asker := newSwarm(network.Add(rostertest.Key(name), nil), release.ShelfOf(t.TempDir()), nil)
			if _, err := asker.ask(t.Context(), source, pieceRequest{}); (err == nil) != may {
				t.Errorf("%s gets %v", name, err)
			}
		}
	})
}

// passLevel has the three laptops settle a level that this program lacks.
func passLevel(t *testing.T, store *ledger.Store) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	var clerks sync.WaitGroup
	for i := range 3 {
		clerks.Go(func() {
			_ = clerk.Run(ctx, clerk.Config{
				Dir: t.TempDir(), Week: time.Minute, Secret: rostertest.Secret(fmt.Sprintf("m%d-host", i)),
				Store: store, Network: allLinked{store}, Log: slog.New(slog.DiscardHandler),
				Program: statement.Program{Supports: level.Supported + 1, Generation: time.Hour},
			})
		})
	}
	if clerks.Wait(); store.State().Level() <= level.Supported {
		t.Fatal("the level has not risen")
	}
}

type allLinked struct{ store *ledger.Store }

func (a allLinked) Links() (links []mesh.Link) {
	for _, host := range a.store.State().Hosts() {
		links = append(links, mesh.Link{Key: host.Key})
	}
	return links
}
