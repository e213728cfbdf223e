package clerk

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
)

// A laptop retires, and then hears that another has too. No command follows either.
func TestALaptopCallsOffARetirementThatLeavesTwoHomes(t *testing.T) {
	for name, test := range map[string]struct {
		homes            int
		drained, retires bool
	}{
		"four homes":                   {homes: 4},
		"five homes":                   {homes: 5, retires: true},
		"it is already safe to unplug": {homes: 4, drained: true, retires: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			signer, dir, secret := rostertest.NewSigner(test.homes, test.homes), t.TempDir(), rostertest.Secret("m0-host")
			store, err := ledger.Create(dir, signer.Cooperative, signer.Charter)
			fixture.Must(t, err)
			defer store.Close()
			ctx, cancel := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer cancel()
			go Run(ctx, Config{Dir: dir, Secret: secret, Store: store, Network: &line{}, Log: slog.New(slog.DiscardHandler)})
			fixture.Must(t, Wish{Capacity: 30e9, Retiring: true}.Sign(dir, func() error {
				return store.Add(statement.NewTerms(signer.Cooperative, secret, 1, 30e9, true))
			}))
			if test.drained {
				fixture.Must(t, store.Add(statement.NewDrained(signer.Cooperative, secret, 1)))
			}
			time.Sleep(time.Second)
			fixture.Must(t, store.Add(statement.NewTerms(signer.Cooperative, rostertest.Secret("m1-host"), 1, 30e9, true)))
			for _, wait := range []time.Duration{time.Second, 2 * wishLife} {
				time.Sleep(wait)
				if d, _ := store.State().Enrolled(secret.Key()); d.Retiring != test.retires || d.Capacity != 30e9 || d.Sequence > 2 {
					t.Errorf("%s: after %v it is retiring: %v, and gives %d by terms %d", name, wait, d.Retiring, d.Capacity, d.Sequence)
				}
			}
		})
	}
}
