package object_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/pace"
)

func TestALargeBucketIsSampledAndItsPacksAreOnTheStandby(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 7, func(a *album) {
		a.fill(a.owner, bucket, 4200)
		a.remove(a.sorted()[:600])
		a.settle()
		sample, weight, err := a.owner.Sample(a.t.Context(), bucket)
		want(a.t, err, nil)
		if estimate := weight * float64(len(sample)); len(sample) > 2500 || estimate < 3400 || estimate > 3800 {
			a.t.Errorf("a sample of %d makes 3,600 objects %.0f", len(sample), estimate)
		}
		for _, o := range sample {
			if !a.keys[o.Key] {
				a.t.Fatalf("the sample has %q", o.Key)
			}
		}

		time.Sleep(6 * time.Minute)
		packs := a.packs()
		lacks := func(h *indextest.Host) bool {
			return !slices.ContainsFunc(packs, func(path string) bool { return strings.HasPrefix(path, h.Dir) })
		}
		if len(a.Seats()) == len(a.Hosts) || slices.ContainsFunc(a.Hosts, lacks) {
			a.t.Error("no standby has the packs")
		}
	})
}

// The seats' uplinks are so full that only the index's own class gets through.
func TestASnapshotKeepsUpWhileListingsFillTheLines(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 3, func(a *album) {
		a.fill(a.owner, bucket, 200)
		a.settle()
		a.relay(func(ctx context.Context, e rpc.Endpoint, call rpc.Call) ([]byte, error) {
			if call.Class > pace.Index {
				time.Sleep(8 * time.Second)
			}
			return e.Call(ctx, call)
		})
		for range 12 {
			a.fill(a.owner, bucket, 150)
			time.Sleep(time.Second)
			if d := a.standing(); len(d.Changes) > 450 {
				a.t.Fatalf("%d changes wait", len(d.Changes))
			}
		}
		a.relay(nil)
		a.settle()
		a.cheap()
	})
}
