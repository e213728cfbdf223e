package upgrade

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/release/releasetest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var (
	laptops = flag.Int("laptops", 16, "that fetch a release")
	devices = flag.Int("devices", 8, "that fetch it, and hand nothing on")
	pieces  = flag.Int("pieces", 2, "of its program")
)

// uplink takes as long for any piece as a real one does at 20 Mbit/s, and counts them.
type uplink struct {
	*rpctest.Endpoint
	sent int
}

func (u *uplink) Backlog(pace.Class, int) time.Duration {
	u.sent++
	return 200 * time.Millisecond
}

func TestAReleaseSpreadsFromOneDevicePastALiar(t *testing.T) {
	program := make([]byte, *pieces*release.PieceSize)
	for i := range *pieces {
		copy(program[i*release.PieceSize:], fmt.Sprint(i))
	}
	origin := t.TempDir()
	id := releasetest.Shelve(t, origin, "v9.0.0", program)
	forged := releasetest.Shelve(t, origin, "v9.0.0", []byte("forged"))
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.New()
		defer network.Close()
		network.SetDelay(50 * time.Millisecond)
		join := func() *uplink { return &uplink{Endpoint: network.Add(identity.Generate().Key(), nil)} }
		proposer, liar := join(), join()
		anybody := func(identity.Key) bool { return true }
		newSwarm(proposer, release.ShelfOf(origin), anybody)
		pieceMethod.Handle(liar, func(_ context.Context, _ identity.Key, request pieceRequest) (pieceReply, error) {
			packed, err := release.ShelfOf(origin).Packed(forged.Hash, forged.Hash)
			return pieceReply{Piece: request.Wanted[0], Packed: packed}, err
		})
		keys := []identity.Key{proposer.Self(), liar.Self()}
		var swarms []*swarm
		for i := range *laptops + *devices {
			swarms = append(swarms, newSwarm(join(), release.ShelfOf(t.TempDir()), anybody))
			if i < *laptops {
				keys = append(keys, swarms[i].endpoint.Self())
			}
		}
		sources := func() []identity.Key {
			drawn := slices.Clone(keys)
			shuffle(drawn)
			return drawn
		}
		began := time.Now()
		var all sync.WaitGroup
		for _, w := range swarms {
			all.Go(func() {
				for rest := time.Duration(0); len(w.lacks(id, true)) > 0; {
					time.Sleep(rest)
					rest = w.fetch(t.Context(), id, true, sources, rest)
				}
			})
		}
		all.Wait()
		if _, err := swarms[0].shelf.Assemble(id); err != nil {
			t.Error(err)
		}
		busiest := 0
		for _, w := range swarms {
			busiest = max(busiest, w.endpoint.(*uplink).sent)
		}
		perCopy := *pieces + 2
		t.Logf("in %v; the proposer sent %d copies, and the busiest laptop %d",
			time.Since(began), proposer.sent/perCopy, busiest/perCopy)
		if proposer.sent/perCopy > len(swarms)/3 || proposer.Sent(pace.Repair) == 0 {
			t.Error("the proposer has carried too much, or not behind live traffic")
		}
	})
}
