package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/repair/collect"
	"keyroute.example/keyroute/internal/roster"
)

const (
	generation = 10 * time.Minute
	grace      = 20 * time.Minute
	// collectTime covers expiry, the wait for a first visit, and the grace period.
	collectTime = 3*generation + 2*grace + grace/2
)

// indexed is a cooperative whose hosts run the real index too.
type indexed struct {
	*cooperative
	index   *indextest.Cooperative
	gateway *indextest.Gateway
	// keeps has the seats keep what is replaced, as they do objects. Otherwise its blocks are garbage at once, like a part's.
	keeps bool
}

func withIndex(t *testing.T, test func(indexed)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ix := indextest.New(t, indextest.Options{Homes: 6, Delay: 10 * time.Millisecond, Generation: generation, Hints: true})
		c := indexed{cooperative: newCooperative(t), index: ix, gateway: ix.Gateway("owner")}
		c.net, c.roster, c.writer = ix.Net, ix.Roster, c.gateway.Secret
		c.timers.Generation, c.timers.CollectGrace = config.Duration(generation), config.Duration(grace)
		c.timers.Reconcile, c.timers.RepairWait = config.Duration(5*time.Minute), config.Duration(48*time.Hour)
		defer c.close()
		for i, seat := range ix.Hosts {
			device, _ := ix.Roster.Current().Device(seat.Key)
			h := &host{c: c.cooperative, Device: device, secret: ix.Member(fmt.Sprint("host ", i)), dir: t.TempDir(), roster: c.roster}
			c.hosts = append(c.hosts, h)
			h.startOn(seat.Endpoint, index.NewClient(index.Config{Endpoint: seat.Endpoint, Roster: c.roster}))
		}
		time.Sleep(time.Minute)
		test(c)
	})
}

func (c indexed) lookup(name byte) index.Lookup {
	lookup, err := c.gateway.Get(context.Background(), c.index.Bucket, index.Name{name})
	if err != nil {
		c.Fatal(err)
	}
	return lookup
}

// upload stores a block as a write that began with a lookup would.
func (c indexed) upload(lookup index.Lookup) block.Block {
	b := c.newBlock(0)
	b.ID.Partition = c.index.Bucket.Partition()
	return c.rewrite(b, lookup)
}

func (c indexed) rewrite(b block.Block, lookup index.Lookup) block.Block {
	b = c.sign(b.Ref, lookup.Generation, b.Data)
	for _, h := range c.ranking(0, 3) {
		h.put(b)
	}
	return b
}

// commit writes a record that names some blocks, or with none a tombstone.
func (c indexed) commit(name byte, lookup index.Lookup, blocks ...block.Block) error {
	record := index.Record{Entry: index.Entry{Name: index.Name{name}, Stamp: lookup.Next(), Deleted: len(blocks) == 0}}
	record.Fleeting = !c.keeps
	for _, b := range blocks {
		record.Uploads = append(record.Uploads, b.ID.Upload)
	}
	_, err := c.gateway.Put(context.Background(), c.index.Bucket, record, lookup.Generation)
	return err
}

func (c indexed) must(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

func (c indexed) write(name byte) block.Block {
	lookup := c.lookup(name)
	b := c.upload(lookup)
	c.must(c.commit(name, lookup, b))
	return b
}

func (c indexed) want(homes int, what string, blocks ...block.Block) {
	if c.Helper(); !c.allIn(homes, blocks) {
		c.Errorf("%s: in %d homes, want %d", what, c.homes(blocks[0]), homes)
	}
}

func TestBlocksThatNoRecordCouldNameAreCollected(t *testing.T) {
	withIndex(t, func(c indexed) {
		nowhere := c.newBlock(0)
		nowhere.ID.Partition = index.Partitions
		nowhere = c.rewrite(nowhere, c.lookup(1))
		future, last := c.upload(index.Lookup{Generation: 1000}), c.upload(index.Lookup{Generation: math.MaxUint64})
		named := c.upload(index.Lookup{Generation: 1000})
		c.must(c.commit(1, c.lookup(1), named))
		time.Sleep(collectTime)
		c.want(0, "a block of no partition", nowhere)
		c.want(0, "a block of a future generation", future)
		c.want(0, "a block of the last generation", last)
		c.want(3, "one that a record names", named)
	})
}

func TestSpaceComesBackAndStaysBack(t *testing.T) {
	withIndex(t, func(c indexed) {
		c.keeps = true
		overwritten, deleted, abandoned := c.write(1), c.write(2), c.upload(c.lookup(3))
		current := c.write(1)
		c.must(c.commit(2, c.lookup(2)))
		time.Sleep(collectTime)
		c.want(0, "an upload that nothing has named", abandoned)
		time.Sleep(seat.Retention*generation - collectTime)
		c.want(3, "what is kept, on its last day", overwritten, deleted)
		time.Sleep(generation + collectTime)
		c.want(0, "garbage", overwritten, deleted, abandoned)
		c.want(3, "the current version", current)
		if used := c.ranking(0, 1)[0].store.Usage(); used.Blocks != 1 {
			c.Errorf("usage is %+v", used)
		}
		c.wantSent(0)
	})
}

func TestSlowReadOutlivesAnOverwrite(t *testing.T) {
	withIndex(t, func(c indexed) {
		var blocks []block.Block
		for name := range byte(4) {
			blocks = append(blocks, c.write(name+1))
		}
		time.Sleep(collectTime) // so that nothing but being named protects them
		for i, b := range blocks {
			c.write(byte(i + 1))
			time.Sleep(grace - time.Second)
			c.want(3, "within the grace period", b)
			time.Sleep(grace / 4) // a new phase of the visits
		}
	})
}

func TestGatewaySleepsBetweenStoringAndCommitting(t *testing.T) {
	withIndex(t, func(c indexed) {
		briefly, long := c.lookup(1), c.lookup(2)
		kept, orphan := c.upload(briefly), c.upload(long)
		time.Sleep(generation - time.Second)
		c.must(c.commit(1, briefly, kept))
		time.Sleep(collectTime)
		if err := c.commit(2, long, orphan); !errors.Is(err, index.ErrExpired) {
			c.Errorf("committing collected blocks: %v", err)
		}
		c.want(0, "the orphan", orphan)
		c.want(3, "the committed block", kept)
	})
}

func TestCopySharesBlocksWithADeletedSource(t *testing.T) {
	withIndex(t, func(c indexed) {
		b := c.write(1)
		time.Sleep(collectTime)
		source := c.lookup(1)
		c.must(c.commit(1, c.lookup(1)))
		time.Sleep(generation - time.Second) // in which nothing names the block
		c.must(c.commit(2, source, b))
		time.Sleep(collectTime)
		c.want(3, "the shared block", b)
		c.must(c.commit(2, c.lookup(2)))
		time.Sleep(collectTime)
		c.want(0, "once the copy is deleted too", b)
	})
}

func TestHolderReturnsAfterCollection(t *testing.T) {
	withIndex(t, func(c indexed) {
		b, kept, sleeper := c.write(1), c.write(2), c.ranking(0, 1)[0]
		c.index.Host(sleeper.Key).Sleep()
		sleeper.sleep()
		var failed []block.Block
		for range collect.SilentGenerations { // after which nobody waits for the sleeper, even for later garbage
			failed = append(failed, c.upload(c.lookup(3)))
			time.Sleep(generation)
		}
		c.want(3, "while the sleeper may yet object", failed...)
		c.must(c.commit(1, c.lookup(1)))
		time.Sleep(collectTime)
		c.want(1, "only the sleeper's copy", b)
		c.index.Host(sleeper.Key).Wake()
		sleeper.wake()
		time.Sleep(collectTime)
		if c.wantSent(0); !c.lookup(1).Record.Entry.Deleted {
			c.Error("the object is back")
		}
		c.want(0, "the deleted block", b)
		c.want(3, "its neighbour", kept)
	})
}

func TestGarbageDoesNotHoldUpARetirement(t *testing.T) {
	withIndex(t, func(c indexed) {
		b, h := c.upload(c.lookup(1)), c.ranking(0, 1)[0]
		time.Sleep(2*generation + time.Minute)
		view := c.roster.Current()
		devices := append([]roster.Device(nil), view.Gateways()...)
		for _, d := range view.Hosts() {
			if d.Key == h.Key {
				d.Retiring, d.Weight = true, 0
			}
			devices = append(devices, d)
		}
		c.roster.Set(devices...)
		c.await(time.Minute, "drained", func() bool { left, _, _ := h.Remaining(); return left == 0 })
		if !h.has(b) {
			c.Error("the garbage was deleted before its time")
		}
	})
}

// garbageFunc is an index that calls everything garbage unless it returns an error.
type garbageFunc func() error

func (f garbageFunc) Poll(_ context.Context, _ uint16, uploads []index.Upload) (poll index.Poll, err error) {
	for _, u := range uploads {
		if u.Generation == 1 {
			poll.Unopposed = append(poll.Unopposed, u.ID)
		}
	}
	return poll, f()
}

func shortGrace(f garbageFunc) func(*cooperative) {
	return func(c *cooperative) {
		c.collector, c.timers.Generation, c.timers.CollectGrace = f, config.Duration(time.Minute), config.Duration(grace)
	}
}

func TestRewriteRacesWithCollection(t *testing.T) {
	var (
		asks    atomic.Int64
		rewrite atomic.Pointer[func()]
	)
	withCooperative(t, 1, func(c *cooperative) {
		first := c.store(0, 1)[0]
		second := c.sign(first.Ref, 2, first.Data)
		rewrite.Store(new(func() { c.hosts[0].put(second) }))
		time.Sleep(4 * grace)
		if asks.Load() < 2 || !c.hosts[0].has(second) {
			c.Errorf("after %d asks, the rewritten block is there: %v", asks.Load(), c.hosts[0].has(second))
		}
	}, shortGrace(func() error {
		if asks.Add(1) == 2 { // between the final answer and the deletion
			(*rewrite.Load())()
		}
		return nil
	}))
}

func TestNothingIsCollectedWithoutTheIndex(t *testing.T) {
	var asks atomic.Int64
	withCooperative(t, 1, func(c *cooperative) {
		b := c.store(0, 1)[0]
		if time.Sleep(10 * grace); !c.hosts[0].has(b) || asks.Load() < 5 {
			c.Errorf("deleted on an old answer, or asked only %d times", asks.Load())
		}
	}, shortGrace(func() error {
		if asks.Add(1) > 1 {
			return index.ErrNoQuorum
		}
		return nil
	}))
}

func TestRestartsNeitherShortenNorResetTheGracePeriod(t *testing.T) {
	for _, loseCursor := range []bool{false, true} {
		t.Run(fmt.Sprint("cursor lost: ", loseCursor), func(t *testing.T) {
			var found atomic.Pointer[time.Time]
			withCooperative(t, 1, func(c *cooperative) {
				h := c.hosts[0]
				b := c.store(0, 1)[0]
				for restarts := 0; h.has(b); restarts++ {
					if restarts > 20 {
						c.Fatal("never collected")
					}
					time.Sleep(grace / 3)
					if h.kill(); loseCursor && restarts == 3 {
						os.Remove(filepath.Join(h.dir, "repair", "collect.v1"))
					}
					h.start()
				}
				if d := time.Since(*found.Load()); d < grace {
					c.Errorf("collected after %v", d)
				}
			}, shortGrace(func() error { found.CompareAndSwap(nil, new(time.Now())); return nil }))
		})
	}
}

func TestAHostThatRestartsOftenStillCollects(t *testing.T) {
	var found atomic.Pointer[time.Time]
	withCooperative(t, 1, func(c *cooperative) {
		h, began := c.hosts[0], time.Now()
		for b := c.store(0, 1)[0]; h.has(b); h.start() {
			if time.Sleep(grace / collect.Groups * 2 / 3); time.Since(began) > 2*collectTime {
				c.Fatal("never collected")
			}
		}
		if d := time.Since(*found.Load()); d < grace {
			c.Errorf("collected after %v", d)
		}
	}, shortGrace(func() error { found.CompareAndSwap(nil, new(time.Now())); return nil }))
}

// One holder's copy is younger than the others', as after a repair, so it is still there when they have collected theirs.
func TestGarbageIsNotFetchedBackFromAYoungCopy(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		r := c.ranking(0, 3)
		r[2].kill()
		b := c.store(0, 1, r[:2]...)[0]
		c.await(2*collectTime, "collection", func() bool { return c.homes(b) == 0 })
		r[2].start()
		r[2].put(b)
		time.Sleep(generation / 2)
		c.wantSent(0)
	}, shortGrace(func() error { return nil }))
}

// The grace period stands for a day. For half of each, too few homes are awake to agree on garbage.
func TestAHostThatNeverSleepsCollectsEveryGroupDespiteTheNights(t *testing.T) {
	midnight := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	withCooperative(t, 1, func(c *cooperative) {
		var garbage []block.Block
		for partition := range uint16(collect.Groups) {
			b := c.newBlock(0)
			b.ID.Partition = partition
			garbage = append(garbage, c.sign(b.Ref, 1, b.Data))
			c.hosts[0].put(garbage[partition])
		}
		if time.Sleep(4 * grace); count(garbage, c.hosts[0].has) > 0 {
			c.Errorf("after four days, %d of %d groups have kept their garbage", count(garbage, c.hosts[0].has), collect.Groups)
		}
	}, shortGrace(func() error {
		if time.Since(midnight)%grace < grace/2 {
			return index.ErrNoQuorum
		}
		return nil
	}))
}

func TestCollectionThatHasLongFailedIsReportedUntilItWorks(t *testing.T) {
	var works atomic.Bool
	withCooperative(t, 1, func(c *cooperative) {
		c.store(0, 1)
		for _, step := range []struct {
			days  time.Duration
			works bool
			want  int64
		}{{4, false, 0}, {8, false, 1}, {2, true, 0}} {
			works.Store(step.works)
			if time.Sleep(step.days * grace); c.hosts[0].Progress().Uncollected != step.want {
				c.Errorf("%+v: %d partitions are reported", step, c.hosts[0].Progress().Uncollected)
			}
		}
	}, shortGrace(func() error {
		if !works.Load() {
			return index.ErrNoQuorum
		}
		return nil
	}))
}

func TestCollectionThatHasLongFailedIsReportedByAHostThatRestartsDaily(t *testing.T) {
	var works atomic.Bool
	withCooperative(t, 1, func(c *cooperative) {
		h := c.hosts[0]
		c.store(0, 1)
		for _, step := range []struct {
			days  int
			works bool
			want  int64
		}{{4, false, 0}, {8, false, 1}, {1, true, 0}} {
			works.Store(step.works)
			for range step.days {
				time.Sleep(grace)
				h.start()
			}
			if time.Sleep(time.Second); h.Progress().Uncollected != step.want {
				c.Errorf("%+v: %d partitions are reported", step, h.Progress().Uncollected)
			}
		}
	}, shortGrace(func() error {
		if !works.Load() {
			return index.ErrNoQuorum
		}
		return nil
	}))
}

func TestAPartitionThatFailsItsTurnStillGetsTheGracePeriod(t *testing.T) {
	for failures := range int64(collect.Groups + 2) {
		t.Run(fmt.Sprint(failures), func(t *testing.T) {
			var (
				asks  atomic.Int64
				found atomic.Pointer[time.Time]
			)
			withCooperative(t, 1, func(c *cooperative) {
				b := c.store(0, 1)[0]
				c.await(2*collectTime, "collection", func() bool { return !c.hosts[0].has(b) })
				if d := time.Since(*found.Load()); d < grace {
					c.Errorf("collected after %v", d)
				}
			}, shortGrace(func() error {
				if asks.Add(1) <= failures {
					return index.ErrNoQuorum
				}
				found.CompareAndSwap(nil, new(time.Now()))
				return nil
			}))
		})
	}
}

func TestManyPartitionsDoNotSlowCollection(t *testing.T) {
	withCooperative(t, 1, func(c *cooperative) {
		var blocks []block.Block
		for partition := range uint16(256) {
			b := c.newBlock(0)
			b.ID.Partition = partition
			b = c.sign(b.Ref, 1, b.Data)
			c.hosts[0].put(b)
			blocks = append(blocks, b)
		}
		time.Sleep(2*grace + grace/collect.Groups)
		if slices.ContainsFunc(blocks, c.hosts[0].has) {
			c.Errorf("%d blocks are left after two periods", c.hosts[0].shelf.Required.Usage().Blocks)
		}
	}, shortGrace(func() error { return nil }))
}
