package object_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
)

// label copies the object "k" onto itself with other metadata, as rclone and s3fs do to set a time or a mode. With
// settled it looks for no other write, as on a second attempt.
func label(g *object.Gateway, value string, settled bool, meanwhile func()) func(context.Context) error {
	return func(ctx context.Context) error {
		source, err := g.Stat(ctx, bucket, "k")
		if meanwhile(); err == nil {
			source.Settled = settled
			_, err = g.Copy(ctx, source, bucket, "k", object.Attributes{"label": value})
		}
		return err
	}
}

func labelled(t *testing.T, g *object.Gateway, wanted string) {
	t.Helper()
	if o, err := g.Stat(t.Context(), bucket, "k"); err != nil || o.Attributes["label"] != wanted {
		t.Fatalf("the object has %v, %v; want the label %q", o.Attributes, err, wanted)
	}
}

func putLabelled(t *testing.T, g *object.Gateway, value string) {
	t.Helper()
	_, err := g.Put(t.Context(), bucket, "k", object.Attributes{"label": value}, body(nil))
	want(t, err, nil)
}

func TestAChangeOfMetadataUndoesNoWrite(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		for _, reservesFirst := range []bool{false, true} {
			t.Run(fmt.Sprint("deletes ", deletes, ", reserves first ", reservesFirst), func(t *testing.T) {
				inStreet(t, func(s street, owner *object.Gateway) {
					ctx := s.t.Context()
					putLabelled(s.t, owner, "old")
					want(s.t, label(owner, "old again", false, func() {})(ctx), nil)
					rival, m := s.gateway("owner")
					write := func() { putLabelled(s.t, rival, "new") }
					if deletes {
						write = func() { want(s.t, rival.Delete(ctx, bucket, "k"), nil) }
					}
					if reservesFirst { // and commits only after the whole copy
						m.onPut = func(*index.Record) { want(s.t, label(owner, "copy", false, func() {})(ctx), nil) }
						write()
					} else {
						want(s.t, label(owner, "copy", true, write)(ctx), nil)
					}
					if deletes {
						s.has(owner, bucket, "k", object.ErrNoKey)
						s.lists(owner, bucket)
					} else {
						labelled(s.t, owner, "new")
					}
				})
			})
		}
	}
}

// keep copies the object onto itself with the metadata that it has.
func keep(t *testing.T, g *object.Gateway, meanwhile func()) error {
	source, err := g.Stat(t.Context(), bucket, "k")
	want(t, err, nil)
	meanwhile()
	source.Kept, source.Settled = true, true
	_, err = g.Copy(t.Context(), source, bucket, "k", source.Attributes)
	return err
}

func storedStamp(t *testing.T, g *object.Gateway) (v index.Stamp) {
	o, err := g.Stat(t.Context(), bucket, "k")
	want(t, err, nil)
	v.Counter, v.Tie = o.Version()
	return v
}

// useUpRoom stores the object, and repeats keep for as long as its version has room.
func useUpRoom(t *testing.T, g *object.Gateway) {
	putLabelled(t, g, "first")
	for origin, copies := storedStamp(t, g), 0; copies < 32 || storedStamp(t, g).HasRoomBeside(origin); copies++ {
		want(t, keep(t, g, func() {}), nil)
	}
}

func TestTheLastOfManyCopiesThatKeepTheMetadataUndoesNoChangeOfIt(t *testing.T) {
	_, a, b := pair(t)
	useUpRoom(t, a)
	err := keep(t, a, func() { want(t, label(b, "changed", false, func() {})(t.Context()), nil) })
	labelled(t, a, "changed")
	want(t, err, object.ErrUnavailable)
}

// The tests around this one take the version's word for its room.
func TestTheLastCopyWithRoomStaysBelowTheNextChangeOfMetadata(t *testing.T) {
	const turn = 1 << 32 // the next change lies at least so far above the origin
	origin := index.Stamp{Counter: 1, Tie: 1 << 63}
	last := origin
	for step := uint64(turn / 2); step > 0; step /= 2 {
		if next := (index.Stamp{Counter: last.Counter, Tie: last.Tie + step}); next.HasRoomBeside(origin) {
			last = next
		}
	}
	for range 1000 {
		if copied := last.Beside(); copied.Tie-origin.Tie > turn {
			t.Fatalf("%v has room, but its copy %v can pass a change", last, copied)
		}
	}
}

func TestACopyThatKeepsTheMetadataUndoesNoChangeOfIt(t *testing.T) {
	_, a, b := pair(t)
	putLabelled(t, a, "first")
	origin := storedStamp(t, a)
	for i := range 20 {
		want(t, keep(t, a, func() { want(t, label(b, fmt.Sprint(i), false, func() {})(t.Context()), nil) }), nil)
		labelled(t, a, fmt.Sprint(i))
	}
	for i := range 300 { // more than there is room for
		if before := storedStamp(t, a); i < 32 || before.HasRoomBeside(origin) {
			want(t, keep(t, a, func() {}), nil)
		} else {
			want(t, keep(t, a, func() {}), object.ErrUnavailable)
			if storedStamp(t, a) != before {
				t.Fatal("a refused copy took effect")
			}
		}
	}
	want(t, label(b, "last", false, func() {})(t.Context()), nil)
	labelled(t, a, "last")
}

// The change is made while a seat is silent, as a refused copy must not pass for a failed write.
func TestCopiesThatKeepTheMetadataGetRoomAgain(t *testing.T) {
	for name, renew := range map[string]func(street, *object.Gateway){
		"in a new epoch": func(s street, _ *object.Gateway) { s.newEpoch(1) },
		"after a change": func(s street, g *object.Gateway) {
			s.without(0, func() { want(s.t, label(g, "first", false, func() {})(s.t.Context()), nil) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			inStreet(t, func(s street, owner *object.Gateway) {
				time.Sleep(time.Minute)
				useUpRoom(s.t, owner)
				want(s.t, keep(s.t, owner, func() {}), object.ErrUnavailable)
				renew(s, owner)
				for range 32 {
					want(s.t, keep(s.t, owner, func() {}), nil)
				}
				labelled(s.t, owner, "first")
			})
		})
	}
}

func TestAFailedChangeOfMetadataDoesNotReplaceALaterOne(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		putLabelled(s.t, owner, "first")
		for i := range 8 {
			s.cutOff(i%3, label(owner, "failed", true, func() {}))
			s.without(i%3, func() { want(s.t, label(owner, fmt.Sprint(i), true, func() {})(s.t.Context()), nil) })
			labelled(s.t, owner, fmt.Sprint(i))
		}
		s.Await(time.Minute, "the seats agree", s.Converged)
		s.lists(owner, bucket, "k")
	})
}

func TestAWriteThatFailedOnOneSeatTakesEffectBeforeAChangeOfMetadata(t *testing.T) {
	for _, newEpoch := range []bool{false, true} {
		t.Run(fmt.Sprint("in a new epoch: ", newEpoch), func(t *testing.T) {
			inStreet(t, func(s street, owner *object.Gateway) {
				ctx := s.t.Context()
				putLabelled(s.t, owner, "first")
				s.without(0, func() { // no other write is in doubt, so no seat is waited for
					for range 3 {
						want(s.t, label(owner, "again", false, func() {})(ctx), nil)
					}
				})
				if newEpoch {
					putLabelled(s.t, owner, "second")
					want(s.t, label(owner, "once", false, func() {})(ctx), nil)
					s.newEpoch(1)
				}
				s.cutOff(0, emptyPut(owner, bucket, "k"))
				s.lost.Store(new(func(call rpc.Call) bool { return call.To == s.Hosts[0].Key || call.Method == wire.Survey.Method }))
				want(s.t, label(owner, "later", false, func() {})(ctx), object.ErrUnavailable)
				want(s.t, label(owner, "later", false, func() {
					s.lost.Store(new(func(call rpc.Call) bool { return call.Method == wire.Survey.Method }))
				})(ctx), object.ErrChanged)
				s.without(0, func() { want(s.t, label(owner, "later", true, func() {})(ctx), nil) })
				labelled(s.t, owner, "later")
			})
		})
	}
}

// holdPuts delays the records that are sent from now on.
func (s street) holdPuts(delay time.Duration) {
	s.lost.Store(new(func(call rpc.Call) bool {
		if call.Method == wire.Put.Method {
			time.Sleep(delay)
		}
		return false
	}))
}

// newEpoch restarts a host, and waits until its run is seated.
func (s street) newEpoch(host int) {
	s.Hosts[host].Kill()
	s.Hosts[host].Start()
	time.Sleep(time.Minute)
}

// The record of a PUT is still in the network when its client gives up.
func TestAWriteThatIsHeldUpDoesNotReplaceALaterChangeOfMetadata(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		t.Run(fmt.Sprint("has passed a fence: ", overtaken), func(t *testing.T) {
			inStreet(t, func(s street, owner *object.Gateway) {
				putLabelled(s.t, owner, "first")
				time.Sleep(time.Minute)
				rival, m := s.gateway("owner")
				if !overtaken {
					rival = owner
					s.holdPuts(2 * time.Second)
				}
				m.onPut = func(*index.Record) {
					want(s.t, label(owner, "between", false, func() {})(s.t.Context()), nil)
					s.lost.Store(new(func(call rpc.Call) bool {
						if call.Method == wire.Reserve.Method {
							s.holdPuts(2 * time.Second)
						}
						return false
					}))
				}
				ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
				defer cancel()
				want(s.t, emptyPut(rival, bucket, "k")(ctx), context.DeadlineExceeded)
				s.lost.Store(nil)
				want(s.t, label(owner, "later", false, func() {})(s.t.Context()), nil)
				time.Sleep(time.Minute)
				labelled(s.t, owner, "later")
			})
		})
	}
}

func TestAWriteWhoseClientHasLeftPassesNoFence(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		putLabelled(s.t, owner, "first")
		rival, m := s.gateway("owner")
		var slept time.Duration
		client := &admit.Client{Asked: clock.Wall(func() time.Time { return time.Now().Add(slept) }).Now()}
		m.onPut = func(*index.Record) {
			slept = time.Hour
			want(s.t, label(owner, "later", false, func() {})(s.t.Context()), nil)
		}
		err := emptyPut(rival.As(object.Caller{Client: client}), bucket, "k")(s.t.Context())
		want(s.t, err, admit.ErrSlept)
		time.Sleep(time.Minute)
		labelled(s.t, owner, "later")
	})
}

// afterAFailedPut runs a test in a later epoch than that of a PUT which only two seats of five have. They sleep until wake.
func afterAFailedPut(t *testing.T, test func(s street, owner *object.Gateway, wake func())) {
	inStreetOf(t, indextest.Options{Homes: 5, Generation: 10 * time.Minute}, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		putLabelled(s.t, owner, "first")
		holders := s.Hosts[:2]
		s.lost.Store(new(func(call rpc.Call) bool {
			return call.Method == wire.Survey.Method || call.Method == wire.Put.Method && call.To != holders[0].Key && call.To != holders[1].Key
		}))
		impatient, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		want(s.t, emptyPut(owner, bucket, "k")(impatient), context.DeadlineExceeded)
		for _, h := range holders {
			h.Sleep()
		}
		s.lost.Store(nil)
		time.Sleep(15 * time.Minute) // a generation begins an epoch
		test(s, owner, func() {
			for _, h := range holders {
				h.Wake()
			}
			time.Sleep(10 * time.Minute)
		})
	})
}

func TestAFailedWriteThatReturnsDuringAChangeOfMetadataIsNotSeenAndThenUndone(t *testing.T) {
	afterAFailedPut(t, func(s street, owner *object.Gateway, wake func()) {
		copier, m := s.gateway("owner")
		var seen object.Object
		m.onBelow = func() (err error) {
			wake()
			seen, err = owner.Stat(s.t.Context(), bucket, "k")
			return err
		}
		_ = label(copier, "copy", false, func() {})(s.t.Context()) // the reads decide
		if seen.Key == "" {
			s.t.Fatal("the copy never came to its record")
		} else if seen.Attributes["label"] == "" {
			labelled(s.t, owner, "")
		}
	})
}

// Of three seats, the one that has the failed write is kept while it sleeps. The copy's gateway stalls or dies with its ticket.
func TestAFailedWriteOnASleeperIsNotSeenAndThenUndoneByAChangeOfMetadata(t *testing.T) {
	for _, lands := range []string{"never", "after the read", "during the read"} {
		t.Run("the copy lands "+lands, func(t *testing.T) {
			inStreet(t, func(s street, owner *object.Gateway) {
				putLabelled(s.t, owner, "first")
				time.Sleep(time.Minute)
				s.cutOff(0, emptyPut(owner, bucket, "k"))
				s.Hosts[0].Sleep()
				time.Sleep(time.Minute)
				s.Hosts[1].Crash()
				s.Hosts[1].Resume()
				time.Sleep(time.Minute)

				stall := func(until func()) {
					s.lost.Store(new(func(call rpc.Call) bool {
						if call.Method == wire.Put.Method {
							until()
						}
						return false
					}))
				}
				copier, m := s.gateway("owner")
				stalled, released := make(chan struct{}), make(chan struct{})
				release := sync.OnceFunc(func() { close(released) })
				m.onBelow = func() error { stall(func() { <-released }); close(stalled); return nil }
				ctx, cancel := context.WithCancel(s.t.Context())
				var copying sync.WaitGroup
				defer copying.Wait()
				defer cancel()
				defer release()
				copying.Go(func() { _ = label(copier, "copy", false, func() {})(ctx) }) // the reads decide
				<-stalled
				time.Sleep(time.Second)
				if s.lost.Store(nil); lands == "during the read" { // before the reader's write-back
					stall(func() { release(); time.Sleep(time.Second) })
				}
				s.Hosts[0].Wake()
				time.Sleep(time.Second)
				device := s.Gateway("owner")
				s.Net.Cut(device.Key, s.Hosts[2].Key)
				seen, err := object.New(object.Config{Member: device.Member, Index: device}).Stat(s.t.Context(), bucket, "k")
				want(s.t, err, nil)
				if lands != "never" {
					release()
				}
				if time.Sleep(time.Minute); seen.Attributes["label"] == "" {
					labelled(s.t, owner, "")
				}
			})
		})
	}
}

func TestAFailedWriteOfAnEarlierEpochDoesNotReplaceAChangeOfMetadata(t *testing.T) {
	for _, kept := range []bool{false, true} {
		t.Run(fmt.Sprint("keeps the metadata: ", kept), func(t *testing.T) {
			afterAFailedPut(t, func(s street, owner *object.Gateway, wake func()) {
				ctx := s.t.Context()
				source, err := owner.Stat(ctx, bucket, "k")
				want(s.t, err, nil)
				source.Kept = kept
				_, err = owner.Copy(ctx, source, bucket, "k", object.Attributes{"label": "later"})
				want(s.t, err, nil)
				wake()
				labelled(s.t, owner, "later")
				s.lists(owner, bucket, "k")
			})
		})
	}
}

func TestAWriteThatFollowsTheSeatsIsNotUndoneByAChangeOfMetadata(t *testing.T) {
	for _, copies := range []bool{false, true} {
		t.Run(fmt.Sprint("copies ", copies), func(t *testing.T) {
			inStreet(t, func(s street, owner *object.Gateway) {
				ctx := s.t.Context()
				putLabelled(s.t, owner, "first")
				rival, m := s.gateway("owner")
				m.onPut = func(*index.Record) {
					if s.newEpoch(1); copies {
						want(s.t, label(owner, "copy", false, func() {})(ctx), nil)
					}
					s.newEpoch(2)
				}
				if _, err := rival.Put(ctx, bucket, "k", object.Attributes{"label": "new"}, body(nil)); err == nil {
					labelled(s.t, owner, "new")
				} else if !copies || !errors.Is(err, object.ErrUnavailable) {
					s.t.Fatal(err)
				}
			})
		})
	}
}

// A reader must not see the PUT's object, and then the old one again.
func TestAWriteThatFollowsTheSeatsDoesNotAppearUnderAChangeOfMetadata(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		putLabelled(s.t, owner, "first")
		rival, m := s.gateway("owner")
		var copying sync.WaitGroup
		m.onPut = func(*index.Record) {
			s.newEpoch(1)
			copier, slow := s.gateway("owner")
			slow.onBelow = func() error { time.Sleep(time.Minute); return nil }
			copying.Go(func() { _ = label(copier, "copy", false, func() {})(ctx) }) // the reads decide
			time.Sleep(10 * time.Second)
		}
		_, _ = rival.Put(ctx, bucket, "k", object.Attributes{"label": "new"}, body(nil))
		seen, err := owner.Stat(ctx, bucket, "k")
		want(s.t, err, nil)
		if copying.Wait(); seen.Attributes["label"] == "new" {
			labelled(s.t, owner, "new")
		} else {
			labelled(s.t, owner, "copy")
		}
	})
}

// Seats that have missed a reservation can give two writers one counter.
func TestAFailedWriteWithTheCounterOfAChangeOfMetadataDoesNotReplaceTheNext(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx, device := s.t.Context(), s.Gateway("owner")
		putLabelled(s.t, owner, "first")
		want(s.t, label(owner, "one", false, func() {})(ctx), nil)
		source, err := owner.Stat(ctx, bucket, "k")
		want(s.t, err, nil)
		counter, _ := source.Version()
		member := seal.NewMember(device.Member)
		id := index.Bucket{Owner: member.Key(), Salt: member.Salt(bucket)}
		second := wire.ReserveRequest{Bucket: id, Name: member.Own(id.Salt).Name("ok"), Stamp: index.Stamp{Counter: counter + 1, Tie: 1}}
		for _, h := range s.Hosts {
			_, err := wire.Reserve.Call(ctx, device.Endpoint, rpc.Call{To: h.Key}, wire.Request[wire.ReserveRequest]{Partition: id.Partition(), Body: second})
			want(s.t, err, nil)
		}
		s.without(0, func() { want(s.t, label(owner, "two", false, func() {})(ctx), object.ErrUnavailable) }) // seat 0 may have it
	})
}

func TestAChangeOfMetadataInALaterEpochThanItsReadUndoesNoWrite(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		putLabelled(s.t, owner, "first")
		want(s.t, label(owner, "copy", true, func() {
			putLabelled(s.t, owner, "new")
			s.newEpoch(1)
		})(s.t.Context()), object.ErrChanged)
		labelled(s.t, owner, "new")
	})
}

func TestSeatsTellAWriterTheTimeOfWhatItReplaces(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		first, err := owner.Put(s.t.Context(), bucket, "k", nil, body(nil))
		want(s.t, err, nil)
		slow, _ := s.gateway("owner")
		slow.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		s.put(slow, bucket, "k")
		if o, err := owner.Stat(s.t.Context(), bucket, "k"); err != nil || !o.Earlier.Equal(first.Modified) {
			s.t.Fatalf("the earlier time is %v, %v; want %v", o.Earlier, err, first.Modified)
		}
		s.lists(owner, bucket, "k")
	})
}

func TestACompleteThatStoresNothingLetsMetadataChangeWhileASeatSleeps(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		done, open := startUpload(s.t, owner, "", ""), startUpload(s.t, owner, "")
		open.parts[0].Number++
		s.without(0, func() {
			want(s.t, done.complete(owner, 0), nil)
			want(s.t, done.complete(owner, 0), nil)
			want(s.t, done.complete(owner, 1), object.ErrNoUpload)
			want(s.t, open.complete(owner, 0), object.ErrInvalidPart)
			want(s.t, label(owner, "later", false, func() {})(s.t.Context()), nil)
		})
		labelled(s.t, owner, "later")
	})
}

func TestWritesAndChangesOfMetadataThatRaceAllEnd(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		putLabelled(s.t, owner, "first")
		var copiers sync.WaitGroup
		var done atomic.Bool
		for range 8 {
			g, _ := s.gateway("owner")
			copiers.Go(func() {
				for !done.Load() {
					time.Sleep(rand.N(10 * oneWay))
					err := label(g, "copy", false, func() {})(s.t.Context())
					if errors.Is(err, object.ErrChanged) {
						err = label(g, "copy", true, func() {})(s.t.Context())
					}
					if err != nil && !errors.Is(err, object.ErrNoKey) {
						s.t.Error(err)
					}
				}
			})
		}
		defer copiers.Wait()
		defer done.Store(true)
		for range 10 {
			putLabelled(s.t, owner, "new")
			time.Sleep(rand.N(40 * oneWay))
			want(s.t, owner.Delete(s.t.Context(), bucket, "k"), nil)
			time.Sleep(rand.N(40 * oneWay))
			s.has(owner, bucket, "k", object.ErrNoKey)
		}
	})
}

// A seat runs a reservation again if its reply is lost.
func TestAChangeOfMetadataNeedsNoSleeperAfterARepeatedCallOrAFailedChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := street{lost: new(atomic.Pointer[func(rpc.Call) bool])}
		wrap := func(e rpc.Endpoint) rpc.Endpoint { return repeating{lossy{e, s.lost}} }
		s.village = village{indextest.New(t, indextest.Options{Homes: 3, Partitions: partitions(), Delay: oneWay, Wrap: wrap}), t}
		owner, _ := s.gateway("owner")
		want(t, owner.CreateBucket(t.Context(), bucket), nil)
		putLabelled(t, owner, "first")
		s.without(0, func() { want(t, label(owner, "second", false, func() {})(t.Context()), nil) })
		s.cutOff(1, label(owner, "failed", false, func() {}))
		s.without(1, func() { want(t, label(owner, "third", false, func() {})(t.Context()), nil) })
		labelled(t, owner, "third")
	})
}

type repeating struct{ rpc.Endpoint }

func (r repeating) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if call.Method == wire.Reserve.Method {
		_, _ = r.Endpoint.Call(ctx, call) // its reply is lost
	}
	return r.Endpoint.Call(ctx, call)
}

func TestEarlierChangesOfMetadataLeaveNoDoubtInANewEpoch(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		putLabelled(s.t, owner, "first")
		for _, value := range []string{"one", "two", "three"} {
			s.without(0, func() {
				for range 3 {
					want(s.t, label(owner, value, false, func() {})(s.t.Context()), nil)
				}
			})
			labelled(s.t, owner, value)
			s.newEpoch(1)
		}
	})
}
