package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
	"keyroute.example/keyroute/internal/s3/s3test"
)

func record(handler http.Handler, r *http.Request) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, r)
	return w
}

func TestUnavailableHostsAreNamedAndNeverA404(t *testing.T) {
	f := setup(t)
	const target = "/box/private-name"
	f.Do("PUT", target, "content").Is(200)

	f.hosts.Fail(nil, fmt.Errorf("%w: only 1 home is awake", block.ErrNoVolume))
	for _, a := range []s3test.Answer{f.Do("GET", target, ""), f.Do("PUT", target, "new")} {
		equal(t, "cause is named", strings.Contains(a.Is(503, "ServiceUnavailable").Field("Message"), "only 1 home is awake"), true)
	}
	f.hosts.Fail(index.ErrNoQuorum, nil)
	for _, method := range []string{"GET", "HEAD", "DELETE"} {
		f.Do(method, target, "").Is(503)
	}
	f.Do("GET", "/box", "").Is(503)
	f.Do("POST", "/box?delete", "<Delete><Object><Key>a</Key></Object></Delete>").Is(503)
	f.hosts.Fail(nil, nil)
	f.Holds(target, "content")

	families, err := f.metrics.Gather()
	must(t, err)
	f.log.Lock()
	defer f.log.Unlock()
	told := f.log.text.String() + fmt.Sprint(families)
	equal(t, "failures are told", strings.Contains(told, "only 1 home") && strings.Contains(told, "keyroute_s3_requests_total"), true)
	equal(t, "names are told", strings.Contains(told, "private-name") || strings.Contains(told, "box"), false)
}

func TestReadThatFailsMidwayBreaksTheConnection(t *testing.T) {
	f := setup(t)
	f.Do("PUT", "/box/a", random(40<<20)).Is(200)
	response, err := f.HTTP.Do(f.Request("GET", "/box/a", ""))
	must(t, err)
	f.hosts.Fail(nil, block.ErrNoVolume)
	if _, err := io.Copy(io.Discard, response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the read ended with %v", err)
	}
}

// shortStore fails each read after so many bytes.
type shortStore struct {
	noRules
	sent int64
}

func (s shortStore) Open(ctx context.Context, bucket, key string, wanted func(object.Object) (int64, int64)) (object.Object, error) {
	o, err := s.Store.Open(ctx, bucket, key, wanted)
	whole := o.WriteRange
	o.WriteRange = func(ctx context.Context, w io.Writer, offset, _ int64) error {
		return errors.Join(whole(ctx, w, offset, s.sent), block.ErrNoVolume)
	}
	return o, err
}

// A range may begin a few bytes before a block that cannot be read.
func TestReadThatFailsAfterAFewBytesStillSendsItsStatus(t *testing.T) {
	f := setup(t)
	f.Do("PUT", "/box/a", random(1000)).Is(200)
	for _, sent := range []int64{1, 452, 999} {
		front := httptest.NewServer(New(Config{Store: shortStore{noRules{f.store}, sent}, Keys: testKeys}))
		defer front.Close()
		client := f.Client
		client.URL = front.URL
		response, err := front.Client().Do(client.Request("GET", "/box/a", ""))
		must(t, err)
		got, err := io.Copy(io.Discard, response.Body)
		if response.StatusCode != 200 || got != sent || !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("got %d with %d of %d bytes, and then %v", response.StatusCode, got, sent, err)
		}
	}
}

func (s shortStore) For(object.Caller) object.Store { return s }

// slowStore takes a while over every call, and then fails with err if that is set.
type slowStore struct {
	noRules
	takes time.Duration
	err   error
}

func (s slowStore) For(object.Caller) object.Store { return s }

func (s slowStore) wait(ctx context.Context) error {
	select {
	case <-time.After(s.takes):
		return s.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Stat finds an object that waits before each of its 20 bytes.
func (s slowStore) StatVersion(context.Context, string, string, string) (object.Object, error) {
	return object.Object{WriteRange: func(ctx context.Context, w io.Writer, _, _ int64) error {
		for range 20 {
			if err := (slowStore{takes: s.takes}).wait(ctx); err != nil {
				return err
			}
			w.Write([]byte{0})
		}
		return s.err
	}}, nil
}

func (s slowStore) Copy(ctx context.Context, source object.Object, _, _ string, _ object.Attributes) (object.Summary, error) {
	return object.Summary{ETag: "copied"}, source.WriteRange(ctx, io.Discard, 0, 20)
}

func (s slowStore) CompleteUpload(ctx context.Context, _, _, _ string, _ []object.Part,
	_ func(object.Upload, []object.Part) (object.Attributes, error),
) (object.Completed, error) {
	return object.Completed{Summary: object.Summary{ETag: "joined"}}, s.wait(ctx)
}

// Put waits after every byte.
func (s slowStore) Put(ctx context.Context, _, _ string, _ object.Attributes, body object.Body) (object.Summary, error) {
	for range body.Size {
		body.Reader.Read(make([]byte, 1))
		if err := s.wait(ctx); err != nil {
			return object.Summary{}, err
		}
	}
	return object.Summary{}, nil
}

func signedPut(t testing.TB, body string, headers ...string) *http.Request {
	r := httptest.NewRequest("PUT", "http://localhost/box/a", strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	sign(t, r, fullKey, time.Now())
	return r
}

func TestAnswerComesWithinAMinuteOfTheLastByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		w := record(New(Config{Store: slowStore{takes: time.Hour}, Keys: testKeys}), signedPut(t, "x"))
		equal(t, "stuck store", w.Code, 503)
		equal(t, "within a minute", time.Since(start) < time.Minute, true)

		w = record(New(Config{Store: slowStore{takes: 30 * time.Second}, Keys: testKeys}), signedPut(t, strings.Repeat("x", 100)))
		equal(t, "slow but moving store", w.Code, 200)
	})
}

func TestLongCopyKeepsItsClientWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for want, err := range map[string]error{"<CopyObjectResult": nil, "<Error><Code>SlowDown": object.ErrOverloaded} {
			w := record(New(Config{Store: slowStore{takes: 30 * time.Second, err: err}, Keys: testKeys}), signedPut(t, "", "X-Amz-Copy-Source", "other/a"))
			equal(t, "status", w.Code, 200)
			equal(t, w.Body.String(), w.Flushed && strings.Contains(w.Body.String(), "     "+want), true)
		}
	})
}

func TestLongCompleteKeepsItsClientWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>a</ETag></Part></CompleteMultipartUpload>"
		r := httptest.NewRequest("POST", "http://localhost/box/a?uploadId=1", strings.NewReader(parts))
		sign(t, r, fullKey, time.Now())
		w := record(New(Config{Store: slowStore{takes: 10 * time.Minute}, Keys: testKeys}), r)
		equal(t, w.Body.String(), strings.Contains(w.Body.String(), "     <CompleteMultipartUploadResult"), true)
	})
}

func TestStuckCopyFailsWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		w := record(New(Config{Store: slowStore{takes: time.Hour}, Keys: testKeys}), signedPut(t, "", "X-Amz-Copy-Source", "other/a"))
		equal(t, w.Body.String(), strings.Contains(w.Body.String(), "<Error><Code>"+refusal.Overdue.Code), true)
		equal(t, "within a minute", time.Since(start) < time.Minute, true)
	})
}

func TestTooManyRequestsAreToldToSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := New(Config{Store: slowStore{takes: 30 * time.Second}, Keys: testKeys})
		var busy sync.WaitGroup
		for range admit.Places {
			busy.Go(func() { equal(t, "admitted", record(handler, signedPut(t, "x")).Code, 200) })
		}
		synctest.Wait()
		equal(t, "one more", strings.Contains(record(handler, signedPut(t, "x")).Body.String(), "SlowDown"), true)
		busy.Wait()
		equal(t, "afterwards", record(handler, signedPut(t, "x")).Code, 200)
	})
}

// FuzzRequest checks that nothing without a key's signature reaches the store, which is nil here.
func FuzzRequest(f *testing.F) {
	f.Add("/box/a", "uploads&a=%zz", "AWS4-HMAC-SHA256 Credential=full/20130524/r/s3/aws4_request,SignedHeaders=host,Signature=0", "20130524T000000Z")
	f.Add("/", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Expires=1&X-Amz-Date=20130524T000000Z", "", "")
	handler := New(Config{Keys: testKeys})
	f.Fuzz(func(t *testing.T, path, query, authorization, date string) {
		r := httptest.NewRequest("GET", "/", nil)
		r.URL.Path, r.URL.RawQuery = path, query
		r.Header = http.Header{"Authorization": {authorization}, "X-Amz-Date": {date}}
		if status := record(handler, r).Code; status != 400 && status != 403 {
			t.Fatalf("status %d", status)
		}
	})
}

func FuzzRange(f *testing.F) {
	f.Add("bytes=1-2", int64(10))
	f.Add("bytes=-9223372036854775807", int64(1))
	f.Fuzz(func(t *testing.T, header string, size int64) {
		size = max(size, 0)
		for _, parse := range []func(string, int64) (span, error){parseRange, parseCopyRange} {
			if s, _ := parse(header, size); s.offset < 0 || s.length < 0 || s.length > size-s.offset {
				t.Fatalf("%+v is outside %d bytes", s, size)
			}
		}
	})
}
