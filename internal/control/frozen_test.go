package control

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// slowNode takes a day over each answer, after its header. Until it freezes, it says at once what it knows of itself.
type slowNode struct{ freezes time.Time }

func (n slowNode) RoundTrip(r *http.Request) (*http.Response, error) {
	takes := 24 * time.Hour
	if r.URL.Path == Self.Path && time.Now().Before(n.freezes) {
		takes = 0
	}
	body, writer := io.Pipe()
	go func() {
		select {
		case <-time.After(takes):
			io.WriteString(writer, "{}")
		case <-r.Context().Done():
		}
		writer.CloseWithError(context.Cause(r.Context()))
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestACallWaitsForASlowNodeButNotForAFrozenOne(t *testing.T) {
	for freezes, want := range map[time.Duration]error{time.Hour: errFrozen, 48 * time.Hour: nil} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{Address: Address{URL: "http://127.0.0.1:0"}, HTTP: &http.Client{Transport: slowNode{time.Now().Add(freezes)}}}
			if err := c.Get(t.Context(), "/slow", new(None)); !errors.Is(err, want) {
				t.Errorf("a node that freezes after %v gives %v", freezes, err)
			}
		})
	}
}
