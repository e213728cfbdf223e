package s3

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/vishvananda/netlink"

	s3conn "keyroute.example/keyroute/internal/s3/conn"
	"keyroute.example/keyroute/internal/s3/s3test"
	"keyroute.example/keyroute/lab/netem"
)

// farClient reaches a gateway at an address that is not loopback's, over a link that can be cut.
type farClient struct {
	s3test.Client
	network *netem.Namespace
	ended   chan struct{} // a request has, in the gateway
}

func farFrom(t *testing.T, handler http.Handler) *farClient {
	network, err := netem.NewNamespace()
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { network.Close() })
	var listener net.Listener
	must(t, network.Do(func() error {
		address, _ := netlink.ParseAddr("192.0.2.1/32")
		if err = netlink.AddrAdd(onlyLink(), address); err == nil {
			listener, err = net.Listen("tcp4", "192.0.2.1:0")
		}
		return err
	}))
	secure, err := TLSConfig(t.TempDir())
	must(t, err)
	transport := &http.Transport{DialContext: network.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	c := &farClient{network: network, ended: make(chan struct{}, 100), Client: s3test.Client{
		T: t, URL: "https://" + listener.Addr().String(), Key: fullKey, HTTP: &http.Client{Transport: transport},
	}}
	go s3conn.Serve(t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() { c.ended <- struct{}{} }()
		handler.ServeHTTP(w, r)
	}), secure)
	return c
}

func onlyLink() netlink.Link { return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}} }

func (c *farClient) link(set func(netlink.Link) error) {
	must(c, c.network.Do(func() error { return set(onlyLink()) }))
}

// The client gives up while the path to the gateway is cut, so its connection seems open.
func TestARequestWhoseClientWasCutOffReplacesNoLaterWrite(t *testing.T) {
	t.Parallel()
	for _, request := range []string{"PUT that stays cut off", "PUT", "versioned PUT", "DELETE", "batch", "copy", "Complete"} {
		t.Run(request, func(t *testing.T) {
			t.Parallel()
			cutOff, other := twoDesks(t)
			other.expect(200, "PUT", "/box/source", "stale")
			c := farFrom(t, cutOff.handler)
			r := c.Request("PUT", "/box/k", "stale")
			switch request {
			case "versioned PUT":
				other.expect(200, "PUT", "/box?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
			case "DELETE":
				r = c.Request("DELETE", "/box/k", "")
			case "batch":
				r = c.Request("POST", "/box?delete", "<Delete><Object><Key>k</Key></Object></Delete>")
			case "copy":
				r = c.Request("PUT", "/box/k", "", "X-Amz-Copy-Source", "box/source")
			case "Complete":
				url, completion := other.startUpload("/box/k", "stale")
				r = c.Request("POST", url, completion)
			}
			arrived, givenUp := make(chan struct{}), make(chan struct{})
			cutOff.beforeReserve = sync.OnceFunc(func() { close(arrived); <-givenUp })
			socket, err := c.network.DialContext(t.Context(), "tcp", r.Host)
			must(t, err)
			must(t, r.Write(tls.Client(socket, &tls.Config{InsecureSkipVerify: true})))
			<-arrived

			c.link(netlink.LinkSetDown)
			must(t, socket.(*net.TCPConn).SetLinger(0)) // so that the word of its end is sent only once
			must(t, socket.Close())
			other.expect(200, "PUT", "/box/k", "later")
			if request != "PUT that stays cut off" {
				c.link(netlink.LinkSetUp)
			}
			close(givenUp)
			<-c.ended
			equal(t, "content", other.expect(200, "GET", "/box/k", "").Body.String(), "later")
		})
	}
}

func TestEveryOperationWorksFromAnotherMachine(t *testing.T) {
	t.Parallel()
	d, _ := twoDesks(t)
	c := farFrom(t, d.handler)
	c.Do("PUT", "/box/a", "one", "Expect", "100-continue").Is(200)
	c.Do("PUT", "/box/a", "two", "If-None-Match", "*").Is(412)
	c.Do("PUT", "/box/b", "", "X-Amz-Copy-Source", "box/a").Is(200)
	url, completion := d.startUpload("/box/c", "three")
	equal(t, "the location", c.Do("POST", url, completion).Is(200).Field("Location"), c.URL+"/box/c")
	var batch strings.Builder
	for i := range maxBatch - 1 {
		fmt.Fprintf(&batch, "<Object><Key>%d</Key></Object>", i)
	}
	c.Do("POST", "/box?delete", "<Delete>"+batch.String()+"<Object><Key>a</Key></Object></Delete>").Is(200)
	c.Do("GET", "/box/a", "").Is(404)
	c.Holds("/box/b", "one")

	c.URL = strings.Replace(c.URL, "https", "http", 1)
	equal(t, "a plain request is told of HTTPS", strings.Contains(c.Do("GET", "/", "").Is(400).Body, "HTTPS"), true)
}

// The bytes that ask a client whether it is there are those of its answer, which must still arrive unchanged.
func TestAClientThatIsAskedManyTimesGetsItsWholeAnswer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		times         int
		agent, padded string
	}{"a simple client": {25, "curl", ""}, "an SDK": {200, "aws-cli/2", ""}, "a begun answer": {50, "curl", "start"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			door := New(Config{}).(*handler).door
			client := farFrom(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, x := door.Begin(w, r)
				defer x.End()
				if c.padded != "" {
					x.Answer.Pad(c.padded)
				}
				for range c.times {
					equal(t, "the client's word", x.Confirm(context.Background()), nil)
				}
				fmt.Fprint(x.Answer, "end")
			}))
			body := client.Do("DELETE", "/box/k", "", "User-Agent", c.agent).Is(200).Body
			equal(t, "the answer", strings.ReplaceAll(body, " ", ""), c.padded+"end")
		})
	}
}

// The deletes of one key take turns, so they can share no probe.
func TestALongBatchFromASimpleClientOnAnotherMachineEnds(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for hundreds of real acknowledgements")
	}
	t.Parallel()
	d, _ := twoDesks(t)
	d.expect(200, "PUT", "/box?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	batch := "<Delete>" + strings.Repeat("<Object><Key>k</Key></Object>", 200) + "</Delete>"
	equal(t, "deletes", len(farFrom(t, d.handler).Do("POST", "/box?delete", batch).Is(200).Fields("Key")), 200)
}
