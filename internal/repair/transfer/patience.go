package transfer

import (
	"context"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// A pull with no patience of its own has queue.OrderPatience, and byteTime more for each byte that has come. So it
	// need not end while it gets 8 kbit/s, and a source that trickles cannot hold it for long.
	byteTime = time.Millisecond
	// A pull for third copies gets its patience anew if its source has meanwhile sent so many bytes of them. A line
	// that is full of reads gives copies a twelfth, and an order that is ended loses all that has come.
	steadyBytes = 256 << 10
)

// bear calls giveUp once an order has taken too long, unless ctx ends first. It must be told of the bytes that have
// come.
func (r *Replicator) bear(ctx context.Context, o *queue.Order, giveUp func()) (progress func(sent, received int)) {
	var own atomic.Int64
	all := new(atomic.Int64)
	if o.Rank == queue.Third { // an order may wait its turn behind others
		all = r.thirdsFrom(o.Source)
	}
	go func() {
		wait, counted := o.Patience, all.Load()
		if o.Patience == 0 {
			wait = queue.OrderPatience
		}
		for wait > 0 && wake.After(ctx, wait) {
			came := all.Load() - counted
			counted += came
			wait = patienceAfter(o, came)
		}
		if wait == 0 {
			giveUp()
		}
	}()
	return func(_, received int) { all.Add(int64(received) - own.Swap(int64(received))) }
}

// patienceAfter is how much longer an order may take, when so many bytes have come in its last wait.
func patienceAfter(o *queue.Order, came int64) time.Duration {
	switch {
	case o.Patience == 0:
		return time.Duration(max(came, 0)) * byteTime
	case o.Rank == queue.Third && came >= steadyBytes:
		return o.Patience
	}
	return 0
}

// thirdsFrom counts the bytes of third copies that a host has sent.
func (r *Replicator) thirdsFrom(source identity.Key) *atomic.Int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.thirds[source] == nil {
		r.thirds[source] = new(atomic.Int64)
	}
	return r.thirds[source]
}
