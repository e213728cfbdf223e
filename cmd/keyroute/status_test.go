package main

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/status"
)

// frozen is a node whose socket takes requests, and which never answers.
type frozen struct{}

func (frozen) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAFrozenNodeIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		client := &control.Client{Address: control.Address{URL: "http://127.0.0.1:1"}, HTTP: &http.Client{Transport: frozen{}}}
		if _, err := fetchReport(ctx, client, status.NoData); ctx.Err() != nil || !strings.Contains(err.Error(), "has not answered") {
			t.Errorf("after a minute: %v", err)
		}
	})
}
