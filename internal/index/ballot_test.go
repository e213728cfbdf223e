package index_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The seats move between the two rounds in which a closing's version is reserved. With the first round's version,
// the bucket's floor would lie below the writes of the new epoch.
func TestAClosingOutranksTheWritesOfItsEpoch(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		ctx, seats, before := s.t.Context(), s.Seats(), s.Latest().Epoch
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _ = s.seeing("owner", seats[0]).Reserve(brief, s.Bucket, index.PolicyName) // now the seats differ
		deleter := s.seeing("owner", seats[:2]...)
		s.expect(deleter, "k", "")
		var closing index.Closing
		var closer sync.WaitGroup
		closer.Go(func() {
			s.updatePolicy(deleter, func(reserved index.Reservation) index.Record {
				floor, _ := record.NextFloor(0, reserved.Stamp)
				closing = index.Closing{ID: 1, Floor: floor}
				return index.Record{Closing: &closing}
			})
		})
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return from == deleter.Key && call.Method == wire.Reserve.Method
		})
		seats[2].Start()
		s.Await(5*time.Second, "a new epoch", func() bool { return s.Latest().Epoch > before && s.Converged() })
		write, generation := s.next(s.gw, "k", "1")
		s.drop(nil)

		closer.Wait()
		if deleted, err := deleter.Decide(ctx, s.Bucket, closing, true, generation); !deleted {
			s.t.Fatal(err)
		}
		if _, err := s.gw.Put(ctx, s.Bucket, write, generation); !errors.Is(err, index.ErrDeleted) {
			s.t.Fatalf("a write to the deleted bucket got %v", err)
		}
	})
}
