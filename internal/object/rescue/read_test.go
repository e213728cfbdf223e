package rescue_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/rescue"
)

// Neither the bucket nor the member's list has a quorum, and the one laptop that is left has been revoked.
func TestOneLaptopIsEnoughToReadABucket(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		stored := contents{"a": "first", "dir/b": "second", "dir/c": "", "large": strings.Repeat("x", 3<<20)}
		w.owner.put("photos", contents{"a": "replaced", "gone": "deleted"})
		w.owner.put("photos", stored)
		want(w.t, w.owner.Delete(ctx, "photos", "gone"), nil)
		guest := w.device("friend")
		guest.put(w.share("photos", guest), contents{"his": "third"})
		stored["his"] = "third"
		time.Sleep(time.Minute)
		each(w.Hosts, (*indextest.Host).Kill)
		w.Dismiss(w.Hosts[0])
		w.Hosts[0].Start()

		d := w.device("owner")
		want(w.t, d.StatBucket(ctx, "photos"), object.ErrUnavailable)
		found := d.read(rescue.ReadRequest{})
		if found.Name != "photos" || found.Objects != 5 || len(found.Laptops) != 1 || found.Apart+found.Unconfirmed > 0 {
			w.t.Fatalf("found %+v", found)
		}
		w.Hosts[0].Kill()
		w.restart(d)
		d.holds(found.Shown, stored)
		o, err := d.Stat(ctx, found.Shown, "a")
		if err != nil || o.Attributes["x-amz-meta-of"] != "a" {
			w.t.Fatalf("a has %v, %v", o.Attributes, err)
		}
		page, err := d.List(ctx, found.Shown, object.Query{Delimiter: "/", Max: 10})
		if err != nil || len(page.Objects) != 3 || !slices.Equal(page.Prefixes, []string{"dir/"}) {
			w.t.Fatalf("lists %+v, %v", page, err)
		}
		_, err = d.Stat(ctx, found.Shown, "gone")
		want(w.t, err, object.ErrNoKey)
		want(w.t, d.tryPut(found.Shown, "a", ""), object.ErrDenied)
		want(w.t, d.Delete(ctx, found.Shown, "a"), object.ErrDenied)
		want(w.t, d.If(func(*object.Object) error { return nil }).Delete(ctx, found.Shown, "a"), object.ErrDenied)
		want(w.t, d.DeleteBucket(ctx, found.Shown), object.ErrDenied)

		users := filepath.Join(d.Dir, "letter.txt")
		want(w.t, os.WriteFile(users, nil, 0o600), nil)
		want(w.t, d.Forget(), nil)
		_, err = os.Stat(users)
		want(w.t, err, nil)
		want(w.t, d.StatBucket(ctx, found.Shown), object.ErrUnavailable)
	})
}

// The laptops are never on together. The later copy wins whichever is read first, and the other's versions can be read.
func TestReadingAgainAddsToWhatWasFound(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "old", "b": "deleted"})
		early, late := w.Hosts[0], w.Hosts[1]
		leaveOut(early)
		w.owner.put("photos", contents{"a": "new", "c": "added"})
		want(w.t, w.owner.Delete(w.t.Context(), "photos", "b"), nil)
		time.Sleep(time.Minute)
		each(w.Hosts, (*indextest.Host).Kill)

		for _, order := range [][]*indextest.Host{{early, late}, {late, early}} {
			d := w.device("owner")
			var found rescue.Found
			for _, h := range order {
				h.Start()
				found = d.read(rescue.ReadRequest{Bucket: "photos"})
				h.Kill()
			}
			d.holds(found.Shown, contents{"a": "new", "c": "added"})
			others := slices.Sorted(maps.Values(d.all(found.Others)))
			if !slices.Equal(others, []string{"deleted", "old"}) {
				w.t.Fatalf("the other versions are %q", others)
			}
		}
	})
}

func TestABucketOfManyPagesIsFoundWhole(t *testing.T) {
	inTown(t, 3, func(w *town) {
		stored := contents{}
		var puts errgroup.Group
		puts.SetLimit(64)
		for i := range 2300 {
			key := fmt.Sprint(strings.Repeat("k", 200), i)
			stored[key] = ""
			puts.Go(func() error { return w.owner.tryPut("photos", key, "") })
		}
		want(w.t, puts.Wait(), nil)
		w.owner.holds(w.owner.read(rescue.ReadRequest{}).Shown, stored)
	})
}

// Found records name blocks that nothing need keep, so a copy must not share them.
func TestAFoundObjectIsCopiedBackWithBlocksOfItsOwn(t *testing.T) {
	inTown(t, 3, func(w *town) {
		ctx := w.t.Context()
		w.owner.put("photos", contents{"a": "found"})
		source, err := w.owner.Stat(ctx, w.owner.read(rescue.ReadRequest{}).Shown, "a")
		want(w.t, err, nil)
		w.owner.put("photos", contents{"a": "later"})
		_, err = w.owner.Copy(ctx, source, "photos", "a", nil)
		want(w.t, err, nil)
		w.owner.holds("photos", contents{"a": "found"})
		copied, err := w.owner.Stat(ctx, "photos", "a")
		if err != nil || copied.Locations()[0].Block == source.Locations()[0].Block {
			w.t.Fatalf("the copy shares its block, or %v", err)
		}
	})
}

// Two laptops alone have what a guest and a device wrote before they were shut out, and one of them is left.
func TestWhatOnlyOneHomeHasOfARevokedWriterIsSetApart(t *testing.T) {
	inTown(t, 5, func(w *town) {
		stolen, guest := w.device("owner"), w.device("friend")
		shared := w.share("photos", guest)
		stolen.put("photos", contents{"a": "true"})
		guest.put(shared, contents{"b": "true"})
		leaveOut(w.Hosts[:2]...)
		stolen.put("photos", contents{"a": "doubted"})
		guest.put(shared, contents{"b": "doubted"})
		w.Revoke(stolen.client.Key)
		want(w.t, w.owner.Objects.Unshare(w.t.Context(), "photos", guest.client.Member.Key()), nil)
		w.owner.put("photos", contents{"c": "countersigned"})
		time.Sleep(time.Minute)
		each(w.Hosts, (*indextest.Host).Kill)

		w.Hosts[4].Start()
		found := w.owner.read(rescue.ReadRequest{})
		if found.Unconfirmed != 2 || found.Apart != 0 {
			w.t.Fatalf("with one home, found %+v", found)
		}
		w.Hosts[4].Kill()
		each(w.Hosts[:2], (*indextest.Host).Start)
		found = w.owner.read(rescue.ReadRequest{})
		w.owner.holds(found.Shown, contents{"a": "true", "b": "true", "c": "countersigned"})
		for key, text := range w.owner.all(found.Others) {
			if !strings.HasPrefix(key, "doubted/") || text != "doubted" || found.Apart != 2 {
				w.t.Fatalf("%s holds %q, and found %+v", key, text, found)
			}
		}
		found = w.owner.read(rescue.ReadRequest{WithDoubted: true})
		w.owner.holds(found.Shown, contents{"a": "doubted", "b": "doubted", "c": "countersigned"})
	})
}

func TestObjectsFromBeforeABucketWasDeletedStayDeleted(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		w.owner.put("photos", contents{"a": "first life"})
		leaveOut(w.Hosts[0])
		want(w.t, w.owner.Delete(ctx, "photos", "a"), nil)
		want(w.t, w.owner.DeleteBucket(ctx, "photos"), nil)
		want(w.t, w.owner.CreateBucket(ctx, "photos"), nil)
		w.owner.put("photos", contents{"b": "second life"})
		w.owner.read(rescue.ReadRequest{})
		each(w.Hosts, (*indextest.Host).Kill)
		w.Hosts[0].Start()
		w.owner.holds(w.owner.read(rescue.ReadRequest{}).Shown, contents{"b": "second life"})
	})
}
