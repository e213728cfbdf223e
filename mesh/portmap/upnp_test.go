package portmap

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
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
		var at *url.URL
		err := locate(t.Context(), router, group.LocalAddr().(*net.UDPAddr).AddrPort(), func(found *url.URL) error { at = found; return nil })
		if (err == nil) != believed {
			t.Errorf("with the router at %s, the search gives %v and %v", router, at, err)
		}
	}
}

// A router announces two devices, and only the second has the line. A proxy in the environment leads nowhere.
func TestEachOfARoutersDescriptionsIsTried(t *testing.T) {
	const service = "urn:schemas-upnp-org:service:WANIPConnection:1"
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		services := ""
		switch r.URL.Path {
		case "/control":
			fmt.Fprintf(w, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><u:Response xmlns:u="%s">`+
				`<NewExternalIPAddress>%s</NewExternalIPAddress></u:Response></s:Body></s:Envelope>`, service, public)
			return
		case "/second":
			services = "<service><serviceType>" + service + "</serviceType><controlURL>/control</controlURL></service>"
		}
		fmt.Fprintf(w, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList>%s</serviceList></device></root>`, services)
	}))
	defer router.Close()
	group, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer group.Close()
	go func() {
		_, from, _ := group.ReadFrom(make([]byte, 2048))
		for _, path := range []string{"/first", "/first", "/second"} {
			group.WriteTo([]byte("HTTP/1.1 200 OK\r\nLOCATION: "+router.URL+path+"\r\n\r\n"), from)
		}
	}()
	// Go never takes a proxy to loopback, so the environment alone would show nothing.
	usual := http.DefaultTransport
	defer func() { http.DefaultTransport = usual }()
	http.DefaultTransport = &http.Transport{Proxy: func(*http.Request) (*url.URL, error) { return nil, errors.New("by the proxy") }}

	u := upnp{port: 7475}
	outside, err := u.find(t.Context(), "127.0.0.1", group.LocalAddr().(*net.UDPAddr).AddrPort(), 7475)
	if outside != netip.AddrPortFrom(public, 7475) || err != nil {
		t.Errorf("the port is mapped to %v: %v", outside, err)
	}
}
