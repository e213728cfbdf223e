package index_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/mesh/identity"
)

// putLarge writes a record of a little over 1 MiB.
func (s scene) putLarge(gw *indextest.Gateway, bucket index.Bucket, key string, deleted bool) error {
	lookup, err := gw.Get(s.t.Context(), bucket, name(key))
	if err != nil {
		s.t.Fatal(err)
	}
	entry := index.Entry{Name: name(key), Stamp: lookup.Next(), Deleted: deleted, Summary: []byte(key)}
	r := index.Record{Entry: entry, Detail: make([]byte, 1<<20)}
	r.Tidies = strings.Contains(key, "version")
	_, err = gw.Put(s.t.Context(), bucket, r, lookup.Generation)
	return err
}

// fillQuota writes large records until one is refused, and fails unless that is after exactly n.
func (s scene) fillQuota(prefix string, deleted bool, n int) {
	s.t.Helper()
	for i := range n {
		if err := s.putLarge(s.gw, s.Bucket, fmt.Sprint(prefix, i), deleted); err != nil {
			s.t.Fatalf("record %d: %v", i, err)
		}
	}
	s.within(time.Second, "a refusal", func() {
		if err := s.putLarge(s.gw, s.Bucket, fmt.Sprint(prefix, n), deleted); !errors.Is(err, index.ErrQuota) {
			s.t.Fatalf("the record past the quota: %v", err)
		}
	})
}

// bucketOf finds a member's bucket in a partition.
func bucketOf(owner identity.Key, partition uint16) index.Bucket {
	bucket := index.Bucket{Owner: owner}
	for n := 0; bucket.Partition() != partition; n++ {
		copy(bucket.Salt[:], fmt.Sprint(n))
	}
	return bucket
}

func TestRecordQuotaStopsOneOwnerAndNotAnother(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.Roster.SetQuota(1) // leaves the least, 16 MiB
		s.fillQuota("a", false, 15)
		s.expect(s.gw, "a15", "")
		if err := s.putLarge(s.gw, s.Bucket, "a0", false); err != nil {
			s.t.Fatalf("an overwrite: %v", err)
		}
		other := bucketOf(s.Member("other").Key(), s.Bucket.Partition())
		if err := s.putLarge(s.Gateway("other"), other, "a", false); err != nil {
			s.t.Fatalf("another owner: %v", err)
		}

		for _, h := range s.Hosts {
			h.Kill()
			h.Start()
		}
		s.Await(time.Minute, "a restart", s.Converged)
		s.fillQuota("b", false, 0)
		s.put("a1", "")
		s.fillQuota("c", false, 1)
		s.fillQuota("padded deletion", true, 4)
		s.fillQuota("padded deletion that claims to be of a version", true, 12)
		s.put("a2", "")
	})
}

func TestRecordQuotaSparesWriteBacksAndCatchUp(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		for i := range 17 {
			if err := s.putLarge(s.gw, s.Bucket, fmt.Sprint(i), false); err != nil {
				s.t.Fatal(err)
			}
		}
		seats := s.Seats()
		s.abandon(seats[0], "late", "value")
		s.Roster.SetQuota(1)
		s.only(seats...)
		s.expect(s.seeing("owner", seats[:4]...), "late", "value")
		s.drop(nil)
		seats[0].Sleep()
		seats[1].Sleep()
		s.replaced(time.Minute, seats[:2]...)
		s.expect(s.gw, "late", "value")
		s.fillQuota("new", false, 0)
	})
}

// Each upload that an overwrite drops leaves a note for two generations.
func TestOverwritesCannotFillASeatWithNotes(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.Roster.SetQuota(1)
		uploads := make([][16]byte, 10000)
		overwrite := func() error {
			r, generation := s.next(s.gw, "a", "value", uploads...)
			_, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation)
			return err
		}
		for i := range 26 { // 16 MiB at 64 bytes a note
			if err := overwrite(); err != nil {
				s.t.Fatalf("overwrite %d: %v", i, err)
			}
		}
		if err := overwrite(); !errors.Is(err, index.ErrQuota) {
			s.t.Fatalf("the overwrite past the quota: %v", err)
		}
		s.put("a", "")
		time.Sleep(2 * time.Hour)
		if err := overwrite(); err != nil {
			s.t.Fatalf("two hours later: %v", err)
		}
	})
}

// A revocation adds a key for every other grantee.
func TestAGuestCannotUseUpTheRoomForItsRevocation(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.Roster.SetQuota(1)
		s.grant(s.friend(true))
		friend := s.Gateway("friend")
		for n, size := 0, 1<<20; size > 0; n++ {
			entry := index.Entry{Name: name(fmt.Sprint(n)), Stamp: index.Stamp{Counter: 1}, Deleted: true}
			if _, err := friend.Put(s.t.Context(), s.Bucket, index.Record{Entry: entry, Detail: make([]byte, size)}, 1); err != nil {
				size /= 2
			}
		}
		reserved, _ := s.gw.Reserve(s.t.Context(), s.Bucket, index.PolicyName)
		policy := index.Record{Entry: index.Entry{Stamp: reserved.Stamp}, Detail: make([]byte, 1<<20)}
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, policy, 1); err != nil {
			s.t.Fatal(err)
		}
	})
}

// The other seats are a majority, and have room for gigabytes of these. The small one must copy all that they take.
func TestDeletionsOfNothingFitTheSmallestSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.SetCapacity(s.Hosts[0], 100e6)
		s.fill("real", 20)
		s.fillQuota("absent", true, 1)
		each(s.Hosts, func(h *indextest.Host) { h.Server.SetCrowded(true) })
		for i := range 20 {
			s.put(fmt.Sprint("real", i), "")
		}
	})
}

func TestOverwritesBesideASmallSeatStopNoDeletionOfNothing(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.SetCapacity(s.Hosts[0], 100e6)
		for range 18 {
			if err := s.putLarge(s.gw, s.Bucket, "a", false); err != nil {
				s.t.Fatal(err)
			}
		}
		s.put("absent", "")
	})
}

// A clean-up of versions is run again from its list. The repeats take more than a device's daily allowance.
func TestDeletionsOfVersionsCanBeRepeatedWhenThePastIsFull(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.Roster.SetQuota(1)
		for s.putLarge(s.gw, s.Bucket, "a", false) == nil {
		}
		remove := func(tidies bool) error {
			r, generation := s.next(s.gw, "a", "")
			r.Detail, r.Tidies = make([]byte, 1<<20), tidies
			_, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation)
			return err
		}
		if err := errors.Join(remove(true), remove(false)); err != nil {
			s.t.Fatal(err)
		}
		if err := remove(false); !errors.Is(err, index.ErrQuota) {
			s.t.Fatalf("repeats without end got %v", err)
		}
	})
}
