package verdict

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// fanout reaches about 98% of hosts. Every beat and comparison carries a digest, which finds the rest.
	fanout = 4
	// toldAtOnce bounds the handshakes of a host that tells everybody.
	toldAtOnce = 16
	// gatherWait lets the verdicts on one home's laptops travel together.
	gatherWait = 300 * time.Millisecond
)

var (
	spreadMethod = rpc.Typed[[]record, struct{}]{
		Method: rpc.Method{ID: 115, Name: "repair.spread", ReadOnly: true, MaxRequest: 1 << 20},
	}
	ledgerMethod = rpc.Typed[struct{}, []record]{
		Method: rpc.Method{ID: 116, Name: "repair.ledger", MaxRequest: 256, Patience: patience},
	}
)

func (c *Court) handleLedger() {
	spreadMethod.Handle(c.cfg.Endpoint, func(_ context.Context, _ identity.Key, records []record) (struct{}, error) {
		c.learn(records, true)
		return struct{}{}, nil
	})
	ledgerMethod.Handle(c.cfg.Endpoint, func(context.Context, identity.Key, struct{}) ([]record, error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		return slices.Collect(maps.Values(c.ledger)), nil
	})
}

// Digest is equal on hosts that know the same verdicts and returns.
func (c *Court) Digest() (sum uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for host, r := range c.ledger {
		hash := sha256.Sum256(codec.Marshal([]any{host, r.Beat.Number, r.gone()}))
		sum += binary.BigEndian.Uint64(hash[:])
	}
	return sum
}

// Sync learns what another host knows, if its Digest differs.
func (c *Court) Sync(ctx context.Context, from identity.Key, digest uint64) {
	if digest == 0 || digest == c.Digest() {
		return
	}
	if records, err := ledgerMethod.Call(ctx, c.cfg.Endpoint, rpc.Call{To: from, Class: pace.Index},
		struct{}{}); err == nil {
		c.learn(records, false)
	}
}

// learn keeps the records that are news. It stops at the first bad one, which bounds a liar's cost.
func (c *Court) learn(records []record, passOn bool) {
	view := c.cfg.Roster.Current()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range records {
		host, old := r.Beat.Host, c.ledger[r.Beat.Host]
		if device, _ := view.Device(host); !device.IsHost() || !r.replaces(old) {
			continue
		}
		if !r.valid(view) {
			return
		}
		refuted := host == c.self && r.gone() && c.fit()
		if refuted {
			c.own = newBeat(c.cfg.Secret, view.Cooperative(), max(c.own.Number, r.Beat.Number)+1)
			r = record{Beat: c.own}
		}
		if host == c.self && r.gone() {
			c.Woke() // its next beat overturns this
		}
		c.ledger[host], c.dirty = r, true
		c.hear(r.Beat)
		if w := c.watches[host]; w != nil && !w.Appointed {
			delete(c.watches, host)
		}
		if passOn || refuted {
			c.news = append(c.news, r)
			wake.Signal(c.hasNews)
		}
		switch {
		case r.gone() && !old.gone():
			c.cfg.Log.Info("a host is judged gone", "host", host.Short())
			c.cfg.Changed()
		case old.gone() && !r.gone():
			c.cfg.Log.Info("a host that was judged gone is back", "host", host.Short())
			c.cfg.Changed()
		}
	}
}

func (c *Court) keepSpreading(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.hasNews:
		}
		if !wake.After(ctx, gatherWait) {
			return
		}
		c.mu.Lock()
		news := c.news
		c.news = nil
		c.mu.Unlock()
		audience := c.audience()
		// Whoever misses a host's return goes on copying its blocks for hours. So that host tells everybody itself.
		if !slices.ContainsFunc(news, func(r record) bool { return r.Beat.Host == c.self && !r.gone() }) {
			audience = audience[:min(len(audience), fanout)]
		}
		if len(news) > 0 {
			calls.Go(func() {
				for some := range slices.Chunk(audience, toldAtOnce) {
					spreadMethod.CallAll(ctx, c.cfg.Endpoint, pace.Index, some, news)
				}
			})
		}
	}
}

// audience lists the awake hosts in random order, first those that need no handshake.
func (c *Court) audience() []identity.Key {
	var near, far []identity.Key
	gone := c.Gone()
	for _, host := range c.cfg.Roster.Current().Hosts() {
		switch {
		case host.Key == c.self || gone[host.Key] || c.cfg.Presence.Asleep(host.Key):
		case c.cfg.Endpoint.Path(host.Key).Kind == mesh.Direct:
			near = append(near, host.Key)
		default:
			far = append(far, host.Key)
		}
	}
	shuffle(near)
	shuffle(far)
	return append(near, far...)
}
