package upgrade

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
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
