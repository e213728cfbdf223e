package repair

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/statefile"
)

// rotState changes a value in one of a stopped host's files of state.
func (h *host) rotState(name string, from, to any) {
	h.c.Helper()
	path := filepath.Join(h.dir, "repair", name)
	raw, err := os.ReadFile(path)
	fixture.Must(h.c, err)
	rest, found := bytes.CutSuffix(raw, codec.Marshal(from))
	if !found {
		h.c.Fatalf("%s has %q, and not %v", name, raw, from)
	}
	fixture.Must(h.c, os.WriteFile(path, append(rest, codec.Marshal(to)...), 0o600))
}

func TestARottenCountOfVisitsDoesNotShortenTheGracePeriod(t *testing.T) {
	var found atomic.Pointer[time.Time]
	withCooperative(t, 1, func(c *cooperative) {
		h := c.hosts[0]
		b := c.store(0, 1)[0]
		c.await(collectTime, "a first answer", func() bool { return found.Load() != nil })
		time.Sleep(time.Minute)
		h.kill()
		var visit uint64
		statefile.Load(filepath.Join(h.dir, "repair", "collect.v1"), &visit)
		h.rotState("collect.v1", visit, visit|4)
		h.start()
		c.await(2*collectTime, "collection", func() bool { return !h.has(b) })
		if d := time.Since(*found.Load()); d < grace {
			c.Errorf("collected after %v", d)
		}
	}, shortGrace(func() error { found.CompareAndSwap(nil, new(time.Now())); return nil }))
}
