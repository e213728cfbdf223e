package repair

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/knownbug"
)

// tear has the power fail while a host syncs a new block, of which the disk has got half.
func (h *host) tear(b block.Block) {
	h.kill()
	var path string
	var whole []byte
	s, err := store.Open(store.Config{
		Dir: filepath.Join(h.dir, "blocks"), Disks: filepath.Join(h.dir, "disks"), Capacity: h.Capacity,
		Sync: func(f *os.File) error {
			if raw, _ := os.ReadFile(f.Name()); len(raw) > b.Size {
				path, whole = f.Name(), raw
				return errors.New("the power has failed")
			}
			return nil
		},
	})
	fixture.Must(h.c, err)
	_, err = s.List(b.Volume)
	fixture.Must(h.c, err)
	if s.Put(b, h.c.writer.Key()) == nil {
		h.c.Fatal("the block was stored")
	}
	s.Close()
	fixture.Must(h.c, os.WriteFile(path, cutInHalf(whole), 0o600)) // the store had no time to tidy up
}

func TestAWriteThatAPowerCutToreHoldsNoRetirementUpWhileAHostIsUnheard(t *testing.T) {
	if knownbug.Open(t, "torn-write-holds-retirement", "not within 1h0m0s: drained") {
		return
	}
	withCooperative(t, 5, func(c *cooperative) {
		h := c.ranking(0, 1)[0]
		c.store(0, 1)
		h.tear(c.sign(block.Ref{}, 1, fixture.RandomBytes(1, block.MaxSize)))
		h.start()
		h.Retiring = true
		c.publish()
		c.await(time.Hour, "drained", h.drained)
	}, func(c *cooperative) { c.collector = emptyIndex{{1}: false} })
}
