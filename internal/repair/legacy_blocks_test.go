package repair

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/pace"
)

// theft is a block of an earlier release, and what a thief with its writer's device has signed under the same name.
func (c *cooperative) theft() (genuine, forged block.Block) {
	ref := c.earlierRef()
	return block.Sign(c.writer, ref, 1, []byte("true")), block.Sign(c.writer, ref, 1, []byte("false"))
}

func (c *cooperative) confirming(b block.Block) int {
	return count(c.hosts, func(h *host) bool { return h.store.Confirm(b.Header) == nil })
}

// pushAround offers a block to every other host, for some hours.
func (c *cooperative) pushAround(from *host, b block.Block) {
	for range 12 {
		for _, h := range c.hosts {
			if h != from && !c.Asleep(h.Key) {
				_, _ = from.cfg.Blocks.Push(c.Context(), h.Key, b, pace.Repair)
			}
		}
		time.Sleep(testWait / 24)
	}
}

func TestAnAlteredLaptopPlantsNoFalseBytesUnderAnEarlierBlocksName(t *testing.T) {
	// The true copies are on these places of the ranking, and the altered laptop on another.
	for _, test := range []struct {
		honest  []int
		altered int
		asleep  bool
	}{
		{[]int{0, 1}, 2, false}, {[]int{0, 1}, 5, false}, {[]int{0, 1}, 2, true}, {[]int{0}, 1, false}, {[]int{0}, 5, true},
		{[]int{3, 4, 5}, 0, false}, {[]int{3, 4}, 0, true},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			withCooperative(t, 7, func(c *cooperative) {
				r := c.ranking(0, 7)
				genuine, forged := c.theft()
				for _, place := range test.honest {
					if r[place].put(genuine); test.asleep {
						r[place].sleep()
					}
				}
				liar := r[test.altered]
				liar.put(forged)
				c.pushAround(liar, forged)
				if copies := c.confirming(forged); copies > 1 {
					c.Fatalf("%d honest laptops have taken the false bytes", copies-1)
				}
				for _, place := range test.honest {
					r[place].wake()
				}
				c.roster.Remove(liar.Key)
				c.await(24*time.Hour, "three true copies", func() bool { return c.confirming(genuine) >= 3 })
			})
		})
	}
}

func TestTheLastCopyOfAnEarlierBlockIsRepaired(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		genuine, _ := c.theft()
		r := c.ranking(0, 3)
		r[0].put(genuine)
		r[1].sleep()
		r[0].schedule.soon(0)
		time.Sleep(testWait / 2)
		r[1].wake()
		c.await(time.Hour, "three copies", func() bool { return c.confirming(genuine) == 3 })
	})
}

func TestTheLastCopyOfAnEarlierBlockIsRepairedThoughTheLaptopsAreNeverAllAwake(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		genuine, _ := c.theft()
		r := c.ranking(0, 5)
		r[3].sleep()
		r[0].put(genuine)
		r[0].schedule.soon(0)
		time.Sleep(testWait / 4)
		r[4].sleep()
		r[3].wake()
		c.await(testWait/2, "three copies", func() bool { return c.confirming(genuine) == 3 })
	})
}

func TestNoSpareCopyIsMadeOfAnEarlierBlocksFalseBytes(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		var thefts []block.Block
		for seq := range uint32(12) {
			ref := c.earlierRef()
			ref.Volume, ref.ID.Seq = block.Volume(seq), 0
			genuine, forged := block.Sign(c.writer, ref, 1, []byte("true")), block.Sign(c.writer, ref, 1, []byte("fake"))
			r := c.ranking(ref.Volume, 3)
			r[seq%3].put(forged)
			r[(seq+1)%3].put(genuine)
			r[(seq+2)%3].put(genuine)
			thefts = append(thefts, forged)
		}
		c.mixed()
		time.Sleep(time.Hour)
		spares := 0
		for _, forged := range thefts {
			for _, h := range c.hosts {
				held, err := h.shelf.Spares.Header(forged.Ref)
				if err == nil && held.SameBytes(forged.Header) {
					c.Errorf("a laptop has taken false bytes of volume %d as a spare copy", forged.Volume)
				} else if err == nil {
					spares++
				}
			}
		}
		if spares == 0 {
			c.Error("no block has a true spare copy")
		}
	}, withSpares)
}
