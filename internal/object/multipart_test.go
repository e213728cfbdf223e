package object_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/mesh/identity"
)

func TestUploadCarriesOnThroughAnotherGateway(t *testing.T) {
	_, a, b := pair(t)
	ctx := t.Context()
	id, err := a.CreateUpload(ctx, bucket, "k", object.Attributes{"content-type": "video/mp4"})
	want(t, err, nil)
	data := random(1, 5<<20+1000)
	first, err := a.PutPart(ctx, bucket, "k", id, 1, body(data[:5<<20+1]))
	want(t, err, nil)
	last, err := b.PutPart(ctx, bucket, "k", id, 3, body(data[5<<20+1:]))
	want(t, err, nil)
	_, err = b.PutPart(ctx, bucket, "another key", id, 2, body(nil))
	want(t, err, object.ErrNoUpload)
	if _, parts, err := b.Parts(ctx, bucket, "k", id, 0, 10); err != nil || len(parts) != 2 || parts[1].Number != 3 {
		t.Fatalf("%v, %v", parts, err)
	}
	complete := func(parts ...object.Part) (object.Summary, error) {
		done, err := b.CompleteUpload(ctx, bucket, "k", id, parts, nil)
		return done.Summary, err
	}
	_, err = complete(last, first)
	want(t, err, object.ErrPartOrder)
	_, err = complete(first, object.Part{Number: 3, ETag: first.ETag})
	want(t, err, object.ErrInvalidPart)
	done, err := complete(first, last)
	if err != nil || !strings.HasSuffix(done.ETag, "-2") {
		t.Fatalf("%v, %v", done, err)
	}
	holds(t, a, bucket, "k", data)
	o, _ := a.Stat(ctx, bucket, "k")
	var seam bytes.Buffer
	if err := o.WriteRange(ctx, &seam, 5<<20-5, 10); err != nil || !bytes.Equal(seam.Bytes(), data[5<<20-5:][:10]) || o.Attributes["content-type"] != "video/mp4" {
		t.Fatalf("across parts: %v, %v", o.Attributes, err)
	}

	want(t, put(t, a, bucket, "k", []byte("newer")), nil)
	if again, err := complete(first, last); err != nil || again != done {
		t.Fatalf("repeated: %v, %v", again, err)
	}
	holds(t, a, bucket, "k", []byte("newer"))
}

func TestAbandonedUploadsExpireAndBusyOnesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		hosts, a, _ := pair(t)
		a.UploadExpiry = 7 * day
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = a.Run(ctx) }()
		idle, _ := a.CreateUpload(ctx, bucket, "idle", nil)
		busy, _ := a.CreateUpload(ctx, bucket, "busy", nil)
		_, err := a.PutPart(ctx, bucket, "idle", idle, 1, body([]byte("x")))
		want(t, err, nil)
		for n := range 4 {
			_, err := a.PutPart(ctx, bucket, "busy", busy, n+1, body([]byte("x")))
			want(t, err, nil)
			time.Sleep(3 * day)
		}
		if uploads, err := a.Uploads(ctx, bucket, ""); err != nil || len(uploads) != 1 || uploads[0].ID != busy {
			t.Fatalf("%v, %v", uploads, err)
		}
		if n := namedUploads(hosts); n != 4 {
			t.Errorf("records keep %d uploads alive, want the 4 busy parts", n)
		}
		want(t, a.AbortUpload(ctx, bucket, "busy", busy), nil)
		synctest.Wait()
		if n := namedUploads(hosts); n != 0 {
			t.Errorf("records keep %d uploads alive after the abort", n)
		}
	})
}

func namedUploads(hosts *objecttest.Hosts) (n int) {
	hosts.Tamper(func(r records, _ blocks) {
		for _, names := range r {
			for _, record := range names {
				n += len(record.Uploads)
			}
		}
	})
	return n
}

// listCounter notes when a gateway lists.
type listCounter struct {
	index.Index
	listed func()
}

func (l listCounter) Since(ctx context.Context, b index.Bucket, last *index.Delta, partial bool) (*index.Delta, error) {
	l.listed()
	return l.Index.Since(ctx, b, last, partial)
}

func TestOnlyOwnersSweepWhatTheyListedAndNotAllAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const devices = 20
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		hosts, owner, guest := objecttest.NewHosts(), identity.Generate(), identity.Generate()
		want(t, hosts.Gateway(owner).CreateBucket(ctx, bucket), nil)
		offer, err := hosts.Gateway(owner).Share(ctx, bucket, guest.Key(), true)
		want(t, err, nil)
		shared, err := hosts.Gateway(guest).Accept(ctx, offer)
		want(t, err, nil)

		var mu sync.Mutex
		start, sweeps := time.Now(), map[string]map[time.Time]bool{bucket: {}, shared: {}}
		for range devices {
			for name, member := range map[string]identity.Secret{bucket: owner, shared: guest} {
				g := object.New(object.Config{Member: member, UploadExpiry: 7 * 24 * time.Hour, Index: listCounter{hosts.Gateway(member).Index, func() {
					mu.Lock()
					defer mu.Unlock()
					if time.Since(start) > time.Minute {
						sweeps[name][time.Now()] = true
					}
				}}})
				_, err := g.List(ctx, name, object.Query{Max: 1})
				want(t, err, nil)
				go func() { _ = g.Run(ctx) }()
			}
		}
		time.Sleep(3 * time.Hour)
		if synctest.Wait(); len(sweeps[bucket]) != devices || len(sweeps[shared]) != 0 {
			t.Fatalf("the owner's devices swept at %d different times, and the guest's at %d", len(sweeps[bucket]), len(sweeps[shared]))
		}
	})
}

func TestAWrongClockAbortsNoUpload(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for _, wrong := range []string{"uploader", "sweeper"} {
		synctest.Test(t, func(t *testing.T) {
			_, uploader, sweeper := pair(t)
			if wrong == "uploader" {
				uploader.Now = func() time.Time { return time.Now().Add(-2 * week) }
			} else {
				sweeper.Now = func() time.Time { return time.Now().Add(2 * week) }
			}
			u := startUpload(t, uploader, "one")
			want(t, u.listed(sweeper), nil)
			sweeper.UploadExpiry = week
			go sweeper.Run(t.Context())
			time.Sleep(week - time.Hour)
			want(t, u.listed(uploader), nil)
			time.Sleep(6 * time.Hour)
			want(t, u.listed(uploader), object.ErrNoUpload)
		})
	}
}

func TestUploadsExpireThoughNoGatewayRunsForLong(t *testing.T) {
	const generation, expiry = time.Minute, 5 * time.Minute
	inAgingAlbum(t, 3, generation, func(a *album) {
		u := startUpload(a.t, a.owner, "")
		visit := func() error {
			ctx, stop := context.WithTimeout(a.t.Context(), time.Minute)
			defer stop()
			g, _ := a.gateway("owner")
			g.Generation, g.UploadExpiry, g.Now = generation, expiry, func() time.Time { return time.Now().Add(time.Hour) }
			want(a.t, u.listed(g), nil)
			want(a.t, g.Run(ctx), nil)
			return u.listed(a.owner)
		}
		time.Sleep(expiry - 2*time.Minute)
		want(a.t, visit(), nil)
		time.Sleep(expiry)
		want(a.t, visit(), object.ErrNoUpload)
	})
}

func TestPartsAreDroppedBeforeTheAnswerOrWhenRoomRunsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts, a, restarted := pair(t)
		var stopped atomic.Bool
		a.Index = hooked{a.Index, func(*index.Record, bool) error {
			if time.Sleep(100 * time.Millisecond); stopped.Load() {
				return index.ErrNoQuorum
			}
			return nil
		}}
		keeps := func(uploads int) {
			t.Helper()
			if time.Sleep(time.Minute); namedUploads(hosts) != uploads {
				t.Fatalf("records keep %d uploads alive, want %d", namedUploads(hosts), uploads)
			}
		}
		want(t, startUpload(t, a, "one").complete(a, 0), nil)
		stopped.Store(true)
		want(t, restarted.Delete(t.Context(), bucket, "k"), nil)
		keeps(0)

		stopped.Store(false)
		u := startUpload(t, a, "one")
		a.Index = hooked{a.Index, func(r *index.Record, done bool) error {
			if done && r.Entry.Deleted && !r.Entry.Name.Guarded() { // the upload's tombstone
				stopped.Store(true)
			}
			return nil
		}}
		want(t, u.abort(a), nil)
		restarted.UploadExpiry = 7 * 24 * time.Hour
		go restarted.Run(t.Context())
		keeps(1)
		hosts.Fail(nil, block.ErrQuota)
		want(t, put(t, restarted, bucket, "k", []byte("x")), object.ErrNoSpace)
		keeps(0)
	})
}

func TestAsksForSettingsPushNoUploadOutOfTheSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, g, other := pair(t)
		g.UploadExpiry = time.Hour
		_, err := g.CreateUpload(t.Context(), bucket, "k", nil)
		want(t, err, nil)
		for i := range 1000 { // as a web page's preflights do
			_, err := g.Setting(t.Context(), fmt.Sprint("absent", i), "cors")
			want(t, err, object.ErrNoBucket)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour)
		defer cancel()
		want(t, g.Run(ctx), nil)
		if uploads, err := other.Uploads(t.Context(), bucket, ""); err != nil || len(uploads) > 0 {
			t.Fatalf("the uploads are %v, %v", uploads, err)
		}
	})
}
