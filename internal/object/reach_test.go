package object_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/object"
)

// night has one volume's required hosts asleep.
type night struct {
	block.Blocks
	asleep block.Volume
	spared bool // spare hosts have its blocks
	napped bool // one of them is awake after all, and has none
	thin   bool // every volume has a host asleep
	reads  atomic.Int32
}

func (n *night) Asleep(v block.Volume) (some, all bool) {
	return v == n.asleep || n.thin, v == n.asleep && !n.napped
}

func (n *night) Unseen(_ context.Context, refs []block.Ref) []block.Ref {
	return slices.DeleteFunc(slices.Clone(refs), func(ref block.Ref) bool { return ref.Volume != n.asleep })
}

func (n *night) Read(ctx context.Context, read block.Read) ([]byte, error) {
	if n.reads.Add(1); read.Volume == n.asleep && !n.spared {
		if n.napped {
			time.Sleep(time.Second) // for the others to be asked
		}
		return nil, block.ErrAsleep
	}
	return n.Blocks.Read(ctx, read)
}

func TestADownloadThatCannotFinishIsRefusedBeforeItsFirstByte(t *testing.T) {
	synctest.Test(t, testADownloadThatCannotFinish)
}

func testADownloadThatCannotFinish(t *testing.T) {
	const mib = 1 << 20
	_, g, _ := pair(t)
	data := random(1, 18*mib) // three blocks to a volume
	want(t, put(t, g, bucket, "film", data), nil)
	o, err := g.Stat(t.Context(), bucket, "film")
	want(t, err, nil)
	blocks := &night{Blocks: g.Blocks, asleep: 4}
	g.Blocks = blocks

	var out bytes.Buffer
	if want(t, o.WriteRange(t.Context(), &out, 0, o.Size), object.ErrUnavailable); out.Len() > 0 {
		t.Fatalf("%d bytes were sent", out.Len())
	}
	synctest.Wait() // for the reads that were abandoned
	blocks = &night{Blocks: blocks.Blocks, asleep: 4}
	g.Blocks = blocks
	if want(t, o.WriteRange(t.Context(), &out, 5, 12*mib-5), nil); blocks.reads.Load() != 12+1 { // with the opening
		t.Fatalf("a range of 12 blocks that are awake took %d reads", blocks.reads.Load())
	}
	blocks.spared = true
	holds(t, g, bucket, "film", data)
}

func TestADownloadIsRefusedAtOnceIfTheHolderThatIsAwakeLacksItsEnd(t *testing.T) {
	refusedWithoutItsEnd(t, 18<<20)
}

func TestAShortDownloadIsRefusedAtOnceIfTheHolderThatIsAwakeLacksItsEnd(t *testing.T) {
	refusedWithoutItsEnd(t, 6<<20)
}

func TestADownloadIsRefusedAtOnceWhereverItsGapIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mib = 1 << 20
		_, g, _ := pair(t)
		want(t, put(t, g, bucket, "film", random(1, 45*mib)), nil)
		o, err := g.Stat(t.Context(), bucket, "film")
		want(t, err, nil)
		hosts := g.Blocks
		for gap := int64(3); gap < 45; gap += 12 { // three blocks to a volume
			g.Blocks = &night{Blocks: hosts, asleep: o.Locations()[gap].Volume, napped: true, thin: true}
			for offset, length := range map[int64]int64{0: o.Size, gap*mib - 10: 20} {
				var out bytes.Buffer
				want(t, o.WriteRange(t.Context(), &out, offset, length), object.ErrUnavailable)
				if out.Len() > 0 {
					t.Errorf("%d bytes were sent before a gap at block %d", out.Len(), gap)
				}
			}
			time.Sleep(time.Minute) // for the reads that were abandoned
			synctest.Wait()
		}
	})
}

// refusedWithoutItsEnd reads so many of an object's last bytes, of which nobody awake has the last three blocks.
func refusedWithoutItsEnd(t *testing.T, length int64) {
	synctest.Test(t, func(t *testing.T) {
		_, g, _ := pair(t)
		want(t, put(t, g, bucket, "film", random(1, 18<<20)), nil)
		o, err := g.Stat(t.Context(), bucket, "film")
		want(t, err, nil)
		g.Blocks = &night{Blocks: g.Blocks, asleep: o.Locations()[17].Volume, napped: true, thin: true}
		var out bytes.Buffer
		if want(t, o.WriteRange(t.Context(), &out, o.Size-length, length), object.ErrUnavailable); out.Len() > 0 {
			t.Errorf("%d bytes were sent", out.Len())
		}
		time.Sleep(time.Minute) // for the reads that were abandoned
	})
}
