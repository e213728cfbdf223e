// Package contact sends blocks to hosts, and goes round those that stall or refuse.
package contact

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// hostMemory covers the hosts of a few minutes of busy writing.
	hostMemory = 256
	// A host that refused a block is avoided for refusalMemory, and one that only lagged for lagMemory.
	refusalMemory, lagMemory = 30 * time.Second, 10 * time.Second
	// Each transfer earns retryShare of a second attempt, and each second retryRate of one. No more than
	// retryBurst are saved up, which covers the transfers that one sleeper interrupts.
	retryShare, retryRate, retryBurst = 0.1, 0.2, 6
	// ColdRoundTrip stands for an unknown round trip: a first contact is looked up and routed.
	ColdRoundTrip = 200 * time.Millisecond
)

var errLagged = errors.New("the host has lately failed to store a block in time")

// Book remembers which hosts have lately not taken blocks. Whether they answer at all is in the endpoint's
// table of health. Both are only hints.
type Book struct {
	endpoint rpc.Endpoint
	log      *slog.Logger
	retries  budget.Retry

	mu    sync.Mutex
	hosts *simplelru.LRU[identity.Key, *note]
}

type note struct {
	refusal  error
	until    time.Time // that the refusal is remembered
	pingedAt time.Time
}

// New makes an empty book.
func New(endpoint rpc.Endpoint, log *slog.Logger) *Book {
	hosts, _ := simplelru.NewLRU[identity.Key, *note](hostMemory, nil) // fails only for a size below one
	return &Book{endpoint: endpoint, log: log, hosts: hosts, retries: budget.Retry{Share: retryShare, PerSecond: retryRate, Burst: retryBurst}}
}

// with runs f on a host's note, under the lock.
func (c *Book) with(host identity.Key, f func(*note)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, ok := c.hosts.Get(host)
	if !ok {
		n = &note{}
		c.hosts.Add(host, n)
	}
	f(n)
}

// Refused records why a host takes no blocks, or with nil that it does. That does not excuse a lag, as a host consents
// to blocks until it finds out that its disk has stalled.
func (c *Book) Refused(host identity.Key, why error) {
	c.with(host, func(n *note) {
		if why != nil || !errors.Is(n.refusal, errLagged) {
			n.refusal, n.until = why, time.Now().Add(refusalMemory)
		}
	})
}

// Lagged records that a host did not store a block in time, unless a reason is known.
func (c *Book) Lagged(host identity.Key) {
	c.with(host, func(n *note) {
		if n.refusal == nil || time.Now().After(n.until) {
			n.refusal, n.until = errLagged, time.Now().Add(lagMemory)
		}
	})
}

// Refusal is why a host lately took no blocks, if so.
func (c *Book) Refusal(host identity.Key) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n, ok := c.hosts.Peek(host); ok && time.Now().Before(n.until) {
		return n.refusal
	}
	return nil
}

// Asleep reports whether a host is unlikely to answer.
func (c *Book) Asleep(host identity.Key) bool { return c.endpoint.Health().Doubted(host) }

// Doubted reports whether a host is unlikely to take a block.
func (c *Book) Doubted(host identity.Key) bool { return c.Asleep(host) || c.Refusal(host) != nil }

// Direct reports whether bulk data is expected to reach a host without a relay.
func (c *Book) Direct(host identity.Key) bool { return c.endpoint.Path(host).ExpectedDirect() }

// MayRetry spends an early second attempt, if one can be afforded. When everything is slow, racing every
// transfer would double the load that made it so.
func (c *Book) MayRetry() bool { return c.retries.Spend(time.Now()) }
