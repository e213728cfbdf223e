package index_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// plant has a seat hold a record that it was never sent. It then shows it to readers, fellow seats and successors.
func (s scene) plant(h *indextest.Host, item record.Item) {
	s.t.Helper()
	if err := h.Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error { tx.Replace(item); return nil }); err != nil {
		s.t.Fatal(err)
	}
}

// forge signs a deletion of a name, whose counter is so far above the stored one.
func (s scene) forge(on *indextest.Gateway, of index.Name, above uint64, permit *record.Permit) record.Item {
	s.t.Helper()
	held, err := s.gw.Get(s.t.Context(), s.Bucket, of)
	if err != nil {
		s.t.Fatal(err)
	}
	entry := index.Entry{Name: of, Stamp: held.Record.Entry.Stamp, Deleted: true}
	entry.Stamp.Counter += above
	item, _ := record.SignOn(&on.Secret, on.Member, s.Bucket, index.Record{Entry: entry}, held.Generation, permit)
	return item
}

// withstands reads "a" while a seat shows a forgery, while other seats are replaced, and once that one has gone.
func (s scene) withstands(liar *indextest.Host, forged record.Item) {
	s.t.Helper()
	read := func() {
		s.t.Helper()
		for range 4 {
			s.expect(s.Gateway("owner"), "a", "1")
		}
		time.Sleep(time.Minute)
	}
	s.plant(liar, forged)
	read()
	read()
	if len(s.Hosts) > len(s.Seats()) {
		for range 2 {
			for _, h := range s.Seats() {
				if h != liar && h.Server != nil {
					h.Kill()
					break
				}
			}
			time.Sleep(2 * time.Minute)
			read()
		}
	}
	liar.Kill()
	read()
	read()
}

func TestNoSeatSpreadsAForgery(t *testing.T) {
	for _, homes := range []int{3, 8} {
		for place := range min(homes, 5) {
			for above := range uint64(2) {
				t.Run(fmt.Sprintf("%d homes, seat %d, %d above", homes, place, above), func(t *testing.T) {
					play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
						s.put("a", "1")
						time.Sleep(time.Minute)
						forged := s.forge(s.gw, name("a"), above, nil)
						s.replaceGateway()
						s.withstands(s.Seats()[place], forged)
					})
				})
			}
		}
	}
}

func TestNoSeatSpreadsAFormerGuestsRecord(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Hints: true}, func(s scene) {
		s.put("a", "1")
		policy, _ := record.Sign(s.gw.Member, s.Bucket, index.Record{Entry: index.Entry{Stamp: s.grant(s.friend(true))}, Grants: []index.Grant{s.friend(true)}}, 0, nil)
		signed, _ := record.Decode(policy.Body)
		s.grant()
		time.Sleep(time.Minute)
		s.withstands(s.Seats()[0], s.forge(s.Gateway("friend"), name("a"), 1, &signed.Issued[0]))
	})
}

// Each liar has its own cooperative. A forgery can stay on its seat, and two seats of three are a majority.
func TestAForgedPolicyOnOneSeatHoldsUpNoChange(t *testing.T) {
	for liar := range 3 {
		for slow := range 3 {
			t.Run(fmt.Sprintf("seat %d lies, seat %d is slow", liar, slow), func(t *testing.T) {
				play(t, indextest.Options{Homes: 3}, func(s scene) {
					s.grant(s.friend(false))
					time.Sleep(time.Minute)
					stolen := s.gw
					s.replaceGateway()
					for range 3 {
						s.plant(s.Seats()[liar], s.forge(stolen, index.PolicyName, 1, nil))
						s.hearLast(s.Seats()[slow])
						s.renewOneGrant()
						s.drop(nil)
						time.Sleep(time.Minute)
					}
				})
			})
		}
	}
}

func (s scene) renewOneGrant() {
	s.updatePolicy(s.gw, func(reserved index.Reservation) index.Record {
		grants := reserved.Current.Record.Grants
		if len(grants) != 1 {
			s.t.Fatal(reserved.Current)
		}
		return index.Record{Grants: grants}
	})
}

// The seats have promised the very version that the thief signs, but to a device that countersigns.
func TestAForgeryTakesNoPromiseOfAnotherDevice(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.put("a", "1")
		stolen := s.gw
		s.replaceGateway()
		r, generation := s.next(s.gw, "a", "")
		forged, _ := record.Sign(stolen.Member, s.Bucket, r, generation, nil)
		s.plant(s.Seats()[0], forged)
		s.unrobbed()
	})
}

func TestALongForgottenForgeryDeletesNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Generation: time.Minute}, func(s scene) {
		s.put("a", "1")
		forged := s.forge(s.gw, name("a"), 1, nil)
		s.replaceGateway()
		s.age(33)
		s.plant(s.Seats()[0], forged)
		for range 20 { // any two seats may answer first
			s.expect(s.Gateway("owner"), "a", "1")
		}
	})
}

// The write is on three seats of five, of which two then sleep. It looks just like a forgery.
// That is so only below level 4, where seats keep no certificates.
func TestTheLastWriteOfARevokedDeviceIsKept(t *testing.T) {
	for title, end := range map[string]func(scene, []*indextest.Host){
		"one wakes":       func(_ scene, sleepers []*indextest.Host) { sleepers[0].Wake() },
		"neither returns": func(s scene, sleepers []*indextest.Host) { kill(sleepers...); s.Dismiss(sleepers...) },
	} {
		t.Run(title, func(t *testing.T) {
			play(t, indextest.Options{Homes: 8, Hints: true, Level: level.Checks}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				holders := s.Seats()[:3]
				s.drop(func(_ identity.Key, call rpc.Call) bool {
					writes := call.Method == wire.Reserve.Method || call.Method == wire.Put.Method
					return call.Method == wire.Survey.Method || writes && !among(holders, call.To)
				})
				s.put("a", "2")
				s.put("b", "1")
				s.replaceGateway()
				each(holders[:2], (*indextest.Host).Sleep)
				s.drop(nil)
				s.refuses(s.gw, "a")
				time.Sleep(10 * time.Minute)
				end(s, holders[:2])
				time.Sleep(2 * time.Minute)
				s.expect(s.gw, "a", "2")
				kill(holders[0], holders[2])
				s.expect(s.gw, "b", "1")
			})
		})
	}
}

// Seats that differed for good could not park.
func TestAWriteThatARevocationCutsOffStillSpreads(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.put("a", "1")
		s.replaceGateway()
		s.abandon(s.Seats()[0], "a", "2")
		s.replaceGateway()
		s.drop(nil)
		s.Await(time.Minute, "agreement", s.Converged)
		s.expect(s.gw, "a", "2")
	})
}

func TestARemainingDevicesRecordsAreNotDoubted(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Level: level.Checks}, func(s scene) {
		s.replaceGateway()
		s.abandon(s.Seats()[0], "a", "1")
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.Method == wire.Vouch.Method {
				s.t.Error("the seats are asked about the record")
			}
			return false
		})
		s.Await(time.Minute, "agreement", s.Converged)
	})
}

// A seat that has a later record cannot tell whether the forgery came before it.
func TestALaterWriteOnOneSeatCoversNoForgery(t *testing.T) {
	unheard := map[string]func(call rpc.Call, ahead identity.Key) bool{
		"written back to the third seat": func(call rpc.Call, ahead identity.Key) bool {
			return call.Method == wire.Survey.Method || call.To == ahead && call.Method == wire.Put.Method
		},
		"written back to both": func(call rpc.Call, _ identity.Key) bool { return call.Method == wire.Survey.Method },
		"copied by the third seat": func(call rpc.Call, ahead identity.Key) bool {
			return call.To == ahead && call.Method == wire.Survey.Method
		},
	}
	for title, lost := range unheard {
		t.Run(title, func(t *testing.T) {
			playAtBothLevels(t, indextest.Options{Homes: 3}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				forged := s.forge(s.gw, name("a"), 1, nil)
				s.replaceGateway()
				liar, ahead := s.Seats()[0], s.Seats()[1]
				s.next(s.gw, "a", "unsent")
				s.abandon(ahead, "a", "2")
				s.drop(func(_ identity.Key, call rpc.Call) bool {
					return lost(call, ahead.Key) || call.To == ahead.Key && call.Method == wire.Get.Method
				})
				s.plant(liar, forged)
				time.Sleep(10 * time.Minute)
				s.expect(s.Gateway("owner"), "a", "2")
			})
		})
	}
}

// hearLast keeps a seat from showing its record until the seats have been asked about a doubted one.
func (s scene) hearLast(h *indextest.Host) {
	var doubted atomic.Bool
	s.drop(func(_ identity.Key, call rpc.Call) bool {
		if call.Method == wire.Vouch.Method || call.Method == wire.Holds.Method {
			doubted.Store(true)
		}
		shows := call.Method == wire.Get.Method || call.Method == wire.Reserve.Method
		return shows && call.To == h.Key && !doubted.Load()
	})
}

func TestAForgeryTakesNoPromisesOfSeveralDevices(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		forged := s.forge(s.gw, name("a"), 1, nil)
		s.replaceGateway()
		s.next(s.gw, "a", "unsent")
		s.next(s.Gateway("owner"), "a", "unsent")
		s.plant(s.Seats()[0], forged)
		s.hearLast(s.Seats()[2])
		s.expect(s.Gateway("owner"), "a", "1")
	})
}

func TestAFormerGuestTakesNoPromiseOfTheOwner(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("k", "1")
		grants := []index.Grant{s.friend(true)}
		granted := index.Record{Entry: index.Entry{Stamp: s.grant(grants...)}, Grants: grants}
		policy, _ := record.Sign(s.gw.Member, s.Bucket, granted, 0, nil)
		signed, _ := record.Decode(policy.Body)
		s.grant()
		time.Sleep(time.Minute)
		s.plant(s.Seats()[0], s.forge(s.Gateway("friend"), name("k"), 1, &signed.Issued[0]))
		s.hearLast(s.Seats()[2])
		s.want(s.swap(s.gw, "1", "2", nothing), nil)
	})
}
