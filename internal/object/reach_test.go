package object_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/object"
)

// night has one volume's required hosts asleep.
type night struct {
	block.Blocks
	asleep block.Volume
	spared bool // spare hosts have its blocks
	reads  atomic.Int32
}

func (n *night) Asleep(v block.Volume) bool { return v == n.asleep }

func (n *night) Read(ctx context.Context, read block.Read) ([]byte, error) {
	if n.reads.Add(1); read.Volume == n.asleep && !n.spared {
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
	if want(t, o.WriteRange(t.Context(), &out, 5, 12*mib-5), nil); blocks.reads.Load() != 12 {
		t.Fatalf("a range of 12 blocks that are awake took %d reads", blocks.reads.Load())
	}
	blocks.spared = true
	holds(t, g, bucket, "film", data)
}
