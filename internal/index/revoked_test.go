package index_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/mesh/identity"
)

// steal revokes the scene's gateway, and returns what its thief signs with the member's key: a new version of "a",
// and a first one of "planted".
func (s *scene) steal() (forged []record.Item) {
	for _, key := range []string{"a", "planted"} {
		r, generation := s.next(s.gw, key, "the thief's")
		item, _ := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
		forged = append(forged, item)
	}
	s.replaceGateway()
	return forged
}

func (s *scene) replaceGateway() {
	s.Revoke(s.gw.Key)
	s.gw = s.Gateway("owner")
}

func (s scene) unrobbed() {
	s.t.Helper()
	time.Sleep(time.Minute)
	s.expect(s.Gateway("owner"), "a", "1")
	s.expect(s.Gateway("owner"), "planted", "")
}

func TestOneHomeOffersNoRecordOfARevokedDevice(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Laptops: 2, Hints: true}, func(s scene) {
		s.put("a", "1")
		forged, ranked := s.steal(), s.ranked()
		for _, h := range ranked {
			if h.Home == ranked[6].Home {
				s.offerFrom(h, false, forged...)
			}
		}
		s.unrobbed()
	})
}

func TestTwoHomesOfferNoRecordOfARevokedDevice(t *testing.T) {
	if knownbug.Open(t, "revoked-with-a-seat", `a is "the thief's"`) {
		return
	}
	play(t, indextest.Options{Homes: 8, Hints: true}, func(s scene) {
		s.put("a", "1")
		forged := s.steal()
		for _, h := range s.ranked()[6:] {
			s.offerFrom(h, false, forged...)
		}
		s.unrobbed()
	})
}

func TestASeatOffersNoRecordOfARevokedDevice(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Hints: true}, func(s scene) {
		s.put("a", "1")
		forged := s.steal()
		s.offerFrom(s.Seats()[0], false, forged...)
		s.unrobbed()
	})
}

func TestAnExpelledOwnerWritesNothingThroughAnOffer(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.put("a", "1")
		r, generation := s.next(s.gw, "b", "1")
		item, _ := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
		s.Expel("owner")
		s.offerFrom(s.ranked()[6], false, item)
		time.Sleep(time.Minute)
		if n := s.Latest().Records; n != 1 {
			s.t.Fatal(n, "records")
		}
	})
}

func TestARescueTakesNoRecordOfARevokedDeviceFromOneHome(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		forged, accomplice := s.steal(), s.ranked()[11]
		s.offerFrom(accomplice, false, forged...)
		for _, h := range s.Seats()[:3] {
			h.Kill()
		}
		s.rescue()
		s.unrobbed()
		s.offerFrom(accomplice, false, forged...)
		s.unrobbed()
	})
}

// Only three seats have the write when they are lost. Its device is then revoked, and the partition rescued.
func TestAWriteFromBeforeARevocationReturnsWithTheSleepers(t *testing.T) {
	for name, back := range map[string]func(s scene, gone []*indextest.Host){
		"two at once": func(_ scene, gone []*indextest.Host) {
			gone[0].Wake()
			gone[1].Wake()
			time.Sleep(2 * time.Minute)
		},
		"two that miss each other": func(s scene, gone []*indextest.Host) {
			gone[0].Wake()
			time.Sleep(2 * time.Minute)
			s.expect(s.gw, "late", "")
			gone[0].Sleep()
			gone[1].Wake()
			time.Sleep(2 * time.Minute)
		},
		"two that restart in between": func(_ scene, gone []*indextest.Host) {
			for _, h := range gone[:2] {
				h.Start()
				h.Wake()
				time.Sleep(2 * time.Minute)
				h.Kill()
			}
			gone[0].Start()
			gone[1].Start()
			time.Sleep(2 * time.Minute)
		},
		"one, which gets its seat back": func(_ scene, gone []*indextest.Host) {
			gone[0].Wake()
			time.Sleep(25 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				gone := s.Seats()[:3]
				s.only(gone...)
				s.put("late", "1")
				for _, h := range gone {
					h.Sleep()
				}
				s.drop(nil)
				s.replaceGateway()
				s.rescue()
				s.expect(s.gw, "late", "")
				back(s, gone)
				s.expect(s.gw, "late", "1")
			})
		})
	}
}

// Every disk is lost but a standby's, which the rescue does not name. Two seats answer, with nothing.
func TestARescueKeepsTheLastCopyOfARevokedDevicesRecords(t *testing.T) {
	play(t, indextest.Options{Homes: 15, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		s.replaceGateway()
		ranked := s.ranked()
		for _, h := range slices.Concat(ranked[:8], ranked[9:]) {
			h.Restore(nil)
		}
		for _, h := range ranked[3:] {
			if h.Server == nil {
				h.Start()
			}
		}
		s.rescue()
		s.expect(s.gw, "a", "1")
	})
}

// The thief has the member's key, and that of the member's donated laptop. Every seat is honest, and the laptop holds none.
func TestARevokedDeviceWritesNothingThroughItsMembersLaptop(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.put("a", "1")
		stolen, laptop := s.gw, s.Gateway("owner")
		s.replaceGateway()
		view := s.Roster.Current()
		devices := slices.Concat(view.Hosts(), view.Gateways())
		for i, d := range devices {
			if d.Key == laptop.Key {
				devices[i].Home = view.Hosts()[0].Home // it is retiring, so it is given no seat
			}
		}
		s.Roster.Set(devices...)
		if d, _ := s.Roster.Current().Device(laptop.Key); !d.IsHost() {
			s.t.Fatal("the laptop is no host")
		}
		thief := index.NewClient(index.Config{Endpoint: laptop.Endpoint, Roster: s.Roster, Member: &stolen.Member})
		if reserved, err := thief.Reserve(s.t.Context(), s.Bucket, name("a")); err == nil {
			entry := index.Entry{Name: name("a"), Stamp: reserved.Stamp, Deleted: true}
			_, _ = thief.Put(s.t.Context(), s.Bucket, index.Record{Entry: entry}, reserved.Generation) // the read below decides
		}
		s.expect(s.gw, "a", "1")
	})
}

// One seat of five shows a deletion that was signed after the revocation, and that no seat has promised for.
func TestOneSeatPassesOnNoRecordOfARevokedDevice(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		held, err := s.gw.Get(s.t.Context(), s.Bucket, name("a"))
		if err != nil {
			s.t.Fatal(err)
		}
		stolen, seats, epoch := s.gw, s.Seats(), s.Latest().Epoch
		s.replaceGateway()
		entry := index.Entry{Name: name("a"), Stamp: index.Stamp{Counter: held.Record.Entry.Stamp.Counter + 1}, Deleted: true}
		item, _ := record.Sign(stolen.Member, s.Bucket, index.Record{Entry: entry}, held.Generation, nil)
		seat := s.Turn(seats[0]).Endpoints[0]
		wire.Get.Handle(seat, func(context.Context, identity.Key, wire.Request[wire.GetRequest]) (wire.Reply[wire.GetReply], error) {
			return wire.Reply[wire.GetReply]{Head: wire.Head{Status: wire.OK, Epoch: epoch}, Body: wire.GetReply{Stamp: item.Stamp, Body: item.Body}}, nil
		})
		wire.Fetch.Handle(seat, func(context.Context, identity.Key, wire.FetchRequest) ([]record.Item, error) {
			return []record.Item{item}, nil
		})
		for range 10 {
			_, _ = s.get(s.Gateway("owner"), "a") // the owner only reads
		}
		s.Net.Remove(seats[0].Key)
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "1")
	})
}

// Only three seats have the guest's write when they are lost, and the sharing ends before they return.
func TestAFormerGuestsWriteReturnsFromTwoHomesAfterARescue(t *testing.T) {
	for _, ended := range []string{"before", "after"} {
		t.Run("the sharing ends "+ended+" the rescue", func(t *testing.T) {
			play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
				s.grant(s.friend(true))
				friend := s.Gateway("friend")
				s.expect(friend, "late", "")
				time.Sleep(time.Minute)
				gone := s.Seats()[:3]
				s.only(gone...)
				guest := s
				guest.gw = friend
				guest.put("late", "1")
				if ended == "before" {
					s.grant()
				}
				each(gone, (*indextest.Host).Sleep)
				s.drop(nil)
				s.rescue()
				if ended == "after" {
					s.grant()
				}
				s.expect(s.Gateway("owner"), "late", "")
				each(gone[:2], (*indextest.Host).Wake)
				time.Sleep(2 * time.Minute)
				s.expect(s.Gateway("owner"), "late", "1")
			})
		})
	}
}

func TestARescueTakesNoRecordOfAFormerGuestFromOneHome(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		policy, _ := record.Sign(s.gw.Member, s.Bucket, index.Record{Entry: index.Entry{Stamp: s.grant(s.friend(true))}, Grants: []index.Grant{s.friend(true)}}, 0, nil)
		signed, _ := record.Decode(policy.Body)
		s.grant()
		time.Sleep(time.Minute)
		forged, accomplice := s.forge(s.Gateway("friend"), name("a"), 1, &signed.Issued[0]), s.ranked()[11]
		each(s.Seats()[:3], (*indextest.Host).Kill)
		s.rescue()
		s.offerFrom(accomplice, false, forged)
		s.unrobbed()
	})
}
