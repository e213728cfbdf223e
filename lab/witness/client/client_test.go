package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

func TestBodiesFromALyingServer(t *testing.T) {
	const size = 200_000
	flipped := content(7, 0, size)
	flipped[size-1] ^= 1
	for _, c := range []struct {
		name       string
		body       []byte
		span       string
		wrong, cut bool
	}{
		{name: "right", body: content(7, 0, size)},
		{name: "one bit", body: flipped, wrong: true},
		{name: "two versions", body: append(content(7, 0, size/2), content(8, size/2, size/2)...), wrong: true},
		{name: "visibly cut", body: content(7, 0, size/2), cut: true},
		{name: "wrong before a cut", body: content(8, 0, size/2), wrong: true},
		{name: "right range", body: content(7, 301, 100), span: "301-400"},
		{name: "shifted range", body: content(7, 45, 100), span: "301-400", wrong: true},
		{name: "short range that looks whole", body: content(7, 301, 50), span: "301-400", wrong: true},
		{name: "another range", body: content(7, 0, 100), span: "0-99", wrong: true},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(metaHeader, Marker+"-7")
			if c.span == "" {
				w.Header().Set("Content-Length", fmt.Sprint(size))
			} else {
				w.Header().Set("Content-Range", fmt.Sprintf("bytes %s/%d", c.span, size))
			}
			w.Write(c.body)
		}))
		op := record.Op{Kind: record.Get, Key: "b/k"}
		if c.span != "" {
			op.Kind, op.Offset, op.Length = record.Range, 301, 100
		}
		op = New(Config{Endpoint: server.URL}).Do(t.Context(), op)
		if server.Close(); (op.Wrong != "") != c.wrong || (op.Error != "") != c.cut {
			t.Errorf("%s: %+v", c.name, op)
		}
	}
}

func TestFailuresAreRecordedAndNotRetried(t *testing.T) {
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1); r.Method == http.MethodGet {
			panic(http.ErrAbortHandler)
		}
		fmt.Fprint(w, "  <Error><Code>ServiceUnavailable</Code></Error>")
	}))
	defer server.Close()
	c := New(Config{Endpoint: server.URL})
	late := c.Do(t.Context(), record.Op{Kind: record.Copy, Key: "b/k", Source: "b/s"})
	dropped := c.Do(t.Context(), record.Op{Kind: record.Get, Key: "b/k"})
	if late.Status != 503 || dropped.Status != 0 || calls.Load() != 2 {
		t.Errorf("after %d calls: %+v and %+v", calls.Load(), late, dropped)
	}
}

func TestOnlyAnErrorElementExplainsABrokenAnswer(t *testing.T) {
	for body, status := range map[string]int{
		"  <Error><Code>ServiceUnavailable</Code>": 503,
		"  <Error><Code>InternalError</Code>":      500,
		"  <Error><Code>Servi":                     0,
		"  <CopyObjectResult>":                     0,
		"  ":                                       0,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "1000")
			w.Write([]byte(body))
		}))
		client := New(Config{Endpoint: server.URL})
		if op := client.Do(t.Context(), record.Op{Kind: record.Copy, Key: "b/to", Source: "b/from"}); op.Status != status {
			t.Errorf("%q counts as %d, not %d", body, op.Status, status)
		}
		server.Close()
	}
}

func TestAnErrorElementDoesNotExplainAnAnswerThatHangs(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Write([]byte("  <Error><Code>ServiceUnavailable</Code>"))
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if op := New(Config{Endpoint: server.URL}).Do(ctx, record.Op{Kind: record.Copy, Key: "b/to", Source: "b/from"}); op.Status != 0 || !op.Abandoned {
		t.Errorf("%+v", op)
	}
}
