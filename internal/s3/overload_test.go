package s3

import (
	"bytes"
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
)

// overloaded refuses every read and write that may be refused.
type overloaded struct{ block.Blocks }

type overloadedUpload struct{ block.Upload }

func (o overloaded) Read(ctx context.Context, read block.Read) ([]byte, error) {
	if read.Refusable() {
		return nil, block.ErrBusy
	}
	return o.Blocks.Read(ctx, read)
}

func (o overloaded) NewUpload(ctx context.Context, partition uint16, key block.UploadKey, affinity block.UploadID, size int64) block.Upload {
	return overloadedUpload{o.Blocks.NewUpload(ctx, partition, key, affinity, size)}
}

func (o overloaded) NewPrivateUpload(ctx context.Context, partition uint16, key block.UploadKey, affinity block.UploadID, size int64) block.Upload {
	return o.NewUpload(ctx, partition, key, affinity, size)
}

func (overloadedUpload) Admit(context.Context) error { return block.ErrBusy }

func TestARetryIsNotShedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, content := objecttest.New(t), []byte(random(3<<20))
		must(t, store.CreateBucket(t.Context(), "box"))
		_, err := store.Put(t.Context(), "box", "a", nil, object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))})
		must(t, err)
		store.Blocks = overloaded{store.Blocks}
		handler := New(Config{Store: store, Keys: testKeys})
		status := func(method, target string) int {
			var body string
			if method == "PUT" {
				body = string(content)
			}
			r := httptest.NewRequest(method, "http://localhost"+target, strings.NewReader(body))
			sign(t, r, fullKey, time.Now())
			return record(handler, r).Code
		}
		for method, target := range map[string]string{"GET": "/box/a", "PUT": "/box/b"} {
			equal(t, "a new "+method, status(method, target), 503)
			equal(t, "its retry", status(method, target), 200)
			equal(t, "the next one", status(method, target), 503)
			time.Sleep(admit.RetryWithin)
			equal(t, "one that comes too late to be a retry", status(method, target), 503)
		}
	})
}
