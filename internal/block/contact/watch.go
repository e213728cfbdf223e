package contact

import (
	"cmp"
	"context"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// quietBeforePing is how long a transfer may show no progress before its receiver is pinged: it may
	// only be waiting its turn in our own queue, or for a disk.
	quietBeforePing = 100 * time.Millisecond
	// A ping is overdue after pingPatience and one and a half round trips.
	pingPatience = 90 * time.Millisecond
	// longSilence is when a host counts as gone whatever the budget: longer than any queue holds a packet.
	longSilence = time.Second
	// WatchEvery is how often a Watch should be looked at.
	WatchEvery = quietBeforePing / 2
)

// Watch follows whether a host still answers while a block is under way. It is for one goroutine.
type Watch struct {
	book    *Book
	host    identity.Key
	started time.Time
	// pinged is the first ping since the host went quiet. Later transfers send their own, which must not restart this wait.
	pinged time.Time
}

// Watch begins to follow a host, whose silence counts from started.
func (c *Book) Watch(host identity.Key, started time.Time) *Watch {
	return &Watch{book: c, host: host, started: started}
}

// Ignored is how long the host has left a ping unanswered. If it has gone quiet, Ignored sends that ping, which all
// watches of the host share.
func (w *Watch) Ignored(ctx context.Context) time.Duration {
	c, quietSince := w.book, w.started
	if heard := c.endpoint.Health().Of(w.host).Heard; heard.After(quietSince) {
		quietSince = heard
	}
	if time.Since(quietSince) < quietBeforePing {
		return 0
	}
	c.with(w.host, func(n *note) {
		if !n.pingedAt.After(quietSince) {
			n.pingedAt = time.Now()
			go c.ping(ctx, w.host)
		}
		if !w.pinged.After(quietSince) {
			w.pinged = n.pingedAt
		}
	})
	return time.Since(w.pinged)
}

func (c *Book) ping(ctx context.Context, host identity.Key) {
	if _, err := c.endpoint.Call(ctx, rpc.Call{To: host, Method: block.PingMethod, Class: pace.Index}); err != nil && ctx.Err() != nil {
		c.with(host, func(n *note) { n.pingedAt = time.Time{} }) // its transfer has ended, so another must ping again
	}
}

// stalled reports whether the host has ignored a ping for so long that another should be sent the block too.
func (w *Watch) stalled(ctx context.Context) bool {
	c, ignored := w.book, w.Ignored(ctx)
	patience := pingPatience + cmp.Or(c.endpoint.Path(w.host).RTT, ColdRoundTrip)*3/2
	return ignored > patience && (ignored > longSilence || c.endpoint.Health().Of(w.host).Asleep || c.MayRetry())
}
