package indexsim

import (
	"context"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
)

// plot is three founders who were once all the seats, and have turned against a cooperative that has grown.
// They keep three of the partition's ranked homes, but not most of the first five.
type plot struct {
	*indextest.Gang
	first seat.Chain // the true chain of their time
}

func hatch(t *testing.T, writer *client) *plot {
	c, random, gateway := writer.c, writer.random, writer.gateway
	p, founders := c.Bucket.Partition(), slices.Clone(c.Hosts)
	c.Await(time.Minute, "a record", func() bool { writer.put(t.Context(), keys-1, nil); return c.Latest().Records > 0 })
	first, err := wire.Exchange.Call(t.Context(), gateway.Endpoint, rpc.Call{To: founders[0].Key}, wire.News{Partition: p})
	if err != nil {
		t.Fatal(err)
	}
	c.Grow(5 + random.IntN(8))
	var best []*indextest.Host
	for {
		best = nil
		list := ranking.New(c.Roster).Of(p)
		for _, key := range list.Front(list.Ideal(true)) {
			best = append(best, c.Host(key))
		}
		if slices.ContainsFunc(founders, func(h *indextest.Host) bool { return !slices.Contains(best, h) }) {
			break
		}
		c.Grow(1)
	}
	c.Await(c.Generation/96+3*time.Minute, "growth", func() bool { return slices.Equal(c.Seats(), best) && c.Converged() })
	// A host that last heard of the founders' time would take their word, so everyone hears of the present.
	present, _ := wire.Exchange.Call(t.Context(), gateway.Endpoint, rpc.Call{To: best[0].Key}, wire.News{Partition: p})
	for _, h := range c.Hosts {
		_, _ = wire.Exchange.Call(t.Context(), gateway.Endpoint, rpc.Call{To: h.Key}, wire.News{Partition: p, Chain: present})
	}
	// A seat that lies can make a read stale, so the lies begin once they have lost their seats.
	for _, h := range founders {
		h.Kill()
	}
	c.Await(5*time.Minute, "the founders' exit", func() bool {
		return !slices.ContainsFunc(c.Seats(), func(h *indextest.Host) bool { return slices.Contains(founders, h) }) && c.Converged()
	})
	gang := c.Turn(founders...)
	c.Hosts = c.Hosts[len(founders):]
	return &plot{Gang: gang, first: first}
}

// lie claims a forged chain or a false rescue, before every host and any gateway that asks.
func (p *plot) lie(w *weather) {
	seats := slices.Clone(p.Hosts[:1+w.random.IntN(len(p.Hosts))])
	if len(seats) == len(p.Hosts) {
		for _, i := range w.random.Perm(len(w.Hosts))[:w.random.IntN(3)] {
			seats = append(seats, w.Hosts[i])
		}
	}
	epoch := max(w.Latest().Epoch, p.first.Epoch()+1) + pick(w.random, []uint64{0, 1, 2, 1000})
	rescue := p.Rescue(p.Hosts...)
	go p.Claim(context.Background(), pick(w.random, []seat.Chain{
		p.Sign(nil, epoch, seats...), p.Sign(p.first, epoch, seats...), p.first, rescue, p.Sign(rescue, rescue.Epoch()+1, seats...),
	}))
	w.counts["lie"]++
}
