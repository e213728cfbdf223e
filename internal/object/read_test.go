package object_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
)

// holding keeps the first block of each read back for a minute, and then takes another over it.
type holding struct {
	block.Blocks
	later atomic.Int32
}

func (h *holding) Read(ctx context.Context, read block.Read) ([]byte, error) {
	if read.Patient {
		h.later.Add(1)
	} else {
		time.Sleep(time.Minute)
		read.Started()
		time.Sleep(time.Minute)
	}
	return h.Blocks.Read(ctx, read)
}

func TestLaterBlocksWaitWhileTheFirstIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, g, _ := pair(t)
		data, blocks := random(1, 4<<20), &holding{Blocks: g.Blocks}
		want(t, put(t, g, bucket, "film", data), nil)
		g.Blocks = blocks
		go func() {
			for _, wanted := range []int32{0, 3} {
				if time.Sleep(50 * time.Second); blocks.later.Load() != wanted {
					t.Errorf("%d later blocks were asked for, want %d", blocks.later.Load(), wanted)
				}
			}
		}()
		holds(t, g, bucket, "film", data)
	})
}
