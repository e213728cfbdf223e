package versioning

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	bucket = "backup"
	delay  = 10 * time.Millisecond
	day    = 24 * time.Hour
	// generation is short, so that a month of them passes quickly.
	generation = 2 * time.Minute
)

// street is some homes with the real index, and one of a member's gateways.
type street struct {
	*indextest.Cooperative
	t      *testing.T
	blocks *objecttest.Hosts
	owner  device
	// intercept sees each call before it is sent, and loses it by returning an error.
	intercept *atomic.Pointer[func(from identity.Key, call rpc.Call) error]
}

type device struct {
	*object.Gateway
	seats *indextest.Gateway
}

type intercepted struct {
	rpc.Endpoint
	intercept *atomic.Pointer[func(identity.Key, rpc.Call) error]
}

func (e intercepted) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if intercept := e.intercept.Load(); intercept != nil {
		if err := (*intercept)(e.Self(), call); err != nil {
			return nil, err
		}
	}
	return e.Endpoint.Call(ctx, call)
}

func inStreet(t *testing.T, homes int, versioning object.Versioning, test func(s street)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := street{t: t, blocks: objecttest.NewHosts()}
		s.intercept = new(atomic.Pointer[func(identity.Key, rpc.Call) error])
		options := indextest.Options{Homes: homes, Delay: delay, Generation: generation}
		options.Wrap = func(e rpc.Endpoint) rpc.Endpoint { return intercepted{e, s.intercept} }
		for _, member := range []string{"owner", "friend"} {
			options.Partitions = append(options.Partitions, idOf(member, "").Partition())
		}
		options.Partitions = append(options.Partitions, idOf("owner", bucket).Partition())
		s.Cooperative = indextest.New(t, options)
		s.Bucket = idOf("owner", bucket)
		s.owner = s.device("owner", nil)
		s.must(s.owner.CreateBucketWith(t.Context(), bucket, versioning))
		test(s)
	})
}

var (
	plain     = object.Versioning{}
	versioned = object.Versioning{Status: object.Enabled}
	locking   = object.Versioning{Status: object.Enabled, Locking: true}
)

func idOf(owner, name string) index.Bucket {
	member := seal.NewMember(new(indextest.Cooperative).Member(owner))
	return index.Bucket{Owner: member.Key(), Salt: member.Salt(name)}
}

// device makes a gateway, which edit may alter.
func (s street) device(member string, edit func(*object.Config)) device {
	seats := s.Gateway(member)
	config := object.Config{
		Member: seats.Member, Device: seats.Key, Index: seats, Blocks: s.blocks.Blocks(),
		Roster: s.Roster, Generation: generation,
	}
	if edit != nil {
		edit(&config)
	}
	return device{object.New(config), seats}
}

func (s street) must(err error) {
	s.t.Helper()
	s.want(err, nil)
}

func (s street) want(got, want error) {
	s.t.Helper()
	if !errors.Is(got, want) {
		s.t.Fatalf("got the error %v, not %v", got, want)
	}
}

func body(value string) object.Body {
	return object.Body{Reader: strings.NewReader(value), Size: int64(len(value))}
}

// put returns the version's id.
func (s street) put(key, value string) string {
	s.t.Helper()
	return s.putLocked(key, value, object.Lock{})
}

func (s street) putLocked(key, value string, lock object.Lock) string {
	s.t.Helper()
	stored, err := s.owner.Put(s.t.Context(), bucket, key, object.WithLock(nil, lock), body(value))
	s.must(err)
	return stored.VersionID
}

// hide returns the marker's id.
func (s street) hide(key string) string {
	s.t.Helper()
	marker, err := s.owner.Remove(s.t.Context(), bucket, key)
	s.must(err)
	return marker.VersionID
}

// erase deletes versions by id, and returns the first refusal.
func (s street) erase(key string, ids ...string) error {
	return s.owner.erase(s.t.Context(), bucket, key, false, ids...)
}

func (d device) erase(ctx context.Context, bucket, key string, bypass bool, ids ...string) error {
	results, err := d.DeleteVersions(ctx, bucket, key, ids, bypass)
	for _, result := range results {
		err = errors.Join(err, result.Err)
	}
	return err
}

func contents(ctx context.Context, o object.Object) (string, error) {
	var value strings.Builder
	err := o.WriteRange(ctx, &value, 0, o.Size)
	return value.String(), err
}

// holds fails unless a new device lists just these versions of the key, and reads each so. A marker is "-".
func (s street) holds(key string, want ...string) (ids []string) {
	s.t.Helper()
	ctx, reader := s.t.Context(), s.device("owner", nil)
	page, err := reader.ListVersions(ctx, bucket, object.VersionQuery{Query: object.Query{Prefix: key, Max: 1000}})
	s.must(err)
	var got []string
	for _, listed := range page.Versions {
		value := "-"
		if !listed.Marker {
			o, err := reader.StatVersion(ctx, bucket, key, listed.VersionID)
			s.must(err)
			value, err = contents(ctx, o)
			s.must(err)
		}
		got, ids = append(got, value), append(ids, listed.VersionID)
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("%s has the versions %q, not %q", key, got, want)
	}
	return ids
}

// reads fails unless the current version has the value, or is absent if that is empty.
func (s street) reads(key, want string) {
	s.t.Helper()
	o, err := s.owner.Stat(s.t.Context(), bucket, key)
	if want == "" {
		s.want(err, object.ErrNoKey)
		return
	}
	s.must(err)
	if got, err := contents(s.t.Context(), o); err != nil || got != want {
		s.t.Fatalf("%s reads %q, %v, and not %q", key, got, err, want)
	}
}

func (s street) age(generations int) {
	until := s.Latest().Generation + uint64(generations)
	for s.Latest().Generation < until {
		time.Sleep(generation / 4)
	}
	time.Sleep(generation / 4)
}

// long marks a test that makes thousands of signatures, which the race detector slows tenfold.
func long(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds")
	}
}
