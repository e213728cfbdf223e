package lobby

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// site is a server on the virtual clock. It reads each body, and takes the path /key for a key.
type site struct {
	*testing.T
	arriving chan net.Conn
	closed   chan struct{}
}

func (s site) Accept() (net.Conn, error) {
	select {
	case c := <-s.arriving:
		return c, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s site) Close() error   { close(s.closed); return nil }
func (s site) Addr() net.Addr { return &net.TCPAddr{} }

func withSite(t *testing.T, most int, test func(site)) {
	synctest.Test(t, func(t *testing.T) {
		s := site{t, make(chan net.Conn), make(chan struct{})}
		server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/key" {
				LetIn(r.Context())
			}
			io.Copy(io.Discard, r.Body)
		})}
		go server.Serve(Limit(server, s, most))
		defer time.Sleep(time.Minute)
		defer server.Close()
		test(s)
	})
}

type remote struct {
	net.Conn
	machine byte
}

func (r remote) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, r.machine)} }

func (s site) dial(machine byte, sends string) net.Conn {
	client, server := net.Pipe()
	s.arriving <- remote{server, machine}
	if sends != "" {
		go io.WriteString(client, sends)
	}
	time.Sleep(time.Millisecond)
	return client
}

// unfinished lacks its body of one byte.
func unfinished(path string) string {
	return "POST " + path + " HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n"
}

func (s site) answers(c net.Conn, rest string) {
	s.Helper()
	c.SetDeadline(time.Now().Add(5 * grace))
	io.WriteString(c, rest)
	if _, err := http.ReadResponse(bufio.NewReader(c), nil); err != nil {
		s.Error(err)
	}
}

func isOpen(c net.Conn) bool {
	c.SetReadDeadline(time.Now())
	_, err := c.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func TestAFloodEndsNeitherARequestWithAKeyNorAnotherMachinesConnection(t *testing.T) {
	withSite(t, 8, func(s site) {
		keyed, other := s.dial(1, unfinished("/key")), s.dial(2, "")
		time.Sleep(time.Minute)
		for range 100 {
			s.dial(1, unfinished("/"))
		}
		s.answers(s.dial(1, ""), unfinished("/key")+"x")
		s.answers(keyed, "x")
		s.answers(other, unfinished("/key")+"x")
	})
}

func TestNewcomersToABusyServerDoNotDismissEachOther(t *testing.T) {
	withSite(t, 8, func(s site) {
		for range 7 {
			s.dial(1, unfinished("/key"))
		}
		first, second := s.dial(1, ""), s.dial(1, "")
		s.answers(first, unfinished("/key")+"x")
		s.answers(second, unfinished("/key")+"x")
	})
}

func TestLargeHeadsWithoutAKeyShareABudget(t *testing.T) {
	withSite(t, 1000, func(s site) {
		const size = 64 << 10
		small := s.dial(1, "POST /key HTTP/1.1\r\n")
		var large []net.Conn
		for range 200 {
			large = append(large, s.dial(1, "GET /"+strings.Repeat("x", size)))
		}
		held := 0
		for _, c := range large {
			if isOpen(c) {
				held += size - allowance
			}
		}
		if held > budget || held < budget/2 {
			t.Errorf("%d bytes are held", held)
		}
		s.answers(small, "Host: x\r\n\r\n")
	})
}

// TLS reads a whole record, and so some of the body, before the server has seen the head.
func TestABurstOfUploadsOverTLSLosesNoConnection(t *testing.T) {
	const uploads = 400
	var arrived sync.WaitGroup
	arrived.Add(uploads)
	all, failed := make(chan struct{}), make(chan error, uploads)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		arrived.Done()
		select {
		case <-all:
		case <-t.Context().Done():
		}
		LetIn(r.Context())
		io.Copy(io.Discard, r.Body)
	}))
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	server.Listener = Limit(server.Config, tls.NewListener(server.Listener, certified.TLS), 1024)
	server.Start()
	t.Cleanup(server.Close)
	go func() { arrived.Wait(); close(all) }()
	for range uploads {
		c, err := tls.Dial("tcp", server.Listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		go func() {
			io.WriteString(c, "PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: 50000\r\n\r\n"+strings.Repeat("x", 50_000))
			_, err := http.ReadResponse(bufio.NewReader(c), nil)
			failed <- err
		}()
	}
	for range uploads {
		if err := <-failed; err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFloodThatFillsTheBudgetCostsNoNewcomerItsConnection(t *testing.T) {
	withSite(t, 1024, func(s site) {
		head := func(size int) string { return "POST /key HTTP/1.1\r\nCookie: " + strings.Repeat("x", size) }
		other := s.dial(2, head(30_000))
		for range 1000 {
			s.dial(1, head(10_000))
		}
		s.answers(s.dial(1, head(30_000)), "\r\nHost: x\r\n\r\n")
		s.answers(other, "\r\nHost: x\r\n\r\n")
	})
}
