package repair

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/wake"
)

func withSpares(c *cooperative) {
	c.spare, c.timers.RepairWait = 0.75, config.Default().Timers.RepairWait
}

// upload puts an upload of so many blocks on a volume's holders.
func (c *cooperative) upload(v block.Volume, n, size int) (blocks []block.Block) {
	id, data := c.newBlock(v).ID, fixture.RandomBytes(int(v), size)
	key := block.UploadKeyOf(c.writer.Key(), secretOf(id))
	for id.Upload = key.ID; int(id.Seq) < n; id.Seq++ {
		b := key.Sign(c.writer, block.Ref{ID: id, Volume: v}, 1, data)
		for _, h := range c.ranking(v, placement.Copies) {
			h.put(b)
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// mixed stores 60 small objects, which are a tenth of the bytes, and 12 long ones.
func (c *cooperative) mixed() (small, long []block.Block) {
	small = c.fill(20, 3)
	for v := range block.Volume(12) {
		long = append(long, c.upload(100+v, 15, 3*blockSize)...)
	}
	c.settleSpares()
	return small, long
}

func (c *cooperative) settleSpares() {
	c.Helper()
	time.Sleep(time.Second)
	c.await(2*time.Minute, "spare copies settle", func() bool {
		return !slices.ContainsFunc(c.hosts, func(h *host) bool { return h.stop != nil && !c.Asleep(h.Key) && h.spares.Pending() > 0 })
	})
}

// spareCopies lists each host's spare copies of the blocks.
func (c *cooperative) spareCopies(blocks ...[]block.Block) (copies []push, bytes int) {
	for _, b := range slices.Concat(blocks...) {
		for _, h := range c.hosts {
			if h.shelf.Spares.Has(b.Ref, b.Size) {
				copies, bytes = append(copies, push{to: h.Key, ref: b.Ref}), bytes+b.Size
			}
		}
	}
	return copies, bytes
}

func (c *cooperative) wantWithinBudget(blocks ...[]block.Block) {
	c.Helper()
	live := 0
	for _, b := range slices.Concat(blocks...) {
		live += b.Size
	}
	if _, bytes := c.spareCopies(blocks...); bytes*100 > live*75 || bytes*100 < live*60 {
		c.Errorf("%d spare bytes for %d live ones, want nearly three quarters", bytes, live)
	}
}

func TestSparesGoToSmallObjectsWithinTheBudget(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		small, long := c.mixed()
		c.wantWithinBudget(small, long)
		if copies, _ := c.spareCopies(small); len(copies) != len(small)*placement.Spares {
			c.Errorf("%d spare copies of %d small blocks", len(copies), len(small))
		}
		for _, h := range c.ranking(small[0].Volume, placement.Copies+placement.Spares) {
			if got := make([]byte, blockSize); h.shelf.ReadAt(small[0].Ref, got, 0) != nil || !slices.Equal(got, small[0].Data) {
				c.Error("a host of the plan does not serve the block")
			}
		}
		if !c.placed(small) || !c.placed(long) {
			c.Error("required copies have moved")
		}
		// More small objects take the budget from the long ones.
		small = append(small, c.fill(20, 6)...)
		c.settleSpares()
		c.wantWithinBudget(small, long)
		if copies, _ := c.spareCopies(long); len(copies) > 0 {
			c.Errorf("long objects keep %d spare copies", len(copies))
		}
	}, withSpares)
}

func TestSparesFollowReads(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		small, long := c.mixed()
		film := long[:15]
		for i := range 2000 {
			c.ranking(film[0].Volume, 1)[0].spares.Read(film[i%len(film)].Ref, false)
			time.Sleep(100 * time.Millisecond)
		}
		c.settleSpares()
		c.wantWithinBudget(small, long)
		if copies, _ := c.spareCopies(film); len(copies) < 4*len(film) {
			c.Errorf("the one object that is read has %d spare copies of %d blocks", len(copies), len(film))
		}
	}, withSpares)
}

func TestNapsAndRestartsMoveNoSpare(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		small, long := c.mixed()
		before, _ := c.spareCopies(small, long)
		same := func(when string) {
			if after, _ := c.spareCopies(small, long); !slices.Equal(before, after) {
				c.Fatalf("%s there are %d spare copies, of which some are not the %d from before", when, len(after), len(before))
			}
		}
		for sleepers := range slices.Chunk(c.hosts, 4) {
			for _, h := range sleepers {
				h.sleep()
			}
			time.Sleep(time.Hour)
			for _, h := range c.hosts {
				if !slices.Contains(sleepers, h) {
					h.start()
				}
			}
			time.Sleep(13 * time.Hour)
			same("at night")
			for _, h := range sleepers {
				h.wake()
			}
			c.settleSpares()
			same("in the morning")
		}
	}, withSpares)
}

func TestSleepingSpareHostCatchesUp(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		c.mixed()
		sleeper := c.ranking(50, 5)[4]
		sleeper.sleep()
		blocks := c.store(50, 2)
		time.Sleep(time.Hour)
		if copies, _ := c.spareCopies(blocks); len(copies) > 2*(placement.Spares-1) {
			c.Errorf("%d spare copies: another host has taken the sleeper's", len(copies))
		}
		sleeper.wake()
		c.settleSpares()
		if copies, _ := c.spareCopies(blocks); len(copies) != 2*placement.Spares {
			c.Errorf("%d spare copies of 2 blocks", len(copies))
		}
	}, withSpares)
}

func TestSparesGoWithTheirUploads(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		small, _ := c.mixed()
		for _, b := range small[:10] {
			for _, h := range c.ranking(b.Volume, placement.Copies) {
				fixture.Must(c, h.store.Delete(b.Ref))
			}
		}
		c.settleSpares()
		if copies, _ := c.spareCopies(small[:10]); len(copies) > 0 {
			c.Errorf("%d spare copies outlive their blocks", len(copies))
		}
	}, withSpares)
}

func TestSparesGiveWayLongestFirst(t *testing.T) {
	withCooperative(t, 9, func(c *cooperative) {
		small, long := c.mixed()
		copies, _ := c.spareCopies(long)
		h := c.hosts[slices.IndexFunc(c.hosts, func(h *host) bool { return h.Key == copies[0].to })]
		spareHere := func(b block.Block) bool { return h.shelf.Spares.Has(b.Ref, 0) }
		smallBefore, longBefore := count(small, spareHere), count(long, spareHere)
		capacity := h.store.Usage().Bytes + h.shelf.Spares.Usage().Bytes
		h.store.SetCapacity(capacity)
		time.Sleep(time.Minute)
		if used := h.store.Usage().Bytes + h.shelf.Spares.Usage().Bytes; used > capacity*98/100 || used < capacity*90/100 ||
			count(long, spareHere) == longBefore || count(long, spareHere) > 0 && count(small, spareHere) < smallBefore {
			c.Errorf("%d of %d bytes used; %d of %d long and %d of %d small spare copies left",
				used, capacity, count(long, spareHere), longBefore, count(small, spareHere), smallBefore)
		}
		h.store.SetCapacity(h.store.Usage().Bytes)
		time.Sleep(13 * time.Hour)
		if left := h.shelf.Spares.Usage().Blocks; left > 0 {
			c.Errorf("a full host keeps %d spare copies", left)
		}
	}, withSpares)
}

func TestSparesOutliveAllThreeHolders(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		small, _ := c.mixed()
		lost := c.ranking(small[0].Volume, placement.Copies)
		for _, h := range lost {
			h.kill()
		}
		c.roster.Set(c.devices(lost...)...)
		c.await(2*time.Minute, "three homes", func() bool { return c.allIn(3, small) })
		if sent := count(c.sent(), func(p push) bool {
			return slices.ContainsFunc(small, func(b block.Block) bool { return b.Ref == p.ref })
		}); sent > 0 {
			c.Errorf("%d blocks were sent to hosts that had spare copies of them", sent)
		}
	}, withSpares)
}

func TestDamagedSpareIsReplaced(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		small, _ := c.mixed()
		b := small[0]
		h := c.ranking(b.Volume, 4)[3]
		fixture.Must(c, os.Truncate(h.shelf.Spares.Path(b.Ref), 500))
		h.spares.Doubt(b.Ref)
		c.await(time.Minute, "a good copy", func() bool { _, err := h.shelf.Spares.Get(b.Ref); return err == nil })
	}, withSpares)
}

// unnamed is an index that names every upload but those stored in it.
type unnamed struct {
	sync.Map
	asked atomic.Int32
	down  atomic.Bool
}

func (u *unnamed) Named(_ context.Context, _ uint16, uploads [][16]byte) (map[[16]byte]bool, error) {
	if u.asked.Add(1); u.down.Load() {
		return nil, context.DeadlineExceeded
	}
	named := map[[16]byte]bool{}
	for _, id := range uploads {
		_, gone := u.Load(block.UploadID(id))
		named[id] = !gone
	}
	return named, nil
}

// kept marks an upload in unnamed whose object can still be brought back.
const kept = "kept"

func (u *unnamed) Kept(_ context.Context, _ uint16, uploads [][16]byte) (map[[16]byte]bool, error) {
	found := map[[16]byte]bool{}
	for _, id := range uploads {
		how, _ := u.Load(block.UploadID(id))
		found[id] = how == kept
	}
	return found, nil
}

func TestHostsThatStartLeaveTheIndexTimeToRecover(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		c.mixed()
		time.Sleep(time.Minute)
		for _, h := range c.hosts {
			h.start()
		}
		c.unnamed.asked.Store(0)
		if time.Sleep(25 * time.Second); c.unnamed.asked.Load() > 0 {
			c.Errorf("%d questions", c.unnamed.asked.Load())
		}
		if c.settleSpares(); c.unnamed.asked.Load() == 0 {
			c.Error("nobody has asked what was deleted")
		}
	}, withSpares)
}

func TestOverwrittenDataNeitherHasSparesNorPaysForThem(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		small, long := c.mixed()
		old := slices.Concat(small[:20], long)
		for _, b := range old {
			c.unnamed.Store(b.ID.Upload, true)
		}
		small = slices.Concat(small[20:], c.fill(20, 1))
		c.settleSpares()
		c.wantWithinBudget(small)
		if copies, _ := c.spareCopies(old); len(copies) > 0 {
			c.Errorf("overwritten blocks keep %d spare copies", len(copies))
		}
	}, withSpares)
}

// readers has every host see so many reads a second of a volume that holds nothing, until stop is called.
func (c *cooperative) readers(rate time.Duration) (stop func()) {
	ctx, stop := context.WithCancel(c.Context())
	go func() {
		for wake.After(ctx, time.Second/rate) {
			for _, h := range c.hosts {
				h.spares.Read(block.Ref{Volume: 9999}, false)
			}
		}
	}()
	time.Sleep(time.Minute)
	return stop
}

func TestSparesWaitForReadersUnlessTheyAreWhatIsRead(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		c.settleSpares()
		defer c.readers(8)()
		var packs []block.Block
		for v := range block.Volume(12) {
			packs = append(packs, c.upload(100+v, 16, 256<<10)...)
		}
		film := packs[len(packs)-16:]
		// Each host may fetch a block's worth in 32 s, and is not held up before its first.
		time.Sleep(80 * time.Second)
		if _, bytes := c.spareCopies(packs); bytes == 0 || bytes > 12*2*block.MaxSize {
			c.Errorf("%d spare bytes were fetched while readers were about", bytes)
		}
		for i := range 200 {
			c.ranking(film[0].Volume, 1)[0].spares.Read(film[i%len(film)].Ref, true)
		}
		c.await(20*time.Second, "copies of the film", func() bool {
			copies, _ := c.spareCopies(film)
			return len(copies) >= 2*len(film)
		})
	}, withSpares)
}

func TestTheScrubFindsADamagedSpare(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		small, _ := c.mixed()
		b := small[0]
		h := c.ranking(b.Volume, 4)[3]
		fixture.Must(c, os.Truncate(h.shelf.Spares.Path(b.Ref), 500))
		c.await(2*time.Hour, "a good copy", func() bool { _, err := h.shelf.Spares.Get(b.Ref); return err == nil })
	}, withSpares, func(c *cooperative) { c.timers.Scrub = config.Duration(time.Hour) })
}

func TestFailedUploadsStopPayingForSparesOnceTheIndexAnswersAgain(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		small, long := c.mixed()
		c.unnamed.down.Store(true)
		failed := c.upload(200, 70, 3*blockSize) // too long to get any itself
		c.unnamed.Store(failed[0].ID.Upload, true)
		time.Sleep(time.Minute)
		c.unnamed.down.Store(false)
		time.Sleep(30 * time.Minute)
		live := len(small)*blockSize + len(long)*3*blockSize
		if _, bytes := c.spareCopies(small, long); bytes*100 > live*75 {
			c.Errorf("%d spare bytes for %d live ones", bytes, live)
		}
	}, withSpares)
}
