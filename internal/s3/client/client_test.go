package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAProxyIsSentNoUnfinishedAnswer(t *testing.T) {
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/box/key", nil)
	r.Header.Set("User-Agent", "aws-cli/2.36")
	if !Of(r).TakesInterim {
		t.Fatal("the cli itself takes none")
	}
	r.Header.Set("X-Forwarded-For", "192.0.2.7")
	if Of(r).TakesInterim || Of(r).CanBeHeld() {
		t.Errorf("behind a proxy it is %+v", Of(r))
	}
}
