package repair

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/roster"
)

// crowd makes hosts that take copies of 20 of a member's blocks, and returns another member.
func (c *cooperative) crowd(homes int) (other roster.Device) {
	for home := range homes {
		c.enrol(home, 64<<20).Weight = 2 << 20
	}
	other = roster.Device{Key: secretOf("other").Key(), Member: secretOf("other").Key()}
	devices := append(c.devices(), other)
	for i := range devices {
		devices[i].Capacity = devices[i].Weight // the disks themselves have room
	}
	c.roster.Set(devices...)
	c.roster.SetQuota(1)
	for _, h := range c.hosts {
		h.start()
	}
	return other
}

func TestBlocksPastOneQuotaHoldUpNoOtherRepair(t *testing.T) {
	withCooperative(t, 0, func(c *cooperative) {
		other := c.crowd(4)
		holders := c.ranking(0, 3)
		junk := c.store(0, planBlocks+100, holders[0]) // with fewer copies, these go first
		var honest []block.Block
		for v := range block.Volume(2) {
			b := c.newBlock(v)
			b.ID.Upload = b.ID.Upload.For(other.Key)
			b = block.Sign(secretOf("other"), b.Ref, 1, b.Data)
			for _, h := range c.ranking(v, 2) {
				if err := h.store.Put(b, other.Member); err != nil {
					c.Fatal(err)
				}
			}
			honest = append(honest, b)
		}
		for _, h := range c.hosts {
			h.start()
		}
		c.await(5*time.Minute, "three copies of the other member's blocks", func() bool { return c.homes(honest[0]) >= 3 && c.homes(honest[1]) >= 3 })
		time.Sleep(time.Hour)
		if taken := count(junk, holders[1].has); taken > 20+2*transfer.StoreWidth {
			c.Errorf("a host took %d blocks past the quota", taken)
		}
		if sent := len(c.sent()); sent > len(junk)/2 {
			c.Errorf("%d blocks were sent in an hour, most to be refused", sent)
		}
	})
}

func TestAHostWithTooMuchOfAMemberIsPassedOver(t *testing.T) {
	withCooperative(t, 0, func(c *cooperative) {
		c.crowd(4)
		ranking := c.ranking(0, 4)
		for v := block.Volume(1); ; v++ { // of a volume that the fourth does not hold
			if r := c.ranking(v, 4); r[3] == ranking[3] {
				c.store(v, 30)
				break
			}
		}
		blocks := c.store(0, 5, ranking[:2]...)
		for _, h := range c.hosts {
			h.start()
		}
		c.await(5*time.Minute, "three copies", func() bool { return c.allIn(3, blocks) })
	})
}

func TestBlocksPastAQuotaThatOnlyARemovedLaptopHasAreReported(t *testing.T) {
	withCooperative(t, 0, func(c *cooperative) {
		c.crowd(4)
		r := c.ranking(0, 4)
		blocks := c.store(0, 300, r[0])
		c.roster.Remove(r[0].Key)
		time.Sleep(time.Hour)
		left := count(blocks, func(b block.Block) bool { return c.homes(b) == 1 })
		if left == 0 || count(r[1:], func(h *host) bool { return h.Progress().Short.OnRemoved > 0 }) == 0 {
			c.Errorf("%d blocks are only on the removed laptop: %+v", left, r[1].Progress().Short)
		}
	})
}

// The member has as much as hosts take of live blocks, and as much again that is kept.
func TestKeptBlocksAreRepairedBesideAFullQuota(t *testing.T) {
	withCooperative(t, 0, func(c *cooperative) {
		c.crowd(3)
		blocks := c.store(0, 36, c.ranking(0, 2)...)
		for _, b := range blocks[:18] {
			c.unnamed.Store(b.ID.Upload, kept)
		}
		for _, h := range c.hosts {
			h.start()
		}
		c.await(time.Hour, "three copies", func() bool { return c.allIn(3, blocks) })
	})
}

func TestTheOnlyHostsWithRoomRepairAllOfAQuota(t *testing.T) {
	withCooperative(t, 0, func(c *cooperative) {
		const homes, stored = 12, 120
		for home := range homes {
			c.enrol(home, 64<<20).Weight = 2 << 20
		}
		devices := c.devices()
		for i := range devices {
			devices[i].Capacity = devices[i].Weight
		}
		c.roster.Set(devices...)
		c.roster.SetQuota(stored * store.Footprint(blockSize))
		for _, h := range c.hosts {
			h.start()
		}
		var blocks []block.Block
		full := c.hosts[3:]
		for i := range stored { // each is down to one copy
			blocks = append(blocks, c.store(block.Volume(i%len(full)), 1, full[i%len(full)])...)
		}
		for _, h := range full {
			h.store.SetCapacity(h.store.Usage().Bytes)
		}
		c.await(time.Hour, "three copies", func() bool {
			return !slices.ContainsFunc(blocks, func(b block.Block) bool { return c.homes(b) < 3 })
		})
	})
}
