// Package contact remembers what calls have shown of peers, and sends them blocks.
package contact

import (
	"context"
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/block"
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
	// ColdRoundTrip stands for an unknown round trip: a first contact is looked up and routed.
	ColdRoundTrip = 200 * time.Millisecond
)

// Book remembers what recent calls have shown of peers. All of it is hints.
type Book struct {
	endpoint rpc.Endpoint
	log      *slog.Logger
	presence presence.View // may be nil
	known    *lru.Cache[identity.Key, *Contact]
	Retries  Budget
}

type Contact struct {
	mu        sync.Mutex
	heardAt   time.Time
	silentAt  time.Time
	pingedAt  time.Time
	refusedAt time.Time
	refusal   error
}

func New(endpoint rpc.Endpoint, hints presence.View, log *slog.Logger) *Book {
	known, _ := lru.New[identity.Key, *Contact](contactMemory) // fails only for a size below one
	return &Book{endpoint: endpoint, presence: hints, log: log, known: known}
}

func (c *Book) Of(key identity.Key) *Contact {
	return getOrAdd(c.known, key, func() *Contact { return &Contact{} })
}

func (c *Contact) stamp(field *time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*field = time.Now()
}

func (c *Contact) Heard()  { c.stamp(&c.heardAt) }
func (c *Contact) Silent() { c.stamp(&c.silentAt) }

func (c *Contact) LastHeard() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heardAt
}

// Stalled reports whether the last news of the peer, if recent, was that it had gone silent.
func (c *Contact) Stalled() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.silentAt.After(c.heardAt) && time.Since(c.silentAt) < silenceMemory
}

// Refuse records why a host takes no blocks, or with nil that it does.
func (c *Contact) Refuse(why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refusedAt, c.refusal = time.Now(), why
}

// Asleep reports whether a peer is unlikely to answer.
func (c *Book) Asleep(key identity.Key) bool {
	if known, ok := c.known.Peek(key); ok {
		if known.Stalled() {
			return true
		}
		if time.Since(known.LastHeard()) < quietBeforePing {
			return false
		}
	}
	return c.presence != nil && c.presence.Asleep(key)
}

// Refusal is why a host lately took no blocks, if so.
func (c *Book) Refusal(key identity.Key) error {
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

func (c *Book) RoundTrip(key identity.Key) time.Duration {
	if rtt := c.endpoint.Path(key).RTT; rtt > 0 {
		return rtt
	}
	return ColdRoundTrip
}

// Direct reports whether bulk data is expected to reach a peer without a relay.
func (c *Book) Direct(key identity.Key) bool {
	path := c.endpoint.Path(key)
	return path.Kind >= mesh.Direct || path.Kind != mesh.Relayed && path.Best != mesh.Relayed
}

// MayRetry reports whether to race a transfer whose peer has been quiet for so long.
func (c *Book) MayRetry(key identity.Key, quiet time.Duration) bool {
	return quiet > LongSilence || c.presence != nil && c.presence.Asleep(key) || c.Retries.Spend()
}

// unresponsive reports whether a peer has gone quiet since a transfer started and ignored a ping. It sends
// that ping, which all transfers to the peer share.
func (c *Book) unresponsive(ctx context.Context, key identity.Key, known *Contact, started time.Time) bool {
	patience := pingPatience + c.RoundTrip(key)*3/2
	known.mu.Lock()
	defer known.mu.Unlock()
	quietSince := latest(started, known.heardAt)
	switch {
	case time.Since(quietSince) < quietBeforePing:
		return false
	case known.pingedAt.After(quietSince):
		ignored := time.Since(known.pingedAt)
		return ignored > patience && c.MayRetry(key, ignored)
	}
	known.pingedAt = time.Now()
	go func() {
		if _, err := c.endpoint.Call(ctx, rpc.Call{To: key, Method: block.PingMethod, Class: pace.Index}); err == nil {
			known.Heard()
		} else if ctx.Err() != nil {
			known.mu.Lock()
			defer known.mu.Unlock()
			known.pingedAt = time.Time{} // its transfer has ended, so another must ping again
		}
	}()
	return false
}
