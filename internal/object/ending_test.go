package object_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// begun is an upload to the key "k". A Complete names one of its parts.
type begun struct {
	t     *testing.T
	id    string
	parts []object.Part
}

func startUpload(t *testing.T, g *object.Gateway, contents ...string) begun {
	t.Helper()
	id, err := g.CreateUpload(t.Context(), bucket, "k", object.Attributes{"label": "upload"})
	want(t, err, nil)
	u := begun{t: t, id: id}
	for i, content := range contents {
		part, err := g.PutPart(t.Context(), bucket, "k", id, i+1, body([]byte(content)))
		want(t, err, nil)
		u.parts = append(u.parts, part)
	}
	return u
}

func (u begun) complete(g *object.Gateway, part int) error {
	_, err := g.CompleteUpload(u.t.Context(), bucket, "k", u.id, u.parts[part:part+1], nil)
	return err
}

func (u begun) abort(g *object.Gateway) error { return g.AbortUpload(u.t.Context(), bucket, "k", u.id) }

func (u begun) listed(g *object.Gateway) error {
	_, _, err := g.Parts(u.t.Context(), bucket, "k", u.id, 0, 10)
	return err
}

// interrupted runs a test once for each call to the index that a request makes, with a gateway that comes to do at that
// call. If do fails, so does every call from then on.
func interrupted(t *testing.T, test func(t *testing.T, hosts *objecttest.Hosts, other *object.Gateway, at func(do func() error) *object.Gateway)) {
	for step, reached := 0, true; reached && !t.Failed(); step++ {
		reached = false
		synctest.Test(t, func(t *testing.T) {
			hosts, member := objecttest.NewHosts(), identity.Generate()
			other := hosts.Gateway(member)
			want(t, other.CreateBucket(t.Context(), bucket), nil)
			t.Log("step", step)
			test(t, hosts, other, func(do func() error) *object.Gateway {
				var failure error
				turn := make(chan struct{}, 1) // a mutex would stop the virtual clock
				g, calls := hosts.Gateway(member), 0
				want(t, g.StatBucket(t.Context(), bucket), nil)
				g.Index = hooked{g.Index, func(*index.Record, bool) error {
					turn <- struct{}{}
					defer func() { <-turn }()
					if calls++; calls == step+1 {
						reached, failure = true, do()
					}
					return failure
				}}
				return g
			})
			time.Sleep(2 * time.Minute) // for work in the background
		})
	}
}

func TestAnUploadEndsOnce(t *testing.T) {
	for _, stall := range []time.Duration{time.Second, time.Minute} {
		t.Run(stall.String(), func(t *testing.T) { endsOnce(t, stall) })
	}
}

// endsOnce stalls the first request at each step while the second runs.
func endsOnce(t *testing.T, stall time.Duration) {
	const aborts = 2
	for first := range 3 {
		for second := range 3 {
			t.Run(fmt.Sprint(first, " and ", second), func(t *testing.T) {
				interrupted(t, func(t *testing.T, hosts *objecttest.Hosts, other *object.Gateway, at func(func() error) *object.Gateway) {
					contents := []string{"one", "two", aborts: "old"}
					want(t, put(t, other, bucket, "k", []byte("old")), nil)
					u := startUpload(t, other, contents[:2]...)
					end := func(g *object.Gateway, how int) error {
						if how == aborts {
							return u.abort(g)
						}
						return u.complete(g, how)
					}
					var secondErr error
					var racing sync.WaitGroup
					rival := sync.OnceFunc(func() { racing.Go(func() { secondErr = end(other, second) }) })
					firstErr := end(at(func() error { rival(); time.Sleep(stall); return nil }), first)
					rival()
					if racing.Wait(); stall > time.Second && errors.Is(secondErr, object.ErrUnavailable) { // it could not wait so long
						secondErr = end(other, second)
					}
					winner := first
					switch {
					case first == second && first != aborts:
						want(t, errors.Join(firstErr, secondErr), nil)
					case first == second && firstErr == nil:
					case firstErr == nil:
						want(t, secondErr, object.ErrNoUpload)
					default:
						want(t, firstErr, object.ErrNoUpload)
						want(t, secondErr, nil)
						winner = second
					}
					holds(t, other, bucket, "k", []byte(contents[winner]))
					if want(t, u.listed(other), object.ErrNoUpload); winner != aborts {
						want(t, u.complete(other, winner), nil)
					}
					if time.Sleep(2 * stall); namedUploads(hosts) != 1 {
						t.Fatalf("records keep %d uploads alive", namedUploads(hosts))
					}
				})
			})
		}
	}
}

func TestACompleteThatIsCutOffAndRepeatedStoresItsObjectOnce(t *testing.T) {
	for _, between := range []string{"nothing", "a deletion", "a PUT", "other requests"} {
		t.Run(between, func(t *testing.T) {
			interrupted(t, func(t *testing.T, _ *objecttest.Hosts, other *object.Gateway, at func(func() error) *object.Gateway) {
				want(t, put(t, other, bucket, "k", []byte("old")), nil)
				u := startUpload(t, other, "one", "two")
				if u.complete(at(func() error { return index.ErrNoQuorum }), 0); u.listed(other) != nil {
					holds(t, other, bucket, "k", []byte("one"))
					return
				}
				before, err := get(t, other, bucket, "k")
				want(t, err, nil)
				switch between {
				case "a deletion":
					want(t, other.Delete(t.Context(), bucket, "k"), nil)
				case "a PUT":
					want(t, put(t, other, bucket, "k", []byte("between")), nil)
				case "other requests":
					if _, err := other.PutPart(t.Context(), bucket, "k", u.id, 3, body(nil)); err != nil { // its ending stands
						want(t, u.complete(other, 1), object.ErrUnavailable)
					}
				}
				want(t, u.complete(other, 0), nil)
				switch stored := string(before) == "one"; {
				case stored && between == "a deletion":
					_, err := get(t, other, bucket, "k")
					want(t, err, object.ErrNoKey)
				case stored && between == "a PUT":
					holds(t, other, bucket, "k", []byte("between"))
				default:
					holds(t, other, bucket, "k", []byte("one"))
					labelled(t, other, "upload")
				}
				want(t, u.listed(other), object.ErrNoUpload)
			})
		})
	}
}

func TestAnUploadWhoseCompleteWasCutOffEndsWithoutReplacingALaterWrite(t *testing.T) {
	for _, later := range []string{"PUT", "change of metadata"} {
		for _, end := range []string{"Abort", "sweep"} {
			t.Run(later+" and "+end, func(t *testing.T) {
				interrupted(t, func(t *testing.T, _ *objecttest.Hosts, other *object.Gateway, at func(func() error) *object.Gateway) {
					putLabelled(t, other, "old")
					u := startUpload(t, other, "one")
					if _ = u.complete(at(func() error { return index.ErrNoQuorum }), 0); later == "PUT" {
						putLabelled(t, other, "later")
					} else {
						want(t, label(other, "later", func() {})(t.Context()), nil)
					}
					if end == "Abort" {
						_ = u.abort(other)
					} else {
						other.UploadExpiry = time.Hour
						go other.Run(t.Context())
						time.Sleep(2 * time.Hour)
					}
					want(t, u.listed(other), object.ErrNoUpload)
					labelled(t, other, "later")
				})
			})
		}
	}
}

func TestAnUploadWhoseObjectHasNoRoomCanStillBeEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts, a, b := pair(t)
		u := startUpload(t, a, "one")
		b.Index = hooked{b.Index, func(r *index.Record, _ bool) error {
			if r != nil && !r.Entry.Deleted {
				return index.ErrQuota
			}
			return nil
		}}
		want(t, u.complete(b, 0), object.ErrNoSpace)
		want(t, u.listed(a), nil)
		want(t, u.abort(b), object.ErrUnavailable) // it cannot tell that the Complete has stopped
		want(t, u.abort(b), object.ErrNoUpload)
		if synctest.Wait(); namedUploads(hosts) != 0 {
			t.Fatal("its part is kept")
		}
	})
}

// Gateways race on real seats, which lose a tenth of all calls.
func TestOfGatewaysThatRaceOnLossySeatsOneEndsTheUpload(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		var rivals []*object.Gateway
		for range 3 {
			g, _ := s.gateway("owner")
			rivals = append(rivals, g)
		}
		for range 15 {
			putLabelled(s.t, owner, "old")
			u := startUpload(s.t, owner, "", "")
			s.lost.Store(new(func(rpc.Call) bool { return rand.IntN(10) == 0 }))
			var won, aborted atomic.Int32
			var racing sync.WaitGroup
			for i, g := range rivals {
				racing.Go(func() {
					time.Sleep(rand.N(4 * oneWay))
					if i < 2 && u.complete(g, i) == nil {
						won.Add(1)
					} else if time.Sleep(oneWay); i == 2 && u.abort(g) == nil {
						aborted.Add(1)
					}
				})
			}
			racing.Wait()
			s.lost.Store(nil)
			if won.Load()+aborted.Load() > 1 {
				s.t.Fatalf("%d Completes and %d Aborts succeeded", won.Load(), aborted.Load())
			} else if won.Load() == 1 {
				labelled(s.t, owner, "upload")
			} else if aborted.Load() == 1 {
				labelled(s.t, owner, "old")
			}
			s.lists(owner, bucket, "k")
			time.Sleep(time.Minute)
		}
	})
}

func TestAnUploadEndsWithItsBucketAndNotBefore(t *testing.T) {
	interrupted(t, func(t *testing.T, hosts *objecttest.Hosts, other *object.Gateway, at func(func() error) *object.Gateway) {
		ctx, u := t.Context(), startUpload(t, other, "one", "two")
		deleted := at(func() error { _ = put(t, other, bucket, "late", nil); return nil }).DeleteBucket(ctx, bucket)
		if errors.Is(deleted, object.ErrNotEmpty) {
			want(t, u.complete(other, 1), nil)
			holds(t, other, bucket, "k", []byte("two"))
			return
		}
		want(t, deleted, nil)
		if synctest.Wait(); namedUploads(hosts) != 0 {
			t.Fatalf("records keep %d uploads alive", namedUploads(hosts))
		}
		want(t, other.CreateBucket(ctx, bucket), nil)
		want(t, u.complete(other, 1), object.ErrNoUpload)
		if uploads, err := other.Uploads(ctx, bucket, ""); err != nil || len(uploads) > 0 {
			t.Fatalf("the next life has the uploads %v, %v", uploads, err)
		}
	})
}

func TestNoCompleteSucceedsInTheBucketsNextLife(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		remake := func(object.Upload, []object.Part) (object.Attributes, error) {
			return nil, errors.Join(owner.Delete(ctx, bucket, "k"), owner.DeleteBucket(ctx, bucket), owner.CreateBucket(ctx, bucket))
		}
		finished, open := startUpload(s.t, owner, ""), startUpload(s.t, owner, "")
		want(s.t, finished.complete(owner, 0), nil)
		_, err := owner.CompleteUpload(ctx, bucket, "k", open.id, open.parts, remake)
		want(s.t, err, object.ErrNoUpload)
		want(s.t, finished.complete(owner, 0), object.ErrNoUpload)
		s.lists(owner, bucket)
	})
}

func TestARequestThatMayHaveTakenEffectIsNotCalledDeniedAtAnyStep(t *testing.T) {
	for name, request := range map[string]func(g *object.Gateway, u begun) error{
		"Complete":     func(g *object.Gateway, u begun) error { return u.complete(g, 0) },
		"Abort":        func(g *object.Gateway, u begun) error { return u.abort(g) },
		"CreateBucket": func(g *object.Gateway, u begun) error { return g.CreateBucket(u.t.Context(), "other") },
		"DeleteBucket": func(g *object.Gateway, u begun) error { return g.DeleteBucket(u.t.Context(), bucket) },
	} {
		t.Run(name, func(t *testing.T) {
			interrupted(t, func(t *testing.T, _ *objecttest.Hosts, other *object.Gateway, at func(func() error) *object.Gateway) {
				u := startUpload(t, other, "one")
				if err := request(at(func() error { return index.ErrDenied }), u); errors.Is(err, object.ErrDenied) {
					want(t, other.StatBucket(t.Context(), "other"), object.ErrNoBucket)
					_, err := other.PutPart(t.Context(), bucket, "k", u.id, 2, body(nil))
					want(t, err, nil)
				}
			})
		})
	}
}
