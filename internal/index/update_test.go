package index_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

var errUnmet = errors.New("the key has another value")

// update replaces the value of "k" by what edit makes of it.
func (s scene) update(ctx context.Context, gw *indextest.Gateway, edit func(string) (string, error)) error {
	next := func(reserved index.Reservation) (r index.Record, _ uint64, err error) {
		value := string(reserved.Current.Record.Entry.Summary)
		if !reserved.Repeats {
			value, err = edit(value)
		}
		r.Entry = index.Entry{Name: name("k"), Stamp: reserved.Stamp, Summary: []byte(value)}
		r.Fleeting = s.fleeting
		return r, reserved.Generation, err
	}
	_, err := gw.Update(ctx, s.Bucket, name("k"), index.Edit{Next: next})
	return err
}

// swap runs meanwhile once, after it has first found the old value and before it sends the new one.
func (s scene) swap(gw *indextest.Gateway, old, value string, meanwhile func()) error {
	return s.update(s.t.Context(), gw, func(current string) (string, error) {
		if current != old {
			return "", errUnmet
		}
		meanwhile()
		meanwhile = nothing
		return value, nil
	})
}

func nothing() {}

func (s scene) want(err, wanted error) {
	s.t.Helper()
	if !errors.Is(err, wanted) {
		s.t.Fatalf("got %v, want %v", err, wanted)
	}
}

// nextEpoch has the seats end their epoch.
func (s scene) nextEpoch() {
	_, err := s.Gateway("owner").Cut(s.t.Context(), s.Bucket)
	s.want(err, nil)
}

func TestConditionsCostNoRound(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.put("k", "0")
		s.within(aWrite, "a swap", func() { s.want(s.swap(s.gw, "0", "1", nothing), nil) })
		s.within(roundTrip, "a read after a swap", func() { s.expect(s.gw, "k", "1") })
		s.within(aWrite, "a plain write after a swap", func() { s.put("k", "2") })
		s.within(2*roundTrip, "a refusal", func() { s.want(s.swap(s.gw, "1", "3", nothing), errUnmet) })
		s.within(roundTrip, "a read after a refusal", func() { s.expect(s.gw, "k", "2") })
		s.within(aWrite, "a plain write after a refusal", func() { s.put("k", "4") })

		slow, generation := s.next(s.gw, "k", "5")
		s.want(s.swap(s.gw, "1", "6", nothing), errUnmet)
		s.within(aWrite-roundTrip, "the put of a write that a refusal has overtaken", func() {
			_, err := s.gw.Put(s.t.Context(), s.Bucket, slow, generation)
			s.want(err, nil)
		})
	})
}

// A plain write has reserved its stamp before the swap, and its record comes later.
func TestNoPlainWriteComesBetweenASwapAndItsParent(t *testing.T) {
	swapThen := func(s scene, steps ...func()) {
		s.want(s.swap(s.gw, "old", "swapped", nothing), nil)
		for _, step := range steps {
			step()
		}
	}
	for when, script := range map[string]func(s scene, arrive func()){
		"before the swap's record": func(s scene, arrive func()) { s.want(s.swap(s.gw, "old", "swapped", arrive), nil) },
		"after it":                 func(s scene, arrive func()) { swapThen(s, arrive) },
		"in the next epoch":        func(s scene, arrive func()) { swapThen(s, s.nextEpoch, arrive) },
		"once that is replaced":    func(s scene, arrive func()) { swapThen(s, func() { s.put("k", "new") }, arrive) },
		"once a fleeting one is": func(s scene, arrive func()) {
			s.fleeting = true
			swapThen(s, func() { s.put("k", "new") }, arrive)
		},
	} {
		t.Run(when, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				s.put("k", "old")
				slow, generation := s.next(s.gw, "k", "slow")
				var barred *index.Barred
				script(s, func() {
					if _, err := s.gw.Put(s.t.Context(), s.Bucket, slow, generation); !errors.As(err, &barred) {
						s.t.Fatalf("the plain write got %v", err)
					}
				})
				again := func(reserved index.Reservation) (index.Record, uint64, error) {
					slow.Entry.Stamp = reserved.Stamp
					return slow, generation, nil
				}
				_, err := s.gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{Resumes: barred, Next: again})
				s.want(err, nil)
				s.expect(s.gw, "k", "slow")
			})
		})
	}
}

// The swap's gateway does not reach the one seat that has the failed write, and stalls before its record.
func TestAFailedWriteIsNotSeenAndThenSwappedOver(t *testing.T) {
	for how, wait := range map[string]time.Duration{"by a reader": 0, "by catching up": time.Minute} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				s.put("k", "old")
				seats := s.Seats()
				s.abandon(seats[0], "k", "failed")
				var seen string
				err := s.swap(s.seeing("owner", seats[1:]...), "old", "swapped", func() {
					s.drop(nil)
					time.Sleep(wait)
					var err error
					seen, err = s.get(s.seeing("owner", seats[:2]...), "k")
					s.want(err, nil)
				})
				s.want(err, map[string]error{"failed": errUnmet, "old": nil}[seen])
			})
		})
	}
}

func TestASwapIsComparedAgainInTheNextEpoch(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("k", "old")
		s.want(s.swap(s.gw, "old", "swapped", func() {
			s.nextEpoch()
			s.want(s.swap(s.Gateway("owner"), "old", "rival", nothing), nil)
		}), errUnmet)

		slow, generation := s.next(s.gw, "k", "slow")
		s.want(s.swap(s.gw, "rival", "swapped", func() {
			s.nextEpoch() // which ends the barrier
			_, err := s.gw.Put(s.t.Context(), s.Bucket, slow, generation)
			s.want(err, nil)
		}), errUnmet)
		s.expect(s.gw, "k", "slow")
	})
}

func TestARefusalRestsOnARecordThatAMajorityHas(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("k", "old")
		seats := s.Seats()
		s.abandon(seats[0], "k", "failed")
		s.only(seats...)
		s.want(s.swap(s.seeing("owner", seats[:2]...), "old", "swapped", nothing), errUnmet)
		s.expect(s.seeing("owner", seats[1:]...), "k", "failed")
	})
}

// holdPuts keeps a gateway's records from all seats but these, until release. No seat catches up.
func (s scene) holdPuts(gw *indextest.Gateway, but ...*indextest.Host) (release func()) {
	var released atomic.Bool
	s.lost.Store(new(func(from identity.Key, call rpc.Call) bool {
		held := from == gw.Key && call.Method == wire.Put.Method && !among(but, call.To)
		return held && !released.Load() || call.Method == wire.Survey.Method
	}))
	return func() { released.Store(true) }
}

// The record reaches one seat. A reader writes it back, and others replace it, before its own gateway hears anything.
func TestASwapThatTookEffectIsNotRefused(t *testing.T) {
	for by, plain := range map[string]bool{"swaps": false, "a plain write": true} {
		t.Run(by, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				s.put("k", "old")
				seats, answer := s.Seats(), make(chan error, 1)
				slow, rival := s.seeing("owner", seats...), s.seeing("owner", seats[:2]...)
				s.expect(slow, "k", "old")
				release := s.holdPuts(slow, seats[0])
				go func() { answer <- s.swap(slow, "old", "0", nothing) }()
				time.Sleep(time.Second)
				s.expect(rival, "k", "0")
				for i := range 3 {
					s.want(s.swap(s.gw, fmt.Sprint(i), fmt.Sprint(i+1), nothing), nil)
				}
				if plain {
					s.put("k", "3")
				}
				release()
				s.want(<-answer, nil)
				s.expect(s.gw, "k", "3")
			})
		})
	}
}

func TestAnEditThatIsRepeatedUnderItsIDTakesEffectOnce(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		edit := index.Edit{ID: 7, Next: func(reserved index.Reservation) (index.Record, uint64, error) {
			return index.Record{Entry: index.Entry{Name: name("k"), Stamp: reserved.Stamp, Summary: []byte("1")}}, 1, nil
		}}
		first, err := s.gw.Update(s.t.Context(), s.Bucket, name("k"), edit)
		s.want(err, nil)
		s.want(s.swap(s.gw, "1", "2", nothing), nil)
		if again, err := s.Gateway("owner").Update(s.t.Context(), s.Bucket, name("k"), edit); err != nil || again.Stamp != first.Stamp || !again.Repeated {
			s.t.Fatal(again, err)
		}
		s.expect(s.gw, "k", "2")
	})
}

// A swap reaches one seat, and a rival's barrier stops it at the others. The rival is refused, and lifts that barrier.
func TestTheBarOfARecordThatWasSentStays(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("k", "old")
		seats, swapper := s.Seats(), s.Gateway("owner")
		rival := s.seeing("owner", seats[1:]...)
		s.expect(rival, "k", "old")
		slow, generation := s.next(s.gw, "k", "slow")
		var refused sync.WaitGroup
		s.want(s.swap(swapper, "old", "swapped", func() {
			s.drop(func(from identity.Key, call rpc.Call) bool {
				return call.Method == wire.Survey.Method || from == swapper.Key && call.Method == wire.Reserve.Method
			})
			refused.Go(func() {
				_ = s.update(s.t.Context(), rival, func(string) (string, error) { time.Sleep(3 * time.Second); return "", errUnmet })
			})
			time.Sleep(2500 * time.Millisecond) // the rival gets its turn after two seconds
		}), index.ErrNoQuorum)
		refused.Wait()
		_, err := s.gw.Put(s.t.Context(), s.Bucket, slow, generation)
		s.want(err, index.ErrOutranked)
	})
}

// A slow reader has found a swap on one seat. The next epoch begins with a plain write in its place.
func TestAReaderReturnsNoSwapThatItsEpochDropped(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("k", "old")
		seats := s.Seats()
		slow, generation := s.next(s.gw, "k", "slow")
		s.want(s.swap(s.gw, "old", "swapped", func() { s.only(seats[0]) }), index.ErrNoQuorum)
		found, err := wire.Get.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: seats[0].Key}, wire.Request[wire.GetRequest]{
			Partition: s.Bucket.Partition(), Lead: true, Body: wire.GetRequest{Bucket: s.Bucket, Name: name("k")},
		})
		s.want(err, nil)
		seats[0].Sleep()
		s.drop(nil)
		s.nextEpoch()
		_, err = s.gw.Put(s.t.Context(), s.Bucket, slow, generation)
		s.want(err, nil)
		s.put("k", "new")
		reply, err := wire.Put.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: seats[1].Key}, wire.Request[wire.PutRequest]{
			Partition: s.Bucket.Partition(), Body: wire.PutRequest{Bucket: s.Bucket, Body: found.Body.Body, Holder: &seats[0].Key},
		})
		if err != nil || !reply.Body.Outranked {
			s.t.Fatalf("the write-back got %+v, %v", reply.Body, err)
		}
	})
}

func TestWritersThatRaceEachRaiseACounterOnce(t *testing.T) {
	for _, c := range []struct{ gateways, each int }{{8, 1}, {1, 32}, {8, 4}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			play(t, indextest.Options{Homes: 5}, func(s scene) {
				s.Net.SetDelayFunc(jitter)
				raise := func(value string) (string, error) {
					count, _ := strconv.Atoi(value)
					return strconv.Itoa(count + 1), nil
				}
				var writers sync.WaitGroup
				began := time.Now()
				for range c.gateways {
					for gw := range slices.Values(slices.Repeat([]*indextest.Gateway{s.Gateway("owner")}, c.each)) {
						writers.Go(func() {
							if err := s.update(s.t.Context(), gw, raise); err != nil {
								s.t.Error(err)
							}
						})
					}
				}
				writers.Wait()
				each := time.Since(began) / time.Duration(c.gateways*c.each)
				s.t.Log("round trips for each write:", float64(each)/float64(roundTrip))
				s.expect(s.gw, "k", fmt.Sprint(c.gateways*c.each))
			})
		})
	}
}

func jitter(_, _ identity.Key) time.Duration { return delay/2 + rand.N(delay) }

func TestARetryFindsItsFirstAttemptInTheHistory(t *testing.T) {
	for between, c := range map[string]struct {
		swaps  int
		id     index.WriteID
		wanted error
	}{
		"more swaps than a trail holds": {20, 7, nil},
		"only a plain write":            {0, 7, index.ErrInDoubt},
		"it had none":                   {20, 8, errUnmet},
	} {
		t.Run(between, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				create := func(reserved index.Reservation) (r index.Record, generation uint64, err error) {
					if !reserved.Current.Record.Entry.Stamp.IsZero() {
						err = errUnmet
					}
					r.Entry = index.Entry{Name: name("k"), Stamp: reserved.Stamp, Summary: []byte("1")}
					return r, reserved.Generation, err
				}
				_, err := s.gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{ID: 7, Next: create})
				s.want(err, nil)
				for range c.swaps {
					s.want(s.swap(s.gw, "1", "1", nothing), nil)
				}
				s.put("k", "2")
				_, err = s.gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{ID: c.id, Retried: true, Next: create})
				s.want(err, c.wanted)
				s.expect(s.gw, "k", "2")
			})
		})
	}
}

// A condition can hold a second time, as If-None-Match does once the object has been deleted.
func TestARetryWhoseConditionHoldsAgainWritesNothing(t *testing.T) {
	for between, c := range map[string]struct {
		swaps  int
		plain  bool
		id     index.WriteID
		wanted error
		value  string
	}{
		"a swap and a plain write":      {1, true, 7, nil, "later"},
		"more swaps than a trail holds": {20, false, 7, nil, "later"},
		"only a plain write":            {0, true, 7, index.ErrInDoubt, "later"},
		"it had no first attempt":       {1, true, 8, nil, "retried"},
	} {
		t.Run(between, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				write := func(reserved index.Reservation) (r index.Record, generation uint64, err error) {
					r.Entry = index.Entry{Name: name("k"), Stamp: reserved.Stamp, Summary: []byte("retried")}
					return r, reserved.Generation, nil
				}
				_, err := s.gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{ID: 7, Next: write})
				s.want(err, nil)
				for range c.swaps {
					s.want(s.update(s.t.Context(), s.gw, func(string) (string, error) { return "later", nil }), nil)
				}
				if c.plain {
					s.put("k", "later")
				}
				_, err = s.gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{ID: c.id, Retried: true, Next: write})
				s.want(err, c.wanted)
				s.expect(s.gw, "k", c.value)
			})
		})
	}
}
