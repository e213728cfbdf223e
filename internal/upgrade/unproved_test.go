package upgrade

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

func TestAnUnprovedTryCountsOnlyIfTheOldProgramFaresBetter(t *testing.T) {
	for wantTries, othersAwake := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			signer, network := rostertest.NewSigner(3, 3), rpctest.New()
			store, err := ledger.Create(t.TempDir(), signer.Cooperative, signer.Charter)
			if err != nil {
				t.Fatal(err)
			}
			defer store.Close()
			var s *Service
			for _, host := range store.State().Hosts() {
				s = New(Config{
					Dir: t.TempDir(), Roster: store, Endpoint: network.Add(host.Key, nil),
					Log: slog.New(slog.DiscardHandler), Laptop: func() Laptop { return nil },
					Asleep:        func(identity.Key) bool { return false },
					RefreshRoster: func(context.Context) bool { return othersAwake },
				})
			}
			next := release.ID{Version: release.Version{9, 0, 0}, Hash: release.Hash{1}}
			if err := s.shelf.SaveRecord(release.Record{Next: next, Unproved: true}); err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			err = s.Run(ctx)
			if record := s.shelf.Record(); err != nil || record.Unproved || record.Tries != wantTries {
				t.Errorf("others awake: %v. It ends with %v, and leaves %+v", othersAwake, err, record)
			}
		})
	}
}
