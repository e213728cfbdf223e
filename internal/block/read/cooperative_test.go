package read

import (
	"bytes"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/rpc"
)

// readers is a cooperative whose gateways can read.
type readers struct{ *blocktest.Cooperative }

type reading struct {
	*blocktest.Gateway
	*Reader
}

func withReaders(t *testing.T, homes int, test func(*readers)) {
	blocktest.WithCooperative(t, homes, func(c *blocktest.Cooperative) { test(&readers{c}) })
}

func (c *readers) reader(cacheBytes int64) *reading {
	g := c.Gateway()
	return &reading{g, New(Config{Endpoint: g.Endpoint, Roster: c.Roster, Presence: c, CacheBytes: cacheBytes})}
}

func (c *readers) write(g *reading, size int) blocktest.Stored { return c.Put(g.Gateway, size) }

// calls is how often some gateways have called a method.
func calls(m rpc.Method, gateways ...*reading) (n int) {
	for _, g := range gateways {
		n += g.Endpoint.Calls(m)
	}
	return n
}

// get reads a whole block, and says how long that took.
func (c *readers) get(g *reading, b blocktest.Stored) time.Duration {
	c.Helper()
	start := time.Now()
	got, err := g.Read(c.Context(), b.Whole())
	if err != nil || !bytes.Equal(got, b.Data) {
		c.Errorf("read %d of %d bytes: %v", len(got), len(b.Data), err)
	}
	return time.Since(start)
}
