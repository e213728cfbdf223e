package index_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func (s scene) rescue() {
	s.t.Helper()
	plan, _ := s.plan(0)
	s.signers(plan)
	if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); err != nil {
		s.t.Fatal(err)
	}
}

// offerFrom has a host offer the seats these items, page after page if it is endless.
func (s scene) offerFrom(h *indextest.Host, endless bool, items ...record.Item) {
	seats, news := s.Seats(), wire.News{Partition: s.Bucket.Partition(), Epoch: s.Latest().Epoch}
	chain, gang := s.chainOf(seats[0]), s.Turn(h)
	endpoint := gang.Endpoints[0]
	wire.Exchange.Handle(endpoint, func(context.Context, identity.Key, wire.News) (seat.Chain, error) { return chain, nil })
	wire.Check.Handle(endpoint, func(context.Context, identity.Key, wire.Claims) (wire.Claims, error) { return wire.Claims{}, nil })
	wire.SurveyKept.Handle(endpoint, func(_ context.Context, _ identity.Key, q wire.SurveyRequest) (wire.SurveyReply, error) {
		page := wire.SurveyReply{Sum: record.Sum{Count: 1}, Buckets: []record.RangeSum{{Range: record.Range{Bucket: s.Bucket.ID()}, Sum: record.Sum{Count: 1}}}}
		if len(q.Ranges) > 0 {
			page.Findings = []wire.Finding{{Items: items}}
		} else if endless {
			page.Next = &q.From
		}
		return page, nil
	})
	for _, to := range seats {
		go wire.Offer.Call(s.t.Context(), endpoint, rpc.Call{To: to.Key}, news)
	}
	time.Sleep(5 * time.Second)
}

func TestReturningSeatsUndoNoLaterWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		gone := s.Seats()[:3]
		s.only(gone...)
		s.put("a", "2")
		s.put("a", "3")
		s.put("b", "1")
		for _, h := range gone {
			h.Sleep()
		}
		s.drop(nil)
		s.rescue()
		s.gw = s.Gateway("owner")
		s.put("a", "after the rescue")
		for _, h := range gone {
			h.Wake()
		}
		for range 2 { // as standbys, and back in their seats
			time.Sleep(10 * time.Minute)
			s.expect(s.Gateway("owner"), "b", "1")
			s.expect(s.Gateway("owner"), "a", "after the rescue")
		}
		if !slices.Contains(s.Seats(), gone[0]) {
			s.t.Fatal("the sleeper has not got its seat back")
		}
	})
}

func TestAnOfferCannotUseUpANamesCounters(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.put("a", "1")
		r := index.Record{Entry: index.Entry{Name: name("a"), Stamp: index.Stamp{Counter: 1 << 62}, Summary: []byte("for good")}}
		item, _ := record.Sign(s.gw.Member, s.Bucket, r, 1, nil)
		s.offerFrom(s.ranked()[6], false, item)
		s.put("a", "2")
		s.expect(s.gw, "a", "2")
	})
}

func TestASlowOfferHoldsUpNoSeatChange(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		seats := s.Seats()
		s.offerFrom(s.ranked()[6], true)
		s.only(seats[2:]...)
		s.put("a", "2")
		s.drop(nil)
		seats[4].Sleep()
		s.replaced(10*time.Second, seats[4])
		s.put("a", "3")
	})
}

// A host that takes a rescue may be generations behind the survivor that it copies from.
func TestNotesOfALaterGenerationSpoilNoSalvage(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.Roster.SetQuota(1)
		r, _ := s.next(s.gw, "a", "offered")
		item, _ := record.Sign(s.gw.Member, s.Bucket, r, 1, nil)
		items := []record.Item{item}
		for i := range 3000 {
			items = append(items, record.Item{Key: record.Key{Name: index.Name{byte(i), byte(i >> 8)}}, Stamp: index.Stamp{Counter: 3}})
		}
		s.offerFrom(s.ranked()[6], false, items...)
		s.expect(s.gw, "a", "offered")
	})
}

func TestSeatsStillChangeWhenNoHostHasRoom(t *testing.T) {
	play(t, indextest.Options{Homes: 6, Generation: generation}, func(s scene) {
		s.put("a", "1", upload.ID)
		s.put("b", "1")
		for _, h := range s.Hosts {
			h.Server.SetCrowded(true)
		}
		time.Sleep(time.Minute)
		s.put("a", "")
		s.age(3)
		s.garbage(true)
		for _, h := range s.Hosts {
			h.Kill()
		}
		for _, h := range s.Hosts {
			h.Start()
			h.Server.SetCrowded(true)
		}
		s.expect(s.gw, "b", "1")
	})
}

// All who were up late are missing in the morning, so the members rescue the partition. Then its carriers come back.
func TestCarriersThatReturnAfterARescueBringTheirWritesBack(t *testing.T) {
	long(t)
	play(t, large, func(s scene) {
		carriers := s.park()
		late := s.ranked()
		late = late[len(late)-20:]
		for _, h := range late {
			h.Kill()
		}
		for _, h := range s.Hosts {
			if !slices.Contains(late, h) {
				h.Wake()
			}
		}
		time.Sleep(time.Minute)
		s.refuses(s.gw, "a")
		plan, _ := s.plan(3)
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		if err := plan.Apply(ctx, s.gw.Endpoint, s.Roster); err != nil {
			s.t.Fatal(err)
		}
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "by day")

		each(carriers, (*indextest.Host).Start)
		time.Sleep(5 * time.Minute)
		s.expect(s.Gateway("owner"), "a", "at night")
	})
}

// Three seats acknowledge writes and go dark. They are taken off the roster, and then some come back.
func TestRemovedLaptopsBringTheirWritesBack(t *testing.T) {
	for _, when := range []string{"before", "after"} {
		t.Run("they are back "+when+" the rescue", func(t *testing.T) {
			play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				seats := s.Seats()
				gone := seats[:3]
				s.only(gone...)
				s.put("a", "2")
				s.put("b", "1")
				each(gone, (*indextest.Host).Kill)
				s.drop(nil)
				plan, _ := s.plan(0)
				s.signers(plan)
				s.Revoke(s.Gateway("owner").Key) // so that two homes must show the records
				after := s.Gateway("owner")
				s.Roster.Remove(keysOf(gone)...)
				if when == "before" {
					gone[0].Start() // with too few others to end the epoch
				}
				if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); err != nil {
					s.t.Fatal(err)
				}
				if when == "after" {
					s.expect(after, "a", "1")
					each(gone[:2], (*indextest.Host).Start)
					time.Sleep(time.Minute)
				}
				s.expect(after, "a", "2")
				s.expect(after, "b", "1")
			})
		})
	}
}

// `status` must not say "Nothing to repair" meanwhile, as keepers wipe laptops on that.
func TestHostsSayWhileWritesAreHandedIn(t *testing.T) {
	for _, removed := range []bool{false, true} {
		t.Run(fmt.Sprint("removed: ", removed), func(t *testing.T) {
			play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				gone := s.Seats()[:3]
				s.only(gone...)
				s.put("a", "2")
				each(gone, (*indextest.Host).Kill)
				s.drop(nil)
				plan, _ := s.plan(0)
				if s.signers(plan); removed {
					s.Roster.Remove(keysOf(gone)...)
				}
				if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); err != nil {
					s.t.Fatal(err)
				}
				said := func() bool {
					return slices.ContainsFunc(s.Hosts, func(h *indextest.Host) bool {
						_, admitted := s.Roster.Current().Device(h.Key)
						return admitted && h.Server != nil && h.Server.HandingIn()
					})
				}
				time.Sleep(3 * time.Minute)
				before, during := said(), false
				gone[0].Start()
				for end := time.Now().Add(time.Minute); !during && time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
					during = said()
				}
				if time.Sleep(2 * time.Minute); before || !during || said() {
					s.t.Errorf("before: %v, during: %v, after: %v", before, during, said())
				}
				s.expect(s.Gateway("owner"), "a", "2")
			})
		})
	}
}

// outlive has so many seats miss a deletion, and stay off until its tombstone is gone. Then three more are lost.
func (s scene) outlive(absent int) (away []*indextest.Host) {
	s.put("deleted", "1")
	s.put("kept", "1")
	time.Sleep(time.Second)
	away = s.Seats()[5-absent:]
	each(away, (*indextest.Host).Kill)
	s.put("deleted", "")
	s.age(seat.TombstoneGenerations + 2)
	each(s.Seats()[:3], (*indextest.Host).Kill)
	return away
}

func TestALongAbsentLaptopRevivesNoNameAfterARescue(t *testing.T) {
	long(t)
	for _, back := range []string{"before", "after"} {
		t.Run("it is back "+back, func(t *testing.T) {
			play(t, indextest.Options{Homes: 9, Hints: true, Generation: time.Minute}, func(s scene) {
				away := s.outlive(1)
				if back == "before" {
					away[0].Start()
				}
				s.rescue()
				away[0].Start()
				time.Sleep(2 * time.Minute)
				s.expect(s.gw, "kept", "1")
				s.expect(s.gw, "deleted", "")
			})
		})
	}
}

func TestTwoLongAbsentLaptopsReviveNoNameAfterARescue(t *testing.T) {
	long(t)
	for _, back := range []string{"before", "after"} {
		t.Run("they are back "+back, func(t *testing.T) {
			play(t, indextest.Options{Homes: 11, Hints: true, Generation: time.Minute}, func(s scene) {
				away := s.outlive(2)
				if back == "before" {
					each(away, (*indextest.Host).Start)
					time.Sleep(time.Minute)
				}
				s.rescue()
				each(away, (*indextest.Host).Start)
				time.Sleep(2 * time.Minute)
				s.expect(s.gw, "kept", "1")
				s.expect(s.gw, "deleted", "")
			})
		})
	}
}

func TestALongAbsentLaptopRevivesNoNameWhenOnlyStandbysSurvive(t *testing.T) {
	long(t)
	for _, back := range []string{"before", "after"} {
		t.Run("it is back "+back, func(t *testing.T) {
			play(t, indextest.Options{Homes: 13, Hints: true, Generation: time.Minute}, func(s scene) {
				away := s.outlive(1)
				each(s.Seats(), (*indextest.Host).Kill)
				if back == "before" {
					away[0].Start()
				}
				s.rescue()
				away[0].Start()
				time.Sleep(2 * time.Minute)
				s.expect(s.Gateway("owner"), "kept", "1")
				s.expect(s.Gateway("owner"), "deleted", "")
			})
		})
	}
}

// The only hosts that answer with a copy say that it is whole, and show nothing. Then the lost seats return.
func TestSurvivorsHideNoOldRecordFromLaptopsThatWereCurrent(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 7, Hints: true, Generation: time.Minute}, func(s scene) {
		s.put("old", "1")
		s.age(seat.TombstoneGenerations + 2)
		gone := s.Seats()[:3]
		each(gone, (*indextest.Host).Kill)
		for _, h := range s.besides(gone) {
			err := h.Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error {
				tx.Replace(record.Item{Key: record.Key{Bucket: s.Bucket.ID(), Name: name("old")}})
				return nil
			})
			if err != nil {
				s.t.Fatal(err)
			}
		}
		s.rescue()
		s.age(seat.SalvageGenerations - 5) // so that the copies are old by the clock
		s.expect(s.gw, "old", "")
		each(gone, (*indextest.Host).Start)
		time.Sleep(2 * time.Minute)
		s.expect(s.gw, "old", "1")
	})
}

// No copy is left for the rescue, so the one laptop that returns has all that there is.
func TestOneLaptopBringsOldRecordsBackToARescueThatHadNone(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Hints: true, Generation: time.Minute}, func(s scene) {
		s.put("old", "1")
		s.age(seat.TombstoneGenerations + 2)
		each(s.Hosts, (*indextest.Host).Kill)
		for _, h := range s.Hosts[1:] {
			h.Restore(nil)
			h.Start()
		}
		s.gw = s.Gateway("owner")
		s.rescue()
		s.Hosts[0].Start()
		time.Sleep(5 * time.Minute)
		s.expect(s.Gateway("owner"), "old", "1")
	})
}

// The survivors have the closing, and only the lost seats its verdict. One gateway has seen that, and is not restarted.
func TestALostVerdictDeletesNoBucketLater(t *testing.T) {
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
		for _, gw := range []*indextest.Gateway{s.Gateway("owner"), s.gw} {
			if policy, err := gw.Get(ctx, s.Bucket, index.PolicyName); err != nil || policy.Record.Entry.Deleted {
				s.t.Fatalf("the policy is %+v, %v", policy.Record.Entry, err)
			}
		}
	})
}

// The laptops come back with a deletion that the first rescue undid, just in time for a second.
func TestASecondRescueDeletesNoBucketThatTheFirstBroughtBack(t *testing.T) {
	play(t, indextest.Options{Homes: 15, Hints: true}, func(s scene) {
		ctx, gone := s.t.Context(), s.Seats()[:3]
		s.grant()
		time.Sleep(time.Minute)
		s.only(gone...)
		reserved, _ := s.gw.Reserve(ctx, s.Bucket, index.PolicyName)
		floor, _ := record.NextFloor(0, reserved.Stamp)
		if _, err := s.gw.Put(ctx, s.Bucket, index.Record{Entry: index.Entry{Stamp: reserved.Stamp, Deleted: true}, Floor: floor}, 1); err != nil {
			s.t.Fatal(err)
		}
		each(gone, (*indextest.Host).Kill)
		s.drop(nil)
		s.rescue()
		s.gw = s.Gateway("owner")
		s.put("a", "1")
		time.Sleep(time.Minute)
		each(s.Seats()[2:], (*indextest.Host).Kill)
		each(gone, (*indextest.Host).Start)
		time.Sleep(time.Minute)
		s.rescue()
		time.Sleep(5 * time.Minute)
		if policy, err := s.Gateway("owner").Get(ctx, s.Bucket, index.PolicyName); err != nil || policy.Record.Entry.Deleted {
			s.t.Fatalf("the policy is %+v, %v", policy.Record.Entry, err)
		}
	})
}

// Generations pass between two rescues, and then the laptops of the first return.
func TestLaptopsBringTheirWritesBackAfterASecondRescue(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 15, Hints: true, Generation: 2 * time.Minute}, func(s scene) {
		s.put("changed", "old")
		s.put("deleted", "old")
		s.age(3)
		gone := s.Seats()[:3]
		s.only(gone...)
		s.put("changed", "new")
		s.put("deleted", "")
		each(gone, (*indextest.Host).Kill)
		s.drop(nil)
		s.rescue()
		s.age(4)
		each(s.Seats()[:3], (*indextest.Host).Kill)
		s.rescue()
		each(gone, (*indextest.Host).Start)
		time.Sleep(5 * time.Minute)
		reader := s.Gateway("owner")
		s.expect(reader, "changed", "new")
		s.expect(reader, "deleted", "")
	})
}

// The writer has revoked a device, so two homes must show the records. No two of them are on together, and the seats reboot between.
func TestLaptopsThatReturnOneAtATimeBringTheirWritesBack(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 7, Hints: true, Generation: 2 * time.Minute}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		gone := s.Seats()[:3]
		rest := s.besides(gone)
		s.only(gone...)
		s.put("a", "2")
		each(gone, (*indextest.Host).Kill)
		s.drop(nil)
		s.Revoke(s.Gateway("owner").Key)
		s.rescue()
		s.Roster.Remove(keysOf(gone)...)
		for i, want := range []string{"1", "1", "2"} { // the first comes twice
			each(rest, (*indextest.Host).Start)
			gone[i/2].Start()
			time.Sleep(time.Minute)
			gone[i/2].Kill()
			time.Sleep(time.Minute)
			s.expect(s.gw, "a", want)
		}
		s.Grow(1)
		s.age(seat.SalvageGenerations + 1)
		s.expect(s.gw, "a", "2")
		for _, h := range rest {
			if stocked := h.Server.Store.Stocked(); slices.Max(append(stocked, 0)) >= 2*record.Partitions {
				s.t.Fatalf("a host still has notes under %v", stocked)
			}
		}
	})
}
