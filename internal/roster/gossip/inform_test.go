package gossip

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

func TestOnlyALaptopThatHasSavedARevocationCountsAsInformed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 3)
		own, _ := v.start("m0-pc", v.Charter) // with no neighbour to tell
		v.start("m0-host", v.Charter)
		// This one saves nothing, as its gossip does not run.
		stalled, err := ledger.Create(t.TempDir(), v.Cooperative, v.Charter)
		if err != nil {
			t.Fatal(err)
		}
		defer stalled.Close()
		New(Config{Store: stalled, Endpoint: v.net.Add(key("m1-host"), roster.Gate(stalled))})

		v.tell(own, v.Claim("m0", "phone", ""), v.Revoke("m0", "phone"))
		if err := stalled.Merge(v.services[0].read(allIDs(own.State())...)); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		informed := v.services[0].Inform(ctx, []identity.Key{key("m0-host"), key("m1-host"), key("m2-host")})
		if !maps.Equal(informed, map[identity.Key]bool{key("m0-host"): true}) {
			t.Errorf("these count as informed: %v", informed)
		}
	})
}

func allIDs(s *ledger.State) (ids []roster.Hash) {
	for b := range buckets {
		ids = append(ids, s.Bucket(b)...)
	}
	return ids
}
