package object_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	buckets "keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

const oneWay = 30 * time.Millisecond

// street is a village whose calls take time, and can be lost.
type street struct {
	village
	lost *atomic.Pointer[func(rpc.Call) bool]
}

type lossy struct {
	rpc.Endpoint
	lost *atomic.Pointer[func(rpc.Call) bool]
}

func (l lossy) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if lost := l.lost.Load(); lost != nil && (*lost)(call) {
		return nil, rpc.ErrBusy
	}
	return l.Endpoint.Call(ctx, call)
}

// partitions lists those of the catalogs and buckets that the tests use. To found all takes seconds.
func partitions() (used []uint16) {
	for _, name := range []string{"owner", "friend", "newcomer"} {
		member := seal.NewMember(new(indextest.Cooperative).Member(name))
		for _, bucket := range []string{"", bucket, "other"} {
			used = append(used, index.Bucket{Owner: member.Key(), Salt: member.Salt(bucket)}.Partition())
		}
	}
	return used
}

func inStreet(t *testing.T, test func(s street, owner *object.Gateway)) {
	inStreetOf(t, indextest.Options{Homes: 3}, test)
}

func inStreetOf(t *testing.T, options indextest.Options, test func(s street, owner *object.Gateway)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := street{lost: new(atomic.Pointer[func(rpc.Call) bool])}
		wrap := func(e rpc.Endpoint) rpc.Endpoint { return lossy{e, s.lost} }
		options.Partitions, options.Delay, options.Wrap = partitions(), oneWay, wrap
		s.village = village{indextest.New(t, options), t}
		owner, _ := s.gateway("owner")
		want(t, owner.CreateBucket(t.Context(), bucket), nil)
		test(s, owner)
	})
}

// cutOff runs a request whose record reaches one seat, and no other for now.
func (s street) cutOff(seat int, request func(context.Context) error) {
	s.t.Helper()
	s.reachOnly(seat)
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	if request(ctx) == nil {
		s.t.Fatal("one seat acknowledged a write")
	}
	s.lost.Store(nil)
}

func (s street) reachOnly(seat int) {
	s.lost.Store(new(func(call rpc.Call) bool {
		return call.Method == wire.Survey.Method || call.Method == wire.Put.Method && call.To != s.Hosts[seat].Key
	}))
}

// without runs do while a seat is out of reach, and then lets it spread what it has.
func (s street) without(seat int, do func()) {
	s.lost.Store(new(func(call rpc.Call) bool { return call.To == s.Hosts[seat].Key || call.Method == wire.Survey.Method }))
	do()
	s.lost.Store(nil)
	time.Sleep(time.Minute)
}

func emptyPut(g *object.Gateway, bucket, key string) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := g.Put(ctx, bucket, key, nil, body(nil))
		return err
	}
}

func (s street) has(g *object.Gateway, bucket, key string, wanted error) {
	s.t.Helper()
	_, err := g.Stat(s.t.Context(), bucket, key)
	want(s.t, err, wanted)
}

func TestAFailedPutDoesNotOutliveALaterDelete(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		s.cutOff(0, emptyPut(owner, bucket, "k"))
		s.without(0, func() { want(s.t, owner.Delete(s.t.Context(), bucket, "k"), nil) })
		s.has(owner, bucket, "k", object.ErrNoKey)
	})
}

func TestAFailedPutDoesNotAppearInTheBucketsNextLife(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		want(s.t, owner.Configure(ctx, bucket, "cors", "x"), nil)
		s.cutOff(0, emptyPut(owner, bucket, "k"))
		s.without(0, func() { want(s.t, owner.DeleteBucket(ctx, bucket), nil) })
		s.has(owner, bucket, "k", object.ErrNoBucket)
		want(s.t, owner.CreateBucket(ctx, bucket), nil)
		s.has(owner, bucket, "k", object.ErrNoKey)
		s.lists(owner, bucket)
		if value, err := owner.Setting(ctx, bucket, "cors"); value != "" || err != nil {
			s.t.Fatalf("the setting is %q, %v", value, err)
		}
		s.put(owner, bucket, "k")
		s.lists(owner, bucket, "k")
	})
}

// The deleting device stops on either side of its verdict, for a moment or for long, while a guest writes.
func TestAPausedDeletionLosesNoWrite(t *testing.T) {
	for _, c := range []struct {
		pause         time.Duration
		decided, kept bool
	}{{time.Second, false, false}, {time.Minute, false, true}, {time.Minute, true, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			inStreet(t, func(s street, owner *object.Gateway) {
				guest, _, shared := s.guest(owner)
				deleter, d := s.gateway("owner")
				written := make(chan error, 1)
				d.onDecide = func(done bool) {
					if done == c.decided {
						d.onDecide = func(bool) {}
						go func() { written <- put(s.t, guest, shared, "k", nil) }()
						time.Sleep(c.pause)
					}
				}
				deleted := deleter.DeleteBucket(s.t.Context(), bucket)
				if c.kept {
					want(s.t, deleted, object.ErrNotEmpty)
					want(s.t, <-written, nil)
					s.lists(guest, shared, "k")
					return
				}
				if want(s.t, deleted, nil); <-written == nil {
					s.t.Fatal("a write to the deleted bucket was acknowledged")
				}
				s.has(owner, bucket, "k", object.ErrNoBucket)
			})
		})
	}
}

// The deleting device dies with its verdict on one seat. A guest keeps the bucket, and that seat then spreads the verdict.
func TestADeletionThatWasCutOffDoesNotReturn(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		guest, _, shared := s.guest(owner)
		reader, _ := s.gateway("newcomer")
		offer, err := owner.Share(s.t.Context(), bucket, index.Everyone, false)
		want(s.t, err, nil)
		_, err = reader.Accept(s.t.Context(), offer)
		want(s.t, err, nil)
		deleter, d := s.gateway("owner")
		ctx, die := context.WithCancel(s.t.Context())
		defer die()
		d.onDecide = func(bool) {
			s.reachOnly(0)
			time.AfterFunc(time.Second, die)
		}
		if deleter.DeleteBucket(ctx, bucket) == nil {
			s.t.Fatal("one seat deleted the bucket")
		}
		s.without(0, func() { s.put(guest, shared, "k") })
		s.lists(reader, shared, "k")
		s.lists(owner, bucket, "k")
		if buckets, err := owner.Buckets(s.t.Context()); len(buckets) != 1 {
			s.t.Fatalf("the buckets are %v, %v", buckets, err)
		}
	})
}

func TestAWriteThatSleepsThroughADeletionIsRefused(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		writer, w := s.gateway("owner")
		w.onPut = func(*index.Record) {
			want(s.t, owner.DeleteBucket(s.t.Context(), bucket), nil)
			want(s.t, owner.CreateBucket(s.t.Context(), bucket), nil)
		}
		want(s.t, put(s.t, writer, bucket, "k", nil), object.ErrNoBucket)
		s.has(owner, bucket, "k", object.ErrNoKey)
		s.lists(owner, bucket)
	})
}

func TestOneOfSeveralDevicesMakesABucket(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		results := make(chan error)
		for range 3 {
			g, _ := s.gateway("owner")
			go func() { results <- g.CreateBucket(s.t.Context(), "other") }()
		}
		got := errors.Join(<-results, <-results, <-results)
		if buckets, _ := owner.Buckets(s.t.Context()); len(buckets) != 2 || fmt.Sprint(got) != fmt.Sprint(errors.Join(object.ErrBucketExists, object.ErrBucketExists)) {
			s.t.Fatalf("%v, and the buckets are %v", got, buckets)
		}
	})
}

func TestABucketSharedWithEveryone(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		s.put(owner, bucket, "a")
		offer, err := owner.Share(ctx, bucket, index.Everyone, false)
		want(s.t, err, nil)
		newcomer, _ := s.gateway("newcomer")
		_, err = newcomer.Accept(ctx, buckets.Offer{Bucket: offer.Bucket, Name: offer.Name})
		want(s.t, err, object.ErrDenied)
		shared, err := newcomer.Accept(ctx, offer)
		want(s.t, err, nil)
		s.lists(newcomer, shared, "a")
		want(s.t, put(s.t, newcomer, shared, "b", nil), object.ErrDenied)

		_, err = owner.Share(ctx, bucket, index.Everyone, true)
		want(s.t, err, nil)
		other, _ := s.gateway("newcomer")
		s.has(other, shared, "a", nil)
		for _, g := range []struct {
			*object.Gateway
			bucket string
		}{{owner, bucket}, {other, shared}} {
			start := time.Now()
			if s.put(g.Gateway, g.bucket, "b"); time.Since(start) > 6*oneWay+10*time.Millisecond {
				s.t.Errorf("a write to %s took %s, which is over three rounds", g.bucket, time.Since(start))
			}
		}

		want(s.t, owner.Unshare(ctx, bucket, index.Everyone), nil)
		s.has(newcomer, shared, "a", object.ErrDenied)
		again, err := owner.Share(ctx, bucket, index.Everyone, true)
		want(s.t, err, nil)
		s.has(newcomer, shared, "a", object.ErrDenied)
		_, err = newcomer.Accept(ctx, again)
		want(s.t, err, nil)
		s.lists(other, shared, "a", "b")

		s.Expel("owner")
		s.lists(other, shared, "a", "b")
		s.Roster.CloseToGuests(owner.Member.Key())
		s.has(other, shared, "a", object.ErrDenied)
	})
}

// The lid closes once the body has been read. Meanwhile the clock that measures elapsed time stands still.
func TestAPutThatSpansASuspendWinsOverTheNightsDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts, member := objecttest.NewHosts(), identity.Generate()
		sleeper, other := hosts.Gateway(member), hosts.Gateway(member)
		want(t, other.CreateBucket(t.Context(), bucket), nil)
		var slept time.Duration
		sleeper.Now = func() time.Time { return time.Now().Add(slept) }
		sleeper.Index = afterReserving{sleeper.Index, sync.OnceFunc(func() {
			want(t, put(t, other, bucket, "k", []byte("evening")), nil)
			want(t, other.Delete(t.Context(), bucket, "k"), nil)
			slept = 8 * time.Hour
		})}
		want(t, put(t, sleeper, bucket, "k", []byte("morning")), nil)
		holds(t, other, bucket, "k", []byte("morning"))
	})
}

type afterReserving struct {
	index.Index
	do func()
}

func (a afterReserving) Reserve(ctx context.Context, b index.Bucket, name index.Name) (index.Reservation, error) {
	defer a.do()
	return a.Index.Reserve(ctx, b, name)
}

// aging reports a later generation than the hosts in memory do.
type aging struct {
	index.Index
	committed *uint64
}

func (a aging) Reserve(ctx context.Context, b index.Bucket, name index.Name) (index.Reservation, error) {
	reserved, err := a.Index.Reserve(ctx, b, name)
	reserved.Generation += 2
	return reserved, err
}

func (a aging) Put(ctx context.Context, b index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	*a.committed = generation
	return a.Index.Put(ctx, b, r, generation)
}

func TestABlockSentUnderAnExpiredGenerationIsSentAgain(t *testing.T) {
	hosts, a, b := pair(t)
	var committed uint64
	a.Index = aging{a.Index, &committed}
	want(t, put(t, a, bucket, "k", []byte("x")), nil)
	holds(t, b, bucket, "k", []byte("x"))
	hosts.Tamper(func(_ records, held blocks) {
		if len(held) != 2 || committed != 3 {
			t.Fatalf("%d blocks were sent, and the record has generation %d", len(held), committed)
		}
	})
}
