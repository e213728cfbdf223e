package mesh

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/wire"
)

// A question is repeated after firstRepeat, and then ever more slowly up to maxRepeat.
const (
	firstRepeat = 100 * time.Millisecond
	maxRepeat   = time.Second
)

// Stats reports what the node is doing.
func (n *Node) Stats() Stats {
	n.mu.Lock()
	s, links, mapping := n.router.Status(), len(n.router.Neighbours()), n.mapping
	s.Dropped[router.DropCongested] += n.out.transit.dropped
	leadsTo, byTCP := n.lastingLeadsTo, n.out.streamed
	n.mu.Unlock()
	stats := Stats{
		Key: n.key, Address: n.key.Address(), Routed: s.Routed, NAT: s.Locator.NAT.String(),
		Public: s.Locator.Public, Local: n.conn.LocalAddr(), Mapping: mapping, Links: links, Sessions: s.Sessions,
		CoordinateChanges: s.CoordinateChanges, Forwarded: s.Forwarded, Expelled: s.Expelled,
		RelayedBytes: s.RelayedBytes, SprayedHoles: s.Holes, SprayedPackets: s.Openers, StrangerBytes: s.StrangerBytes,
		Dropped: map[string]uint64{}, Lasting: n.cfg.Lasting, LastingLeadsTo: leadsTo, ByTCP: byTCP,
	}
	for _, place := range s.Trees {
		stats.Trees = append(stats.Trees, TreeStats(place))
	}
	for why := range router.Drops {
		stats.Dropped[why.String()] = s.Dropped[why]
	}
	return stats
}

// watcher waits for one event.
type watcher struct {
	wants func(router.Event) bool
	got   chan router.Event
}

func (w *watcher) offer(e router.Event) {
	if len(w.got) == 0 && w.wants(e) {
		w.got <- e
	}
}

// await repeats a question until the event that answers it. Both functions run under the lock.
func (n *Node) await(
	ctx context.Context, ask func(now time.Duration, w *watcher) error, wants func(router.Event) bool,
) (router.Event, error) {
	w := &watcher{wants: wants, got: make(chan router.Event, 1)}
	defer n.do(func(time.Duration) { delete(n.watchers, w) })
	for wait := firstRepeat; ; wait = min(wait*3/2, maxRepeat) {
		err := ErrClosed
		n.do(func(now time.Duration) {
			n.watchers[w] = struct{}{}
			err = ask(now, w)
		})
		if err != nil {
			return router.Event{}, err
		}
		select {
		case e := <-w.got:
			return e, nil
		case <-ctx.Done():
			return router.Event{}, fmt.Errorf("no answer: %w", ctx.Err())
		case <-time.After(wait):
		}
	}
}

// Resolve finds the key that an address belongs to.
func (n *Node) Resolve(ctx context.Context, address netip.Addr) (identity.Key, error) {
	e, err := n.await(ctx, func(now time.Duration, w *watcher) error {
		if l := n.router.Resolve(now, wire.AddressID(address)); l != nil {
			w.offer(router.Event{Kind: router.Located, Key: l.Key})
		}
		return nil
	}, func(e router.Event) bool { return e.Kind == router.Located && e.Key.Address() == address })
	return e.Key, err
}

// Ping asks a node to answer, again and again until it does or ctx ends.
func (n *Node) Ping(ctx context.Context, to identity.Key) (Pong, error) {
	if to == n.key {
		return Pong{Key: to, Via: LAN}, nil
	}
	sent := map[uint32]time.Time{}
	var rtt time.Duration
	e, err := n.await(ctx, func(now time.Duration, _ *watcher) error {
		if len(sent) > 1 {
			n.router.Suspect(now, to)
		}
		nonce := rand.Uint32()
		sent[nonce] = time.Now()
		return n.router.Ping(now, to, nonce)
	}, func(e router.Event) bool {
		at, ours := sent[e.Nonce]
		rtt = time.Since(at)
		return ours && e.Kind == router.Ponged && e.Key == to
	})
	if err != nil {
		return Pong{}, err
	}
	return Pong{Key: to, RTT: rtt, Via: e.Via, Hops: e.Hops}, nil
}

// Trace lists the nodes on the route over the trees to a node, which is the last of them. Each adds
// itself, unsigned, so the list is only as true as they are.
func (n *Node) Trace(ctx context.Context, to identity.Key) ([]Hop, error) {
	if to == n.key {
		return []Hop{{Key: to}}, nil
	}
	nonce := rand.Uint32()
	e, err := n.await(ctx,
		func(now time.Duration, _ *watcher) error { return n.router.Trace(now, to, nonce) },
		func(e router.Event) bool { return e.Kind == router.Traced && e.Nonce == nonce })
	var hops []Hop
	var total time.Duration
	for _, step := range e.Steps {
		total += time.Duration(step.Micros) * time.Microsecond
		hops = append(hops, Hop{Key: step.Key, RTT: total})
	}
	return hops, err
}
