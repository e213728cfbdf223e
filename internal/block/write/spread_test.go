package write_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// spreadOf writes an object in parts of so many blocks, and counts the blocks in each volume. They are short, to save time.
func spreadOf(c *blocktest.Cooperative, g *blocktest.Gateway, private bool, parts, blocks int) map[block.Volume]int {
	begin := g.NewUpload
	if private {
		begin = g.NewPrivateUpload
	}
	affinity, volumes := c.NewID(), map[block.Volume]int{}
	for range parts {
		key := c.NewKey(g)
		if parts == 1 {
			affinity = key.ID
		}
		u := begin(c.Context(), 1, key, affinity, int64(blocks)<<20)
		for seq := range uint32(blocks) {
			v, err := u.Put(c.Context(), seq, 1, []byte("block"))
			fixture.Must(c, err)
			volumes[v]++
		}
	}
	return volumes
}

func TestALargeObjectIsSpreadEvenlyButABackupGainsNoVolume(t *testing.T) {
	t.Parallel()
	shapes := []struct{ parts, blocks, width int }{{1, 1, 1}, {1, 3, 1}, {1, 17, 1}, {1, 27, 2}, {1, 64, 2}, {24, 5, 2}}
	blocktest.WithCooperative(t, placement.StripeHomes-1, func(c *blocktest.Cooperative) {
		g, backup := c.Gateway(), map[block.Volume]int{}
		for _, shape := range shapes {
			for _, private := range []bool{true, false} {
				volumes := spreadOf(c, g, private, shape.parts, shape.blocks)
				fullest := slices.Max(slices.Collect(maps.Values(volumes)))
				if len(volumes) != shape.width || fullest > shape.parts*shape.blocks/shape.width+1 {
					c.Errorf("%+v, private %t: %v", shape, private, volumes)
				}
				if private && shape.blocks > 1 {
					maps.Copy(backup, volumes)
				}
			}
		}
		if len(backup) != 2 {
			c.Errorf("the private objects are in %v", backup)
		}
	})
}

func TestAFastLineSendsOnlyTheCopiesThatHoldersHaveNoRoomToPassOn(t *testing.T) {
	t.Parallel()
	const blocks = 24
	for _, atOnce := range []int{3, 12} {
		blocktest.WithCooperative(t, 3, func(c *blocktest.Cooperative) {
			g := c.Gateway()
			c.Net.SetDelayFunc(func(from, to identity.Key) time.Duration {
				if from == g.Key || to == g.Key {
					return blocktest.OneWay
				}
				return 150 * time.Millisecond
			})
			key, data := c.NewKey(g), make([]byte, block.MaxSize)
			u := g.NewUpload(c.Context(), 1, key, key.ID, blocks<<20)
			var puts errgroup.Group
			puts.SetLimit(atOnce)
			for seq := range uint32(blocks) {
				time.Sleep(time.Millisecond)
				puts.Go(func() error {
					v, err := u.Put(c.Context(), seq, 1, data)
					ref := block.Ref{ID: block.ID{Partition: 1, Upload: key.ID, Seq: seq}, Volume: v}
					if c.Copies(ref) < block.Quorum {
						c.Errorf("block %d has %d copies", seq, c.Copies(ref))
					}
					return err
				})
			}
			fixture.Must(c, puts.Wait())
			twice := g.Endpoint.Sent(pace.Live)/block.MaxSize - blocks
			if atOnce == 3 && twice != 0 || atOnce == 12 && twice < blocks/4 {
				c.Errorf("with %d blocks at once, %d were sent twice", atOnce, twice)
			}
			time.Sleep(2 * holderCheck)
			for _, h := range c.Hosts {
				if h.Store.Usage().Blocks != blocks {
					c.Errorf("a holder has %d blocks", h.Store.Usage().Blocks)
				}
			}
		})
	}
}

func TestALargeObjectPassesOverASlowLineAndASmallOneDoesNot(t *testing.T) {
	t.Parallel()
	withBusyLines(t, 6, func(c *blocktest.Cooperative) {
		slow := c.Ranking(0, 1)[0]
		answer := func(_ context.Context, _ identity.Key, r block.AdmitRequest) (block.AdmitReply, error) {
			wait := time.Duration(min(r.Total, block.MaxSize)) * block.UsualByteTime * 20 / 8
			return block.AdmitReply{Status: block.StatusOK, Wait: block.ToMillis(wait)}, nil
		}
		block.AdmitMethod.Handle(slow.Endpoint, answer)
		g := c.Gateway()
		for range 12 {
			spreadOf(c, g, false, 1, 2)
		}
		if time.Sleep(2 * holderCheck); slow.Store.Usage().Blocks > 0 {
			c.Fatal("it has a large object")
		}
		for range 12 {
			c.Put(c.Gateway(), 140_000)
		}
		if slow.Store.Usage().Blocks == 0 {
			c.Error("it has no small object")
		}
	})
}

func TestSmallObjectsInBulkLeaveTheLineOnce(t *testing.T) {
	t.Parallel()
	const objects, size = 100, 10_000
	blocktest.WithCooperative(t, 3, func(c *blocktest.Cooperative) {
		g := c.Gateway()
		var puts errgroup.Group
		for range objects {
			time.Sleep(5 * time.Millisecond)
			key := c.NewKey(g)
			puts.Go(func() error {
				_, err := g.NewUpload(c.Context(), 1, key, key.ID, size).Put(c.Context(), 0, 1, make([]byte, size))
				return err
			})
		}
		fixture.Must(c, puts.Wait())
		if copies := g.Endpoint.Sent(pace.Live) / size; copies > objects*3/2 {
			c.Errorf("%d copies were sent", copies)
		}
		time.Sleep(2 * holderCheck)
	})
}
