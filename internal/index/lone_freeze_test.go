package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
)

// The seats ahead of it know of no reason for a change, so they will not take their turns.
func TestTheLastSeatSoonEndsAnEpochThatItAloneHasFrozen(t *testing.T) {
	play(t, indextest.Options{Homes: 40, Hints: true}, func(s scene) {
		s.put("a", "1")
		s.Await(time.Hour, "a wide epoch", func() bool { return len(s.Seats()) == 16 && s.Converged() })
		epoch, last := s.Latest().Epoch, s.Seats()[15]
		request := wire.Request[wire.CutRequest]{
			Partition: s.Bucket.Partition(), Epoch: epoch, Body: wire.CutRequest{Bucket: s.Bucket, Epoch: epoch},
		}
		_, err := wire.Cut.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: last.Key}, request)
		s.want(err, nil)
		s.Await(20*time.Second, "a new epoch", func() bool { return s.Latest().Epoch > epoch && s.Converged() })
	})
}
