package index_test

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
)

// Two rival outcomes are cut off: one to delete on one seat, and a later one to keep on two others. Those two
// sleep, the partition goes on with the first outcome, and they then hand the second in.
func TestAnOutcomeThatWasLearntIsNotReplacedByASleepers(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true, Generation: 4 * time.Hour}, func(s scene) {
		ctx, seats := s.t.Context(), s.Seats()
		reserved, _ := s.gw.Reserve(ctx, s.Bucket, index.PolicyName)
		floor, _ := record.NextFloor(0, reserved.Stamp)
		closing := index.Closing{ID: 1, Floor: floor}
		if _, err := s.gw.Put(ctx, s.Bucket, index.Record{Entry: index.Entry{Stamp: reserved.Stamp}, Closing: &closing}, 1); err != nil {
			s.t.Fatal(err)
		}
		cutOff := func(gw *indextest.Gateway, deleted bool, reaches ...*indextest.Host) {
			s.only(reaches...)
			brief, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if _, err := gw.Decide(brief, s.Bucket, closing, deleted, 1); err == nil {
				s.t.Fatal("a minority decided")
			}
		}
		cutOff(s.gw, true, seats[0])
		cutOff(s.seeing("owner", seats[2:]...), false, seats[3:]...)
		for _, h := range seats[3:] {
			h.Sleep()
		}
		s.drop(nil)
		s.replaced(time.Minute, seats[3:]...)
		deleted := func() bool {
			policy, err := s.Gateway("owner").Get(ctx, s.Bucket, index.PolicyName)
			if err != nil {
				s.t.Fatal(err)
			}
			return policy.Record.Entry.Deleted
		}
		first := deleted()
		for _, h := range seats[3:] {
			h.Wake()
		}
		time.Sleep(30 * time.Minute)
		if then := deleted(); then != first {
			s.t.Fatalf("the bucket was deleted: %v, and later: %v", first, then)
		}
	})
}
