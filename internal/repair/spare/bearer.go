package spare

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/parity"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// bearer holds the rows of parity that makers give this host, and tells readers of them.
type bearer struct {
	Config
	room *room

	mu        sync.Mutex
	manifests map[placement.Group]map[parity.BatchID]parity.Batch // an inner map never changes
}

func newBearer(cfg Config, room *room) *bearer {
	k := &bearer{Config: cfg, room: room, manifests: map[placement.Group]map[parity.BatchID]parity.Batch{}}
	entrustMethod.Handle(cfg.Endpoint, k.serveEntrust)
	return k
}

func refIn(g placement.Group, id block.ID) block.Ref {
	return block.Ref{ID: id, Volume: block.Volume(g.Volume())}
}

func (k *bearer) batches(g placement.Group) map[parity.BatchID]parity.Batch {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.manifests[g]
}

// locate finds the stripe of a block, if this host keeps one of its rows.
func (k *bearer) locate(ref block.Ref) *parity.Location {
	for depth := range placement.Depth(placement.MaxDepth + 1) {
		g := depth.Group(uint16(ref.Volume))
		for id, batch := range k.batches(g) {
			at := slices.IndexFunc(batch.Stripes, func(s parity.Stripe) bool { return s.Index(ref) >= 0 })
			if at < 0 {
				continue
			}
			l := parity.Location{Stripe: batch.Stripes[at], Group: g, Batch: id, Index: at, Bearers: batch.Bearers}
			if k.Shelf.Spares.Has(l.Row(slices.Index(batch.Bearers, k.Endpoint.Self())), 0) {
				return &l
			}
		}
	}
	return nil
}

// stripeOf is the stripe of which a block here is a row.
func (k *bearer) stripeOf(ref block.Ref) parity.Stripe {
	batch := k.batches(placement.GroupAt(uint16(ref.Volume)))[ref.ID.Upload]
	stripe, _, isRow := parity.RowOf(ref.ID)
	if !ref.ID.IsParity() || !isRow || stripe >= len(batch.Stripes) {
		return parity.Stripe{}
	}
	return batch.Stripes[stripe]
}

// check reads a group's manifests, or deletes all its parity if this host has left its circle.
func (k *bearer) check(g placement.Group) {
	self := k.Endpoint.Self()
	gone := maps.Clone(k.Repair.Gone())
	delete(gone, self) // it is back
	belongs := k.Share > 0 && slices.Contains(k.circle(g, gone), self)
	_, err := k.takeStock(g, func(parity.BatchID, int) bool { return belongs }, nil)
	if err != nil {
		k.Log.Debug("cannot list parity", "group", g, "err", err)
	}
}

type stripeFilter func(batch parity.BatchID, stripe int) bool

// takeStock lists the rows of a group that are here and that are to stay, and deletes the others. A manifest goes
// with its last row, unless more are on their way.
func (k *bearer) takeStock(g placement.Group, stays stripeFilter, coming stripeSets) (stripeSets, error) {
	held, err := k.Shelf.Spares.List(block.Volume(g.Volume()))
	if err != nil {
		return nil, err
	}
	have, manifests := stripeSets{}, map[parity.BatchID]parity.Batch{}
	for _, info := range held { // a manifest comes before its rows
		if !info.ID.IsParity() {
			continue
		}
		id := info.ID.Upload
		stripe, _, isRow := parity.RowOf(info.ID)
		switch {
		case !isRow:
			manifests[id], err = k.manifest(g, id)
		case stripe < len(manifests[id].Stripes) && stays(id, stripe):
			have[id] |= 1 << stripe
		default:
			err = k.Shelf.Spares.Delete(info.Ref)
		}
		if err != nil {
			return nil, err
		}
	}
	for id := range manifests {
		if have[id] == 0 && (coming[id] == 0 || len(manifests[id].Stripes) == 0) {
			delete(manifests, id)
			err = errors.Join(err, k.Shelf.Spares.Delete(refIn(g, parity.ManifestID(id))))
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.manifests[g] = manifests
	return have, err
}

// manifest returns an empty batch for one that is missing or damaged.
func (k *bearer) manifest(g placement.Group, id parity.BatchID) (parity.Batch, error) {
	batch, known := k.batches(g)[id]
	if known {
		return batch, nil
	}
	b, err := k.Shelf.Spares.Get(refIn(g, parity.ManifestID(id)))
	if err != nil && !errors.Is(err, block.ErrDamaged) && !errors.Is(err, block.ErrNotHeld) {
		return parity.Batch{}, err
	}
	batch, _ = parity.ParseManifest(id, b.Data)
	return batch, nil
}

func (k *bearer) serveEntrust(_ context.Context, from identity.Key, request entrustRequest) (entrustReply, error) {
	g := request.Group
	circle := k.circle(g, k.Repair.Gone())
	if slices.Index(circle, from) != 0 || !slices.Contains(circle, k.Endpoint.Self()) {
		return entrustReply{}, errNotNow
	}
	stays := func(id parity.BatchID, stripe int) bool { return !request.Drop[id].Has(stripe) }
	have, err := k.takeStock(g, stays, request.Ready)
	if err != nil {
		return entrustReply{}, err
	}
	reply := entrustReply{Have: have, Full: k.Share == 0 || !k.room.admits(placement.ParityCost)}
	if len(request.Ready) > 0 && !reply.Full {
		need := queue.Need{Key: queue.Key{Kind: queue.Rows, Number: uint64(g)}, Rank: queue.Parity, Awaits: from}
		k.Replicator.Add(need, transfer.Work{
			Plan:  func(context.Context) queue.Plan { return k.plan(g, from, request.Ready) },
			Store: func(_ context.Context, _ identity.Key, b block.Block) error { return k.store(b) },
			Ended: func(report queue.Report) {
				if report.Arrived > 0 || report.Refused {
					changedMethod.Notify(k.Endpoint, from, g)
				}
				if report.Stuck { // the maker offers them again, if it still has them
					request.Ready = nil
				}
			},
		})
	}
	return reply, nil
}

// plan fetches the rows that a maker has ready. A batch's manifest comes first, as it says which row is this host's.
func (k *bearer) plan(g placement.Group, maker identity.Key, ready stripeSets) (plan queue.Plan) {
	want := func(id block.ID, size int) {
		if !k.Shelf.Spares.Has(refIn(g, id), 0) {
			w := &queue.Want{Ref: refIn(g, id), Size: size, Rank: queue.Parity, Sources: []identity.Key{maker}}
			plan.Wants = append(plan.Wants, w)
		}
	}
	for id, stripes := range ready {
		batch, err := k.manifest(g, id)
		if err != nil {
			return queue.Plan{}
		}
		want(parity.ManifestID(id), manifestSize)
		row := slices.Index(batch.Bearers, k.Endpoint.Self())
		for i, stripe := range batch.Stripes {
			if row >= 0 && stripes.Has(i) {
				want(parity.RowID(id, i, row), stripe.RowSize())
			}
		}
	}
	return plan
}

// store keeps a manifest or a row. Its maker has signed it, which lets the store find rot.
func (k *bearer) store(b block.Block) error {
	if !k.room.admits(placement.ParityCost) {
		return block.ErrFull
	}
	defer wake.Signal(k.room.wake)
	return k.Shelf.Spares.Put(b, identity.Key{})
}
