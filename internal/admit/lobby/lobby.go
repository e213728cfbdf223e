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
	// budget bounds what all in the lobby have sent. A parsed head can take twenty times its size.
	budget = 4 << 20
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

// Limit returns what the server is to serve, beneath any TLS. It sets the server's ConnState, and adds to its
// ConnContext. It also turns HTTP/2 off, with which a bound on connections would be none on requests.
func Limit(server *http.Server, listener net.Listener, most int) *Listener {
	l := &Listener{Listener: listener, most: most, changed: make(chan struct{}, 1), open: map[*Conn]bool{}}
	l.closed, l.close = context.WithCancel(context.Background())
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			beneath(c).moveTo(inLobby)
		}
	}
	own := server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if own != nil {
			ctx = own(ctx, c)
		}
		return context.WithValue(ctx, connKey{}, beneath(c))
	}
	return l
}

func beneath(c net.Conn) *Conn {
	if layer, is := c.(interface{ NetConn() net.Conn }); is { // as TLS is
		return beneath(layer.NetConn())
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
		leaving := l.firstToLeave()
		if leaving == nil {
			return false
		}
		l.dismiss(leaving)
	}
	c.since = time.Now()
	l.open[c] = true
	return true
}

// firstToLeave takes the machine with the most in the lobby, so that its flood costs no other machine a connection.
// It returns the one of those that has waited longest, or nil. It needs l.mu, as do all below.
func (l *Listener) firstToLeave() (first *Conn) {
	crowd := map[netip.Addr]int{}
	for c := range l.open {
		if c.waits.Load() {
			crowd[c.machine]++
		}
	}
	for c := range l.open {
		switch {
		case !c.waits.Load():
		case first == nil, crowd[c.machine] > crowd[first.machine]:
			first = c
		case crowd[c.machine] == crowd[first.machine] && c.since.Before(first.since):
			first = c
		}
	}
	if first != nil && time.Since(first.since) < grace && crowd[first.machine] <= l.most/2 {
		return nil
	}
	return first
}

// setCharge notes how much a connection has sent. Past the budget, it dismisses those that have sent the most.
func (l *Listener) setCharge(c *Conn, sent int) {
	if !l.open[c] {
		return
	}
	l.charged += sent - c.charged
	c.charged = sent
	for l.charged > budget {
		l.dismiss(slices.MaxFunc(slices.Collect(maps.Keys(l.open)), func(a, b *Conn) int { return a.charged - b.charged }))
	}
}

func (l *Listener) dismiss(c *Conn) {
	l.remove(c)
	_ = c.Conn.Close() // beneath TLS, so it does not wait for the client
}

func (l *Listener) remove(c *Conn) {
	l.charged -= c.charged
	c.charged = 0
	delete(l.open, c)
	c.close()
	wake.Signal(l.changed)
}
