package object_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/seal"
)

// meddler stands between a gateway and the real index.
type meddler struct {
	index.Index
	failChanges  bool               // after all the entries have been passed on
	failFleeting bool               // the plain writes of uploads and parts
	onEntry      func(*index.Entry) // as a lying seat would
	onPut        func(*index.Record)
	onDecide     func(done bool)
}

func (m *meddler) Decide(ctx context.Context, b index.Bucket, c index.Closing, deleted bool, generation uint64) (bool, error) {
	if m.onDecide != nil {
		m.onDecide(false)
		defer m.onDecide(true)
	}
	return m.Index.Decide(ctx, b, c, deleted, generation)
}

func (m *meddler) Put(ctx context.Context, b index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	if m.onPut != nil {
		m.onPut(&r)
	}
	if m.failFleeting && r.Fleeting {
		return index.Result{}, index.ErrNoQuorum
	}
	return m.Index.Put(ctx, b, r, generation)
}

func (m *meddler) Update(ctx context.Context, b index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	return m.Index.Update(ctx, b, name, indextest.BeforePut(edit, func(r *index.Record) error {
		if m.onPut != nil && edit.Resumes == nil {
			m.onPut(r)
		}
		return nil
	}))
}

func (m *meddler) Entries(ctx context.Context, d *index.Delta, changes []index.Change) ([]index.Entry, error) {
	entries, err := m.Index.Entries(ctx, d, changes)
	for i := range entries {
		if m.onEntry != nil {
			m.onEntry(&entries[i])
		}
	}
	if m.failChanges {
		err = index.ErrNoQuorum
	}
	return entries, err
}

func (m *meddler) Changes(ctx context.Context, b index.Bucket, since *index.Cursor, apply func([]index.Entry) error) (index.Stamp, error) {
	policy, err := m.Index.Changes(ctx, b, since, func(entries []index.Entry) error {
		for i := range entries {
			if m.onEntry != nil {
				m.onEntry(&entries[i])
			}
		}
		return apply(entries)
	})
	if m.failChanges {
		err = index.ErrNoQuorum
	}
	return policy, err
}

// village is a real index with one bucket. Its objects are empty, and so need no blocks.
type village struct {
	*indextest.Cooperative
	t *testing.T
}

func inVillage(t *testing.T, test func(v village, owner *object.Gateway, m *meddler)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := village{indextest.New(t, indextest.Options{Homes: 3, Partitions: partitions()}), t}
		owner, m := v.gateway("owner")
		want(t, owner.CreateBucket(t.Context(), bucket), nil)
		v.put(owner, bucket, "a")
		v.lists(owner, bucket, "a")
		test(v, owner, m)
	})
}

func (v village) gateway(member string) (*object.Gateway, *meddler) {
	m := &meddler{Index: v.Gateway(member)}
	return object.New(object.Config{Member: v.Member(member), Index: m}), m
}

func (v village) put(g *object.Gateway, bucket, key string) {
	v.t.Helper()
	want(v.t, put(v.t, g, bucket, key, nil), nil)
}

func (v village) lists(g *object.Gateway, bucket string, keys ...string) {
	v.t.Helper()
	page, err := g.List(v.t.Context(), bucket, object.Query{Max: 100})
	var got []string
	for _, o := range page.Objects {
		got = append(got, o.Key)
	}
	if err != nil || !slices.Equal(got, keys) {
		v.t.Fatalf("lists %q, %v; want %q", got, err, keys)
	}
}

func (v village) guest(owner *object.Gateway) (*object.Gateway, *meddler, string) {
	g, m := v.gateway("friend")
	offer, err := owner.Share(v.t.Context(), bucket, v.Member("friend").Key(), true)
	want(v.t, err, nil)
	name, err := g.Accept(v.t.Context(), offer)
	want(v.t, err, nil)
	return g, m, name
}

func TestAListingThatFailedHalfWayLosesNothing(t *testing.T) {
	inVillage(t, func(v village, owner *object.Gateway, m *meddler) {
		v.put(owner, bucket, "b")
		want(v.t, owner.Delete(v.t.Context(), bucket, "a"), nil)
		m.failChanges = true
		_, err := owner.List(v.t.Context(), bucket, object.Query{Max: 1})
		want(v.t, err, object.ErrUnavailable)
		m.failChanges = false
		v.lists(owner, bucket, "b")
	})
}

func TestASeatCannotSpoilAListing(t *testing.T) {
	inVillage(t, func(v village, owner *object.Gateway, m *meddler) {
		v.put(owner, bucket, "b")
		m.onEntry = func(e *index.Entry) { e.Deleted = true }
		v.lists(owner, bucket, "a", "b")
	})
}

func TestAGuestsBadRecordCountsAsADeletion(t *testing.T) {
	for name, spoil := range map[string]func(*index.Record){
		"no summary":   func(r *index.Record) { r.Entry.Summary = nil },
		"newer format": func(r *index.Record) { r.Entry.Summary[0]++ },
		"unknown key":  func(r *index.Record) { r.Entry.Summary[1]++ },
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(v village, owner *object.Gateway, _ *meddler) {
				v.put(owner, bucket, "b")
				guest, m, shared := v.guest(owner)
				m.onPut = spoil
				v.put(guest, shared, "a")
				v.lists(owner, bucket, "b")
				v.lists(guest, shared, "b")
				_, err := owner.Stat(v.t.Context(), bucket, "a")
				want(v.t, err, object.ErrNoKey)
				v.put(owner, bucket, "a")
				v.lists(owner, bucket, "a", "b")
			})
		})
	}
}

func TestAGuestsBadDetailCanBeDeleted(t *testing.T) {
	inVillage(t, func(v village, owner *object.Gateway, _ *meddler) {
		guest, m, shared := v.guest(owner)
		m.onPut = func(r *index.Record) { r.Detail = nil }
		v.put(guest, shared, "b")
		want(v.t, owner.Delete(v.t.Context(), bucket, "b"), nil)
		v.lists(owner, bucket, "a")
	})
}

// A tombstone filed under another hash would hide the name from listings, whatever its owner wrote later.
func TestAGuestCannotHideANameFromListings(t *testing.T) {
	inVillage(t, func(v village, owner *object.Gateway, _ *meddler) {
		guest, m, shared := v.guest(owner)
		member := seal.NewMember(v.Member("owner"))
		keys := member.Own(member.Salt(bucket)) // the guest has been given these
		m.onPut = func(r *index.Record) {
			r.Entry.Stamp.Counter, r.Entry.Deleted, r.Entry.Summary = 1000, true, []byte("summary")
			r.Entry.Summary, _ = keys.Seal(seal.KeyID{}, codec.Marshal(r.Entry), codec.Marshal([]any{"oa", 0, [16]byte{}, 0, 0}))
		}
		v.put(guest, shared, "decoy")
		v.lists(owner, bucket, "a")
	})
}

func TestAnOwnersUnreadableRecordIsAnErrorAndNotAnAbsence(t *testing.T) {
	inVillage(t, func(v village, owner *object.Gateway, m *meddler) {
		m.onPut = func(r *index.Record) { r.Entry.Summary[0]++ }
		v.put(owner, bucket, "b")
		for range 2 {
			_, err := owner.List(v.t.Context(), bucket, object.Query{Max: 1})
			want(v.t, err, object.ErrUnavailable)
		}
		_, err := owner.Stat(v.t.Context(), bucket, "b")
		want(v.t, err, object.ErrUnavailable)
	})
}
