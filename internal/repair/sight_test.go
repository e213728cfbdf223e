package repair

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/pace"
)

// hide puts something else in the place of a directory, until back is called.
func (c *cooperative) hide(dir string, instead func(string) error) (back func()) {
	fixture.Must(c, os.Rename(dir, dir+".away"))
	fixture.Must(c, instead(dir))
	return func() {
		fixture.Must(c, os.RemoveAll(dir))
		fixture.Must(c, os.Rename(dir+".away", dir))
	}
}

func mountPoint(dir string) error { return os.Mkdir(dir, 0o700) }

// blindings are the ways in which a host's blocks of a shard go out of sight.
var blindings = map[string]func(*cooperative, *host, block.Ref) (back func()){
	"unplugged": func(c *cooperative, h *host, _ block.Ref) func() {
		return c.hide(filepath.Join(h.dir, "blocks"), mountPoint)
	},
	"not mounted at a start": func(c *cooperative, h *host, _ block.Ref) func() {
		h.kill()
		back := c.hide(filepath.Join(h.dir, "blocks"), mountPoint)
		h.start()
		return func() { h.kill(); back(); h.start() }
	},
	"half listed": func(c *cooperative, h *host, ref block.Ref) func() {
		return c.hide(filepath.Dir(h.store.Path(ref)), func(dir string) error { return os.WriteFile(dir, nil, 0o600) })
	},
}

func TestARemovedLaptopIsAskedAgainOnceItSeesItsBlocks(t *testing.T) {
	t.Parallel()
	for name, blinding := range blindings {
		t.Run(name, func(t *testing.T) {
			withCooperative(t, 4, func(c *cooperative) {
				r := c.ranking(0, 4)
				blocks := c.store(0, 3, r[0])
				back := blinding(c, r[0], blocks[0].Ref)
				c.roster.Remove(r[0].Key)
				if time.Sleep(30 * time.Minute); r[0].Unseen() == nil || slices.ContainsFunc(r[1:], func(h *host) bool { return quiet(h) }) {
					c.Errorf("it passes for a laptop with no blocks: %v, %+v", r[0].Unseen(), r[1].Progress().Short)
				}
				if back(); !c.neverQuietWhileShort(5*time.Minute, blocks, r[1:], r[1:]) || r[0].Unseen() != nil {
					c.Errorf("the repair is never reported as done: %v, %+v", r[0].Unseen(), r[1].Progress().Short)
				}
			})
		})
	}
}

// The bare mount point has taken a block, so with the disk back the laptop still misses one. It is not restarted.
func TestADiskThatIsPutBackOnARemovedLaptopIsSoonCopied(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 4)
		blocks := c.store(0, 3, r[0])
		r[0].kill()
		back := c.hide(filepath.Join(r[0].dir, "blocks"), mountPoint)
		r[0].start()
		c.store(0, 1, r...)
		c.roster.Remove(r[0].Key)
		time.Sleep(30 * time.Second)
		back()
		time.Sleep(3 * time.Minute)
		if !c.heldWithout(r[:1], blocks) && count(r[1:], func(h *host) bool { return h.Progress().Short.OnRemoved > 0 }) == 0 {
			c.Errorf("nobody has seen the blocks on the disk that is back: %v", r[0].Unseen())
		}
	})
}

func TestARemovedLaptopWhoseDiskIsGoneForGoodGivesWhatItHas(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 4)
		blindings["not mounted at a start"](c, r[0], c.store(0, 1)[0].Ref)
		blocks := c.store(0, 3, r[0])
		c.roster.Remove(r[0].Key)
		c.await(5*time.Minute, "three admitted homes", func() bool { return c.heldWithout(r[:1], blocks) })
		time.Sleep(10 * time.Minute)
		for range 150 { // `status` would say that in place of what to do about the disk
			if time.Sleep(time.Second); r[1].Progress().Short.Checking {
				c.Fatal("it checks the same answer again and again")
			}
		}
		if r[0].Unseen() == nil {
			c.Fatal("it vouches for a disk that it has not seen")
		}
		_, note, _ := strings.Cut(r[0].Unseen().Error(), "delete ")
		if fixture.Must(c, os.Remove(note)); !c.neverQuietWhileShort(5*time.Minute, blocks, r[1:], r[1:]) {
			c.Errorf("once the disk is given up: %+v", r[1].Progress().Short)
		}
	})
}

// It dozes off as soon as a host has seen its list, and starts again without its disk.
func TestBlocksSeenOnARemovedLaptopAreRememberedWhileItMissesItsDisk(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 4)
		blocks, doze := c.store(0, 3, r[0]), sync.OnceFunc(r[0].sleep)
		for _, h := range r[1:] {
			h.before.Store(new(func(call rpc.Call) {
				if call.Class == pace.Repair {
					doze()
				}
			}))
		}
		c.roster.Remove(r[0].Key)
		time.Sleep(10 * time.Minute)
		blindings["not mounted at a start"](c, r[0], blocks[0].Ref)
		if time.Sleep(time.Hour); count(r[1:], func(h *host) bool { return h.Progress().Short.OnRemoved > 0 }) == 0 {
			c.Error("nobody reports the blocks that only it has")
		}
	})
}

func TestARemovedLaptopWithADamagedBlockSaysSo(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 4)
		c.flip(r[0], c.store(0, 1, r[0])[0])
		c.roster.Remove(r[0].Key)
		if time.Sleep(20 * time.Minute); r[0].Unseen() == nil || r[1].Progress().Short.OnRemoved > 0 {
			c.Errorf("%v, %+v", r[0].Unseen(), r[1].Progress().Short)
		}
	})
}

// The new holder sleeps, so only this host can tell that its blocks lack a copy.
func TestALossIsLookedIntoOnceTheDiskIsBack(t *testing.T) {
	t.Parallel()
	for name, blinding := range blindings {
		t.Run(name, func(t *testing.T) {
			withCooperative(t, 5, func(c *cooperative) {
				r := c.ranking(0, 5)
				blocks := c.store(0, 3)
				each(r[2:4], 1, (*host).sleep)
				back := blinding(c, r[1], blocks[0].Ref)
				r[0].kill()
				c.roster.Remove(r[0].Key)
				time.Sleep(2 * time.Minute)
				back()
				if time.Sleep(partLife + time.Minute); r[1].Progress().Short.Blocks == 0 {
					c.Errorf("its blocks are in two homes: %+v", r[1].Progress().Short)
				}
				each(r[2:4], 1, (*host).wake)
				c.await(15*time.Minute, "an end to the doubt", func() bool {
					short := r[1].Progress().Short
					return short.Blocks == 0 && !short.Overlooked && r[1].Unseen() == nil
				})
			})
		})
	}
}

func TestBlocksInAFolderThatCannotBeListedAreCopiedElsewhere(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		r := c.ranking(0, 5)
		blocks := c.store(0, 3, r[:3]...)
		blindings["half listed"](c, r[0], blocks[0].Ref)
		c.await(24*time.Hour, "three other homes", func() bool { return c.heldWithout(r[:1], blocks) })
		r[1].Retiring, r[1].Weight = true, 0
		c.publish()
		c.await(time.Hour, "a retirement", func() bool { return count(blocks, r[1].has) == 0 && c.heldWithout(r[:2], blocks) })
	})
}
