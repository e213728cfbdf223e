package index_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// forgeries are the records that a thief and a seat can put above "a".
var forgeries = map[string]func(s *scene) record.Item{
	"a device that may write": func(s *scene) record.Item { return s.forge(s.gw, name("a"), 1, nil) },
	"a revoked device": func(s *scene) record.Item {
		defer s.replaceGateway()
		return s.forge(s.gw, name("a"), 1, nil)
	},
	"a failed write of an earlier epoch": func(s *scene) record.Item {
		item := s.intercept(s.next(s.gw, "a", "failed"))
		time.Sleep(5 * time.Second) // for the calls that outlive the write
		s.want(s.gw.Fence(s.t.Context(), s.Bucket, s.Latest().Epoch), nil)
		s.Await(time.Minute, "agreement", s.Converged)
		return item
	},
}

func TestNoForgerySpreadsWhileFewSeatsCanJudgeIt(t *testing.T) {
	reboot := func(h *indextest.Host) { h.Start() }
	for when, c := range map[string]struct {
		homes int
		fault func(seats []*indextest.Host)
	}{
		"the third of three is away": {3, func(seats []*indextest.Host) { seats[2].Sleep() }},
		"a bare majority answers":    {4, func(seats []*indextest.Host) { seats[3].Sleep() }},
		"the others have rebooted":   {5, func(seats []*indextest.Host) { each(seats[1:], reboot) }},
	} {
		for whose, forge := range forgeries {
			t.Run(when+", "+whose, func(t *testing.T) {
				play(t, indextest.Options{Homes: c.homes, Hints: true}, func(s scene) {
					seats := s.widen(c.homes)
					forged := forge(&s)
					c.fault(seats)
					s.plant(seats[0], forged)
					for range 3 {
						time.Sleep(time.Minute)
						if got, err := s.get(s.Gateway("owner"), "a"); err == nil && got != "1" {
							s.t.Fatalf("a is %q", got)
						}
					}
					if hosts := s.spreadOf(forged); hosts > 1 {
						s.t.Errorf("%d hosts have the forgery", hosts)
					}
				})
			})
		}
	}
}

// swapBody gives a host another body under the stamp that it holds, which leaves its digest as it is.
func (s scene) swapBody(h *indextest.Host, twin record.Item) {
	s.want(h.Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error {
		tx.Replace(record.Item{Key: twin.Key})
		tx.Replace(twin)
		return nil
	}), nil)
}

// The liar is the only parked replica that is awake in the morning, among hosts that lack the record.
func TestNoCarrierSwapsTheContentsOfAParkedWrite(t *testing.T) {
	for _, writtenAt := range []level.Level{level.Checks, level.Fourth} {
		t.Run(fmt.Sprint("written at level ", writtenAt), func(t *testing.T) {
			play(t, indextest.Options{Homes: 40, Hints: true, Level: writtenAt}, func(s scene) {
				s.put("a", "1")
				s.Roster.SetLevel(level.Fourth)
				time.Sleep(time.Minute)
				twin := s.forge(s.gw, name("a"), 0, nil)
				holders := s.parkEverything()
				liar := holders[0]
				s.swapBody(liar, twin)
				honest := holders[1:4]
				for _, h := range holders[4:] { // as if they had missed it
					s.swapBody(h, record.Item{Key: twin.Key})
				}
				each(s.besides(honest), (*indextest.Host).Wake)
				time.Sleep(2 * time.Minute)
				if hosts := s.spreadOf(twin); hosts > 1 {
					s.t.Fatalf("%d hosts have the forgery", hosts)
				}
				liar.Kill()
				each(honest, (*indextest.Host).Wake)
				time.Sleep(2 * time.Minute)
				s.expect(s.Gateway("owner"), "a", "1")
			})
		})
	}
}

// parkEverything has all laptops go to bed, and returns those that have the records. The first carries the parked epoch.
func (s scene) parkEverything() (holders []*indextest.Host) {
	p := s.Bucket.Partition()
	s.bedtime(s.Seats()[:6]...)
	s.Await(time.Minute, "parking", func() bool {
		return slices.ContainsFunc(s.Hosts, func(h *indextest.Host) bool { return h.Server.Store.Status(p).Config.Parked() })
	})
	time.Sleep(time.Minute)
	each(s.Hosts, (*indextest.Host).Sleep)
	for _, h := range s.Hosts {
		if st := h.Server.Store.Status(p); st.Config.Carries(st.Sum) && st.Config.Has(h.Key) {
			holders = slices.Insert(holders, 0, h)
		} else if st.Sum.Count > 0 {
			holders = append(holders, h)
		}
	}
	return holders
}

// The sleeper misses several epochs, and wakes only once one of the other two is lost.
func TestASleeperTakesTheWritesOfEarlierEpochsFromOneSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		seats := s.widen(3)
		seats[2].Sleep()
		for _, key := range []string{"a", "b"} {
			s.put(key, "2")
			s.want(s.gw.Fence(s.t.Context(), s.Bucket, s.Latest().Epoch), nil)
		}
		s.replaceGateway()
		time.Sleep(2 * wire.Leeway)
		seats[1].Kill()
		seats[2].Wake()
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "2")
		s.expect(s.gw, "b", "2")
	})
}

func TestTheHistoryOfThreeSeatsHasNoForgeryWhileOneIsAway(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		seats := s.widen(3)
		forged := s.forge(s.gw, name("a"), 0, nil)
		s.only(seats[:1]...)
		s.want(seats[0].Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error { tx.Keep(forged); return nil }), nil)
		if got, err := s.summaries(s.seeing("owner", seats[:2]...)); err != nil || !slices.Equal(got, []string{"1"}) {
			s.t.Fatalf("the history is %q, %v", got, err)
		}
	})
}

func TestNoReaderTakesAnotherTimeForATrueWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		seats := s.widen(3)
		var held record.Item
		s.want(seats[0].Server.Store.View(s.Bucket.Partition(), func(tx *store.Tx) error {
			held = tx.Get(record.Key{Bucket: s.Bucket.ID(), Name: name("a")})
			held.Body = slices.Clone(held.Body)
			return nil
		}), nil)
		signed, _ := record.Decode(held.Body)
		s.swapBody(seats[0], s.altered(held, func(r *index.Record) { r.Taken += time.Hour.Milliseconds() }))
		got, err := s.seeing("owner", seats[:2]...).Get(s.t.Context(), s.Bucket, name("a"))
		if err != nil || got.Record.Taken != signed.Record.Taken {
			s.t.Fatalf("its time is %d, %v; want %d", got.Record.Taken, err, signed.Record.Taken)
		}
	})
}

func TestEpochsTurnStrictWhenTheLevelRises(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true, Level: level.Checks}, func(s scene) {
		seats := s.widen(3)
		isStrict := func() bool { return seats[0].Server.Store.Status(s.Bucket.Partition()).Config.Strict }
		seats[2].Sleep()
		s.put("a", "2")
		s.Roster.SetLevel(level.Fourth)
		s.want(s.gw.Fence(s.t.Context(), s.Bucket, s.Latest().Epoch), nil)
		if time.Sleep(time.Minute); isStrict() {
			s.t.Fatal("the epoch is strict, though its sleeper lacks a record that nobody has endorsed")
		}
		seats[2].Wake()
		s.Await(time.Minute, "a strict epoch", isStrict)
		s.expect(s.gw, "a", "2")
	})
}

func TestASeatStoresNoRecordWithoutItsEndorsement(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		seats := s.widen(3)
		refused := make(chan wire.Status, 1)
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			var q wire.Request[wire.PutRequest]
			if call.Method != wire.Put.Method || call.To != seats[0].Key || codec.Unmarshal(call.Body, &q) != nil {
				return false
			}
			signed, _ := record.Decode(q.Body.Body)
			bare, _ := record.Sign(s.gw.Member, s.Bucket, signed.Record, signed.Generation, nil)
			q.Body.Body = bare.Body
			reply, _ := wire.Put.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: call.To}, q)
			refused <- reply.Header.Status
			return false
		})
		s.put("a", "2")
		if status := <-refused; status != wire.Rejected {
			s.t.Error("the status is", status)
		}
	})
}

func TestAnEndorsementStandsForATicketOnlyAsFarAsItCan(t *testing.T) {
	for how, want := range map[string]wire.Status{
		"as it is": wire.OK, "an old one": wire.Stale, "from another device": wire.Rejected, "in a later epoch": wire.Rejected,
	} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 5}, func(s scene) {
				seats, sender := s.widen(5), s.gw
				item := s.intercept(s.next(s.gw, "a", "2"))
				s.drop(nil)
				switch how {
				case "an old one":
					time.Sleep(wire.Leeway + time.Second)
				case "from another device":
					sender = s.Gateway("owner")
				case "in a later epoch":
					s.want(s.gw.Fence(s.t.Context(), s.Bucket, s.Latest().Epoch), nil)
					s.Await(time.Minute, "agreement", s.Converged)
				}
				epoch := s.Latest().Epoch
				q := wire.Request[wire.PutRequest]{Partition: s.Bucket.Partition(), Epoch: epoch}
				q.Body = wire.PutRequest{Bucket: s.Bucket, Body: item.Body, Cert: wire.Cert{Epoch: epoch}}
				reply, err := wire.Put.Call(s.t.Context(), sender.Endpoint, rpc.Call{To: seats[1].Key}, q)
				if err != nil || reply.Header.Status != want {
					s.t.Errorf("the status is %d, not %d: %v", reply.Header.Status, want, err)
				}
			})
		})
	}
}

// The record stands for the first body of a write that was endorsed again in the next epoch.
func TestSeatsAgreeAgainIfOneKeepsABodyThatTheOthersNeverHad(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.widen(5)
		item := s.intercept(s.next(s.gw, "a", "2"))
		s.drop(nil)
		s.want(s.gw.Fence(s.t.Context(), s.Bucket, s.Latest().Epoch), nil)
		s.Await(time.Minute, "the next epoch", s.Converged)
		latest := s.Latest()
		s.plant(s.Seats()[4], record.Keep(item, record.Since{Generation: latest.Generation, Epoch: latest.Epoch}))
		if s.Converged() {
			s.t.Fatal("the seats do not differ")
		}
		s.Await(time.Minute, "agreement", s.Converged)
	})
}
