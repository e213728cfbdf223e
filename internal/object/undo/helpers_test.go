package undo_test

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
)

const (
	bucket     = "backup"
	generation = 10 * time.Minute
)

// street is three homes with the real index, and one of a member's gateways.
type street struct {
	*indextest.Cooperative
	t      *testing.T
	blocks *objecttest.Hosts
	owner  *object.Gateway
	lost   *atomic.Pointer[func(rpc.Call) bool]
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

func inStreet(t *testing.T, test func(s street)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := street{t: t, blocks: objecttest.NewHosts(), lost: new(atomic.Pointer[func(rpc.Call) bool])}
		options := indextest.Options{Homes: 3, Delay: 10 * time.Millisecond, Generation: generation}
		options.Wrap = func(e rpc.Endpoint) rpc.Endpoint { return lossy{e, s.lost} }
		for _, name := range []string{"owner", "friend"} {
			member := seal.NewMember(new(indextest.Cooperative).Member(name))
			for _, name := range []string{"", bucket} {
				options.Partitions = append(options.Partitions, index.Bucket{Owner: member.Key(), Salt: member.Salt(name)}.Partition())
			}
		}
		s.Cooperative = indextest.New(t, options)
		s.owner = s.device("owner", nil)
		s.must(s.owner.CreateBucket(t.Context(), bucket))
		test(s)
	})
}

// device makes a gateway, which edit may alter.
func (s street) device(member string, edit func(*object.Config)) *object.Gateway {
	device := s.Gateway(member)
	config := object.Config{Member: device.Member, Device: device.Key, Index: device, Blocks: s.blocks.Blocks(), Generation: generation}
	config.Roster = s.Roster
	if edit != nil {
		edit(&config)
	}
	return object.New(config)
}

func (s street) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// write stores the value, or deletes the key if that is empty.
func write(ctx context.Context, g *object.Gateway, bucket, key, value string) error {
	if value == "" {
		return g.Delete(ctx, bucket, key)
	}
	body := object.Body{Reader: strings.NewReader(value), Size: int64(len(value))}
	_, err := g.Put(ctx, bucket, key, object.Attributes{"label": value}, body)
	return err
}

func (s street) put(g *object.Gateway, key, value string) {
	s.t.Helper()
	s.must(write(s.t.Context(), g, bucket, key, value))
}

// moment returns a time that lies clearly between the writes so far and the next.
func (s street) moment() time.Time {
	time.Sleep(time.Second)
	defer time.Sleep(time.Second)
	return time.Now()
}

func (s street) age(generations int) {
	time.Sleep(time.Duration(generations) * (generation + 20*time.Second))
}

func (s street) undoer() undo.Undoer { return undo.Undoer{Objects: s.owner, Seek: s.blocks.Seek} }

// shown returns an undoer that is held to the plan.
func (s street) shown(q undo.Request) (undo.Undoer, undo.Plan) {
	s.t.Helper()
	u := s.undoer()
	u.Steps = new(consent.Steps)
	plan, err := u.Plan(s.t.Context(), q)
	s.must(err)
	u.Steps.Close()
	return u, plan
}

// undo checks that the undo does what its plan said.
func (s street) undo(scope undo.Scope, to time.Time) undo.Plan {
	s.t.Helper()
	scope.Bucket = bucket
	u, plan := s.shown(undo.Request{Scope: scope, To: to})
	var reported int64
	done, err := u.Apply(s.t.Context(), undo.Request{Scope: scope, To: to}, func(writes int64) { reported = writes })
	s.must(err)
	if done.Writes() != plan.Writes() || reported != plan.Writes() || done.Lost() != plan.Lost() {
		s.t.Fatalf("%d writes were planned, %d reported and %d made", plan.Writes(), reported, done.Writes())
	}
	return done
}

// holds fails unless the bucket lists just these objects, and each reads so.
func (s street) holds(want map[string]string) {
	s.t.Helper()
	page, err := s.owner.List(s.t.Context(), bucket, object.Query{Max: 1000})
	if !errors.Is(err, object.ErrNoBucket) {
		s.must(err)
	}
	got := map[string]string{}
	for _, listed := range page.Objects {
		o, err := s.owner.Stat(s.t.Context(), bucket, listed.Key)
		s.must(err)
		var content strings.Builder
		s.must(o.WriteRange(s.t.Context(), &content, 0, o.Size))
		if got[o.Key] = content.String(); o.Attributes["label"] != got[o.Key] {
			s.t.Fatalf("%s is %q, with the metadata %v", o.Key, got[o.Key], o.Attributes)
		}
	}
	if !maps.Equal(got, want) {
		s.t.Fatalf("the bucket holds %v, not %v", got, want)
	}
}

// altered is the index as a stolen device uses it: it changes each record before that is signed.
type altered struct {
	index.Index
	edit func(*index.Record)
}

func (a altered) Put(ctx context.Context, bucket index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	a.edit(&r)
	return a.Index.Put(ctx, bucket, r, generation)
}

func (a altered) Update(ctx context.Context, bucket index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	return a.Index.Update(ctx, bucket, name, indextest.BeforePut(edit, func(r *index.Record) error {
		if !name.Guarded() {
			a.edit(r)
		}
		return nil
	}))
}

func (s street) thief(edit func(*index.Record)) *object.Gateway {
	return s.device("owner", func(c *object.Config) { c.Index = altered{c.Index, edit} })
}
