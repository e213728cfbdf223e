package index_test

import (
	"testing"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
)

func TestAGuestCanEndOnlyTheEpochOfTheBucketsPolicy(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		epoch, guest := s.grant(s.friend(false)).Epoch(), s.Gateway("friend")
		s.want(guest.Fence(s.t.Context(), s.Bucket, epoch), nil)
		s.want(guest.Fence(s.t.Context(), s.Bucket, epoch+1), index.ErrNoQuorum)
		if latest := s.Latest().Epoch; latest != epoch+1 {
			s.t.Fatalf("the policy is of epoch %d, and the seats are in %d", epoch, latest)
		}
	})
}
