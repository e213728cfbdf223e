package object_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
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
		return b.CompleteUpload(ctx, bucket, "k", id, parts, nil)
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
