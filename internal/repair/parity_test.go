package repair

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/parity"
	"keyroute.example/keyroute/internal/block/read"
	"keyroute.example/keyroute/internal/block/write"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/mesh/identity"
)

// row is one that a host keeps.
type row struct {
	bearer *host
	ref    block.Ref
	stripe parity.Stripe
}

// withParity has so many homes more than parity needs.
func withParity(t *testing.T, more int, test func(*cooperative), setting func(*cooperative)) {
	if testing.Short() {
		t.Skip("it runs twenty whole hosts")
	}
	withCooperative(t, placement.ParityHomes+more, test, setting)
}

// striped stores an upload of two blocks, which makes it a large one, in each of so many volumes.
// To save time both are short.
func (c *cooperative) striped(volumes int) (blocks []block.Block) {
	for v := range volumes {
		blocks = append(blocks, c.upload(block.Volume(100+v), 2, 2*block.ChunkSize+40*v)...)
	}
	c.settleSpares()
	return blocks
}

func (c *cooperative) rows() (rows []row) {
	for _, h := range c.hosts {
		if h.stop == nil {
			continue
		}
		for info, err := range h.shelf.Spares.All() {
			fixture.Must(c, err)
			if stripe := h.spares.StripeOf(info.Ref); stripe.Rows > 0 {
				rows = append(rows, row{h, info.Ref, stripe})
			}
		}
	}
	return rows
}

func rowsOf(rows []row, b block.Block) []row {
	return slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return r.stripe.Index(b.Ref) < 0 })
}

func sameRows(a, b []row) bool {
	return slices.EqualFunc(a, b, func(x, y row) bool { return x.bearer == y.bearer && x.ref == y.ref })
}

func (c *cooperative) wantCovered(blocks []block.Block) {
	c.Helper()
	rows, live, spare := c.rows(), 0, 0
	for _, b := range blocks {
		if live += b.Size; len(rowsOf(rows, b)) < 3 {
			c.Fatalf("block %s has %d rows", b.Ref, len(rowsOf(rows, b)))
		}
	}
	for _, h := range c.hosts {
		for info := range h.shelf.Spares.All() {
			spare += info.Size
		}
	}
	if spare*100 > live*75 {
		c.Errorf("%d bytes of spare copies and parity for %d live ones", spare, live)
	}
}

// reader is a member's gateway, which knows the true bytes as it would by their keys.
func (c *cooperative) reader() func(b block.Block, offset, length int) error {
	endpoint := c.net.Add(c.writer.Key(), nil)
	copies := struct {
		*read.Reader
		*write.Writer
	}{Reader: read.New(read.Config{Endpoint: endpoint, Roster: c.roster, CacheBytes: 1 << 20})}
	reader := parity.NewReader(copies, endpoint, c.roster, nil)
	return func(b block.Block, offset, length int) error {
		reader.DropCache()
		data, err := reader.Read(context.Background(), block.Read{
			Block: b.ID, Volume: b.Volume, BlockSize: b.Size, Offset: offset, Length: length,
			Unsigned: offset%block.ChunkSize != 0,
			Verify: func(offset int, data []byte) error {
				if !bytes.HasPrefix(b.Data[offset:], data) {
					return block.ErrDamaged
				}
				return nil
			},
		})
		if err == nil && !bytes.Equal(data, b.Data[offset:][:length]) {
			c.Fatalf("block %s was read wrongly", b.Ref)
		}
		return err
	}
}

// darken puts every host that has a copy of a block to sleep.
func (c *cooperative) darken(b block.Block) (sleepers []*host) {
	for _, h := range c.hosts {
		if h.shelf.Has(b.Ref, 0) {
			h.sleep()
			sleepers = append(sleepers, h)
		}
	}
	return sleepers
}

// apart finds a block none of whose rows is on a host that has a copy of it.
func (c *cooperative) apart(blocks []block.Block) (block.Block, []row) {
	rows := c.rows()
	b := blocks[slices.IndexFunc(blocks, func(b block.Block) bool {
		return b.ID.Seq > 0 && !slices.ContainsFunc(rowsOf(rows, b), func(r row) bool { return r.bearer.shelf.Has(b.Ref, 0) })
	})]
	return b, rowsOf(rows, b)
}

func TestABlockWhoseCopiesAllSleepIsRebuiltAndAuthenticated(t *testing.T) {
	withCooperative(t, placement.ParityHomes, func(c *cooperative) {
		blocks, read := c.striped(64), c.reader()
		c.wantCovered(blocks)
		if g := placement.GroupAt(uint16(c.rows()[0].ref.Volume)); g.Depth() != 1 {
			c.Errorf("the depth is %d", g.Depth())
		}
		for i := 1; i < len(blocks); i += 10 {
			b, sleepers := blocks[i], c.darken(blocks[i])
			fixture.Must(c, read(b, 0, b.Size))
			fixture.Must(c, read(b, block.ChunkSize, block.ChunkSize))
			fixture.Must(c, read(b, block.UnsignedChunkSize, b.Size-block.UnsignedChunkSize))
			fixture.Must(c, read(b, 2*block.ChunkSize, b.Size-2*block.ChunkSize))
			for _, h := range sleepers {
				h.wake()
			}
			time.Sleep(time.Minute)
		}

		b, rows := c.apart(blocks)
		c.darken(b)
		spoil := func(r row) {
			file, err := os.OpenFile(r.bearer.shelf.Spares.Path(r.ref), os.O_WRONLY, 0)
			if !errors.Is(err, os.ErrNotExist) {
				_, err = file.WriteAt([]byte("rot"), 1000)
				fixture.Must(c, errors.Join(err, file.Close()))
			}
		}
		// A short read pulls every row and uses those that come first. The spoilt one must be among them.
		first := rows[0]
		spoil(first)
		c.net.SetDelayFunc(func(from, _ identity.Key) time.Duration {
			if slices.ContainsFunc(rows[1:], func(r row) bool { return r.bearer.Key == from }) {
				return 60 * time.Millisecond
			}
			return 20 * time.Millisecond
		})
		fixture.Must(c, read(b, 0, b.Size))
		c.await(time.Minute, "the spoilt row goes", func() bool { return !first.bearer.shelf.Has(first.ref, 0) })
		for _, r := range rows {
			spoil(r)
		}
		if err := read(b, 0, b.Size); !errors.Is(err, block.ErrAsleep) {
			c.Errorf("with every row spoilt: %v", err)
		}
	}, withSpares)
}

func TestParityFollowsWritesAndDeletes(t *testing.T) {
	withParity(t, 0, func(c *cooperative) {
		blocks := c.striped(24)
		backup := c.upload(7, 5, 2*block.ChunkSize)
		c.settleSpares()
		c.wantCovered(slices.Concat(blocks, backup))

		deleted, blocks := blocks[:8], slices.Concat(blocks[8:], backup)
		for _, b := range deleted {
			c.unnamed.Store(b.ID.Upload, true)
		}
		time.Sleep(13 * time.Hour)
		c.settleSpares()
		c.wantCovered(blocks)
		rows := c.rows()
		if n := count(deleted, func(b block.Block) bool { return len(rowsOf(rows, b)) > 0 }); n > 0 {
			c.Errorf("%d deleted blocks are still in stripes", n)
		}
	}, withSpares)
}

func TestParityOutlastsNapsRestartsAndItsMakersHoliday(t *testing.T) {
	withParity(t, 1, func(c *cooperative) {
		blocks := c.striped(16)
		before := c.rows()
		same := func(when string) {
			c.Helper()
			if c.settleSpares(); !sameRows(before, c.rows()) {
				c.Fatalf("%s the rows are not those from before", when)
			}
		}
		for _, h := range c.hosts[:7] {
			h.sleep()
		}
		for _, h := range c.hosts[7:] {
			h.start()
		}
		time.Sleep(testWait / 2)
		for _, h := range c.hosts[:7] {
			h.wake()
		}
		same("after a nap")

		maker := c.hostOf(placement.Circle(c.roster.Current(), 0, nil)[0].Key)
		maker.kill()
		time.Sleep(2 * verdictTime)
		maker.start()
		time.Sleep(10 * time.Minute)
		same("after a holiday")

		maker.kill()
		c.roster.Remove(maker.Key)
		time.Sleep(10 * time.Minute)
		c.wantCovered(blocks)
	}, func(c *cooperative) { c.spare = 0.75 })
}

// The one large upload has no partners, so its share of the budget goes back to spare copies.
func TestWhatParityCannotUseBuysSpareCopies(t *testing.T) {
	withParity(t, 0, func(c *cooperative) {
		small := c.fill(10, 1)
		c.upload(100, 30, 2*blockSize+200)
		c.settleSpares()
		if copies, _ := c.spareCopies(small); len(copies) != len(small)*placement.Spares || len(c.rows()) > 0 {
			c.Errorf("%d spare copies of %d small blocks, and %d rows", len(copies), len(small), len(c.rows()))
		}
	}, withSpares)
}

func TestBlocksThatLoseEveryCopyAreRebuiltUnlessTheyWereDeleted(t *testing.T) {
	withParity(t, placement.Copies, func(c *cooperative) {
		blocks := c.striped(32)
		b, _ := c.apart(slices.DeleteFunc(slices.Clone(blocks), func(b block.Block) bool {
			copies, _ := c.spareCopies([]block.Block{b})
			return len(copies) > 0
		}))
		deleted := c.upload(b.Volume, 6, b.Size)
		c.settleSpares()
		c.wantCovered(slices.Concat(blocks, deleted))

		c.unnamed.Store(deleted[0].ID.Upload, true)
		lost := c.ranking(b.Volume, placement.Copies)
		for _, h := range lost {
			h.wipe()
		}
		if c.roster.Set(c.devices(lost...)...); c.homes(b) > 0 {
			c.Fatal("a copy is left")
		}
		c.await(10*time.Minute, "three homes", func() bool { return c.allIn(3, blocks) })
		if time.Sleep(10 * time.Minute); !c.allIn(0, deleted) {
			c.Error("a deleted block is back")
		}
	}, withSpares)
}

func TestAPreviewWhoseCopiesAllSleepIsRebuilt(t *testing.T) {
	withParity(t, 0, func(c *cooperative) {
		var previews []block.Block
		for v := range 32 {
			previews = append(previews, c.upload(block.Volume(100+v), 1, 100_000+300*v)...)
		}
		c.settleSpares()
		if len(rowsOf(c.rows(), previews[0])) < parity.MaxRows {
			c.Fatalf("the previews have %d rows", len(c.rows()))
		}
		read := c.reader()
		for _, b := range previews[:4] {
			sleepers := c.darken(b)
			fixture.Must(c, read(b, 0, b.Size))
			for _, h := range sleepers {
				h.wake()
			}
			time.Sleep(time.Minute)
		}
	}, func(c *cooperative) { c.spare = 2 })
}
