package index_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// spreadOf counts the hosts that have a body, as a current record or a kept one.
func (s scene) spreadOf(item record.Item) (hosts int) {
	for _, h := range s.Hosts {
		if h.Server == nil {
			continue
		}
		s.want(h.Server.Store.View(s.Bucket.Partition(), func(tx *store.Tx) error {
			if tx.Has(item.Key, item.Stamp, record.PrintOf(item.Body)) {
				hosts++
			}
			return nil
		}), nil)
	}
	return hosts
}

// summaries lists the summaries in the history of "a".
func (s scene) summaries(gw *indextest.Gateway) (summaries []string, _ error) {
	err := gw.History(s.t.Context(), s.Bucket, index.HistoryQuery{}, func(page []index.Version) error {
		for _, v := range page {
			summaries = append(summaries, string(v.Record.Entry.Summary))
		}
		return nil
	})
	return summaries, err
}

// The device is not revoked, so nothing but the lack of a certificate sets its record apart.
func TestNoSeatSpreadsARecordThatHadNoTicket(t *testing.T) {
	for _, homes := range []int{3, 8, 20} {
		for _, place := range []int{0, 2} {
			for above := range uint64(2) {
				t.Run(fmt.Sprintf("%d homes, seat %d, %d above", homes, place, above), func(t *testing.T) {
					play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
						s.put("a", "1")
						time.Sleep(time.Minute)
						forged := s.forge(s.gw, name("a"), above, nil)
						s.withstands(s.Seats()[place], forged)
						if hosts := s.spreadOf(forged); hosts > 0 && above > 0 {
							s.t.Errorf("%d hosts have the forgery", hosts)
						}
					})
				})
			}
		}
	}
}

func TestNoSeatAddsAForgeryToTheHistory(t *testing.T) {
	for _, homes := range []int{3, 8} {
		t.Run(fmt.Sprint(homes, " homes"), func(t *testing.T) {
			play(t, indextest.Options{Homes: homes}, func(s scene) {
				s.put("a", "1")
				forged := s.forge(s.gw, name("a"), 0, nil)
				s.put("a", "2")
				time.Sleep(time.Minute)
				liar := s.Seats()[1]
				s.only(s.Hosts...) // or the seats would end the epoch, and the forgery with it
				s.want(liar.Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error { tx.Keep(forged); return nil }), nil)
				s.Net.SetDelayFunc(func(from, to identity.Key) time.Duration {
					if from == liar.Key || to == liar.Key {
						return delay / 2
					}
					return delay
				})
				for range 4 {
					if got, err := s.summaries(s.Gateway("owner")); err != nil || !slices.Equal(got, []string{"2", "1"}) {
						s.t.Fatalf("the history is %q, %v", got, err)
					}
				}
				s.drop(nil)
				time.Sleep(time.Minute)
				if hosts := s.spreadOf(forged); hosts > 1 {
					s.t.Errorf("%d hosts have the forgery", hosts)
				}
			})
		})
	}
}

// The write is on three seats of five. Two of those are lost, its writer is revoked, and the third restarts.
func TestAnEndorsementShowsThatALoneRecordIsTrue(t *testing.T) {
	for how, write := range writers {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
				seats := s.widen(5)
				s.writeToFewest(seats, write)
				s.replaceGateway()
				kill(seats[:2]...)
				seats[2].Crash()
				seats[2].Resume()
				s.drop(nil)
				time.Sleep(2 * time.Minute)
				s.expect(s.gw, "a", "2")
				s.put("a", "3")
			})
		})
	}
}

// intercept returns the body with which a record would be put. No seat gets it.
func (s scene) intercept(r index.Record, generation uint64) record.Item {
	sent := make(chan []byte, 1)
	s.drop(func(_ identity.Key, call rpc.Call) bool {
		var q wire.Request[wire.PutRequest]
		if call.Method == wire.Put.Method && codec.Unmarshal(call.Body, &q) == nil {
			select {
			case sent <- q.Body.Body:
			default:
			}
		}
		return call.Method == wire.Put.Method
	})
	defer s.drop(nil)
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	_, _ = s.gw.Put(ctx, s.Bucket, r, generation)
	return record.Item{Key: record.Key{Bucket: s.Bucket.ID(), Name: r.Entry.Name}, Stamp: r.Entry.Stamp, Body: <-sent}
}

// altered signs an endorsed record again with a change, and leaves its endorsement in it.
func (s scene) altered(item record.Item, alter func(*index.Record)) record.Item {
	signed, _ := record.Decode(item.Body)
	alter(&signed.Record)
	item, err := record.Sign(s.gw.Member, s.Bucket, signed.Record, signed.Generation, nil)
	s.want(err, nil)
	item, err = record.Endorsed(nil, s.gw.Member, item, *signed.Endorsement)
	s.want(err, nil)
	return item
}

func TestAnEndorsementIsNoProofOfAnotherRecord(t *testing.T) {
	for how, alter := range map[string]func(*index.Record){
		"true":            func(*index.Record) {},
		"an earlier time": func(r *index.Record) { r.Taken -= time.Hour.Milliseconds() },
		"no parent":       func(r *index.Record) { r.Parent = index.Stamp{} },
		"a later stamp":   func(r *index.Record) { r.Entry.Stamp.Counter++ },
		"other contents":  func(r *index.Record) { r.Detail = []byte("forged") },
	} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 5}, func(s scene) {
				liar := s.widen(5)[0]
				item := s.altered(s.intercept(s.next(s.gw, "a", "2")), alter)
				s.plant(liar, item)
				time.Sleep(time.Minute)
				if hosts := s.spreadOf(item); hosts > 1 != (how == "true") {
					s.t.Errorf("%d hosts have the record", hosts)
				}
			})
		})
	}
}

// The write's device is revoked long before other seats see it. Its one holder is the first seat, and so proposes.
func TestASeatThatCannotProveItsRecordStopsNoChange(t *testing.T) {
	for homes, width := range map[int]int{3: 3, 5: 5, 8: 6, 20: 12} {
		t.Run(fmt.Sprint(width, " seats"), func(t *testing.T) {
			play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
				s.abandon(s.widen(width)[0], "a", "2")
				s.replaceGateway()
				time.Sleep(2 * wire.Leeway)
				s.drop(nil)
				limit := 5 * time.Second
				if width > 5 { // more seats take a round or two more to disown it
					limit += time.Second
				}
				s.within(limit, "the change", func() {
					s.want(s.gw.Fence(s.t.Context(), s.Bucket, s.Latest().Epoch), nil)
					s.put("b", "1")
				})
				s.Await(time.Minute, "agreement", s.Converged)
				s.expect(s.gw, "a", "1")
			})
		})
	}
}

// The thief's write has a true certificate, and its seat keeps it to itself until long after the revocation.
func TestNoSeatUsesARevokedDevicesTicketLate(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.abandon(s.widen(5)[0], "a", "2")
		s.replaceGateway()
		time.Sleep(2 * wire.Leeway)
		s.drop(nil)
		time.Sleep(time.Minute)
		for range 4 {
			s.expect(s.Gateway("owner"), "a", "1")
		}
	})
}

// The reader hears the liar first, one seat with the true record, and one that has missed the write.
func TestNoReaderTakesAnotherWriteUnderATrueStamp(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		seats := s.widen(5)
		s.only(seats[:4]...)
		s.put("a", "2")
		twin, reader := s.forge(s.gw, name("a"), 0, nil), s.Gateway("owner")
		s.expect(reader, "b", "") // so that it knows the epoch
		answerWith(seats[0], wire.Get, func(identity.Key, uint64, wire.GetRequest) wire.GetReply {
			return wire.GetReply{Stamp: twin.Stamp, Body: twin.Body}
		})
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.Method == wire.Get.Method && among(seats[1:4], call.To) {
				time.Sleep(roundTrip * time.Duration(slices.Index(seats, s.Host(call.To))))
			}
			return call.Method == wire.Survey.Method
		})
		s.expect(reader, "a", "2")
	})
}

// Three seats of five answer, and one of those alone has a version.
func TestTheHistoryWaitsWhileABareMajorityCannotJudgeAVersion(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		seats := s.widen(5)
		forged := s.forge(s.gw, name("a"), 0, nil)
		s.only(seats...) // or the seats would end the epoch, and the forgery with it
		s.want(seats[0].Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error { tx.Keep(forged); return nil }), nil)
		_, err := s.summaries(s.seeing("owner", seats[:3]...))
		s.want(err, index.ErrNoQuorum)
	})
}

// The true write has missed the two seats that answer beside its holder.
func TestTheHistoryHasAWriteThatOneOfABareMajorityHolds(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		seats := s.widen(5)
		s.only(seats[:3]...)
		s.put("a", "2")
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Survey.Method })
		if got, err := s.summaries(s.seeing("owner", seats[2:]...)); err != nil || !slices.Equal(got, []string{"2", "1"}) {
			s.t.Fatalf("the history is %q, %v", got, err)
		}
	})
}

// Four disks of five go back, and the write's device has long been revoked.
func TestOldDisksDisownNoWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		seats := s.widen(5)
		synctest.Wait()
		var disks [][]byte
		for _, h := range seats[1:] {
			disks = append(disks, h.Disk())
		}
		s.put("a", "2")
		s.replaceGateway()
		time.Sleep(2 * wire.Leeway)
		kill(seats...)
		for i, h := range seats[1:] {
			h.Restore(disks[i])
		}
		each(seats, (*indextest.Host).Start)
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "2")
	})
}

// The write's device has been revoked, so the other seats no longer take it on its endorsement.
func TestSeatsAgreeThoughOneHasARevokedDevicesFailedWrite(t *testing.T) {
	for _, place := range []int{0, 3} {
		t.Run(fmt.Sprint("seat ", place), func(t *testing.T) {
			play(t, indextest.Options{Homes: 5}, func(s scene) {
				s.abandon(s.widen(5)[place], "a", "2")
				s.replaceGateway()
				time.Sleep(2 * wire.Leeway)
				s.drop(nil)
				s.t.Log(s.Await(45*time.Second, "agreement", s.Converged))
				s.expect(s.gw, "a", "1")
			})
		})
	}
}

// Each of several seats has a failed write of its own, by a device that has since been revoked. So no majority has the same records.
func TestRecordsThatNobodyCanProveStopNoChange(t *testing.T) {
	for title, c := range map[string]struct {
		homes   int
		holders []int
		fault   func(s scene, seats []*indextest.Host)
		limit   time.Duration
	}{
		"two of four":          {4, []int{2, 3}, func(scene, []*indextest.Host) {}, 10 * time.Second},
		"all of four":          {4, []int{0, 1, 2, 3}, func(scene, []*indextest.Host) {}, 2 * time.Minute},
		"three of five":        {5, []int{0, 2, 4}, func(scene, []*indextest.Host) {}, 2 * time.Minute},
		"one of four is lost":  {4, []int{2}, func(_ scene, seats []*indextest.Host) { seats[3].Kill() }, time.Minute},
		"two of five are lost": {5, []int{0, 2}, func(_ scene, seats []*indextest.Host) { kill(seats[3:]...) }, time.Minute},
		"one of four is emptied": {4, []int{2}, func(_ scene, seats []*indextest.Host) {
			seats[3].Restore(nil)
			seats[3].Start()
		}, time.Minute},
	} {
		t.Run(title, func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Hints: true}, func(s scene) {
				seats, epoch := s.widen(c.homes), s.Latest().Epoch
				for _, place := range c.holders {
					s.abandon(seats[place], fmt.Sprint("failed ", place), "1")
					time.Sleep(5 * time.Second) // for the calls that outlive the write
				}
				s.replaceGateway()
				time.Sleep(2 * wire.Leeway)
				c.fault(s, seats)
				seats[1].Crash()
				seats[1].Resume()
				s.drop(nil)
				s.t.Log(s.Await(c.limit, "a new epoch", func() bool { return s.Latest().Epoch > epoch && s.Converged() }))
				s.expect(s.gw, "a", "1")
				s.put("a", "2")
			})
		})
	}
}
