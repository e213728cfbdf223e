package portmap

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/huin/goupnp"

	"keyroute.example/keyroute/internal/knownbug"
)

func TestAFalseRouterCannotHaveAnotherServerAsked(t *testing.T) {
	if knownbug.Open(t, "false-router", `the node sent GET /reboot`) {
		return
	}
	other := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("the node sent %s %s to another server", r.Method, r.URL)
	}))
	defer other.Close()
	router := httptest.NewServer(http.RedirectHandler(other.URL+"/reboot", http.StatusFound))
	defer router.Close()
	at, _ := url.Parse(router.URL)
	if _, err := goupnp.DeviceByURLCtx(withRation(t.Context()), at); err == nil {
		t.Error("it was taken for a router")
	}
}
