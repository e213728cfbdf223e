package repair

// Only one of a new block's two holders sees to its third copy. If that one and the third holder both go to sleep, no
// comparison helps, as a sleeper counts. So the other holder waits to hear that the copy is made, and else takes over.

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// madeMethod is a notice, of up to madeBlocks blocks that now have their third copy. A false one is no worse than none.
var madeMethod = rpc.Typed[[]block.Ref, struct{}]{Method: rpc.Method{
	ID: 238, Name: "repair.made", ReadOnly: true, MaxRequest: rpc.MaxNotify, MaxReply: 16,
}}

const madeBlocks = 16

// watch needs t.mu.
func (t *thirds) watch(h block.Header) {
	if t.watched[h.Ref] == nil && len(t.watched) < maxOwed {
		t.watched[h.Ref] = time.AfterFunc(settleTime, func() { t.takeOver(h) })
	}
}

// unwatch needs t.mu.
func (t *thirds) unwatch(ref block.Ref) {
	if t.watched[ref] != nil {
		t.watched[ref].Stop()
	}
	delete(t.watched, ref)
}

func (t *thirds) serveMade(_ context.Context, _ identity.Key, made []block.Ref) (struct{}, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, ref := range made {
		t.unwatch(ref)
	}
	return struct{}{}, nil
}

func (t *thirds) tellMade(e errand, batch []owed) {
	for some := range slices.Chunk(batch, madeBlocks) {
		var made []block.Ref
		for _, o := range some {
			made = append(made, block.Ref{ID: o.ID, Volume: e.volume})
		}
		madeMethod.Notify(t.cfg.Endpoint, e.first, made)
	}
}

// takeOver has a stand-in take a block, if a holder sleeps. Holders that are awake get it by the comparison.
func (t *thirds) takeOver(h block.Header) {
	holders := t.outlook().ranking(h.Volume, placement.Copies)
	e := errand{volume: h.Volume}
	standIn, found := t.standIn(e, holders)
	e.third, e.first = standIn, standIn
	needed := found && slices.ContainsFunc(holders, t.cfg.Presence.Asleep)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unwatch(h.Ref)
	if needed {
		t.owe(e, h)
	}
}
