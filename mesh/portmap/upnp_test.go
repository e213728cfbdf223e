package portmap

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/huin/goupnp"
)

func TestAFalseRouterCannotHaveAnotherServerAsked(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("the node sent %s %s to another server", r.Method, r.URL)
	}))
	defer other.Close()
	router := httptest.NewServer(http.RedirectHandler(other.URL+"/reboot", http.StatusFound))
	defer router.Close()
	at, _ := url.Parse(router.URL)
	if _, err := goupnp.DeviceByURLCtx(withRation(t.Context(), "127.0.0.1"), at); err == nil {
		t.Error("it was taken for a router")
	}
	at, _ = url.Parse(other.URL + "/reboot")
	if _, err := goupnp.DeviceByURLCtx(withRation(t.Context(), "127.0.0.2"), at); err == nil {
		t.Error("a server at another address was taken for the router")
	}
}

func TestOnlyTheRouterIsBelievedInASearch(t *testing.T) {
	group, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer group.Close()
	go func() {
		for {
			_, from, err := group.ReadFrom(make([]byte, 2048))
			if err != nil {
				return
			}
			group.WriteTo([]byte("HTTP/1.1 200 OK\r\nLOCATION: http://127.0.0.2/reboot\r\n\r\n"), from)
		}
	}()
	for router, believed := range map[string]bool{"127.0.0.1": true, "127.0.0.2": false} {
		if at, err := locate(t.Context(), router, group.LocalAddr().(*net.UDPAddr).AddrPort()); (err == nil) != believed {
			t.Errorf("with the router at %s, the search gives %v and %v", router, at, err)
		}
	}
}
