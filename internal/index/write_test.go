package index_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// cert collects the promises of whichever hosts give one.
func (s scene) cert(gw *indextest.Gateway, bucket index.Bucket, entry index.Entry) wire.Cert {
	t := wire.Cert{Pledges: map[uint8]wire.Pledge{}}
	for _, h := range s.Hosts {
		for _, st := range h.Server.Seats() {
			if st.Partition != bucket.Partition() {
				continue
			}
			request := wire.ReserveRequest{Bucket: bucket, Name: entry.Name, Stamp: entry.Stamp}
			reply, err := wire.Reserve.Call(s.t.Context(), gw.Endpoint, rpc.Call{To: h.Key}, wire.Request[wire.ReserveRequest]{Partition: st.Partition, Body: request})
			if err == nil && reply.Header.Status == wire.OK {
				t.Epoch = reply.Header.Epoch
				t.Pledges[uint8(slices.Index(st.Seats, h.Key))] = wire.Pledge{Seen: reply.Body.Seen, Signature: reply.Body.Signature}
			}
		}
	}
	return t
}

// Each failed deletion reaches one seat. The next write's first round misses that seat, or a new epoch has begun.
func TestAFailedWriteNeverReplacesALaterOne(t *testing.T) {
	for name, between := range map[string]func(s scene, holder *indextest.Host){
		"in one epoch": func(s scene, _ *indextest.Host) { s.confine(s.gw, s.Seats()[1:]...) },
		"after a restart of the others": func(s scene, holder *indextest.Host) {
			others := s.Seats()[1:]
			holder.Sleep()
			for _, h := range others {
				h.Start()
			}
			s.judgeGone(holder)
			s.replaced(time.Minute, holder)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
				const keys = 8      // ties between versions are random
				s.put("other", "1") // the seats of an empty partition move at leisure
				holder := s.Seats()[0]
				for i := range 2 * keys {
					s.abandon(holder, fmt.Sprint(i/2), "")
				}
				s.drop(func(_ identity.Key, call rpc.Call) bool {
					return call.Method == wire.Survey.Method && call.To == holder.Key
				})
				between(s, holder)
				for i := range keys {
					s.put(fmt.Sprint(i), "new")
				}
				s.drop(nil)
				holder.Wake()
				time.Sleep(2 * time.Minute)
				for i := range keys {
					s.expect(s.Gateway("owner"), fmt.Sprint(i), "new")
				}
			})
		})
	}
}

func TestAFailedDeletionDoesNotComeBackWithItsSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true, Generation: 4 * time.Hour}, func(s scene) {
		s.put("k", "old")
		holder := s.Seats()[4]
		s.abandon(holder, "k", "")
		holder.Sleep()
		s.drop(nil)
		s.replaced(time.Minute, holder)
		holder.Wake()
		s.Await(10*time.Minute, "its return", func() bool { return among(s.Seats(), holder.Key) })
		time.Sleep(time.Minute)
		s.expect(s.gw, "k", "old")
	})
}

func TestAWriteKeepsItsVersionWhenTheSeatsMove(t *testing.T) {
	play(t, indextest.Options{Homes: 6, Hints: true}, func(s scene) {
		slow, generation := s.next(s.gw, "k", "slow")
		sleeper := s.Seats()[0]
		sleeper.Sleep()
		s.replaced(time.Minute, sleeper)
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, slow, generation); err != nil {
			s.t.Fatal(err)
		}
		if got, err := s.gw.Get(s.t.Context(), s.Bucket, name("k")); err != nil || got.Record.Entry.Stamp != slow.Entry.Stamp {
			s.t.Fatalf("%+v, %v", got, err)
		}
	})
}

func TestAPolicyIsRefusedOnceAnotherIsReserved(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		first, _ := s.gw.Reserve(s.t.Context(), s.Bucket, index.PolicyName)
		if _, err := s.Gateway("owner").Reserve(s.t.Context(), s.Bucket, index.PolicyName); err != nil {
			s.t.Fatal(err)
		}
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, index.Record{Entry: index.Entry{Stamp: first.Stamp}}, 1); !errors.Is(err, index.ErrOutranked) {
			s.t.Fatal(err)
		}
	})
}

// A seat that has slept through a revocation promises alone, and so cannot be made to store anything.
func TestOneSeatsPromiseIsNoTicket(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		stale, thief := s.Seats()[0], s.seeing("owner", s.Seats()[0])
		r, generation := s.next(s.gw, "k", "the thief's")
		s.drop(nil)
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		promise, err := wire.Reserve.Call(ctx, thief.Endpoint, rpc.Call{To: stale.Key}, wire.Request[wire.ReserveRequest]{
			Partition: s.Bucket.Partition(), Body: wire.ReserveRequest{Bucket: s.Bucket, Name: r.Entry.Name, Stamp: r.Entry.Stamp},
		})
		own := wire.Pledge{Seen: promise.Body.Seen, Signature: promise.Body.Signature}
		cert := wire.Cert{Epoch: promise.Header.Epoch, Pledges: map[uint8]wire.Pledge{0: own, 1: own, 2: own}}
		r = cert.Attest(r, time.Now()) // so that nothing else is wrong with the write
		r.By = index.TagOf(thief.Key)
		item, _ := record.Sign(thief.Member, s.Bucket, r, generation, nil)
		reply, _ := wire.Put.Call(ctx, thief.Endpoint, rpc.Call{To: stale.Key}, wire.Request[wire.PutRequest]{
			Partition: s.Bucket.Partition(),
			Body:      wire.PutRequest{Bucket: s.Bucket, Body: item.Body, Cert: cert},
		})
		if err != nil || promise.Header.Status != wire.OK || reply.Header.Status != wire.Denied {
			s.t.Fatalf("the promise has status %d, the write %d; %v", promise.Header.Status, reply.Header.Status, err)
		}
	})
}

// Every seat has slept through the revocation of a device, and hears of it just after waking.
func TestSeatsThatHaveJustWokenPromiseNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.Roster.SetCaughtUp(false)
		stolen := s.Gateway("owner")
		time.AfterFunc(2*time.Second, func() {
			s.Revoke(stolen.Key)
			s.Roster.SetCaughtUp(true)
		})
		_, err := stolen.Reserve(s.t.Context(), s.Bucket, name("k"))
		s.denied("a reservation", err)
	})
}
