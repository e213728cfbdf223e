package copies

// A host that lacks much of a partition fetches ranges of it from all the seats at once, as one home's uplink is
// several times slower than its own downlink. This only saves time. The pull then compares with its one source as usual,
// and so finds whatever another seat has failed to send.

import (
	"context"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// maxStripes is how many stripes a host fetches at once, for all its copies. Each takes about a megabyte. Those that
	// have arrived share a commit, and a spinning disk needs a dozen in each to write more than it seeks.
	maxStripes = 32
	// stripeSeats is how many seats it asks.
	stripeSeats = 8
	// callsPerSeat keeps a seat's uplink busy.
	callsPerSeat = 2
	// stripeSize is about how many records a stripe has. It leaves room for chance within pageSize.
	stripeSize = pageSize * 3 / 4
	// stripeTimeout ends the part that a slow or lying seat has in a copy.
	stripeTimeout = 20 * time.Second
)

// stripe is ranges that lie side by side, each with this host's digest.
type stripe []record.RangeSum

// wantsStripes reports whether the pull may take records from any seat, and lacks more than the latest.
func (pl *puller) wantsStripes() bool {
	merges := (pl.mode == Merge || pl.mode == Complete) && pl.take == nil
	if !merges || pl.how.Class == pace.Index { // the epoch may be frozen, and then only the source's records count
		return false
	}
	have := pl.host.Store.Status(pl.source.Partition).Sum.Count
	return pl.theirs.Count > have+store.Remembered(pl.theirs)
}

// fetchStripes copies most of the buckets. It returns early if every seat has failed.
func (pl *puller) fetchStripes(ctx context.Context, buckets []record.RangeSum) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stripes := make(chan stripe)
	var fetchers, cutter sync.WaitGroup
	seats := pl.host.AwakeSeats(pl.source.Partition)
	seats = seats[:min(len(seats), stripeSeats)]
	for _, seat := range seats {
		asking, fail := context.WithCancel(ctx)
		defer fail()
		calls := make(chan struct{}, callsPerSeat)
		for range maxStripes / len(seats) {
			fetchers.Go(func() {
				if pl.fetchFrom(asking, seat, calls, stripes) != nil {
					fail()
				}
			})
		}
	}
	cutter.Go(func() {
		defer close(stripes)
		c := &stripeCutter{puller: pl, stripes: stripes}
		for _, theirs := range buckets {
			c.cut(ctx, record.Range{Bucket: theirs.Range.Bucket}, theirs.Sum.Count)
		}
		c.send(ctx)
	})
	fetchers.Wait()
	cancel()
	cutter.Wait()
}

// fetchFrom takes stripes from one seat until it fails, so a quicker seat sends more.
func (pl *puller) fetchFrom(ctx context.Context, seat identity.Key, calls chan struct{}, stripes <-chan stripe) error {
	from := pl.puller(seat, wire.Source{Partition: pl.source.Partition, Epoch: pl.source.Epoch}, pl.mode, pace.Copy)
	from.how.Punch, from.calls = true, calls
	for ranges := range stripes {
		select {
		case pl.striping <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		limited, cancel := context.WithTimeout(ctx, stripeTimeout)
		err := from.copyRanges(limited, ranges)
		cancel()
		<-pl.striping
		if err != nil {
			return err
		}
	}
	return nil
}

// stripeCutter divides buckets into stripes, in the order of their names.
type stripeCutter struct {
	*puller
	stripes chan<- stripe
	ranges  stripe
	records uint64 // expected in those
}

// cut adds a range that should have about so many records. It passes over those that an earlier pull has fetched.
func (c *stripeCutter) cut(ctx context.Context, r record.Range, expected uint64) {
	whole := expected <= stripeSize
	var ours record.Sum
	err := c.host.Store.View(c.source.Partition, func(tx *store.Tx) error {
		ours = tx.RangeSum(r)
		return ctx.Err()
	})
	nearlyAll := expected - min(expected/4, stripeSize)
	if err != nil || ours.Count >= nearlyAll {
		return
	}
	if !whole {
		for i := range record.Fanout {
			c.cut(ctx, r.Child(i), expected/record.Fanout)
		}
		return
	}
	c.ranges = append(c.ranges, record.RangeSum{Range: r, Sum: ours})
	c.records += expected
	if c.records >= stripeSize {
		c.send(ctx)
	}
}

func (c *stripeCutter) send(ctx context.Context) {
	select {
	case c.stripes <- c.ranges:
	case <-ctx.Done():
	}
	c.ranges, c.records = nil, 0
}
