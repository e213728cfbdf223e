package contact

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// DiskPatience is how long a host may take to store a block that it has received, before another is sent it too.
	// A stalled disk then costs a write less than a second. A slow one costs little, as the other needs a copy anyway.
	DiskPatience = 450 * time.Millisecond
	// lastPatience is how long a gathering waits once every attempt has stalled and no host is left to try.
	lastPatience = time.Second
	// lastDiskPatience takes its place while one of those hosts is alive, and only waits for its disk.
	lastDiskPatience = 20 * time.Second
)

// Delivery is the news of one attempt to store a block on a host. An attempt ends with exactly one
// Delivery that is not stalled, and may report a stall before that.
type Delivery struct {
	To       identity.Key
	Stalled  bool
	Alive    bool // the stalled host has the block, and answers pings
	Err      error
	Receipts []block.Receipt // verified, but not against the roster
	Failed   []identity.Key
	Passing  time.Duration // from when the host had the block until it answered
}

// Deliver sends a block and reports on news until ctx ends. The attempt has stalled if the host falls silent,
// or has had the block for longer than patience. That does not end it: the caller starts another beside it.
func (c *Book) Deliver(ctx context.Context, call rpc.Call, request block.StoreRequest, data []byte, patience time.Duration, news func(Delivery)) {
	peers, started := c.endpoint.Health(), time.Now()
	call.Body, call.Tail, call.Punch = codec.Marshal(request), data, true
	var arrived atomic.Pointer[time.Time]
	progress := call.Progress
	call.Progress = func(sent, received int) {
		if progress != nil {
			progress(sent, received)
		}
		if peers.Heard(call.To); sent >= call.Size() {
			arrived.CompareAndSwap(nil, new(time.Now()))
		}
	}
	c.retries.Earn()
	done := make(chan Delivery, 1)
	go func() {
		d := c.Store(ctx, call, request)
		if at := arrived.Load(); at != nil {
			d.Passing = time.Since(*at)
		}
		if took := time.Since(started); took > block.SlowTransfer+2*time.Duration(len(data))*block.UsualByteTime {
			c.log.Debug("slow write", "block", request.Header.Ref, "bytes", len(data), "took", took, "err", d.Err, "steps",
				fmt.Sprintf("%d %s sent to %s %s", (took-d.Passing).Milliseconds(), call.Method.Name, call.To.Short(), c.endpoint.Path(call.To).Kind))
		}
		if ctx.Err() == nil {
			done <- d
		}
	}()
	go func() {
		check, watch := time.NewTicker(WatchEvery), c.Watch(call.To, started)
		defer check.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case d := <-done:
				news(d)
				return
			case <-check.C:
				// A request of one packet is not acknowledged, so an answered ping stands for that.
				if call.Size() < mesh.MaxPayload && peers.Of(call.To).Heard.After(started) {
					arrived.CompareAndSwap(nil, &started)
				}
				if watch.stalled(ctx) {
					check.Stop()
					peers.Missed(call.To)
					news(Delivery{To: call.To, Stalled: true})
				} else if at := arrived.Load(); at != nil && time.Since(*at) > patience {
					check.Stop()
					news(Delivery{To: call.To, Stalled: true, Alive: true})
				}
			}
		}
	}()
}

// Store makes one call that is answered with a block.StoreReply.
func (c *Book) Store(ctx context.Context, call rpc.Call, request block.StoreRequest) Delivery {
	d := Delivery{To: call.To}
	body, err := c.endpoint.Call(ctx, call)
	var reply block.StoreReply
	if err == nil {
		err = codec.UnmarshalReceived(body, &reply)
	}
	if d.Err = err; err != nil {
		return d
	}
	if d.Err = reply.Status.Err(); d.Err != nil {
		if reply.Status != block.StatusAbsent {
			c.Refused(call.To, d.Err)
		}
		return d
	}
	bad := func(r block.Receipt) bool {
		return r.Holder != call.To && request.Duty != block.MakeSecond || !r.Verify(request.Header, request.Nonce)
	}
	if n := len(reply.Receipts); n == 0 || n > 1+len(request.Pass) || slices.ContainsFunc(reply.Receipts, bad) {
		d.Err = fmt.Errorf("host %s sent a bad receipt", call.To.Short())
		c.Refused(call.To, d.Err)
		return d
	}
	d.Receipts, d.Failed = reply.Receipts, reply.Failed
	return d
}
