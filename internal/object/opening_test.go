package object_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
)

// paced takes as long over each read as a usual line.
type paced struct{ block.Blocks }

func (p paced) Read(ctx context.Context, read block.Read) ([]byte, error) {
	time.Sleep(time.Duration(read.Length) * block.UsualByteTime)
	return p.Blocks.Read(ctx, read)
}

func TestAFilmsFirstByteDoesNotWaitForItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, g, _ := pair(t)
		data := random(1, 10<<20)
		want(t, put(t, g, bucket, "film", data), nil)
		o, err := g.Stat(t.Context(), bucket, "film")
		want(t, err, nil)
		g.Blocks = paced{g.Blocks}
		for _, offset := range []int64{0, 12345, 1<<20 - 1} {
			start := time.Now()
			r, w := io.Pipe()
			go func() { w.CloseWithError(o.WriteRange(t.Context(), w, offset, o.Size-offset)) }()
			var got bytes.Buffer
			_, err := io.CopyN(&got, r, 1)
			if want(t, err, nil); time.Since(start) > 20*time.Millisecond {
				t.Errorf("from %d, the first byte took %v", offset, time.Since(start))
			}
			_, err = io.Copy(&got, r)
			if want(t, err, nil); !bytes.Equal(got.Bytes(), data[offset:]) {
				t.Errorf("from %d, other bytes came", offset)
			}
		}
	})
}

// refusing is a player that has gone.
type refusing struct{}

func (refusing) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

// counted counts the bytes that are asked for.
type counted struct {
	block.Blocks
	bytes atomic.Int64
}

func (c *counted) Read(ctx context.Context, read block.Read) ([]byte, error) {
	c.bytes.Add(int64(read.Length))
	return c.Blocks.Read(ctx, read)
}

func TestASeeksFirstMegabyteGoesAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, g, _ := pair(t)
		want(t, put(t, g, bucket, "film", random(1, 12<<20)), nil)
		o, err := g.Stat(t.Context(), bucket, "film")
		want(t, err, nil)
		blocks := &counted{Blocks: paced{g.Blocks}}
		g.Blocks = blocks
		for _, offset := range []int64{0, 12345, 1<<20 - 1, 3_000_000} {
			want(t, o.WriteRange(t.Context(), refusing{}, offset, o.Size-offset), io.ErrClosedPipe)
			time.Sleep(time.Second)
			if asked := blocks.bytes.Swap(0); asked < 1_000_000 || asked > 1_100_000 {
				t.Errorf("from %d, %d bytes were asked for", offset, asked)
			}
		}
	})
}
