package write

// A block's two holders see to its third copy. If both sleep first, only the writer still has the bytes. So it keeps its
// latest blocks for a while, and sends a third copy of any whose holders have all gone quiet.

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A writer keeps up to keptBytes in keptBlocks, each for keptTime, and looks at their holders every keptReview.
	keptBytes, keptBlocks = 16 << 20, 1024
	keptTime, keptReview  = time.Minute, 2 * time.Second
	// thirdTimeout is how long one host may take over a third copy, which waits behind this line's live traffic.
	thirdTimeout = time.Minute
)

// keptBlock is a block that is stored in two homes.
type keptBlock struct {
	block.Block
	total    int64 // bytes of its upload
	receipts []block.Receipt
	third    identity.Key // the holder that gave none
	stored   time.Time
}

// kept is a writer's latest blocks, the oldest first.
type kept struct {
	mu        sync.Mutex
	blocks    []*keptBlock
	bytes     int
	reviewing bool
}

func (c *Writer) keep(b *keptBlock) {
	k := &c.kept
	k.mu.Lock()
	defer k.mu.Unlock()
	k.blocks, k.bytes = append(k.blocks, b), k.bytes+cap(b.Data)
	for k.bytes > keptBytes || len(k.blocks) > keptBlocks {
		k.bytes -= cap(k.blocks[0].Data)
		k.blocks = slices.Delete(k.blocks, 0, 1)
	}
	if !k.reviewing {
		k.reviewing = true
		time.AfterFunc(keptReview, c.reviewKept)
	}
}

// reviewKept runs again and again, one at a time, while any block is kept.
func (c *Writer) reviewKept() {
	for _, b := range c.takeDeserted() {
		c.sendThird(b)
	}
	c.kept.mu.Lock()
	defer c.kept.mu.Unlock()
	c.kept.reviewing = len(c.kept.blocks) > 0
	if c.kept.reviewing {
		time.AfterFunc(keptReview, c.reviewKept)
	}
}

// takeDeserted removes and returns the blocks whose holders are all away. It forgets those that have had their time.
func (c *Writer) takeDeserted() (deserted []*keptBlock) {
	awake := func(r block.Receipt) bool { return !c.contacts.Asleep(r.Holder) }
	k := &c.kept
	k.mu.Lock()
	defer k.mu.Unlock()
	k.blocks = slices.DeleteFunc(k.blocks, func(b *keptBlock) bool {
		if !slices.ContainsFunc(b.receipts, awake) {
			deserted = append(deserted, b)
		} else if time.Since(b.stored) < keptTime {
			return false
		}
		k.bytes -= cap(b.Data)
		return true
	})
	return deserted
}

// sendThird sends a block to its third holder, if that is awake and says that it lacks it. Mostly it has it, so
// nobody stands in for one that sleeps.
func (c *Writer) sendThird(b *keptBlock) {
	host := b.third
	if c.contacts.Asleep(host) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), thirdTimeout)
	defer cancel()
	question := serve.ListedQuery{Volume: b.Volume, Blocks: []block.ID{b.ID}}
	has, err := serve.ListedMethod.Call(ctx, c.cfg.Endpoint, rpc.Call{To: host, Class: pace.Index}, question)
	if err != nil || slices.Contains(has, true) || refused(c.contacts.Refusal(host)) {
		return
	}
	c.count("sent_third")
	request := block.StoreRequest{Header: b.Header, Nonce: block.NewNonce(), Duty: block.CheckThird, Total: b.total}
	call := rpc.Call{
		To: host, Method: block.PutMethod, Class: pace.Copy, Body: codec.Marshal(request), Tail: b.Data, Punch: true,
	}
	c.contacts.Store(ctx, call, request) // if it fails, the holders see to the copy when they wake
}
