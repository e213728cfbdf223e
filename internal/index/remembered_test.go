package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
)

// The device that decided to delete the bucket keeps running. A new one knows no verdict.
func TestAChangeOfPolicyAfterARescueFollowsThePresentVerdict(t *testing.T) {
	for _, device := range []string{"running", "new"} {
		t.Run(device, func(t *testing.T) {
			play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
				ctx, gone := s.t.Context(), s.Seats()[:3]
				reserved, _ := s.gw.Reserve(ctx, s.Bucket, index.PolicyName)
				floor, _ := record.NextFloor(0, reserved.Stamp)
				closing := index.Closing{ID: 1, Floor: floor}
				if _, err := s.gw.Put(ctx, s.Bucket, index.Record{Entry: index.Entry{Stamp: reserved.Stamp}, Closing: &closing}, 1); err != nil {
					s.t.Fatal(err)
				}
				time.Sleep(time.Second)
				s.only(gone...)
				if deleted, err := s.gw.Decide(ctx, s.Bucket, closing, true, 1); !deleted || err != nil {
					s.t.Fatal(deleted, err)
				}
				each(gone, (*indextest.Host).Sleep)
				s.drop(nil)
				s.rescue()
				s.put("a", "1")
				if _, err := s.Gateway("owner").Get(ctx, s.Bucket, index.PolicyName); err != nil { // which keeps the bucket
					s.t.Fatal(err)
				}
				if device == "new" {
					s.gw = s.Gateway("owner")
				}
				if next, err := s.gw.Reserve(ctx, s.Bucket, index.PolicyName); err != nil || next.Replaces.Entry.Deleted {
					s.t.Fatalf("the policy to replace is %+v, %v", next.Replaces.Entry, err)
				}
			})
		})
	}
}

// The tombstone is from before the rescue, so the seats drop it as soon as the salvage ends.
func TestADeletionThatReturnsAfterARescueIsNoStepBack(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true, Generation: time.Minute}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Second)
		gone := s.Seats()[:3]
		s.only(gone...)
		s.put("a", "")
		each(gone, (*indextest.Host).Sleep)
		s.drop(nil)
		s.rescue()
		s.expect(s.gw, "a", "1")
		s.age(seat.SalvageGenerations / 2)
		s.expect(s.gw, "a", "1")
		each(gone, (*indextest.Host).Wake)
		s.Await(time.Hour, "the tombstone's end", func() bool { return s.Converged() && s.Latest().Records == 0 })
		if got, err := s.getKnowing(s.gw, "a"); got != "" || err != nil {
			s.t.Fatalf("a is %q, %v", got, err)
		}
	})
}
