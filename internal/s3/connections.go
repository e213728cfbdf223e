package s3

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// connections makes room for new clients. The listener takes no more than maxConnections, so when that
// many are open, it closes the one that has gone longest without a request.
type connections struct {
	mu    sync.Mutex
	open  int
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
		c.open++
	case http.StateClosed, http.StateHijacked:
		c.open--
	}
	if state != http.StateNew && state != http.StateIdle {
		return
	}
	if oldest := c.idle.Front(); c.open >= maxConnections && oldest != nil {
		victim := c.idle.Remove(oldest).(net.Conn)
		delete(c.place, victim)
		go victim.Close() // closing a TLS connection may block
	}
	c.place[conn] = c.idle.PushBack(conn)
}
