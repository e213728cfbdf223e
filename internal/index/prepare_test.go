package index_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// prepare reserves a stamp for a key, prepares its record, and waits as for a block.
func (s scene) prepare(key, value string) (r index.Record, generation uint64) {
	reserved, err := s.gw.Reserve(s.t.Context(), s.Bucket, name(key))
	s.want(err, nil)
	r = index.Record{Entry: index.Entry{Name: name(key), Stamp: reserved.Stamp, Summary: []byte(value)}}
	s.gw.Prepare(s.t.Context(), s.Bucket, r, reserved.Generation)
	time.Sleep(2 * roundTrip)
	return r, reserved.Generation
}

func (s scene) countCalls(method rpc.Method) *atomic.Int32 {
	calls := new(atomic.Int32)
	s.drop(func(_ identity.Key, call rpc.Call) bool {
		if call.Method == method {
			calls.Add(1)
		}
		return false
	})
	return calls
}

func TestAPreparedRecordTakesEffectOnlyWithItsPut(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.widen(5)
		s.put("k", "old")
		r, generation := s.prepare("k", "new")
		s.expect(s.gw, "k", "old")
		s.expect(s.Gateway("owner"), "k", "old")

		other := r
		other.Entry.Summary = []byte("other")
		if result, err := s.gw.Put(s.t.Context(), s.Bucket, other, generation); err == nil || result.Outcome != index.Refused {
			s.t.Fatal("another record was sent under its stamp:", err)
		}
		endorsements := s.countCalls(wire.Endorse.Method)
		_, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation)
		if s.want(err, nil); endorsements.Load() > 0 {
			s.t.Error("the put had it endorsed again")
		}
		s.expect(s.Gateway("owner"), "k", "new")
	})
}

func TestAPreparedRecordFollowsTheSeats(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.widen(5)
		r, generation := s.prepare("k", "new")
		s.want(s.gw.Fence(s.t.Context(), s.Bucket, s.Latest().Epoch), nil)
		_, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation)
		s.want(err, nil)
		s.expect(s.Gateway("owner"), "k", "new")
	})
}

func TestABatchIsEndorsedAheadAsFarAsItIsPrepared(t *testing.T) {
	for every, rounds := range map[int]int32{1: 1, 2: 2} {
		t.Run(fmt.Sprint("one in ", every), func(t *testing.T) {
			play(t, indextest.Options{Homes: 5}, func(s scene) {
				s.widen(5)
				endorsements, calls := s.countCalls(wire.EndorseBatch.Method), 3*rounds
				errs := s.putBatched(10, func(key int, r *index.Record, generation *uint64) {
					if key%every == 0 {
						s.gw.Prepare(s.t.Context(), s.Bucket, *r, *generation)
					}
					time.Sleep(2 * roundTrip)
					if endorsements.Load() == 0 {
						s.t.Error("nothing was endorsed ahead")
					}
				})
				if s.want(errors.Join(errs...), nil); endorsements.Load() != calls {
					s.t.Errorf("%d calls asked for endorsements, not %d", endorsements.Load(), calls)
				}
				for key := range 10 {
					s.expect(s.Gateway("owner"), fmt.Sprint(key), "new")
				}
			})
		})
	}
}

func TestABatchWithoutATicketNeedsItsEndorsements(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		seats := s.widen(3)
		item := s.intercept(s.next(s.gw, "a", "2"))
		s.drop(nil)
		signed, _ := record.Decode(item.Body)
		bare, _ := record.Sign(s.gw.Member, s.Bucket, signed.Record, signed.Generation, nil)
		stores := func(from *indextest.Gateway, body []byte) bool {
			q := wire.Request[wire.PutBatchRequest]{Partition: s.Bucket.Partition()}
			q.Body = wire.PutBatchRequest{Bucket: s.Bucket, Epoch: s.Latest().Epoch, Bodies: [][]byte{body}}
			reply, err := wire.PutBatch.Call(s.t.Context(), from.Endpoint, rpc.Call{To: seats[1].Key}, q)
			s.want(err, nil)
			return slices.Contains(reply.Body, true)
		}
		if stores(s.gw, bare.Body) || stores(s.Gateway("owner"), item.Body) || !stores(s.gw, item.Body) {
			s.t.Error("a seat must take just the endorsed record, from its own device")
		}
	})
}
