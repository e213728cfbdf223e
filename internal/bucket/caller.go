package bucket

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/wake"
)

// lingerWait is enough to remove about a thousand parts.
const lingerWait = 5 * time.Second

// Caller is the request for which a Set works. The zero Caller is the gateway itself, or one of the node's commands.
type Caller struct {
	// Place is its standing in the gateway's queue. Its blocks take turns by that, and its progress is told there.
	Place *admit.Request
	// Client waits for the answer. A write fails once that may have given up.
	Client *admit.Client
	// Retry is set if the request was refused for overload, and has since waited its turn. It is not refused for that
	// again.
	Retry bool
	// Origin is nil unless it is an S3 request.
	Origin *Origin
	// AccessKey is the ID of the S3 key that signed the request. Its writes name that in their history.
	AccessKey string
	// Attempt ties it to its client's other attempts at the same request.
	Attempt *attempt.Attempt

	// Renames is the object of which its writes are copies, and which it will then delete. See renaming.go.
	Renames format.Original
	// Batches is set if it makes many plain writes at once, which then share their rounds.
	Batches bool
	// Undoes is set if its writes put earlier versions back. See index.Record.
	Undoes bool
	tidies bool   // see Bucket.Tidying
	tally  *tally // see Bucket.Begin
}

// As returns the same buckets, working for a caller.
func (set *Set) As(c Caller) *Set {
	return &Set{shared: set.shared, Caller: c}
}

// use returns a bucket that works for set's caller.
func (set *Set) use(known *state) *Bucket { return &Bucket{state: known, set: set} }

// Unawaited is for work that goes on whatever becomes of the caller's client. It is Aside too.
func (b *Bucket) Unawaited() *Bucket {
	c := b.set.Caller
	c.Client, c.tally = nil, nil
	return b.set.As(c).use(b.state)
}

// Linger runs tidying that outlives its request. It waits for that a while, as the node may be stopped as soon as its
// client has an answer.
func (b *Bucket) Linger(ctx context.Context, tidy func(context.Context, *Bucket)) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		tidy(context.WithoutCancel(ctx), b.Unawaited())
	}()
	wake.AfterOr(ctx, lingerWait, done)
}
