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

// restartWithTorn cuts one of a host's files of state short while the host is stopped.
func (h *host) restartWithTorn(name string) {
	h.c.Helper()
	h.kill()
	fixture.Must(h.c, os.Truncate(filepath.Join(h.dir, "repair", name), 20))
	h.start()
}

func TestADamagedFileOfDoubtsIsNoAllClear(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		h := c.hosts[0]
		c.store(0, 5)
		time.Sleep(time.Hour)
		c.hosts[2].kill()
		c.hosts = c.hosts[:2]
		c.publish()
		c.await(time.Hour, "a doubt", func() bool { return h.Progress().Short.Blocks == 5 })
		time.Sleep(time.Hour)
		h.restartWithTorn("short.v1")
		for end := time.Now().Add(time.Hour); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
			if short := h.Progress().Short; short.Blocks == 0 && !short.Overlooked && !short.Checking {
				c.Fatalf("five blocks are in two homes: %+v", short)
			}
		}
	})
}

func TestRotIsSoonFoundAgainIfItsFileIsDamaged(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		r := c.ranking(0, 3)
		rotten := c.store(0, 20)[19]
		time.Sleep(time.Minute)
		r[1].sleep()
		r[2].sleep()
		c.flip(r[0], rotten)
		r[0].doubt(rotten.Ref)
		time.Sleep(time.Minute)
		r[0].restartWithTorn("damaged.v1")
		c.await(24*time.Hour, "the damage", func() bool { return r[0].stock.isDamaged(rotten.Ref) })
	})
}
