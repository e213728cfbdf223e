package object

import (
	"time"

	"keyroute.example/keyroute/internal/admit"
)

// Caller is the request for which a Gateway works. The zero Caller is the gateway itself, or one of the node's commands.
type Caller struct {
	// Place is its standing in the gateway's queue. Its blocks take turns by that, and its progress is told there.
	Place *admit.Request
	// Client waits for the answer. A write fails once that may have given up.
	Client *admit.Client
	// Retry is set if the request was refused for overload, and has since waited its turn. It is not refused for that again.
	Retry bool
	// ClockLag is how far the client's clock is behind the gateway's, and is never negative. An object is dated by the
	// client's, as a sync would skip a file that seems older than its backup.
	ClockLag time.Duration
	// AccessKey is the ID of the S3 key that signed the request. Its writes name that in their history.
	AccessKey string

	undoes bool // its writes put earlier versions back; see index.Record
}

// Stores gives each request its own view of one Store.
type Stores interface {
	For(Caller) Store
}

// For implements Stores.
func (g *Gateway) For(c Caller) Store { return g.As(c) }

// As returns the same gateway, working for a caller.
func (g *Gateway) As(c Caller) *Gateway {
	return &Gateway{shared: g.shared, caller: c}
}

// use returns a bucket that works for g's caller.
func (g *Gateway) use(state *bucketState) *bucket { return &bucket{bucketState: state, g: g} }

// unawaited is for work that goes on whatever becomes of the caller's client.
func (b *bucket) unawaited() *bucket {
	c := b.g.caller
	c.Client = nil
	return b.g.As(c).use(b.bucketState)
}
