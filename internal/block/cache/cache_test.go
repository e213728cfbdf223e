package cache

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

func withCache(t *testing.T, limit int64, test func(*testing.T, *Cache)) {
	synctest.Test(t, func(t *testing.T) {
		var hosts []roster.Device
		for i := range 100 {
			hosts = append(hosts, roster.Device{Key: identity.Key{1, byte(i)}, Home: rostertest.Home(i), Capacity: 1 << 30, Weight: 1 << 30})
		}
		test(t, New(rpctest.New().Add(identity.Key{2}, nil), rostertest.New(hosts...), limit))
	})
}

func TestAnyRunsComeBackRightAndWithinTheLimit(t *testing.T) {
	const limit = 30_000
	withCache(t, limit, func(t *testing.T, c *Cache) {
		random, data, hits := rand.New(rand.NewPCG(1, 1)), fixture.RandomBytes(1, 20_000), 0
		for range 5000 {
			seq, offset := random.IntN(6), random.IntN(10_000)
			id, want := block.ID{Seq: uint32(seq)}, data[seq+offset:][:1+random.IntN(5000)]
			if got := c.Get(id, offset, len(want), 0); got == nil {
				c.Add(block.Read{Block: id, Offset: offset}, want, Use(random.IntN(8)), time.Second)
			} else if hits++; !bytes.Equal(got, want) {
				t.Fatal("wrong bytes")
			}
			if time.Sleep(200 * time.Millisecond); c.Size() > limit {
				t.Fatalf("it holds %d bytes", c.Size())
			}
		}
		if c.Drop(); hits < 500 || c.Size() != 0 {
			t.Fatalf("%d hits, and %d bytes left", hits, c.Size())
		}
	})
}

func TestWhatMakesRoom(t *testing.T) {
	const size = 1000
	withCache(t, 2*(size+entryOverhead), func(t *testing.T, c *Cache) {
		add := func(n int, use Use, gap time.Duration) bool {
			time.Sleep(time.Second)
			return c.Add(block.Read{Block: block.ID{Seq: uint32(n)}, Volume: block.Volume(n)}, make([]byte, size), use, gap)
		}
		held := func(n int) bool { return c.entries[block.ID{Seq: uint32(n)}] != nil }
		add(1, Shared, 2*time.Second)
		add(2, Shared, 2*time.Second)
		if add(3, 0, 0) || add(4, Shared, time.Minute) {
			t.Fatal("a block that others want often gave way to one that they want seldom or never")
		}
		for _, host := range placement.Holders(c.roster.Current(), 1, nil) {
			c.endpoint.Health().Hint(host.Key, true)
		}
		time.Sleep(reviewEvery)
		if !add(5, Shared, time.Second) || !held(1) || held(2) {
			t.Fatal("the block whose hosts sleep should have stayed, and the other gone")
		}
	})
}

func TestOnlyOthersReadsKeepABlockLent(t *testing.T) {
	const size = 1000
	for _, byOthers := range []bool{false, true} {
		withCache(t, size+entryOverhead, func(t *testing.T, c *Cache) {
			c.Add(block.Read{}, make([]byte, size), Shared, time.Second)
			for range 30 {
				if time.Sleep(time.Second); byOthers {
					shelf{c}.Has(block.Ref{}, size)
				} else {
					c.Get(block.ID{}, 0, size, 0)
				}
			}
			if c.Add(block.Read{Block: block.ID{Seq: 1}}, make([]byte, size), Shared, 5*time.Second) == byOthers {
				t.Errorf("read by others: %t, but the wrong block stayed", byOthers)
			}
		})
	}
}
