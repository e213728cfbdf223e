package index_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The thief's accomplices put what he signs into the copies of two standbys, which later take seats.
func TestTwoHomesBringInNoRecordOfARevokedDevice(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		var forged []record.Item
		for _, key := range []string{"a", "planted"} {
			r, generation := s.next(s.gw, key, "the thief's")
			item, _ := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
			forged = append(forged, item)
		}
		s.replaceGateway()
		ranked := s.ranked()
		for _, h := range ranked[6:8] {
			s.plant(h, forged[0])
			s.plant(h, forged[1])
		}
		time.Sleep(10 * time.Minute)
		s.unrobbed()
		kill(ranked[:2]...)
		s.replaced(time.Minute, ranked[:2]...)
		s.unrobbed()
	})
}

func (s scene) unrobbed() {
	s.t.Helper()
	time.Sleep(time.Minute)
	s.expect(s.Gateway("owner"), "a", "1")
	s.expect(s.Gateway("owner"), "planted", "")
}

func (s *scene) replaceGateway() {
	s.Revoke(s.gw.Key)
	s.gw = s.Gateway("owner")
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
			return wire.Reply[wire.GetReply]{Header: wire.ReplyHeader{Status: wire.OK, Epoch: epoch}, Body: wire.GetReply{Stamp: item.Stamp, Body: item.Body}}, nil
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

// forgeWhileTwoAreAway has one seat of five show a forgery, which no majority can disown without those two.
func (s *scene) forgeWhileTwoAreAway(leave func(*indextest.Host)) (away []*indextest.Host) {
	s.put("a", "1")
	time.Sleep(time.Minute)
	stolen, seats := s.gw, s.Seats()
	s.replaceGateway()
	forged := s.forge(stolen, name("a"), 1, nil)
	each(seats[3:], leave)
	s.plant(seats[0], forged)
	time.Sleep(time.Minute)
	return seats[3:]
}

func TestOneSeatPassesOnNoRecordOfARevokedDeviceWhileFewAnswer(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		away := s.forgeWhileTwoAreAway((*indextest.Host).Sleep)
		s.refuses(s.gw, "a")
		away[0].Wake()
		time.Sleep(2 * time.Minute)
		s.expect(s.gw, "a", "1")
		s.put("a", "2")
	})
}

func TestOneSeatPassesOnNoRecordOfARevokedDeviceOnceOthersAreLost(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.forgeWhileTwoAreAway(func(h *indextest.Host) { h.Kill(); s.Revoke(h.Key) })
		if got, err := s.get(s.gw, "a"); err == nil && got != "1" {
			s.t.Fatal("the forgery is read")
		}
	})
}

// Of three homes, one has slept through a device's last write. It wakes only once another has gone.
func TestASleeperTakesARevokedDevicesTrueWriteFromOneSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) { s.missLastWrite(s.Hosts[1].Sleep, s.Hosts[1].Wake) })
}

func TestASeatThatWasCutOffTakesARevokedDevicesTrueWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		key := s.Hosts[1].Key
		s.missLastWrite(func() { s.Net.Isolate(key) }, func() { s.Net.Rejoin(key) })
	})
}

func (s scene) missLastWrite(leave, comeBack func()) {
	s.put("a", "1")
	leave()
	time.Sleep(time.Minute)
	s.put("a", "2")
	time.Sleep(time.Minute)
	s.Hosts[2].Sleep()
	s.replaceGateway()
	comeBack()
	time.Sleep(time.Minute)
	s.expect(s.gw, "a", "2")
	s.put("a", "3")
}

// Of three homes, one misses a device's last write while it is awake. Another goes before it has caught up. Below level 4,
// no certificate shows that the write is true.
func TestARevokedDevicesTrueWriteStopsNoBucketForGood(t *testing.T) {
	for title, end := range map[string]func(scene, *indextest.Host){
		"that one wakes":      func(_ scene, h *indextest.Host) { h.Wake() },
		"that one reboots":    func(_ scene, h *indextest.Host) { h.Kill(); h.Start() },
		"that one is revoked": func(s scene, h *indextest.Host) { h.Kill(); s.Dismiss(h) },
	} {
		t.Run(title, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true, Level: level.Checks}, func(s scene) {
				behind, away, stolen := s.Hosts[1], s.Hosts[2], s.gw.Key
				s.put("a", "1")
				s.drop(func(from identity.Key, call rpc.Call) bool {
					return call.Method == wire.Survey.Method || from == stolen && call.To == behind.Key
				})
				s.put("a", "2")
				away.Sleep()
				s.Net.Remove(stolen)
				s.replaceGateway()
				s.drop(nil)
				time.Sleep(10 * time.Minute)
				s.refuses(s.gw, "a")
				if _, err := s.get(s.gw, "a"); !strings.Contains(fmt.Sprint(err), "wait for the 1 that") {
					s.t.Error("the refusal does not mention the laptop that is waited for:", err)
				}
				if awaited := behind.Server.Halts().Awaited; !slices.Contains(awaited, away.Key) {
					s.t.Error("the report does not name the laptop that is waited for")
				}
				end(s, away)
				took := s.Await(2*time.Minute, "an answer", func() bool { _, err := s.get(s.gw, "a"); return err == nil })
				s.t.Log("it answers after", took)
				s.expect(s.gw, "a", "2")
				s.put("a", "3")
			})
		})
	}
}
