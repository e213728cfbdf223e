package object_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// hooked calls a function around each read and write of the index. An error from it fails the call.
type hooked struct {
	index.Index
	hook func(written *index.Record, done bool) error
}

func (h hooked) Get(ctx context.Context, b index.Bucket, name index.Name) (index.Lookup, error) {
	if err := h.hook(nil, false); err != nil {
		return index.Lookup{}, err
	}
	return h.Index.Get(ctx, b, name)
}

func (h hooked) Reserve(ctx context.Context, b index.Bucket, name index.Name) (index.Reservation, error) {
	if err := h.hook(nil, false); err != nil {
		return index.Reservation{}, err
	}
	return h.Index.Reserve(ctx, b, name)
}

func (h hooked) Put(ctx context.Context, b index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	if err := h.hook(&r, false); err != nil {
		return index.Result{}, err
	}
	policy, err := h.Index.Put(ctx, b, r, generation)
	if err == nil {
		err = h.hook(&r, true)
	}
	return policy, err
}

func (h hooked) Update(ctx context.Context, b index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	if err := h.hook(nil, false); err != nil {
		return index.Result{}, err
	}
	var last *index.Record
	stamp, err := h.Index.Update(ctx, b, name, indextest.BeforePut(edit, func(r *index.Record) error {
		last = r
		return h.hook(r, false)
	}))
	if err == nil {
		err = h.hook(last, true)
	}
	return stamp, err
}

// pausing makes a device that runs meanwhile once, just before or just after its first write of a policy.
func pausing(hosts *objecttest.Hosts, member identity.Secret, after bool, meanwhile func()) *object.Gateway {
	g, once := hosts.Gateway(member), sync.OnceFunc(meanwhile)
	g.Index = hooked{g.Index, func(r *index.Record, done bool) error {
		if r != nil && r.Entry.Name == index.PolicyName && done == after {
			once()
		}
		return nil
	}}
	return g
}

func granted(t *testing.T, g *object.Gateway, member identity.Key) bool {
	t.Helper()
	grants, err := g.Grants(t.Context(), bucket)
	want(t, err, nil)
	return slices.ContainsFunc(grants, func(g index.Grant) bool { return g.Member == member })
}

func TestAStalledChangeDoesNotUndoARevocation(t *testing.T) {
	former, other := identity.Generate().Key(), identity.Generate().Key()
	share := func(with identity.Key) func(*object.Gateway) {
		return func(g *object.Gateway) { _, _ = g.Share(t.Context(), bucket, with, true) }
	}
	for name, c := range map[string]struct {
		change func(*object.Gateway)
		after  bool
	}{
		"another grant, before its write": {share(other), false},
		"the same grant, after its write": {share(former), true},
	} {
		t.Run(name, func(t *testing.T) {
			for range 20 { // ties between versions are random
				hosts, member := objecttest.NewHosts(), identity.Generate()
				owner := hosts.Gateway(member)
				want(t, owner.CreateBucket(t.Context(), bucket), nil)
				_, err := owner.Share(t.Context(), bucket, former, false)
				want(t, err, nil)
				c.change(pausing(hosts, member, c.after, func() { want(t, owner.Unshare(t.Context(), bucket, former), nil) }))
				if granted(t, owner, former) {
					t.Fatal("the revoked grant is back")
				}
			}
		})
	}
}

// Three devices each grant and revoke a member of their own, through calls that stall and fail, while a
// fourth writes. Hosts are taken to show everybody every policy that was ever sent to them.
func TestDevicesThatChangeGrantsAtOnce(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) { changeGrantsAtOnce(t, seed) })
	}
}

func changeGrantsAtOnce(t *testing.T, seed uint64) {
	ctx, hosts, member, stayerKey := t.Context(), objecttest.NewHosts(), identity.Generate(), identity.Generate()
	owner, stayer := hosts.Gateway(member), hosts.Gateway(stayerKey)
	want(t, owner.CreateBucket(ctx, bucket), nil)
	offer, err := owner.Share(ctx, bucket, stayerKey.Key(), false)
	want(t, err, nil)
	shared, err := stayer.Accept(ctx, offer)
	want(t, err, nil)

	var (
		mu       sync.Mutex
		policies []index.Record
		objects  []string
		devices  sync.WaitGroup
	)
	// write stores an object, and returns the key that sealed it.
	write := func() (id seal.KeyID) {
		mu.Lock()
		defer mu.Unlock()
		g := hosts.Gateway(member)
		g.Index = hooked{g.Index, func(r *index.Record, _ bool) error {
			if r != nil {
				copy(id[:], r.Entry.Summary[1:5])
			}
			return nil
		}}
		objects = append(objects, fmt.Sprint(len(objects)))
		if err := put(t, g, bucket, objects[len(objects)-1], nil); err != nil {
			t.Error(err)
		}
		return id
	}
	wasGiven := func(guest identity.Secret, id seal.KeyID) bool {
		mu.Lock()
		defer mu.Unlock()
		return slices.ContainsFunc(policies, func(r index.Record) bool {
			var d storedPolicy
			if codec.Unmarshal(r.Detail, &d) != nil || d.Ring == nil {
				return false
			}
			keys, err := seal.NewMember(guest).OpenRing(offer.Bucket.ID(), d.Ring, 0)
			if keys == nil {
				return false
			}
			if err == nil {
				_, err = keys.Seal(id, nil, nil)
			}
			return err == nil
		})
	}
	outcomes := make([]map[identity.Key]bool, 3) // of the changes that were acknowledged
	for n := range outcomes {
		random, g := rand.New(rand.NewPCG(seed, uint64(n))), hosts.Gateway(member)
		outcomes[n] = map[identity.Key]bool{}
		g.Index = hooked{g.Index, func(r *index.Record, done bool) error {
			if done && r.Entry.Name == index.PolicyName {
				mu.Lock()
				policies = append(policies, *r)
				mu.Unlock()
				write()
			}
			time.Sleep(time.Duration(random.ExpFloat64() * random.ExpFloat64() * float64(50*time.Millisecond)))
			if random.IntN(60) == 0 {
				return index.ErrNoQuorum
			}
			return nil
		}}
		devices.Go(func() {
			for range 3 {
				guest := identity.Generate()
				if _, err := g.Share(ctx, bucket, guest.Key(), false); err != nil {
					continue
				}
				if random.IntN(3) == 0 {
					outcomes[n][guest.Key()] = true
				} else if g.Unshare(ctx, bucket, guest.Key()) == nil {
					outcomes[n][guest.Key()] = false
					defer func() {
						if wasGiven(guest, write()) {
							t.Errorf("seed %d: a former grantee has the key of a later record", seed)
						}
					}()
				}
			}
		})
	}
	devices.Wait()
	if !wasGiven(stayerKey, write()) {
		t.Errorf("seed %d: the grantee who stayed lacks the latest key", seed)
	}
	acknowledged := 0
	for _, outcome := range outcomes {
		for guest, wanted := range outcome {
			if acknowledged++; granted(t, owner, guest) != wanted {
				t.Errorf("seed %d: an acknowledged change, to granted=%v, was undone", seed, wanted)
			}
		}
	}
	if acknowledged == 0 {
		t.Errorf("seed %d: no change got through", seed)
	}
	for _, key := range objects {
		if _, err := hosts.Gateway(stayerKey).Stat(ctx, shared, key); err != nil {
			t.Fatalf("seed %d: the grantee who stayed cannot read object %s: %v", seed, key, err)
		}
	}
}

func TestAWriteThatMayHaveTakenEffectIsNotCalledDenied(t *testing.T) {
	hosts, owner, _ := pair(t)
	ctx, guestKey := t.Context(), identity.Generate()
	offer, err := owner.Share(ctx, bucket, guestKey.Key(), true)
	want(t, err, nil)
	guest := hosts.Gateway(guestKey)
	name, err := guest.Accept(ctx, offer)
	want(t, err, nil)
	id, err := guest.CreateUpload(ctx, name, "joined", nil)
	want(t, err, nil)
	part, err := guest.PutPart(ctx, name, "joined", id, 1, body([]byte("1")))
	want(t, err, nil)

	unsettled := func(err error) {
		t.Helper()
		if !errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrDenied) {
			t.Fatalf("got error %v", err)
		}
	}
	seats, afterWrite := guest.Index, func() error { return index.ErrDenied } // one seat stored it, and most refused
	guest.Index = hooked{seats, func(r *index.Record, done bool) error {
		if done && !r.Entry.Name.Guarded() {
			return afterWrite()
		}
		return nil
	}}
	unsettled(put(t, guest, name, "raced", []byte("2")))
	holds(t, owner, bucket, "raced", []byte("2"))

	afterWrite = func() error { return owner.Unshare(ctx, bucket, guestKey.Key()) }
	_, err = guest.CompleteUpload(ctx, name, "joined", id, []object.Part{part}, nil)
	unsettled(err)
	holds(t, owner, bucket, "joined", []byte("1"))
	want(t, put(t, guest, name, "late", nil), object.ErrDenied)
}
