package object_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
)

const step = 100 * time.Millisecond

// slowQuorum hints at once, with the first record that it ever saw if stale is set, and confirms a step later.
type slowQuorum struct {
	index.Index
	stale bool
	first *index.Record
}

func (s *slowQuorum) GetHinted(ctx context.Context, b index.Bucket, name index.Name, hint func(index.Record)) (index.Lookup, error) {
	lookup, err := s.Index.GetHinted(ctx, b, name, nil)
	if hint != nil {
		if s.first == nil || !s.stale {
			s.first = &lookup.Record
		}
		hint(*s.first)
		time.Sleep(step)
	}
	return lookup, err
}

type slowBlocks struct {
	block.Blocks
	reads atomic.Int32
}

func (s *slowBlocks) Read(ctx context.Context, read block.Read) ([]byte, error) {
	s.reads.Add(1)
	time.Sleep(step)
	return s.Blocks.Read(ctx, read)
}

func whole(o object.Object) (offset, length int64) { return 0, o.Size }

func opens(t *testing.T, g *object.Gateway, data []byte) {
	t.Helper()
	o, err := g.Open(t.Context(), bucket, "k", whole)
	want(t, err, nil)
	var out bytes.Buffer
	if want(t, o.WriteRange(t.Context(), &out, 0, o.Size), nil); !bytes.Equal(out.Bytes(), data) {
		t.Fatal("the bytes are of another version")
	}
}

func TestBytesAreFetchedWhileTheQuorumConfirms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := pair(t)
		blocks := &slowBlocks{Blocks: b.Blocks}
		b.Index, b.Blocks = &slowQuorum{Index: b.Index}, blocks
		want(t, put(t, a, bucket, "k", random(1, 100_000)), nil)
		start := time.Now()
		if opens(t, b, random(1, 100_000)); time.Since(start) != step || blocks.reads.Load() != 1 {
			t.Fatalf("%d reads in %s", blocks.reads.Load(), time.Since(start))
		}
		_, err := b.Open(t.Context(), bucket, "k", func(object.Object) (int64, int64) { return 0, 0 })
		if want(t, err, nil); blocks.reads.Load() != 1 {
			t.Fatal("a request that wants no bytes fetched some")
		}
	})
}

func TestWrongGuessesCostFewBytesAndNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := pair(t)
		blocks := &slowBlocks{Blocks: b.Blocks}
		b.Index, b.Blocks = &slowQuorum{Index: b.Index, stale: true}, blocks
		const rounds = 50
		for i := range byte(rounds) {
			want(t, put(t, a, bucket, "k", random(i, 1000)), nil)
			opens(t, b, random(i, 1000))
		}
		if wasted := blocks.reads.Load() - rounds; wasted == 0 || wasted > rounds/4 {
			t.Fatalf("%d reads were wasted", wasted)
		}
		time.Sleep(time.Minute)
		want(t, a.Delete(t.Context(), bucket, "k"), nil)
		_, err := b.Open(t.Context(), bucket, "k", whole)
		want(t, err, object.ErrNoKey)
	})
}

// photos fills an album with objects that hold their own keys.
func photos(a *album, count int) (blocks block.Blocks, keys []string) {
	a.owner.Blocks = objecttest.NewHosts().Gateway(a.Member("owner")).Blocks
	var group errgroup.Group
	group.SetLimit(64)
	for i := range count {
		key := fmt.Sprintf("%04d", i)
		keys, a.keys[key] = append(keys, key), true
		group.Go(func() error { return put(a.t, a.owner, bucket, key, []byte(key)) })
	}
	want(a.t, group.Wait(), nil)
	a.settle()
	return &slowBlocks{Blocks: a.owner.Blocks}, keys
}

// waits counts the GETs that took longer than their bytes did.
func waits(a *album, g *object.Gateway, keys []string) (n int) {
	for _, key := range keys {
		start := time.Now()
		o, err := g.Open(a.t.Context(), bucket, key, whole)
		want(a.t, err, nil)
		var out bytes.Buffer
		if want(a.t, o.WriteRange(a.t.Context(), &out, 0, o.Size), nil); out.String() != key {
			a.t.Fatalf("%s holds %q", key, out.String())
		}
		if time.Since(start) > step {
			n++
		}
	}
	return n
}

func TestAListingSaysWhereToFetch(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		t := a.t
		blocks, keys := photos(a, 300)
		lister, _ := a.gateway("owner")
		browser, _ := a.gateway("owner")
		lister.Blocks, browser.Blocks = blocks, blocks
		if a.right(lister, bucket); waits(a, lister, keys) > 0 {
			t.Error("a GET after a listing waited for a seat")
		}
		if n := waits(a, browser, keys); n < 2 || n > 10 {
			t.Errorf("%d GETs of a gateway that never listed waited for a seat", n)
		}

		// The listing is now out of date.
		late, _ := a.gateway("owner")
		late.Blocks = blocks
		a.right(late, bucket)
		want(t, put(t, a.owner, bucket, keys[0], []byte("new!")), nil)
		want(t, a.owner.Delete(t.Context(), bucket, keys[1]), nil)
		o, err := late.Open(t.Context(), bucket, keys[0], whole)
		want(t, err, nil)
		var out bytes.Buffer
		if want(t, o.WriteRange(t.Context(), &out, 0, o.Size), nil); out.String() != "new!" {
			t.Errorf("an overwritten key holds %q", out.String())
		}
		_, err = late.Open(t.Context(), bucket, keys[1], whole)
		want(t, err, object.ErrNoKey)
	})
}
