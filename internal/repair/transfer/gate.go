package transfer

import (
	"context"
	"slices"
	"sync"
	"time"
)

// gatePatience is how long an order waits for its turn before its blocks are free for another source.
const gatePatience = time.Second

// Gate lets orders out a few at a time, and none while another's blocks have fewer copies. The pacer
// sets their speed.
type Gate struct {
	Width int

	mu     sync.Mutex
	orders []*gatePass // by copies, then by arrival
}

type gatePass struct {
	copies   uint8
	admitted bool
	admit    chan struct{}
}

// Enter waits for an order's turn, but not for long. The caller leaves in either case.
func (g *Gate) Enter(ctx context.Context, copies uint8) (admitted bool, leave func()) {
	pass := &gatePass{copies: copies, admit: make(chan struct{})}
	g.change(func() { g.orders = append(g.orders, pass) })
	ctx, cancel := context.WithTimeout(ctx, gatePatience)
	defer cancel()
	select {
	case <-pass.admit:
		admitted = true
	case <-ctx.Done():
	}
	return admitted, func() {
		g.change(func() { g.orders = slices.DeleteFunc(g.orders, func(p *gatePass) bool { return p == pass }) })
	}
}

// Idle reports whether no order is being sent or waiting.
func (g *Gate) Idle() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.orders) == 0
}

func (g *Gate) change(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
	slices.SortStableFunc(g.orders, func(a, b *gatePass) int { return int(a.copies) - int(b.copies) })
	free := g.Width
	for _, p := range g.orders {
		if p.admitted {
			free--
		}
	}
	for _, p := range g.orders {
		if free > 0 && !p.admitted && p.copies == g.orders[0].copies {
			p.admitted, free = true, free-1
			close(p.admit)
		}
	}
}
