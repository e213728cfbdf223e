package portmap

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/huin/goupnp"
)

func TestAFalseRouterCannotFillMemory(t *testing.T) {
	padding := strings.Repeat("x", 2*upnpBytes)
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/control" {
			_, _ = io.WriteString(w, "<!--"+padding+"-->")
			return
		}
		fmt.Fprintf(w, `<root><device><friendlyName>%s</friendlyName><serviceList><service><controlURL>/control</controlURL>
			<serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType></service></serviceList></device></root>`, map[string]string{"/long": padding}[r.URL.Path])
	}))
	defer router.Close()
	describe := func(path string) goupnp.MaybeRootDevice {
		at, _ := url.Parse(router.URL + path)
		root, err := goupnp.DeviceByURLCtx(withRation(t.Context(), "127.0.0.1"), at)
		return goupnp.MaybeRootDevice{Root: root, Location: at, Err: err}
	}
	if err := describe("/long").Err; !strings.Contains(fmt.Sprint(err), errLongAnswer.Error()) {
		t.Errorf("a long description: %v", err)
	}
	lines := connections(describe("/short"))
	if len(lines) != 1 {
		t.Fatalf("%d lines", len(lines))
	}
	if _, err := new(upnp).add(t.Context(), lines[0], "127.0.0.1", 7475); !strings.Contains(fmt.Sprint(err), errLongAnswer.Error()) {
		t.Errorf("a long answer: %v", err)
	}
}
