package write_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
)

func TestASmallObjectLeavesAVolumeOnceTwoOfItsHoldersSleep(t *testing.T) {
	for awake := range 3 {
		t.Run(fmt.Sprint("holder ", awake, " is awake"), func(t *testing.T) {
			bothWays(t, 9, func(c *blocktest.Cooperative) {
				g := c.Gateway()
				for i, h := range c.Holders(c.Put(g, 1000).Volume) {
					if i != awake {
						c.Sleep(h, false)
					}
				}
				start := time.Now()
				b, err := c.TryPut(g, 100_000)
				fixture.Must(c, err)
				if took := time.Since(start); took > time.Second || c.Copies(b.Ref) < 2 {
					c.Errorf("with a queue of %v: %d copies after %v", c.Lines, c.Copies(b.Ref), took)
				}
			})
		})
	}
}

func TestASmallObjectKeepsItsVolumeWhileTheWritersOwnLineFlaps(t *testing.T) {
	bothWays(t, 9, func(c *blocktest.Cooperative) {
		g := c.Gateway()
		first := c.Put(g, 1000)
		for _, h := range c.Hosts {
			c.Sleep(h, false)
			time.AfterFunc(900*time.Millisecond, func() { c.Wake(h) })
		}
		if b := c.Put(g, 100_000); b.Volume != first.Volume {
			c.Errorf("with a queue of %v it has moved", c.Lines)
		}
	})
}

func TestLaterBlocksDoNotHideASleeperFromAnEarlierOne(t *testing.T) {
	for sleeper := range 3 {
		blocktest.WithCooperative(t, 9, func(c *blocktest.Cooperative) {
			g := c.Gateway()
			c.Sleep(c.Holders(c.Put(g, 1000).Volume)[sleeper], false)
			var puts sync.WaitGroup
			defer puts.Wait()
			for i := range 20 {
				key, start := c.NewKey(g), time.Now()
				puts.Go(func() {
					_, err := g.NewUpload(c.Context(), 7, key, key.ID, 10_000).Put(c.Context(), 0, 1, make([]byte, 10_000))
					if took := time.Since(start); err != nil || took > 500*time.Millisecond {
						c.Errorf("block %d, after %v: %v", i, took, err)
					}
				})
				time.Sleep(110 * time.Millisecond)
			}
		})
	}
}

func TestTheEarlySearchForAVolumeTakesNothingFromASmallObjectsPatience(t *testing.T) {
	bothWays(t, 3, func(c *blocktest.Cooperative) {
		g := c.Gateway()
		for _, h := range c.Holders(c.Put(g, 1000).Volume)[1:] {
			c.Sleep(h, false)
			time.AfterFunc(7*time.Second, func() { c.Wake(h) })
		}
		c.Put(g, 9000)
	})
}

func TestABlockThatTwoHoldersFailLeavesNoCopyInAnotherVolume(t *testing.T) {
	for name, c := range map[string]struct {
		size  int64 // of the object, of which this is the first block
		pause time.Duration
	}{"a small object": {9000, time.Second}, "a large one": {8 * block.MaxSize, time.Minute}} {
		t.Run(name, func(t *testing.T) {
			size, pause := c.size, c.pause
			blocktest.WithCooperative(t, 9, func(c *blocktest.Cooperative) {
				g := c.Gateway()
				key := c.NewKey(g)
				first, u := c.Put(g, 1000).Volume, g.NewUpload(c.Context(), 7, key, key.ID, size)
				seq := uint32(0)
				if size > block.MaxSize {
					var err error
					first, err = u.Put(c.Context(), seq, 1, make([]byte, 9000))
					fixture.Must(c, err)
					seq += 6 // the same lane, however many there are
				}
				for _, h := range c.Holders(first)[1:] {
					c.Sleep(h, false)
					time.AfterFunc(pause, func() { c.Wake(h) })
				}
				volume, err := u.Put(c.Context(), seq, 1, make([]byte, 9000))
				fixture.Must(c, err)
				time.Sleep(time.Hour)
				ref := block.Ref{ID: block.ID{Partition: 7, Upload: key.ID, Seq: seq}, Volume: first}
				if volume != first || c.Copies(ref) < 3 {
					c.Errorf("the block went from volume %d to %d, and has %d copies in the first", first, volume, c.Copies(ref))
				}
			})
		})
	}
}
