package block

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// contactMemory covers the peers of a few seconds of busy reading.
	contactMemory = 512
	// silenceMemory is how long a peer that failed to answer is avoided. Presence knows by then.
	silenceMemory = 10 * time.Second
	// refusalMemory is how long a host that had no room is avoided.
	refusalMemory = 30 * time.Second
	// quietBeforePing is how long a transfer may show no progress before its receiver is pinged: it may
	// only be waiting its turn in our own queue, or for a disk.
	quietBeforePing = 100 * time.Millisecond
	// A ping is overdue after pingPatience and one and a half round trips.
	pingPatience = 90 * time.Millisecond
	// coldRoundTrip stands for an unknown round trip: a first contact is looked up and routed.
	coldRoundTrip = 200 * time.Millisecond
)

// contacts remembers what recent calls have shown of peers. All of it is hints.
type contacts struct {
	endpoint rpc.Endpoint
	log      *slog.Logger
	presence presence.View // may be nil
	known    *lru.Cache[identity.Key, *contact]
	retries  budget
}

type contact struct {
	mu        sync.Mutex
	heardAt   time.Time
	silentAt  time.Time
	pingedAt  time.Time
	refusedAt time.Time
	refusal   error
}

func newContacts(endpoint rpc.Endpoint, hints presence.View, log *slog.Logger) *contacts {
	known, _ := lru.New[identity.Key, *contact](contactMemory) // fails only for a size below one
	return &contacts{endpoint: endpoint, presence: hints, log: log, known: known}
}

func (c *contacts) of(key identity.Key) *contact {
	return getOrAdd(c.known, key, func() *contact { return &contact{} })
}

func getOrAdd[K comparable, V any](cache *lru.Cache[K, V], key K, create func() V) V {
	if known, ok := cache.Get(key); ok {
		return known
	}
	fresh := create()
	if known, ok, _ := cache.PeekOrAdd(key, fresh); ok {
		return known
	}
	return fresh
}

func (c *contact) stamp(field *time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*field = time.Now()
}

func (c *contact) heard()  { c.stamp(&c.heardAt) }
func (c *contact) silent() { c.stamp(&c.silentAt) }

func (c *contact) lastHeard() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heardAt
}

// stalled reports whether the last news of the peer, if recent, was that it had gone silent.
func (c *contact) stalled() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.silentAt.After(c.heardAt) && time.Since(c.silentAt) < silenceMemory
}

// refuse records why a host takes no blocks, or with nil that it does.
func (c *contact) refuse(why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refusedAt, c.refusal = time.Now(), why
}

// asleep reports whether a peer is unlikely to answer.
func (c *contacts) asleep(key identity.Key) bool {
	if known, ok := c.known.Peek(key); ok {
		if known.stalled() {
			return true
		}
		if time.Since(known.lastHeard()) < quietBeforePing {
			return false
		}
	}
	return c.presence != nil && c.presence.Asleep(key)
}

// refusal is why a host lately took no blocks, if so.
func (c *contacts) refusal(key identity.Key) error {
	known, ok := c.known.Peek(key)
	if !ok {
		return nil
	}
	known.mu.Lock()
	defer known.mu.Unlock()
	if time.Since(known.refusedAt) > refusalMemory {
		return nil
	}
	return known.refusal
}

func (c *contacts) roundTrip(key identity.Key) time.Duration {
	if rtt := c.endpoint.Path(key).RTT; rtt > 0 {
		return rtt
	}
	return coldRoundTrip
}

// direct reports whether bulk data is expected to reach a peer without a relay.
func (c *contacts) direct(key identity.Key) bool {
	path := c.endpoint.Path(key)
	return path.Kind >= mesh.Direct || path.Kind != mesh.Relayed && path.Best != mesh.Relayed
}

// mayRetry reports whether to race a transfer whose peer has been quiet for so long.
func (c *contacts) mayRetry(key identity.Key, quiet time.Duration) bool {
	return quiet > longSilence || c.presence != nil && c.presence.Asleep(key) || c.retries.spend()
}

// unresponsive reports whether a peer has gone quiet since a transfer started and ignored a ping. It sends
// that ping, which all transfers to the peer share.
func (c *contacts) unresponsive(ctx context.Context, key identity.Key, known *contact, started time.Time) bool {
	patience := pingPatience + c.roundTrip(key)*3/2
	known.mu.Lock()
	defer known.mu.Unlock()
	quietSince := latest(started, known.heardAt)
	switch {
	case time.Since(quietSince) < quietBeforePing:
		return false
	case known.pingedAt.After(quietSince):
		ignored := time.Since(known.pingedAt)
		return ignored > patience && c.mayRetry(key, ignored)
	}
	known.pingedAt = time.Now()
	go func() {
		if _, err := c.endpoint.Call(ctx, rpc.Call{To: key, Method: pingMethod, Class: pace.Index}); err == nil {
			known.heard()
		} else if ctx.Err() != nil {
			known.mu.Lock()
			defer known.mu.Unlock()
			known.pingedAt = time.Time{} // its transfer has ended, so another must ping again
		}
	}()
	return false
}

// delivery is the news of one attempt to store a block on a host. An attempt ends with exactly one
// delivery that is not stalled, and may report a stall before that.
type delivery struct {
	to       identity.Key
	stalled  bool
	err      error
	receipts []Receipt // verified, but not against the roster
	failed   []identity.Key
	passing  time.Duration // from when the host had the block until it answered
}

// deliver sends a block and reports on news until ctx ends. A stall does not end the attempt: the
// caller starts another beside it, and whichever finishes first counts.
func (c *contacts) deliver(ctx context.Context, call rpc.Call, request storeRequest, data []byte, news func(delivery)) {
	known, started := c.of(call.To), time.Now()
	call.Body, call.Tail, call.Punch = codec.Marshal(request), data, true
	var sending time.Duration
	call.Progress = func(sent, _ int) {
		if known.heard(); sent >= call.Size() && sending == 0 {
			sending = time.Since(started)
		}
	}
	c.retries.earn()
	done := make(chan delivery, 1)
	go func() {
		d := c.store(ctx, call, request)
		took := time.Since(started)
		if d.passing = took - sending; took > slowTransfer+2*time.Duration(len(data))*usualByteTime {
			c.log.Debug("slow write", "block", request.Header.Ref, "bytes", len(data), "took", took, "err", d.err, "steps",
				fmt.Sprintf("%d %s sent to %s %s", sending.Milliseconds(), call.Method.Name, call.To.Short(), c.endpoint.Path(call.To).Kind))
		}
		if ctx.Err() == nil {
			done <- d
		}
	}()
	go func() {
		check := time.NewTicker(quietBeforePing / 2)
		defer check.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case d := <-done:
				news(d)
				return
			case <-check.C:
				if c.unresponsive(ctx, call.To, known, started) {
					check.Stop()
					known.silent()
					news(delivery{to: call.To, stalled: true})
				}
			}
		}
	}()
}

// store makes one call that is answered with a storeReply.
func (c *contacts) store(ctx context.Context, call rpc.Call, request storeRequest) delivery {
	d, known := delivery{to: call.To}, c.of(call.To)
	body, err := c.endpoint.Call(ctx, call)
	var reply storeReply
	if err == nil {
		err = codec.Unmarshal(body, &reply)
	}
	if d.err = err; err != nil {
		if ctx.Err() == nil {
			known.silent()
		}
		return d
	}
	known.heard()
	if d.err = reply.Status.err(); d.err != nil {
		if reply.Status != statusAbsent {
			known.refuse(d.err)
		}
		return d
	}
	for i, r := range reply.Receipts {
		if i > len(request.Pass) || !r.Verify(request.Header, request.Nonce) {
			reply.Receipts = nil
			break
		}
	}
	if len(reply.Receipts) == 0 || reply.Receipts[0].Holder != call.To {
		d.err = fmt.Errorf("host %s sent a bad receipt", call.To.Short())
		known.refuse(d.err)
		return d
	}
	d.receipts, d.failed = reply.Receipts, reply.Failed
	return d
}

// post returns a function that sends on a channel unless ctx has ended.
func post[T any](ctx context.Context, to chan<- T) func(T) {
	return func(v T) {
		select {
		case to <- v:
		case <-ctx.Done():
		}
	}
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
