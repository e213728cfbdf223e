package upgrade

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc/rpctest"
)

func TestAProgramInstalledByHandRefusesToRunBesideTheLastReleaseBelowLevelThree(t *testing.T) {
	for name, c := range map[string]struct {
		founded       level.Level
		stored, heard level.Level // what the other laptops support, by the node's own roster and by theirs
		want          error
	}{
		"beside 0.6":               {level.Releases, level.Checks, level.Checks, errBesideLastRelease},
		"at level 3":               {level.Checks, level.Checks, level.Checks, nil},
		"all at once from 0.5":     {level.Releases, level.Releases, level.Fourth, nil},
		"the others have moved on": {level.Releases, level.Checks, level.Fourth, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			signer := rostertest.NewSigner(3, 3)
			charter := *signer.Charter
			charter.Format = int(c.founded)
			store, err := ledger.Create(t.TempDir(), charter.Hash(), &charter)
			if err != nil {
				t.Fatal(err)
			}
			defer store.Close()
			announce := func(sequence uint16, supports level.Level) {
				for i := 1; i < 3; i++ {
					a := statement.Announcement{Sequence: sequence}
					a.Program = statement.Program{Supports: supports, Generation: roster.DefaultGeneration}
					if err := store.Add(statement.NewAnnouncement(charter.Hash(), rostertest.Secret(fmt.Sprintf("m%d-host", i)), a)); err != nil {
						t.Error(err)
					}
				}
			}
			announce(1, c.stored)
			s := New(Config{
				Dir: t.TempDir(), Roster: store, Endpoint: rpctest.New().Add(rostertest.Key("m0-host"), nil),
				RefreshRoster: func(context.Context) bool { announce(2, c.heard); return true },
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			if err := s.RefuseLowLevel(ctx); !errors.Is(err, c.want) {
				t.Errorf("%s: it ends with %v", name, err)
			}
		})
	}
}
