package object_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

type (
	records = map[index.Bucket]map[index.Name]index.Record
	blocks  = map[block.ID][]byte
)

func TestEverySizeAndRangeRoundTrips(t *testing.T) {
	_, a, b := pair(t)
	rng := rand.New(rand.NewPCG(1, 2))
	for i, size := range []int{0, 1, 16383, 16384, 16385, 1<<20 - 1, 1 << 20, 1<<20 + 1, 13<<20 + 77} {
		data := random(byte(i), size)
		want(t, put(t, a, bucket, "k", data), nil)
		holds(t, b, bucket, "k", data)
		o, _ := b.Stat(t.Context(), bucket, "k")
		if o.ETag != fmt.Sprintf("%x", md5.Sum(data)) {
			t.Errorf("size %d: ETag %s", size, o.ETag)
		}
		for range 20 {
			from := rng.IntN(size + 1)
			length := rng.IntN(size - from + 1)
			var out bytes.Buffer
			if err := o.WriteRange(t.Context(), &out, int64(from), int64(length)); err != nil || !bytes.Equal(out.Bytes(), data[from:from+length]) {
				t.Fatalf("size %d, range %d+%d: %v", size, from, length, err)
			}
		}
	}
}

func TestBadBodyNeverReplacesAnObject(t *testing.T) {
	_, a, b := pair(t)
	good, bad, mismatch := random(1, 100), random(2, 2<<20), errors.New("mismatch")
	want(t, put(t, a, bucket, "k", good), nil)
	for name, broken := range map[string]object.Body{
		"short":          {Reader: bytes.NewReader(bad), Size: 3 << 20},
		"long":           {Reader: bytes.NewReader(bad), Size: 1 << 20},
		"error at end":   {Reader: io.MultiReader(bytes.NewReader(bad), iotest.ErrReader(mismatch)), Size: 2 << 20},
		"error if empty": {Reader: iotest.ErrReader(mismatch)},
		"refused":        {Reader: bytes.NewReader(bad), Size: 2 << 20, Finish: func([16]byte) (object.Attributes, error) { return nil, mismatch }},
	} {
		if _, err := a.Put(t.Context(), bucket, "k", nil, broken); err == nil {
			t.Errorf("%s: accepted", name)
		}
		holds(t, b, bucket, "k", good)
	}
}

func TestHostsSeeNoPlaintext(t *testing.T) {
	hosts, a, _ := pair(t)
	_, err := a.Put(t.Context(), bucket, "holiday", object.Attributes{"x-amz-meta-place": "seaside"}, body([]byte("sandcastle")))
	want(t, err, nil)
	hosts.Tamper(func(r records, b blocks) {
		held := append(codec.Marshal(r), codec.Marshal(b)...)
		for _, secret := range []string{bucket, "holiday", "place", "seaside", "sandcastle"} {
			if bytes.Contains(held, []byte(secret)) {
				t.Errorf("hosts hold %q", secret)
			}
		}
	})
}

func TestTamperingIsAnErrorAndNeverAnAnswer(t *testing.T) {
	edit := func(change func(*index.Record)) func(records, blocks) {
		return func(r records, _ blocks) {
			for _, names := range r {
				for name, record := range names {
					if len(record.Uploads) > 0 {
						change(&record)
						names[name] = record
					}
				}
			}
		}
	}
	for name, tamper := range map[string]func(records, blocks){
		"deleted": edit(func(r *index.Record) { r.Entry.Deleted = true }),
		"newer":   edit(func(r *index.Record) { r.Entry.Stamp.Counter++ }),
		"fields":  edit(func(r *index.Record) { r.Detail, r.Entry.Summary = r.Entry.Summary, r.Detail }),
		"swapped blocks": func(_ records, b blocks) {
			for id := range b {
				if other := id; id.Seq == 0 {
					other.Seq = 1
					b[id], b[other] = b[other], b[id]
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			hosts, a, b := pair(t)
			want(t, put(t, a, bucket, "k", random(1, 2<<20)), nil)
			hosts.Tamper(tamper)
			got, err := get(t, b, bucket, "k")
			want(t, err, object.ErrUnavailable)
			if len(got) > 0 {
				t.Errorf("got %d bytes", len(got))
			}
		})
	}
}

func TestSlowReadOutlivesAnOverwrite(t *testing.T) {
	_, a, b := pair(t)
	old := random(1, 3<<20)
	want(t, put(t, a, bucket, "k", old), nil)
	o, _ := b.Stat(t.Context(), bucket, "k")
	want(t, put(t, a, bucket, "k", random(2, 3<<20)), nil)
	var out bytes.Buffer
	if err := o.WriteRange(t.Context(), &out, 0, o.Size); err != nil || !bytes.Equal(out.Bytes(), old) {
		t.Fatalf("the read mixed versions: %v", err)
	}
}

// during is a body that runs a function once its bytes have been read.
func during(data []byte, meanwhile func()) object.Body {
	b := body(data)
	b.Finish = func([16]byte) (object.Attributes, error) { meanwhile(); return nil, nil }
	return b
}

func TestLongUploadWinsOverWritesThatFinishedBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := pair(t)
		_, err := a.Put(t.Context(), bucket, "k", nil, during([]byte("slow"), func() {
			want(t, put(t, b, bucket, "k", []byte("quick")), nil)
			want(t, b.Delete(t.Context(), bucket, "k"), nil)
			time.Sleep(time.Minute)
		}))
		want(t, err, nil)
		holds(t, b, bucket, "k", []byte("slow"))
	})
}

func TestWriteIntoBucketDeletedMeanwhileIsRefused(t *testing.T) {
	_, a, b := pair(t)
	_, err := a.Put(t.Context(), bucket, "k", nil, during([]byte("x"), func() { want(t, b.DeleteBucket(t.Context(), bucket), nil) }))
	want(t, err, object.ErrNoBucket)
	_, err = get(t, b, bucket, "k")
	want(t, err, object.ErrNoBucket)
}

func TestCopyOutlivesItsSource(t *testing.T) {
	hosts, a, b := pair(t)
	data := random(1, 3<<20)
	want(t, put(t, a, bucket, "k", data), nil)
	want(t, a.CreateBucket(t.Context(), "other"), nil)
	source, _ := a.Stat(t.Context(), bucket, "k")
	for target, total := range []int{3, 6} {
		name := []string{bucket, "other"}[target]
		_, err := a.Copy(t.Context(), source, name, "copy", nil)
		want(t, err, nil)
		want(t, a.Delete(t.Context(), bucket, "k"), nil)
		holds(t, b, name, "copy", data)
		hosts.Tamper(func(_ records, b blocks) {
			if len(b) != total {
				t.Errorf("%d blocks after copying to %s, want %d", len(b), name, total)
			}
		})
	}
}

func TestBucketLifeIsSeenByEveryGateway(t *testing.T) {
	_, a, b := pair(t)
	ctx := t.Context()
	want(t, b.CreateBucket(ctx, bucket), object.ErrBucketExists)
	want(t, put(t, b, "absent", "k", nil), object.ErrNoBucket)
	want(t, put(t, b, bucket, "k", nil), nil)
	want(t, a.DeleteBucket(ctx, bucket), object.ErrNotEmpty)
	want(t, a.Delete(ctx, bucket, "k"), nil)
	want(t, a.DeleteBucket(ctx, bucket), nil)
	want(t, put(t, b, bucket, "k", nil), object.ErrNoBucket)
	_, err := b.List(ctx, bucket, object.Query{Max: 1})
	want(t, err, object.ErrNoBucket)
	if list, err := b.Buckets(ctx); err != nil || len(list) != 0 {
		t.Fatalf("%v, %v", list, err)
	}
	want(t, a.CreateBucket(ctx, bucket), nil)
	_, err = get(t, b, bucket, "k")
	want(t, err, object.ErrNoKey)
	if list, err := b.Buckets(ctx); err != nil || len(list) != 1 || list[0].Name != bucket {
		t.Fatalf("%v, %v", list, err)
	}
}

func TestOutagesAreNeverAbsence(t *testing.T) {
	hosts, a, _ := pair(t)
	want(t, put(t, a, bucket, "k", []byte("x")), nil)
	for _, errs := range [][2]error{{index.ErrNoQuorum, nil}, {nil, block.ErrAsleep}} {
		hosts.Fail(errs[0], errs[1])
		_, err := get(t, a, bucket, "k")
		want(t, err, object.ErrUnavailable)
		want(t, put(t, a, bucket, "k", []byte("y")), object.ErrUnavailable)
	}
}
