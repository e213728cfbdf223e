package s3

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object"
)

// instantStore leaves only the handler's own cost.
type instantStore struct {
	slowStore
	page object.Page
}

func (s instantStore) For(object.Caller) object.Store { return s }

func (instantStore) Open(context.Context, string, string, func(object.Object) (int64, int64)) (object.Object, error) {
	return object.Object{}, nil
}

func (s instantStore) List(context.Context, string, object.Query) (object.Page, error) {
	return s.page, nil
}

type discardingWriter struct{ header http.Header }

func (w discardingWriter) Header() http.Header              { return w.header }
func (w discardingWriter) Write(p []byte) (int, error)      { return len(p), nil }
func (w discardingWriter) WriteHeader(int)                  {}
func (w discardingWriter) SetWriteDeadline(time.Time) error { return nil }

func fullPage() (page object.Page) {
	for i := range maxPage {
		page.Objects = append(page.Objects, object.Summary{
			Key: fmt.Sprintf("photos/2026/IMG_%04d.jpg", i), Size: 140000, ETag: "d41d8cd98f00b204e9800998ecf8427e", Modified: time.Now(),
		})
	}
	return page
}

func BenchmarkHandler(b *testing.B) {
	handler := New(Config{Store: instantStore{page: fullPage()}, Keys: testKeys})
	for _, c := range []struct{ name, method, target string }{{"head", "HEAD", "/box/a"}, {"list1000", "GET", "/box?list-type=2"}} {
		b.Run(c.name, func(b *testing.B) {
			r := httptest.NewRequest(c.method, "http://localhost"+c.target, nil)
			sign(b, r, fullKey, time.Now())
			equal(b, "status", record(handler, r).Code, 200)
			b.ReportAllocs()
			for b.Loop() {
				handler.ServeHTTP(discardingWriter{http.Header{}}, r)
			}
		})
	}
}

// BenchmarkLibraries times what the handler does by hand, done with the obvious libraries.
func BenchmarkLibraries(b *testing.B) {
	b.Run("sdk-signer", func(b *testing.B) {
		r := httptest.NewRequest("HEAD", "http://localhost/box/a", nil)
		for b.Loop() {
			sign(b, r, fullKey, time.Now())
		}
	})
	b.Run("encoding-xml-list1000", func(b *testing.B) {
		page := fullPage()
		for b.Loop() {
			must(b, xml.NewEncoder(io.Discard).Encode(page))
		}
	})
}
