package repair

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/repair/collect"
)

// bystander is a host that holds none of the blocks.
func (c indexed) bystander() *host { return c.ranking(0, 6)[5] }

func (c indexed) closeLid(h *host) { c.index.Host(h.Key).Sleep(); h.sleep() }
func (c indexed) openLid(h *host)  { c.index.Host(h.Key).Wake(); h.wake() }

// nameOnlyOn gives one host a record that names a block.
func (c indexed) nameOnlyOn(h *host, lookup index.Lookup, b block.Block) {
	r := index.Record{Entry: index.Entry{Name: index.Name{1}, Stamp: lookup.Next()}, Uploads: [][16]byte{b.ID.Upload}}
	item, err := record.Sign(c.gateway.Member, c.index.Bucket, r, lookup.Generation, nil)
	c.must(err)
	c.must(c.index.Host(h.Key).Server.Store.Update(b.ID.Partition, func(tx *store.Tx) error { tx.Replace(item); return nil }))
}

func TestBlocksStayWhileTheOnlyHostThatNamesThemSleeps(t *testing.T) {
	withIndex(t, func(c indexed) {
		c.write(2)
		lookup, h := c.lookup(1), c.bystander()
		named, unnamed := c.upload(lookup), c.upload(lookup)
		c.closeLid(h)
		time.Sleep(time.Minute)
		c.nameOnlyOn(h, lookup, named)
		time.Sleep(3 * collectTime)
		c.want(3, "while it sleeps", named, unnamed)
		c.openLid(h)
		time.Sleep(grace)
		c.want(3, "what it names", named)
		c.want(0, "what it does not name", unnamed)
	})
}

// turnoutFunc is an index to whose garbage nobody objects.
type turnoutFunc func() index.Turnout

func (f turnoutFunc) Poll(ctx context.Context, partition uint16, uploads []index.Upload) (index.Poll, error) {
	poll, err := garbageFunc(func() error { return nil }).Poll(ctx, partition, uploads)
	poll.Turnout = f()
	return poll, err
}

func TestTheAnswersOfHostsThatAreNeverAwakeTogetherAddUpAcrossRestarts(t *testing.T) {
	var polls atomic.Int64
	withCooperative(t, 1, func(c *cooperative) {
		h, began := c.hosts[0], time.Now()
		for b := c.store(0, 1)[0]; h.has(b); h.start() {
			if time.Sleep(grace / collect.Groups); time.Since(began) > 2*collectTime {
				c.Fatal("never collected")
			}
		}
		if polls.Load() < 2*collect.RoundsNeeded {
			c.Errorf("collected after %d polls", polls.Load())
		}
	}, shortGrace(nil), func(c *cooperative) {
		c.collector = turnoutFunc(func() index.Turnout {
			odd := polls.Add(1)%2 == 1
			return index.Turnout{{1}: odd, {2}: !odd}
		})
	})
}

func TestARetiringHostDoesNotLeaveWithTheLastCopyThatASleeperMayNeed(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		h := c.ranking(0, 1)[0]
		for _, other := range c.hosts {
			c.net.Cut(other.Key, h.Key)
		}
		b := c.store(0, 1, h)[0]
		time.Sleep(5 * time.Minute) // until it is old enough to be garbage
		c.net.Heal()
		h.Retiring, h.Weight = true, 0
		c.publish()
		drained := func() bool { left, _, _ := h.Remaining(); return left == 0 }
		c.await(grace, "drained", drained)
		if !c.heldWithout([]*host{h}, []block.Block{b}) {
			c.Fatal("it may leave with the only copy")
		}
	}, shortGrace(nil), func(c *cooperative) {
		c.collector = turnoutFunc(func() index.Turnout { return index.Turnout{{1}: false} })
	})
}
