//go:build linux

package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func clientOf(t *testing.T, gateway http.HandlerFunc) *Client {
	server := httptest.NewServer(gateway)
	t.Cleanup(server.Close)
	n := &Node{s3: server.Listener.Addr().String(), web: freshConnections("")}
	return &Client{Node: n, record: &Record{began: time.Now()}}
}

func TestBodiesFromALyingGatewayAreNamed(t *testing.T) {
	const size = 200_000
	what, data := newContent(size)
	_, other := newContent(size)
	flipped := slices.Clone(data)
	flipped[size-1] ^= 1
	for _, c := range []struct {
		name       string
		body       []byte
		length     int
		span       string
		wrong, cut bool
	}{
		{name: "right", body: data, length: size},
		{name: "one bit", body: flipped, length: size, wrong: true},
		{name: "two versions", body: slices.Concat(data[:size/2], other[size/2:]), length: size, wrong: true},
		{name: "a wrong size", body: data[:size-1], length: size - 1, wrong: true},
		{name: "visibly cut", body: data[:size/2], length: size, cut: true},
		{name: "wrong before a cut", body: other[:size/2], length: size, wrong: true, cut: true},
		{name: "right range", body: data[301:401], length: 100, span: "301-400"},
		{name: "shifted range", body: data[45:145], length: 100, span: "301-400", wrong: true},
		{name: "short range that looks whole", body: data[301:351], length: 50, span: "301-400", wrong: true},
		{name: "another range", body: data[:100], length: 100, span: "0-99", wrong: true},
		{name: "the whole for a range", body: data, length: size, span: "none", wrong: true},
	} {
		g := clientOf(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", etagFor(what.id))
			w.Header().Set("X-Amz-Meta-Write", marker+"2")
			w.Header().Set("Content-Length", fmt.Sprint(c.length))
			if c.span != "" && c.span != "none" {
				w.Header().Set("Content-Range", fmt.Sprintf("bytes %s/%d", c.span, size))
				w.WriteHeader(206)
			}
			w.Write(c.body)
		})
		o := g.read(map[bool]string{true: "GET", false: "RANGE"}[c.span == ""], "b", "k", 301, 100, nil)
		if (o.Wrong != "") != c.wrong || o.Cut != c.cut {
			t.Errorf("%s: %+v", c.name, *o)
		}
	}
}

func TestAListingOutOfOrderIsNamed(t *testing.T) {
	what, _ := newContent(24)
	entry := func(key string) string {
		return "<Contents><Key>" + key + "</Key><ETag>" + etagFor(what.id) + "</ETag><Size>24</Size></Contents>"
	}
	for entries, wrong := range map[string]bool{
		entry("c") + entry("k"):              false,
		entry("k") + entry("c"):              true,
		entry("c") + entry("k") + entry("z"): true,
	} {
		page := Page{Objects: map[string]int64{}}
		if _, flaw := page.parse([]byte("<R>"+entries+"</R>"), 2); (flaw != "") != wrong {
			t.Errorf("%s: found %q", entries, flaw)
		}
	}
}

func TestFailuresAreRecordedAndNotRetried(t *testing.T) {
	var calls atomic.Int32
	g := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1); r.Method == "GET" {
			panic(http.ErrAbortHandler)
		}
		fmt.Fprint(w, "  <Error><Code>ServiceUnavailable</Code></Error>")
	})
	late, dropped := g.copy("b", "s", "b", "k"), g.get("b", "k")
	if late.Status != 503 || dropped.Status != 0 || calls.Load() != 2 {
		t.Errorf("after %d calls: %v and %v", calls.Load(), late, dropped)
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
		g := clientOf(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "1000")
			w.Write([]byte(body))
		})
		if o := g.copy("b", "from", "b", "to"); o.Status != status {
			t.Errorf("%q counts as %d, not %d", body, o.Status, status)
		}
	}
}

func TestAnErrorElementDoesNotExplainAnAnswerThatHangs(t *testing.T) {
	g := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		w.Write([]byte("  <Error><Code>ServiceUnavailable</Code>"))
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})
	g.patience = func() float64 { return 0.3 }
	if o := g.copy("b", "from", "b", "to"); o.Status != 0 || o.Code != "HungUp" {
		t.Error(o)
	}
}
