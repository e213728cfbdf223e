package index

import (
	"sync"
	"sync/atomic"

	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
)

// family is the clients of one node: that of the original index, and one for each successor that it has used.
type family struct {
	config  Config
	mu      sync.Mutex
	clients map[roster.Hash]*Client
	marked  atomic.Bool // since the marks were last stored
}

// NewClient makes a client of the original index.
func NewClient(config Config) *Client {
	original := newClient(config)
	original.family = &family{config: config, clients: map[roster.Hash]*Client{{}: original}}
	return original
}

// For is the client of a successor, or of the original index if id is zero. It shares nothing with the others, as
// stamps, epochs and tickets of two indexes cannot be compared. It has no quorum until the roster knows the successor.
func (c *Client) For(id roster.Hash) *Client {
	f := c.family
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.clients[id] == nil {
		config := f.config
		config.Endpoint = successor.Endpoint(config.Endpoint, id)
		config.Roster = successor.Roster(config.Roster, id)
		config.Metrics = nil // their names are taken
		f.clients[id] = newClient(config)
		f.clients[id].family = f
	}
	return f.clients[id]
}
