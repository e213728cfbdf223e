package s3

import (
	"context"
	"crypto/md5"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/s3/s3test"
	"keyroute.example/keyroute/mesh/identity"
)

// desk is a gateway whose clock a test can set, and whose calls to the index it can come between.
type desk struct {
	index.Index
	t       *testing.T
	gateway *object.Gateway
	handler http.Handler
	key     config.S3Key
	log     *lockedBuffer
	ahead   atomic.Int64 // its wall clock

	beforeReserve, afterReserve func()
	afterUpdate                 func() error // may be nil
	beforeGet                   func(index.Bucket) error
}

func newDesk(t *testing.T, hosts *objecttest.Hosts, member identity.Secret) *desk {
	d := &desk{t: t, gateway: hosts.Gateway(member), key: fullKey, log: new(lockedBuffer), beforeReserve: func() {}, afterReserve: func() {}}
	d.beforeGet = func(index.Bucket) error { return nil }
	d.Index, d.gateway.Index = d.gateway.Index, d
	d.gateway.Now = func() time.Time { return time.Now().Add(time.Duration(d.ahead.Load())) }
	d.handler = New(Config{Store: d.gateway, Keys: testKeys, Now: d.gateway.Now, Log: slog.New(slog.NewTextHandler(d.log, nil))})
	return d
}

// twoDesks belong to one member, who has the bucket "box".
func twoDesks(t *testing.T) (a, b *desk) {
	hosts, member := objecttest.NewHosts(), identity.Generate()
	a, b = newDesk(t, hosts, member), newDesk(t, hosts, member)
	a.expect(200, "PUT", "/box", "")
	return a, b
}

// ownerAndGuest may both write to the bucket "box", which the guest knows as shared.
func ownerAndGuest(t *testing.T) (owner, guest *desk, shared string) {
	hosts, friend := objecttest.NewHosts(), identity.Generate()
	owner, guest = newDesk(t, hosts, identity.Generate()), newDesk(t, hosts, friend)
	owner.expect(200, "PUT", "/box", "")
	offer, err := owner.gateway.Share(t.Context(), "box", friend.Key(), true)
	must(t, err)
	shared, err = guest.gateway.Accept(t.Context(), offer)
	must(t, err)
	return owner, guest, shared
}

func (d *desk) Reserve(ctx context.Context, b index.Bucket, name index.Name) (index.Reservation, error) {
	d.beforeReserve()
	defer d.afterReserve()
	return d.Index.Reserve(ctx, b, name)
}

func (d *desk) ReserveInBatch(ctx context.Context, b index.Bucket, name index.Name) (index.Reservation, error) {
	return d.Reserve(ctx, b, name) // these seats make no difference
}

func (d *desk) Update(ctx context.Context, b index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	next := edit.Next
	edit.Next = func(reserved index.Reservation) (index.Record, uint64, error) {
		d.afterReserve()
		return next(reserved)
	}
	d.beforeReserve()
	result, err := d.Index.Update(ctx, b, name, edit)
	if err == nil && d.afterUpdate != nil {
		if err := d.afterUpdate(); err != nil {
			return index.Result{}, err
		}
	}
	return result, err
}

func (d *desk) Get(ctx context.Context, b index.Bucket, name index.Name) (index.Lookup, error) {
	if err := d.beforeGet(b); err != nil {
		return index.Lookup{}, err
	}
	return d.Index.Get(ctx, b, name)
}

func (d *desk) do(method, target, body string, headers ...string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, "http://localhost"+target, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Header.Set("Content-Length", fmt.Sprint(len(body)))
	sign(d.t, r, d.key, d.gateway.Now())
	return record(d.handler, r)
}

func (d *desk) expect(status int, method, target, body string, headers ...string) *httptest.ResponseRecorder {
	d.t.Helper()
	w := d.do(method, target, body, headers...)
	if w.Code != status {
		d.t.Fatalf("%s %s %q: got %d %.300s, want %d", method, target, headers, w.Code, w.Body, status)
	}
	return w
}

func field(w *httptest.ResponseRecorder, name string) string {
	_, rest, _ := strings.Cut(w.Body.String(), "<"+name+">")
	value, _, _ := strings.Cut(rest, "</"+name+">")
	return value
}

func onlyPart(content string) string {
	return fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum([]byte(content)))
}

// startUpload stores one part with its SHA-256. It returns the upload's URL, and the body that completes it.
func (d *desk) startUpload(target, content string) (url, completion string) {
	url = target + "?uploadId=" + field(d.expect(200, "POST", target+"?uploads", "", "X-Amz-Checksum-Algorithm", "SHA256"), "UploadId")
	d.expect(200, "PUT", url+"&partNumber=1", content, "X-Amz-Checksum-Sha256", s3test.ChecksumOf("SHA256", content))
	return url, onlyPart(content)
}
