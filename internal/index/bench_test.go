package index_test

// Who keeps a partition's records, and what a change of seats does about those who lack them.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

func (s scene) replicaSet() (hosts []*indextest.Host) {
	for _, key := range ranking.New(s.Roster).Of(s.Bucket.Partition()).ReplicaSet() {
		hosts = append(hosts, s.Host(key))
	}
	return hosts
}

func (s scene) withRecords() []*indextest.Host {
	return slices.DeleteFunc(slices.Clone(s.Hosts), func(h *indextest.Host) bool {
		return h.Server.Store.Status(s.Bucket.Partition()).Sum.Count == 0
	})
}

func (s scene) awaitSeats(n int) {
	s.t.Helper()
	s.Await(2*time.Minute, fmt.Sprint(n, " seats"), func() bool { return len(s.Seats()) == n && s.Converged() })
}

// stock writes records straight into the replica set's files.
func (s scene) stock(records int) {
	items := make([]record.Item, records)
	for i := range items {
		r := index.Record{Entry: index.Entry{Name: name(fmt.Sprint("stock", i)), Stamp: index.Lookup{}.Next()}}
		items[i], _ = record.Sign(s.gw.Member, s.Bucket, r, 1, nil)
	}
	for _, h := range s.replicaSet() {
		err := h.Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error {
			for _, item := range items {
				tx.Merge(item)
			}
			tx.Bulk()
			return nil
		})
		if err != nil {
			s.t.Fatal(err)
		}
	}
}

// slowCopies gives the hosts beyond the replica set lines on which no copy ends.
func (s scene) slowCopies() {
	replicaSet := s.replicaSet()
	s.drop(func(from identity.Key, call rpc.Call) bool {
		copying := call.Class != pace.Index && among(s.Hosts, from) && !among(replicaSet, from)
		if copying {
			time.Sleep(50 * time.Second)
		}
		return copying
	})
}

func TestAChangeWaitsForNoCopy(t *testing.T) {
	long(t)
	for _, records := range []int{1000, seat.QuickCopy + 1} {
		t.Run(fmt.Sprint(records, " records"), func(t *testing.T) {
			play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
				s.stock(records)
				s.slowCopies()
				for _, h := range s.replicaSet()[:4] {
					h.Sleep()
					s.replaced(7*time.Second, h)
				}
				s.put("a", "1")
				s.drop(nil)
				s.awaitSeats(8)
				s.expect(s.Gateway("owner"), "a", "1")
			})
		})
	}
}

func TestAPartitionWhoseCopiesCannotFollowTheLidsParks(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 15, Laptops: 3, Hints: true}, func(s scene) {
		s.stock(seat.QuickCopy + 1)
		s.slowCopies()
		ranked := s.ranked()
		s.bedtime(slices.Concat(ranked[5:9], ranked[39:])...)
		s.Await(20*time.Second, "parking", func() bool { return s.Latest().Parked })
	})
}

func TestLaptopsThatStayAwakeAreSeatedByDayAndTheNightCopiesNothing(t *testing.T) {
	long(t)
	play(t, large, func(s scene) {
		var owls []*indextest.Host
		for i := 0; i < len(s.Hosts); i += 3 {
			owls = append(owls, s.Hosts[i])
		}
		holdAwake(owls...)
		before := len(s.Seats())
		time.Sleep(20 * time.Minute)
		s.put("a", "1")
		s.awaitSeats(16)
		each(s.besides(owls), (*indextest.Host).Sleep)
		s.within(2*time.Second, "a write", func() { s.put("b", "1") })
		s.servesAtNight()
		s.expect(s.Gateway("owner"), "a", "1")
		if holders := len(s.withRecords()); before != 8 || holders > (seat.Scene{Homes: s.Homes, Strict: true}).ReplicaSet() {
			s.t.Errorf("%d laptops hold the partition, which had %d seats while it was empty", holders, before)
		}
	})
}

func TestAWideEpochOutlastsTheLossOfAnyMinority(t *testing.T) {
	for name, lost := range map[string]int{"lids": 7, "a power cut": 7} {
		t.Run(name, func(t *testing.T) {
			play(t, large, func(s scene) {
				s.put("a", "1")
				s.awaitSeats(16)
				seats := s.Seats()
				rand.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
				each(seats[:lost], (*indextest.Host).Kill)
				if name == "a power cut" {
					each(s.besides(seats[:lost]), (*indextest.Host).Start)
				}
				s.replaced(20*time.Second, seats[:lost]...)
				s.expect(s.gw, "a", "1")
			})
		})
	}
}

func TestALyingProposerCannotNarrowAWideEpoch(t *testing.T) {
	for seats, want := range map[int]bool{8: false, 14: false, 15: true} {
		t.Run(fmt.Sprint(seats), func(t *testing.T) {
			play(t, large, func(s scene) {
				s.put("a", "1")
				s.awaitSeats(16)
				old := s.Seats()
				next := old[1].Server.Store.Status(s.Bucket.Partition()).Config.Next(0, time.Hour)
				if got := s.votes(old[0], old[1], next, old[:seats]); got != want {
					s.t.Errorf("voted: %v", got)
				}
			})
		})
	}
}

func TestThreeHomesWinNoMajorityByClaimingToStayAwake(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
		s.put("a", "1")
		ranked := s.ranked()
		holdAwake(ranked[6:]...)
		s.age(1)
		if !slices.Equal(s.besides(s.Seats()), ranked[5:6]) { // so the first five sit, and are a majority
			s.t.Errorf("they moved the seats: %+v", s.Latest())
		}
	})
}
