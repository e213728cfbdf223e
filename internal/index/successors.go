package index

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// family is the clients of one node: that of the original index, and one for each successor that it has used.
type family struct {
	config  Config
	mu      sync.Mutex
	clients map[roster.Hash]*Client
	hailing map[uint16]chan identity.Key // by partition; see hail
	tasks   func(func(context.Context))  // nil unless AnswerSummons runs
	marked  atomic.Bool                  // since the marks were last stored
	proved  atomic.Bool                  // likewise for the proofs
	slots   atomic.Pointer[os.File]      // see storeLastWrite; nil unless KeepMarks runs
}

// NewClient makes a client of the original index.
func NewClient(config Config) *Client {
	if config.Now == nil {
		config.Now = time.Now
	}
	original := newClient(config)
	original.family = &family{config: config, clients: map[roster.Hash]*Client{{}: original}}
	wire.Marks.Handle(config.Endpoint, original.family.tellMarks)
	wire.Grants.Handle(config.Endpoint, original.family.tellProofs)
	return original
}

// For is the client of a successor, or of the original index if id is zero. It shares nothing with the others, as
// stamps, epochs and certificates of two indexes cannot be compared. It has no quorum until the roster knows the successor.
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

// all returns the clients by their indexes.
func (f *family) all() map[roster.Hash]*Client {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.clients)
}

func (c *Client) original() *Client { return c.For(roster.Hash{}) }

// across is a naming of uploads in any index that is in use. It is no ground for deleting anything, so it does
// not wait long for the earlier ones, which may be stuck for good.
func (c *Client) across(
	ctx context.Context, partition uint16, ask func(context.Context, *Client) (map[[16]byte]bool, error),
) (map[[16]byte]bool, error) {
	chain := successor.Chain(c.original().roster.Current(), partition)
	chain = slices.DeleteFunc(chain, func(s roster.Successor) bool { return s.Number > 0 && !s.Used })
	last := len(chain) - 1
	if last == 0 {
		return ask(ctx, c.original())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	earlier := make([]map[[16]byte]bool, last)
	var group sync.WaitGroup
	for i := range earlier {
		group.Go(func() { earlier[i], _ = ask(ctx, c.For(chain[i].ID)) })
	}
	named, err := ask(ctx, c.For(chain[last].ID))
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(earlierPatience, cancel).Stop()
	group.Wait()
	for _, more := range earlier {
		maps.Copy(named, more)
	}
	return named, nil
}

// earlierPatience is how long after the last index the earlier ones may still answer.
const earlierPatience = time.Second
