package mesh

// If every home gets a new address at once, no node knows where any other is. Only a fixed address or a name leads
// back, and only for those who had it beforehand. So a host that has one states it in its locator, and every node
// keeps those of all hosts with its peer cache.

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
)

const (
	// lastingTries addresses are looked up at a time, at random, and as many endpoints of each are greeted. That bounds
	// what false ones can cost.
	lastingTries = 4
	// A node that has neighbours does that only every lastingGap. It may be in a group that has lost the rest.
	lastingGap = 10 * time.Minute
)

// followLasting greets the hosts that have lasting addresses, and checks this node's own.
func (n *Node) followLasting(ctx context.Context) {
	seldom := rate.Sometimes{Interval: lastingGap}
	for {
		if n.cfg.Lasting != "" {
			own := n.resolve(ctx, []string{n.cfg.Lasting})
			n.do(func(time.Duration) { n.lastingLeadsTo = own })
		}
		if n.cutOff() {
			n.greetLasting(ctx)
		} else {
			seldom.Do(func() { n.greetLasting(ctx) })
		}
		if !pause(ctx, touchInterval) {
			return
		}
	}
}

// cutOff reports that the node has no neighbour outside its own home.
func (n *Node) cutOff() bool {
	return !slices.ContainsFunc(n.Links(), func(l Link) bool { return !nat.Private(l.Endpoint) })
}

func (n *Node) greetLasting(ctx context.Context) {
	var addresses []string
	for key, address := range n.LastingAddresses() {
		if key != n.key {
			addresses = append(addresses, address)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	for _, address := range addresses[:min(len(addresses), lastingTries)] {
		endpoints := n.resolve(ctx, []string{address})
		for _, endpoint := range endpoints[:min(len(endpoints), lastingTries)] {
			n.do(func(now time.Duration) { n.router.Greet(now, endpoint) })
		}
	}
}

// LastingAddresses gives the Config.Lasting of each host that is known to have one, awake or not.
func (n *Node) LastingAddresses() map[identity.Key]string {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.router.UpdateLasting(n.lasting)
	return maps.Clone(n.lasting)
}
