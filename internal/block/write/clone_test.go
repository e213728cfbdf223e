package write_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
)

func twinOf(c *blocktest.Cooperative, g *blocktest.Gateway, source blocktest.Stored) (block.Twin, block.Ref) {
	key := c.NewKey(g)
	id := block.ID{Partition: 9, Upload: key.ID, Seq: 1 << 20}
	twin := block.Twin{Source: source.Ref, ID: id, Key: &key, Generation: 5, Total: int64(len(source.Data))}
	return twin, block.Ref{ID: id, Volume: source.Volume}
}

func TestACloneMovesNoDataAndOutlastsItsSource(t *testing.T) {
	blocktest.WithCooperative(t, 5, func(c *blocktest.Cooperative) {
		g := c.Gateway()
		source := c.Put(g, block.MaxSize)
		twin, ref := twinOf(c, g, source)
		before := c.HostBytes()
		fixture.Must(c, g.Clone(c.Context(), twin))
		for _, h := range c.Holders(ref.Volume) {
			fixture.Must(c, h.Store.Delete(source.Ref))
			b, err := h.Store.Get(ref)
			if err != nil || !bytes.Equal(b.Data, source.Data) || b.Generation != twin.Generation || !b.OwnsName() {
				c.Fatalf("the twin is %+v, %v", b.Header, err)
			}
		}
		if sent := c.HostBytes() - before; sent > 0 {
			c.Fatalf("the hosts sent %d bytes", sent)
		}
	})
}

func TestACloneNeedsTwoHomesAndThenGetsAThird(t *testing.T) {
	for fault, befall := range map[string]func(*blocktest.Cooperative, *blocktest.Host, block.Ref){
		"asleep": func(c *blocktest.Cooperative, h *blocktest.Host, _ block.Ref) { c.Sleep(h, true) },
		"silent": func(c *blocktest.Cooperative, h *blocktest.Host, _ block.Ref) { c.Sleep(h, false) },
		"stalled": func(c *blocktest.Cooperative, h *blocktest.Host, _ block.Ref) {
			h.Stalled.Store(true)
			go h.Store.WatchDisk(c.Context())
		},
		"full":    func(_ *blocktest.Cooperative, h *blocktest.Host, _ block.Ref) { h.Store.SetCapacity(1) },
		"lacking": func(c *blocktest.Cooperative, h *blocktest.Host, r block.Ref) { fixture.Must(c, h.Store.Delete(r)) },
		"rotten": func(c *blocktest.Cooperative, h *blocktest.Host, r block.Ref) {
			data, err := os.ReadFile(h.Store.Path(r))
			fixture.Must(c, err)
			data[len(data)/2]++
			fixture.Must(c, os.WriteFile(h.Store.Path(r), data, 0o600))
		},
	} {
		for faulty := 1; faulty <= 2; faulty++ {
			t.Run(fault, func(t *testing.T) {
				blocktest.WithCooperative(t, 5, func(c *blocktest.Cooperative) {
					g := c.Gateway()
					source := c.Put(g, 10_000)
					for _, h := range c.Holders(source.Volume)[:faulty] {
						befall(c, h, source.Ref)
					}
					twin, ref := twinOf(c, g, source)
					err := g.Clone(c.Context(), twin)
					if (err == nil) != (faulty == 1) || (err == nil) != (c.Copies(ref) >= block.Quorum) {
						c.Fatalf("with %d faulty there are %d copies: %v", faulty, c.Copies(ref), err)
					}
					if err != nil && c.Copies(ref) > 0 && !errors.Is(err, block.ErrHalfCloned) {
						c.Fatalf("a copy is left behind after %v", err)
					}
					time.Sleep(2 * time.Minute)
					if err == nil && c.Copies(ref) < 3 {
						c.Fatal("no third copy was made")
					}
				})
			})
		}
	}
}

func TestCopiesStopAtTheQuota(t *testing.T) {
	blocktest.WithCooperative(t, 10, func(c *blocktest.Cooperative) {
		const size, fitting = 100_000, 20
		c.Roster.SetQuota(fitting * size)
		g := c.Gateway()
		var sources []blocktest.Stored
		for range fitting - 2 {
			sources = append(sources, c.Put(g, size))
		}
		copies := 0
		for _, source := range sources {
			time.Sleep(time.Minute)
			twin, _ := twinOf(c, g, source)
			twin.Total, twin.Begins = 2*block.MaxSize, true
			if g.Clone(c.Context(), twin) == nil {
				copies++
			}
		}
		if copies > fitting/2 {
			c.Errorf("with room for 2 blocks, %d copies began", copies)
		}
	})
}

func TestAHalfClonedBlockIsCompletedInItsOwnVolume(t *testing.T) {
	for fault, befall := range map[string]func(*blocktest.Cooperative, *blocktest.Host){
		"silent": func(c *blocktest.Cooperative, h *blocktest.Host) { c.Sleep(h, false) },
		"full":   func(_ *blocktest.Cooperative, h *blocktest.Host) { h.Store.SetCapacity(1) },
	} {
		t.Run(fault, func(t *testing.T) {
			blocktest.WithCooperative(t, 5, func(c *blocktest.Cooperative) {
				g := c.Gateway()
				source := c.Put(g, block.MaxSize)
				for _, h := range c.Holders(source.Volume)[:2] {
					befall(c, h)
				}
				twin, ref := twinOf(c, g, source)
				if err := g.Clone(c.Context(), twin); !errors.Is(err, block.ErrHalfCloned) {
					c.Fatal(err)
				}
				u := g.NewUpload(c.Context(), ref.ID.Partition, *twin.Key, c.NewID(), twin.Total)
				fixture.Must(c, u.PutIn(c.Context(), ref.Volume, ref.ID.Seq, twin.Generation, source.Data))
				if time.Sleep(2 * time.Minute); c.Copies(ref) != 3 {
					c.Errorf("the block has %d copies", c.Copies(ref))
				}
			})
		})
	}
}
