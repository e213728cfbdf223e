// Package lobby bounds the connections of an HTTP server that anybody can reach.
//
// A connection is safe only while it serves a request that has shown a key. At any other time it waits in the lobby,
// whatever it is doing, and may be dismissed to make room. So a caller without a key can neither shut others out, nor
// hold more than a fixed amount of memory.
package lobby

import (
	"context"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/wake"
)

const (
	// grace is how long a connection has to show its key, unless its machine is crowding the lobby.
	grace = time.Second
	// A parsed head can take twenty times its size. So budget bounds what all in the lobby have sent beyond allowance,
	// which is what net/http reads at once, and more than a usual head.
	budget, allowance = 4 << 20, 4 << 10
	// mostCharged is more than a server keeps of a request without a key. Beyond that it only discards a refused body.
	mostCharged = 128 << 10
)

// Listener accepts a bounded number of connections.
type Listener struct {
	net.Listener
	most    int
	changed chan struct{} // there may be room
	closed  context.Context
	close   context.CancelFunc

	mu      sync.Mutex
	open    map[*Conn]bool
	charged int
}

// Limit returns what the server is to serve. It sets the server's ConnState, and adds to its ConnContext.
//
// Any TLS must be the given listener's, since what TLS reads ahead must not count against a client. It must not offer
// HTTP/2, with which a bound on connections would be none on requests.
func Limit(server *http.Server, listener net.Listener, most int) *Listener {
	l := &Listener{Listener: listener, most: most, changed: make(chan struct{}, 1), open: map[*Conn]bool{}}
	l.closed, l.close = context.WithCancel(context.Background())
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			connOf(c).moveTo(inLobby)
		}
	}
	own := server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if own != nil {
			ctx = own(ctx, c)
		}
		return context.WithValue(ctx, connKey{}, connOf(c))
	}
	return l
}

func connOf(c net.Conn) *Conn {
	if secure, is := c.(secureConn); is {
		return secure.Conn
	}
	return c.(*Conn)
}

// Accept returns the next connection, once there is room for it.
func (l *Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := newConn(l, accepted)
	for !l.enter(c) {
		select {
		case <-l.changed:
		case <-time.After(grace):
		case <-l.closed.Done():
			_ = c.Close()
			return nil, net.ErrClosed
		}
	}
	if layer, is := accepted.(tlsLayer); is {
		return secureConn{c, layer}, nil
	}
	return c, nil
}

// Close leaves the accepted connections open.
func (l *Listener) Close() error {
	l.close()
	return l.Listener.Close()
}

// Open lists the connections.
func (l *Listener) Open() []*Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.open))
}

// enter reports whether it has found room.
func (l *Listener) enter(c *Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.open) >= l.most {
		leaving, crowd := l.firstToLeave(func(*Conn) int { return 1 })
		if leaving == nil || time.Since(leaving.since) < grace && crowd <= l.most/2 {
			return false
		}
		l.dismiss(leaving)
	}
	c.since = time.Now()
	l.open[c] = true
	return true
}

// firstToLeave takes the machine that uses the most of something in the lobby, so that its flood costs no other machine
// a connection. It returns the one of its users that has waited longest, or nil, and how much the machine uses.
// It needs l.mu, as do all below.
func (l *Listener) firstToLeave(uses func(*Conn) int) (first *Conn, used int) {
	by := map[netip.Addr]int{}
	for c := range l.open {
		if c.waits.Load() {
			by[c.machine] += uses(c)
		}
	}
	for c := range l.open {
		switch {
		case !c.waits.Load(), uses(c) == 0:
		case by[c.machine] > used, by[c.machine] == used && c.since.Before(first.since):
			first, used = c, by[c.machine]
		}
	}
	return first, used
}

// setSent notes how much a connection has sent in the lobby, and keeps all of them within the budget.
func (l *Listener) setSent(c *Conn, sent int) {
	if !l.open[c] {
		return
	}
	l.charged -= c.charge()
	c.sent = min(sent, mostCharged)
	l.charged += c.charge()
	for l.charged > budget {
		leaving, _ := l.firstToLeave((*Conn).charge)
		l.dismiss(leaving)
	}
}

func (l *Listener) dismiss(c *Conn) {
	l.remove(c)
	beneath := c.Conn
	if layer, is := beneath.(tlsLayer); is { // whose own Close would wait for the client
		beneath = layer.NetConn()
	}
	_ = beneath.Close()
}

func (l *Listener) remove(c *Conn) {
	l.charged -= c.charge()
	c.sent = 0
	delete(l.open, c)
	c.close()
	wake.Signal(l.changed)
}
