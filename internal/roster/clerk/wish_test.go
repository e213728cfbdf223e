package clerk

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
)

// A laptop is restored from a backup, and its keeper changes its offer before it hears of the changes since.
func TestTermsSignedFromAnOldRosterTakeEffect(t *testing.T) {
	for forgotten := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			signer, dir, secret := rostertest.NewSigner(3, 3), t.TempDir(), rostertest.Secret("m0-host")
			store, err := ledger.Create(dir, signer.Cooperative, signer.Charter)
			must(err)
			defer store.Close()
			sign := func(sequence uint64, capacity int64) error {
				return store.Add(statement.NewTerms(signer.Cooperative, secret, sequence, capacity, false))
			}
			gives := func(want int64) {
				t.Helper()
				time.Sleep(time.Second)
				if d, _ := store.State().Device(secret.Key()); d.Capacity != want || d.Retiring {
					t.Errorf("with %d changes forgotten: %+v, want a capacity of %d", forgotten, d, want)
				}
			}
			must(Wish{Capacity: 30e9}.Sign(dir, func() error { return sign(1, 30e9) }))
			ctx, cancel := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer cancel()
			go Run(ctx, Config{Dir: dir, Secret: secret, Store: store, Network: &line{}, Log: slog.New(slog.DiscardHandler)})
			time.Sleep(time.Minute)
			must(sign(forgotten, 20e9))
			gives(30e9)

			time.Sleep(2 * wishLife) // so a later backup holds no wish
			must(sign(10, 40e9))
			gives(40e9)
		})
	}
}
