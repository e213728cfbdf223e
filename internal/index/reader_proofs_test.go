package index_test

// What a guest's proof of old disks must survive, and what must not pass for one.

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// reads is expect for a gateway that keeps its marks.
func (s scene) reads(gw *indextest.Gateway, key, want string) {
	s.t.Helper()
	if got, err := s.getKnowing(gw, key); err != nil || got != want {
		s.t.Fatalf("%s is %q, %v; want %q", key, got, err, want)
	}
}

// readsNewer has a reading guest see later values of some keys, and the writer go. It returns what puts the disks back.
func (s scene) readsNewer(value string, keys ...string) (guest *indextest.Gateway, restore func()) {
	for _, key := range keys {
		s.put(key, "old")
	}
	s.grant(s.friend(false))
	time.Sleep(time.Minute)
	restore, guest = s.imageAll(), s.Gateway("friend")
	for _, key := range keys {
		s.put(key, value)
		s.reads(guest, key, value)
	}
	s.Net.Remove(s.gw.Key)
	return guest, restore
}

func (s scene) listsObjectionOf(guest *indextest.Gateway) bool {
	return s.Hosts[0].Server.Store.Status(s.Bucket.Partition()).Config.Objections.Lists(guest.Key)
}

func TestOldDisksUndoNoDeleteThatAReadingGuestHasSeen(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		_, restore := s.readsNewer("", "a")
		restore()
		s.neverServes("a")
	})
}

func TestAReadersProofCountsThoughItComesAfterItsObjection(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		guest, restore := s.readsNewer("new", "a")
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Grants.Method })
		restore()
		s.Await(5*time.Minute, "the objection", func() bool { return s.listsObjectionOf(guest) })
		time.Sleep(time.Minute)
		s.drop(nil)
		time.Sleep(2 * time.Minute)
		s.refuses(s.Gateway("owner"), "a")
	})
}

func TestAReaderProvesALossByAnyRecordThatItStillHas(t *testing.T) {
	for _, kept := range []string{"a", "b"} {
		t.Run(kept, func(t *testing.T) {
			play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
				guest, restore := s.readsNewer("new", "a", "b")
				time.Sleep(time.Minute) // until every seat has it
				item := s.recordOf(kept)
				wire.Grants.Handle(guest.Endpoint, func(_ context.Context, _ identity.Key, q wire.MarksRequest) ([]record.Item, error) {
					if q.After != item.Key { // later reads have pushed it out
						return nil, nil
					}
					return []record.Item{item}, nil
				})
				restore()
				s.neverServes(kept)
			})
		})
	}
}

func TestAReaderWithNoProofEndsNoFurtherEpoch(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		guest, restore := s.readsNewer("new", "a")
		var asked atomic.Int32
		wire.Grants.Handle(guest.Endpoint, func(context.Context, identity.Key, wire.MarksRequest) ([]record.Item, error) {
			asked.Add(1)
			return nil, nil
		})
		restore()
		s.Await(5*time.Minute, "the objection", func() bool { return s.listsObjectionOf(guest) })
		time.Sleep(5 * time.Minute)
		epoch, before := s.Latest().Epoch, asked.Load()
		if time.Sleep(10 * time.Minute); s.Latest().Epoch != epoch || asked.Load() != before {
			s.t.Errorf("%d more epochs, and %d more calls", s.Latest().Epoch-epoch, asked.Load()-before)
		}
	})
}

// The guest still has its mark of a, as it has read far fewer names than it can mark.
func TestOldDisksUndoNoWriteThatAGuestHasReadBeforeManyLargeRecords(t *testing.T) {
	long(t)
	if knownbug.Open(t, "old-disks-ignore-a-reader", `a is "old"`) {
		return
	}
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		const size = 128 << 10
		var large []string
		for i := range 16<<20/size + 1 {
			large = append(large, fmt.Sprint("large ", i))
			r, generation := s.next(s.gw, large[i], "1")
			r.Detail = make([]byte, size)
			_, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation)
			s.want(err, nil)
		}
		guest, restore := s.readsNewer("new", "a")
		for _, key := range large {
			s.reads(guest, key, "1")
		}
		restore()
		s.neverServes("a")
	})
}

// Whoever has managed a group, or has one of a member's revoked devices, has the owner's key.
func TestAPolicyThatNoSeatHasEndorsedStopsNoBucket(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		stamp := s.grant()
		stamp.Counter++
		policy := index.Record{Entry: index.Entry{Name: index.PolicyName, Stamp: stamp}, Grants: []index.Grant{s.friend(true)}}
		forged, err := record.Sign(s.gw.Member, s.Bucket, policy, s.Latest().Generation, nil)
		s.want(err, nil)
		s.show(s.Gateway("friend"), forged)
		s.put("a", "1")
	})
}
