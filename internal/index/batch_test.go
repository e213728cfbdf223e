package index_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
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

// putBatched writes "new" to the keys from 0 to n-1 at once. It passes each record to meddle before it is sent.
func (s scene) putBatched(n int, meddle func(key int, r *index.Record, generation *uint64)) []error {
	errs := make([]error, n)
	var writes sync.WaitGroup
	for i := range n {
		writes.Go(func() {
			key := name(fmt.Sprint(i))
			reserved, err := s.gw.ReserveInBatch(s.t.Context(), s.Bucket, key)
			if err == nil {
				r := index.Record{Entry: index.Entry{Name: key, Stamp: reserved.Stamp, Summary: []byte("new")}}
				meddle(i, &r, &reserved.Generation)
				_, err = s.gw.Put(s.t.Context(), s.Bucket, r, reserved.Generation)
			}
			errs[i] = err
		})
	}
	writes.Wait()
	return errs
}

func asItIs(int, *index.Record, *uint64) {}

func TestABatchSharesItsRounds(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.put("0", "old")
		var calls atomic.Int32
		s.drop(func(from identity.Key, _ rpc.Call) bool {
			if from == s.gw.Key {
				calls.Add(1)
			}
			return false
		})
		s.within(aWrite+roundTrip, "two batches", func() { s.want(errors.Join(s.putBatched(2*wire.MaxBatch, asItIs)...), nil) })
		if calls.Load() != 2*(5+3+6) { // a courier passes each put on
			s.t.Fatal("the gateway made", calls.Load(), "calls")
		}
		reader := s.Gateway("owner")
		for i := range 2 * wire.MaxBatch {
			s.expect(reader, fmt.Sprint(i), "new")
		}
	})
}

func TestEachWriteOfABatchHasItsOwnOrderAndAnswer(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.abandon(s.Seats()[0], "0", "failed")
		s.drop(nil)
		_, err := s.seeing("owner", s.Seats()[1]).Reserve(s.t.Context(), s.Bucket, name("1")) // so the seats differ
		s.want(err, index.ErrNoQuorum)
		var spoiling sync.Mutex
		fragile := []byte("spoilt in a batch")
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			spoiling.Lock()
			defer spoiling.Unlock()
			if at := bytes.Index(call.Body, fragile); at >= 0 && call.Method != wire.Put.Method {
				call.Body[at]++
			}
			return false
		})
		errs := s.putBatched(6, func(key int, r *index.Record, generation *uint64) {
			switch key {
			case 2:
				s.put("2", "later")
			case 3:
				r.Detail = make([]byte, 2*wire.MaxBatched)
			case 4:
				*generation += 5
			case 5: // endorsed, and then refused
				r.Detail = fragile
			}
		})
		for i, value := range []string{"new", "new", "later", "new", "", "new"} {
			if (errs[i] != nil) != (value == "") {
				s.t.Errorf("write %d got %v", i, errs[i])
			}
			s.expect(s.gw, fmt.Sprint(i), value)
		}
	})
}

func TestABatchFollowsTheSeats(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("0", "old")
		moved := make(chan struct{})
		errs := s.putBatched(8, func(key int, _ *index.Record, _ *uint64) {
			if key == 0 {
				s.nextEpoch()
				close(moved)
			}
			<-moved
		})
		s.want(errors.Join(errs...), nil)
		s.expect(s.gw, "7", "new")
	})
}

func TestABatchsTicketIsGoodOnlyForWhatAMajoritySigned(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("k", "old")
		ctx, seats := s.t.Context(), s.Seats()
		asked := wire.Request[wire.ReserveBatchRequest]{Partition: s.Bucket.Partition()}
		asked.Body = wire.ReserveBatchRequest{Bucket: s.Bucket, Names: []record.NameStamp{{Name: name("k"), Stamp: index.Stamp{Tie: 1}}}}
		var replies []wire.ReserveBatchReply
		for _, h := range seats[:2] {
			reply, err := wire.ReserveBatch.Call(ctx, s.gw.Endpoint, rpc.Call{To: h.Key}, asked)
			s.want(err, nil)
			replies = append(replies, reply.Body)
		}
		stores := func(from *indextest.Gateway, alter func(*wire.PutBatchRequest, *index.Record)) bool {
			claims := slices.Clone(replies[0].Claims)
			q := wire.PutBatchRequest{Bucket: s.Bucket, Epoch: s.Latest().Epoch, Claims: claims}
			q.Pledges = map[uint8]wire.BatchPledge{0: replies[0].Pledge(claims), 1: replies[1].Pledge(claims)}
			r := index.Record{Entry: index.Entry{Name: name("k"), Stamp: claims[0].Stamp}}
			r.Provenance = record.Provenance{Taken: time.Now().UnixMilli(), Parent: claims[0].Seen.Held, By: index.TagOf(from.Key)}
			alter(&q, &r)
			item, _ := record.Sign(from.Member, s.Bucket, r, 1, nil)
			q.Bodies = [][]byte{s.Endorse(from.Member, item).Body}
			request := wire.Request[wire.PutBatchRequest]{Partition: s.Bucket.Partition(), Body: q}
			reply, err := wire.PutBatch.Call(ctx, from.Endpoint, rpc.Call{To: seats[2].Key}, request)
			s.want(err, nil)
			return slices.Contains(reply.Body, true)
		}
		for lie, alter := range map[string]func(*wire.PutBatchRequest, *index.Record){
			"one pledge":       func(q *wire.PutBatchRequest, _ *index.Record) { delete(q.Pledges, 1) },
			"one pledge twice": func(q *wire.PutBatchRequest, _ *index.Record) { q.Pledges[1] = q.Pledges[0] },
			"another name":     func(_ *wire.PutBatchRequest, r *index.Record) { r.Entry.Name = name("other") },
			"another stamp":    func(_ *wire.PutBatchRequest, r *index.Record) { r.Entry.Stamp.Counter++ },
			"no parent":        func(_ *wire.PutBatchRequest, r *index.Record) { r.Parent = index.Stamp{} },
			"an altered claim": func(q *wire.PutBatchRequest, r *index.Record) {
				r.Parent, q.Claims[0].Seen.Held = index.Stamp{}, index.Stamp{}
			},
			"a body too many": func(q *wire.PutBatchRequest, _ *index.Record) { q.Claims = nil },
		} {
			if stores(s.gw, alter) {
				s.t.Fatal("a seat took a batch with", lie)
			}
		}
		honest := func(*wire.PutBatchRequest, *index.Record) {}
		if stores(s.Gateway("owner"), honest) || !stores(s.gw, honest) {
			s.t.Fatal("the certificate must be good for its own device alone")
		}
	})
}

// raiseAll has a gateway add one to each of the counters from 0 to n-1, all at once.
func (s scene) raiseAll(gw *indextest.Gateway, n int, seen func(index.Reservation)) {
	var writes sync.WaitGroup
	for i := range n {
		key := name(fmt.Sprint(i))
		raise := func(reserved index.Reservation) (index.Record, uint64, error) {
			seen(reserved)
			value := string(reserved.Current.Record.Entry.Summary)
			if !reserved.Repeats {
				value += "+"
			}
			entry := index.Entry{Name: key, Stamp: reserved.Stamp, Summary: []byte(value)}
			return index.Record{Entry: entry}, reserved.Generation, nil
		}
		writes.Go(func() {
			if _, err := gw.Update(s.t.Context(), s.Bucket, key, index.Edit{Next: raise}); err != nil {
				s.t.Error(err)
			}
		})
	}
	writes.Wait()
}

func TestManyUpdatesShareTheirRoundsUnasked(t *testing.T) {
	const keys = 100
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		large := strings.Repeat("x", wire.MaxBatched)
		s.put(fmt.Sprint(keys/2), large)
		time.Sleep(time.Hour)
		alone, err := s.gw.Reserve(s.t.Context(), s.Bucket, name("other"))
		s.want(err, nil)
		s.raiseAll(s.gw, keys, func(reserved index.Reservation) {
			if reserved.Uptime == alone.Uptime { // which does not count the hour, as it sets no lock
				s.t.Error("a lock would begin too early")
			}
		})
		if singles := s.gw.Endpoint.Calls(wire.Put.Method); singles > 3*keys/4 {
			s.t.Errorf("%d puts went alone", singles)
		}
		s.readAtOnce(s.Gateway("owner"), keys, func(i int) (string, string) {
			return fmt.Sprint(i), map[int]string{keys / 2: large}[i] + "+"
		})
	})
}

func TestBatchesOfUpdatesThatRaceLoseNoStep(t *testing.T) {
	const keys, rivals = 40, 3
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.Net.SetDelayFunc(jitter)
		var writers sync.WaitGroup
		for range rivals {
			gw := s.Gateway("owner")
			writers.Go(func() { s.raiseAll(gw, keys, func(index.Reservation) {}) })
		}
		writers.Wait()
		s.readAtOnce(s.gw, keys, func(i int) (string, string) { return fmt.Sprint(i), strings.Repeat("+", rivals) })
	})
}
