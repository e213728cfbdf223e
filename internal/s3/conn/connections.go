package conn

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"time"
)

// connections makes room for new clients. The listener takes no more than maxConnections, so when that
// many are open, it closes the one that has gone longest without a request.
type connections struct {
	mu    sync.Mutex
	open  map[net.Conn]bool
	idle  list.List // of net.Conn, longest idle first
	place map[net.Conn]*list.Element
}

// track is an http.Server's ConnState.
func (c *connections) track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if at, ok := c.place[conn]; ok {
		c.idle.Remove(at)
		delete(c.place, conn)
	}
	switch state { //nolint:exhaustive // an active connection only leaves the list
	case http.StateNew:
		c.open[conn] = true
	case http.StateClosed, http.StateHijacked:
		delete(c.open, conn)
	}
	if state != http.StateNew && state != http.StateIdle {
		return
	}
	if oldest := c.idle.Front(); len(c.open) >= maxConnections && oldest != nil {
		victim := c.idle.Remove(oldest).(net.Conn)
		delete(c.place, victim)
		go victim.Close() // closing a TLS connection may block
	}
	c.place[conn] = c.idle.PushBack(conn)
}

// cut closes every connection below TLS, whose own way of closing would tell a client that it has had everything.
func (c *connections) cut() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for conn := range c.open {
		if beneath, ok := conn.LocalAddr().(*socket); ok {
			if a := beneath.answer.Load(); a != nil {
				// Closing is what ends a write to a client that takes nothing.
				time.AfterFunc(stopWait, func() { _ = beneath.tcp.Close() })
				a.beforeCut()
			}
			_ = beneath.tcp.Close()
		}
	}
}
