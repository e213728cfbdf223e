package read_test

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/read"
)

func TestHoldersSayWhichBlocksTheyHave(t *testing.T) {
	blocktest.WithCooperative(t, 3, func(c *blocktest.Cooperative) {
		g := c.Gateway()
		stored := c.Put(g, 1000).Ref
		time.Sleep(time.Minute) // for the third copy
		absent := stored
		absent.ID.Seq++
		reader := read.New(read.Config{Endpoint: g.Endpoint, Roster: c.Roster})
		if unseen := reader.Unseen(c.Context(), []block.Ref{stored, absent}); !slices.Equal(unseen, []block.Ref{absent}) {
			c.Errorf("of one block that is stored and one that is not, %v are unseen", unseen)
		}

		c.Sleep(c.Holders(stored.Volume)[0], false)
		began := time.Now()
		unseen := reader.Unseen(c.Context(), []block.Ref{stored})
		if len(unseen) > 0 || time.Since(began) > 4*blocktest.OneWay {
			c.Errorf("with one lid just closed, %v are unseen after %v", unseen, time.Since(began))
		}
	})
}
