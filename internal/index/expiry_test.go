package index_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
)

func TestTombstonesExpireAndWhatTheyDeletedStaysDeleted(t *testing.T) {
	long(t)
	playKeptAndFleeting(t, indextest.Options{Homes: 7, Hints: true, Generation: generation}, func(s scene) {
		s.put("kept", "1")
		s.put("deleted", "1")
		var l listing
		s.follow(s.gw, &l)
		time.Sleep(time.Second)
		sleeper := s.Seats()[0]
		sleeper.Sleep()
		s.replaced(time.Minute, sleeper)
		s.put("deleted", "")
		s.age(seat.TombstoneGenerations - 1)
		records, left := uint64(2), uint64(1)
		if !s.fleeting { // the deleted record is kept for a generation more, and the tombstone goes in the next
			records, left = 3, 3
		}
		if n := s.Latest().Records; n != records {
			s.t.Fatal(n, "records before the tombstone's time is up")
		}
		s.age(left)
		s.Await(time.Minute, "expiry", func() bool { return s.Converged() && s.Latest().Records == 1 })
		if s.follow(s.gw, &l); !l.entries[name("deleted")].Stamp.IsZero() {
			s.t.Error("a follower that missed the tombstone still has the name")
		}

		sleeper.Wake()
		s.Await(10*time.Minute, "the sleeper's return", func() bool { return among(s.Seats(), sleeper.Key) && s.Converged() })
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "deleted", "")
		s.expect(s.gw, "kept", "1")
		s.put("deleted", "2")
		s.expect(s.Gateway("owner"), "deleted", "2")
	})
}

func TestAGuestsTombstonesStopOnlyTheGuest(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Generation: generation}, func(s scene) {
		s.Roster.SetQuota(1)
		s.grant(s.friend(true))
		friend := s.Gateway("friend")
		var err error
		for n := 0; err == nil && n < 100; n++ {
			if err = s.putLarge(friend, s.Bucket, fmt.Sprint(n), false); err == nil {
				err = s.putLarge(friend, s.Bucket, fmt.Sprint(n), true)
			}
		}
		if !errors.Is(err, index.ErrQuota) {
			s.t.Fatalf("the guest's writes end with %v", err)
		}
		s.fillQuota("own", false, 15)
		s.put("own0", "")
		s.age(seat.TombstoneGenerations)
		before := s.Latest().Records
		s.age(1)
		s.Await(time.Minute, "expiry", func() bool { return s.Converged() && s.Latest().Records < before })
		if err := s.putLarge(friend, s.Bucket, "later", false); err != nil {
			s.t.Fatalf("the guest, once its tombstones have expired: %v", err)
		}
	})
}

func TestAForfeitedOwnersRecordsAreDropped(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Generation: generation}, func(s scene) {
		s.put("a", "1", upload.ID)
		s.Expel("owner")
		s.age(seat.TombstoneGenerations + 1)
		s.garbage(false)
		s.Roster.Forfeit(s.Bucket.Owner)
		s.age(4)
		s.garbage(true)
	})
}

// Each new generation brings back what only some seats have dropped, so all must drop it within one.
func TestSeatsThatStartedApartDropRecordsWithinOneGeneration(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Generation: time.Second}, func(s scene) {
		for _, h := range s.Seats() {
			h.Kill()
			h.Start()
			time.Sleep(1700 * time.Millisecond)
		}
		s.age(seat.TombstoneGenerations + 1)
		s.put("a", "1", upload.ID)
		s.Expel("owner")
		s.age(3)
		s.garbage(false)
		s.Roster.Forfeit(s.Bucket.Owner)
		s.age(10)
		s.garbage(true)
	})
}

func TestGenerationsPassThoughNoRunLastsOne(t *testing.T) {
	const length, days = 30 * time.Minute, 6
	for name, end := range map[string]func(*indextest.Host){"shutdowns": (*indextest.Host).ShutDown, "power cuts": (*indextest.Host).Kill} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true, Generation: length}, func(s scene) {
				s.put("a", "1")
				first := s.Latest().Generation
				for range days {
					time.Sleep(length * 3 / 4)
					each(s.Hosts, end)
					time.Sleep(length) // which does not count
					start(s.Hosts...)
				}
				time.Sleep(time.Minute)
				if passed := s.Latest().Generation - first; passed != days*3/4 {
					s.t.Fatal(passed, "generations have passed")
				}
			})
		})
	}
}
