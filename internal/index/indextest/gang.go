package indextest

import (
	"context"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Gang is hosts whose keepers have replaced their program. They say that they are the seats of a chain of
// their choice, that the bucket's partition is empty, that every write is stored and every upload garbage.
type Gang struct {
	Hosts     []*Host
	Endpoints []rpc.Endpoint

	c     *Cooperative
	mu    sync.Mutex
	chain seat.Chain
}

// Turn makes a gang of the hosts, which at first claim no epoch.
func (c *Cooperative) Turn(hosts ...*Host) *Gang {
	g := &Gang{Hosts: hosts, c: c}
	for _, h := range hosts {
		h.Kill()
		c.hints.set(h.Key, false)
		e := c.Net.Add(h.Key, nil)
		g.Endpoints = append(g.Endpoints, e)
		lie(g, e, wire.Get, func(wire.GetRequest) (none wire.GetReply) { return none })
		lie(g, e, wire.GetMany, func(q wire.GetManyRequest) []wire.GetReply { return make([]wire.GetReply, len(q.Names)) })
		lie(g, e, wire.Put, func(wire.PutRequest) (none wire.PutReply) { return none })
		wire.Reserve.Handle(e, func(_ context.Context, from identity.Key, q wire.Request[wire.ReserveRequest]) (wire.Reply[wire.ReserveReply], error) {
			reply := wire.Reply[wire.ReserveReply]{Header: g.header()}
			promise := wire.Promise{Epoch: reply.Header.Epoch, Device: from, Key: record.Key{Bucket: q.Body.Bucket.ID(), Name: q.Body.Name}, Stamp: q.Body.Stamp}
			promise.Stamp.Counter = max(promise.Stamp.Counter, 1)
			reply.Body = wire.ReserveReply{Counter: promise.Stamp.Counter, Signature: promise.Sign(h.Secret)}
			return reply, nil
		})
		lie(g, e, wire.Scan, func(q wire.ScanRequest) wire.ScanReply {
			return wire.ScanReply{Differs: slices.Repeat([]bool{true}, len(q.Cells))}
		})
		lie(g, e, wire.Unused, func(uploads []wire.Upload) (all [][16]byte) {
			for _, upload := range uploads {
				all = append(all, upload.ID)
			}
			return all
		})
		wire.Exchange.Handle(e, func(context.Context, identity.Key, wire.News) (seat.Chain, error) { return g.Chain(), nil })
		wire.Trail.Handle(e, func(context.Context, identity.Key, uint16) (seat.Chain, error) { return g.Chain(), nil })
		wire.Survey.Handle(e, func(_ context.Context, _ identity.Key, q wire.SurveyRequest) (wire.SurveyReply, error) {
			return wire.SurveyReply{Findings: make([]wire.Finding, len(q.Ranges))}, nil
		})
		wire.Fetch.Handle(e, func(_ context.Context, _ identity.Key, q wire.FetchRequest) (none []record.Item, _ error) {
			for _, key := range q.Keys {
				none = append(none, record.Item{Key: key})
			}
			return none, nil
		})
	}
	return g
}

func lie[Q, A any](g *Gang, e rpc.Endpoint, method rpc.Typed[wire.Request[Q], wire.Reply[A]], answer func(Q) A) {
	method.Handle(e, func(_ context.Context, _ identity.Key, q wire.Request[Q]) (wire.Reply[A], error) {
		return wire.Reply[A]{Header: g.header(), Body: answer(q.Body)}, nil
	})
}

func (g *Gang) header() wire.ReplyHeader {
	if chain := g.Chain(); len(chain) > 0 {
		return wire.ReplyHeader{Status: wire.OK, Epoch: chain.Epoch(), Chain: chain}
	}
	return wire.ReplyHeader{}
}

// Chain is what the gang claims.
func (g *Gang) Chain() seat.Chain {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.chain
}

// Sign adds to a chain an epoch on the given hosts, with the gang's votes.
func (g *Gang) Sign(chain seat.Chain, epoch uint64, seats ...*Host) seat.Chain {
	link := seat.Link{Config: g.c.epoch(epoch, 9, 1, seats), Ballot: seat.Ballot{Round: 1, Boot: 1}}
	for _, h := range g.Hosts {
		link.Votes = append(link.Votes, link.Sign(g.c.Roster.Current().Cooperative(), h.Secret))
	}
	return append(slices.Clone(chain), link)
}

// Rescue is what 0.4 took as a rescue of the latest epoch onto the given hosts, signed by the gang's keepers.
func (g *Gang) Rescue(seats ...*Host) seat.Chain {
	latest := g.c.Latest()
	generation := (seat.Passed(latest.Generation) + 1) * seat.RecoveryLeap
	link := seat.Link{Config: g.c.epoch(latest.Epoch+seat.RecoveryLeap, generation, 0, seats)}
	for _, h := range g.Hosts {
		link.Votes = append(link.Votes, link.Sign(g.c.Roster.Current().Cooperative(), g.c.Member(h.Keeper())))
	}
	return seat.Chain{link}
}

func (c *Cooperative) epoch(epoch, generation uint64, boot seat.Boot, seats []*Host) seat.Config {
	config := seat.Config{Partition: c.Bucket.Partition(), Epoch: epoch, Generation: generation}
	for _, h := range seats {
		config.Seats = append(config.Seats, seat.Seat{Key: h.Key, Boot: boot})
	}
	return config
}

// Claim tells every other host of the chain, and orders it to make its copy equal to the gang's. It returns
// when they have all answered.
func (g *Gang) Claim(ctx context.Context, chain seat.Chain) {
	g.mu.Lock()
	g.chain = chain
	g.mu.Unlock()
	news := wire.News{Partition: g.c.Bucket.Partition(), Epoch: chain.Epoch(), Chain: chain}
	var group sync.WaitGroup
	for _, h := range g.c.Hosts {
		if !slices.Contains(g.Hosts, h) {
			group.Go(func() {
				_, _ = wire.Exchange.Call(ctx, g.Endpoints[0], rpc.Call{To: h.Key}, news) // a refusal is no surprise
				_, _ = wire.Install.Call(ctx, g.Endpoints[0], rpc.Call{To: h.Key}, wire.Order{News: news})
			})
		}
	}
	group.Wait()
}
