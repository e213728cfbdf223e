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
)

// label copies the object "k" onto itself with other metadata, as rclone and s3fs do to set a time or a mode.
func label(g *object.Gateway, value string, meanwhile func()) func(context.Context) error {
	return func(ctx context.Context) error {
		source, err := g.Stat(ctx, bucket, "k")
		if meanwhile(); err == nil {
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
					want(s.t, label(owner, "old again", func() {})(ctx), nil)
					rival, m := s.gateway("owner")
					write := func() { putLabelled(s.t, rival, "new") }
					if deletes {
						write = func() { want(s.t, rival.Delete(ctx, bucket, "k"), nil) }
					}
					if reservesFirst { // and commits only after the whole copy
						m.onPut = func(*index.Record) { want(s.t, label(owner, "copy", func() {})(ctx), nil) }
						write()
					} else {
						want(s.t, label(owner, "copy", write)(ctx), object.ErrChanged)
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

func TestACopyThatKeepsTheMetadataUndoesNoChangeOfIt(t *testing.T) {
	_, a, b := pair(t)
	putLabelled(t, a, "first")
	for range 300 {
		want(t, label(a, "first", func() {})(t.Context()), nil)
	}
	change := func() { want(t, label(b, "changed", func() {})(t.Context()), nil) }
	want(t, label(a, "first", change)(t.Context()), object.ErrChanged)
	labelled(t, a, "changed")
}

func TestAFailedChangeOfMetadataDoesNotReplaceALaterOne(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		putLabelled(s.t, owner, "first")
		for i := range 8 {
			s.cutOff(i%3, label(owner, "failed", func() {}))
			s.without(i%3, func() { want(s.t, label(owner, fmt.Sprint(i), func() {})(s.t.Context()), nil) })
			labelled(s.t, owner, fmt.Sprint(i))
		}
		s.Await(time.Minute, "the seats agree", s.Converged)
		s.lists(owner, bucket, "k")
	})
}

func TestAWriteThatFailedOnOneSeatDoesNotReplaceALaterChangeOfMetadata(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		putLabelled(s.t, owner, "first")
		s.cutOff(0, emptyPut(owner, bucket, "k"))
		s.without(0, func() { want(s.t, label(owner, "later", func() {})(ctx), nil) })
		s.without(1, func() { labelled(s.t, owner, "later") })

		// If the copy meets the write, that takes effect first.
		want(s.t, label(owner, "last", func() {
			s.cutOff(0, emptyPut(owner, bucket, "k"))
			s.lost.Store(new(func(call rpc.Call) bool { return call.To == s.Hosts[1].Key }))
		})(ctx), object.ErrChanged)
		s.without(0, func() { labelled(s.t, owner, "") })
	})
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
		t.Run(fmt.Sprint("has met a bar: ", overtaken), func(t *testing.T) {
			inStreet(t, func(s street, owner *object.Gateway) {
				putLabelled(s.t, owner, "first")
				time.Sleep(time.Minute)
				rival, m := s.gateway("owner")
				if !overtaken {
					rival = owner
					s.holdPuts(2 * time.Second)
				}
				m.onPut = func(*index.Record) {
					want(s.t, label(owner, "between", func() {})(s.t.Context()), nil)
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
				want(s.t, label(owner, "later", func() {})(s.t.Context()), nil)
				time.Sleep(time.Minute)
				labelled(s.t, owner, "later")
			})
		})
	}
}

func TestAWriteWhoseClientHasLeftPassesNoBar(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		putLabelled(s.t, owner, "first")
		rival, m := s.gateway("owner")
		var slept time.Duration
		client := &admit.Client{Asked: clock.Wall(func() time.Time { return time.Now().Add(slept) }).Now()}
		m.onPut = func(*index.Record) {
			slept = time.Hour
			want(s.t, label(owner, "later", func() {})(s.t.Context()), nil)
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
		m.onPut = func(*index.Record) {
			wake()
			seen, _ = owner.Stat(s.t.Context(), bucket, "k") // an error leaves its key empty
		}
		_ = label(copier, "copy", func() {})(s.t.Context()) // the reads decide
		if seen.Key == "" {
			s.t.Fatal("the copy never came to its record")
		} else if seen.Attributes["label"] == "" {
			labelled(s.t, owner, "")
		}
	})
}

// Of three seats, the one that has the failed write is kept while it sleeps. The copy's gateway stalls or dies with its certificate.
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
				m.onPut = func(*index.Record) { m.onPut = nil; stall(func() { <-released }); close(stalled) }
				ctx, cancel := context.WithCancel(s.t.Context())
				var copying sync.WaitGroup
				defer copying.Wait()
				defer cancel()
				defer release()
				copying.Go(func() { _ = label(copier, "copy", func() {})(ctx) }) // the reads decide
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
	afterAFailedPut(t, func(s street, owner *object.Gateway, wake func()) {
		want(s.t, label(owner, "later", func() {})(s.t.Context()), nil)
		wake()
		labelled(s.t, owner, "later")
		s.lists(owner, bucket, "k")
	})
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
						want(s.t, label(owner, "copy", func() {})(ctx), nil)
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
			slow.onPut = func(*index.Record) { time.Sleep(time.Minute) }
			copying.Go(func() { _ = label(copier, "copy", func() {})(ctx) }) // the reads decide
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

func TestAChangeOfMetadataInALaterEpochThanItsReadUndoesNoWrite(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		putLabelled(s.t, owner, "first")
		want(s.t, label(owner, "copy", func() {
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
		if o, err := owner.Stat(s.t.Context(), bucket, "k"); err != nil || o.Earlier.Before(o.Modified) || o.Modified.Before(first.Modified) {
			s.t.Fatalf("the earlier time is %v, and the date %v, %v; want both after %v", o.Earlier, o.Modified, err, first.Modified)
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
			want(s.t, label(owner, "later", func() {})(s.t.Context()), nil)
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
					err := label(g, "copy", func() {})(s.t.Context())
					for attempt := 1; attempt < 16 && errors.Is(err, object.ErrChanged); attempt++ { // as package s3 does
						err = label(g, "copy", func() {})(s.t.Context())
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
		s.without(0, func() { want(t, label(owner, "second", func() {})(t.Context()), nil) })
		s.cutOff(1, label(owner, "failed", func() {}))
		s.without(1, func() {
			err := label(owner, "third", func() {})(t.Context())
			if errors.Is(err, object.ErrChanged) { // the seat can still send, so the failed change may take effect just now
				labelled(t, owner, "failed")
				err = label(owner, "third", func() {})(t.Context()) // as package s3 does
			}
			want(t, err, nil)
		})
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
					want(s.t, label(owner, value, func() {})(s.t.Context()), nil)
				}
			})
			labelled(s.t, owner, value)
			s.newEpoch(1)
		}
	})
}
