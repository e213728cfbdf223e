package repair

import (
	"slices"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/pace"
)

// quiet reports whether every one of some hosts says that nothing is left to repair.
func quiet(hosts ...*host) bool {
	return !slices.ContainsFunc(hosts, func(h *host) bool {
		p := h.Progress()
		return p.FetchBlocks > 0 || p.Short.Blocks > 0 || p.Short.OnRemoved > 0 || p.Short.Checking || len(p.Short.Unasked)+len(p.Short.AskedInPart) > 0
	})
}

// neverQuietWhileShort watches the hosts until they are quiet, and reports whether they became so.
func (c *cooperative) neverQuietWhileShort(wait time.Duration, blocks []block.Block, admitted, awake []*host) bool {
	c.Helper()
	for end := time.Now().Add(wait); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		if !quiet(awake...) {
			continue
		}
		for _, b := range blocks {
			if copies := count(admitted, func(h *host) bool { return h.has(b) }); copies < 3 {
				c.Fatalf("nothing is left to repair, they say, and a block has %d copies", copies)
			}
		}
		return true
	}
	return false
}

func TestACopyThatWaitsForASleeperIsReported(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		r := c.ranking(0, 6)
		blocks, sleeper := c.store(0, 5), r[3]
		time.Sleep(time.Hour)
		if sleeper.sleep(); !quiet(r...) {
			c.Fatal("a sleep alone leaves something to repair")
		}
		c.roster.Remove(r[0].Key)
		awake := slices.Concat(r[1:3], r[4:])
		c.neverQuietWhileShort(5*time.Minute, blocks, r[1:], awake)
		r[1].start()
		r[2].start()
		c.neverQuietWhileShort(5*time.Minute, blocks, r[1:], awake)
		if sleeper.wake(); !c.neverQuietWhileShort(5*time.Minute, blocks, r[1:], r[1:]) {
			c.Fatal("the repair is never reported as done")
		}
		r[2].sleep()
		r[1].start()
		if time.Sleep(time.Minute); !quiet(r[1]) {
			c.Errorf("a later night brings the doubt back: %+v", r[1].Progress().Short)
		}
	})
}

func TestBlocksThatOnlyRemovedLaptopsHaveAreReported(t *testing.T) {
	withCooperative(t, 7, func(c *cooperative) {
		r := c.ranking(0, 7)
		blocks := c.store(0, 5)
		time.Sleep(time.Hour)
		r[4].sleep()
		c.roster.Remove(r[0].Key, r[1].Key, r[2].Key)
		c.neverQuietWhileShort(5*time.Minute, blocks, r[3:], slices.Concat(r[3:4], r[5:]))
		if r[4].wake(); !c.neverQuietWhileShort(15*time.Minute, blocks, r[3:], r[3:]) {
			c.Fatal("the repair is never reported as done")
		}
	})
}

func TestCopiesThatNoHomeCanTakeAreReported(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		c.store(0, 5)
		time.Sleep(time.Hour)
		c.roster.Remove(c.hosts[0].Key)
		time.Sleep(time.Hour)
		if short := c.hosts[1].Progress().Short; short.Blocks != 5 {
			c.Errorf("five blocks are in two homes: %+v", short)
		}
	})
}

// A retiring laptop is in no ranking, so nothing shows which volumes it held.
func TestALaptopThatIsRevokedWhileRetiringLeavesADoubt(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		r := c.ranking(0, 6)
		blocks := c.store(0, 5)
		time.Sleep(time.Hour)
		r[3].sleep()
		r[0].Retiring = true
		c.publish()
		time.Sleep(time.Minute)
		c.roster.Remove(r[0].Key)
		c.neverQuietWhileShort(5*time.Minute, blocks, r[1:], slices.Concat(r[1:3], r[4:]))
	})
}

// The removed laptops doze off as soon as a host has seen their lists.
func TestBlocksOnRemovedLaptopsThatNapAreReportedAndFetched(t *testing.T) {
	withCooperative(t, 7, func(c *cooperative) {
		r := c.ranking(0, 7)
		blocks := c.store(0, 5)
		time.Sleep(time.Hour)
		doze := sync.OnceFunc(func() { each(r[:3], 1, (*host).sleep) })
		for _, h := range r[3:] {
			h.before.Store(new(func(call rpc.Call) {
				if call.Class == pace.Repair {
					doze()
				}
			}))
		}
		c.roster.Remove(keysOf(r[:3])...)
		time.Sleep(10 * time.Minute)
		each(r[3:], 1, (*host).start)
		time.Sleep(time.Minute)
		if count(r[3:], func(h *host) bool { return h.Progress().Short.OnRemoved > 0 }) == 0 {
			c.Errorf("while they sleep, nobody reports the blocks that only they have; those are in %d homes", c.homes(blocks[0]))
		}
		if each(r[:3], 1, (*host).wake); !c.neverQuietWhileShort(30*time.Minute, blocks, r[3:], r[3:]) {
			c.Error("the repair is never reported as done")
		}
	})
}

// The removed laptop is switched off for good while the other two holders sleep.
func TestBlocksThatCameFromElsewhereAreNoLongerSaidToBeOnARemovedLaptop(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		r := c.ranking(0, 5)
		blocks := c.store(0, 5)
		time.Sleep(time.Hour)
		each(r[1:3], 1, (*host).sleep)
		r[3].before.Store(new(func(call rpc.Call) {
			if call.Class == pace.Repair && call.To == r[0].Key {
				r[0].sleep()
			}
		}))
		c.roster.Remove(r[0].Key)
		if time.Sleep(10 * time.Minute); r[3].Progress().Short.OnRemoved == 0 {
			c.Fatal("the new holder never saw the removed laptop's list")
		}
		each(r[1:3], 1, (*host).wake)
		c.await(time.Hour, "a third copy", func() bool { return count(blocks, r[3].has) == len(blocks) })
		if time.Sleep(15 * time.Minute); r[3].Progress().Short.OnRemoved > 0 {
			c.Error("it still says that blocks are only on the removed laptop")
		}
	})
}

func TestARemovedLaptopLearnsWhenItIsNeededNoMore(t *testing.T) {
	withCooperative(t, 7, func(c *cooperative) {
		r := c.ranking(0, 7)
		blocks := slices.Concat(c.fill(6, 3), c.store(0, 2, r[0]))
		time.Sleep(time.Minute)
		if r[0].Relief() != nil {
			c.Fatal("an admitted laptop is relieved")
		}
		c.stranded.Store(true)
		r[3].sleep() // which is to take its place
		c.roster.Remove(r[0].Key)
		relieved := func() bool {
			done := *r[0].Relief() == Relief{}
			for _, b := range blocks {
				if copies := count(r[1:], func(h *host) bool { return h.has(b) }); done && (copies < 3 || c.stranded.Load()) {
					c.Fatalf("it may be switched off, and a block has %d other copies, or the index needs it", copies)
				}
			}
			return done
		}
		for range 60 {
			time.Sleep(10 * time.Second)
			relieved()
		}
		r[3].wake()
		c.await(10*time.Minute, "its blocks are elsewhere", func() bool { return !relieved() && r[0].Relief().Volumes == 0 })
		c.stranded.Store(false)
		c.await(3*time.Minute, "relieved", relieved)
	})
}
