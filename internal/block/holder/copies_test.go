package holder_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

func blockBy(writer identity.Secret, n, size int) block.Block {
	id := block.UploadID(fixture.RandomBytes(n, len(block.UploadID{}))).For(writer.Key())
	return block.Sign(writer, block.Ref{ID: block.ID{Upload: id}}, 1, fixture.RandomBytes(n, size))
}

// copying is a cooperative of small hosts, in which one sends copies of members' blocks to another.
type copying struct {
	*blocktest.Cooperative
	to *blocktest.Host
}

const smallHost, copySize = 16 << 20, 100_000

func withCopying(t *testing.T, test func(copying)) {
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		c.AddHomes(4, smallHost)
		for _, name := range []string{"greedy", "modest"} {
			c.Devices = append(c.Devices, roster.Device{Key: fixture.SecretOf(name).Key(), Member: fixture.SecretOf(name).Key()})
		}
		c.Roster.Set(c.Devices...)
		test(copying{c, c.Hosts[fixture.SecretOf("host", 2).Key()]})
	})
}

func (c copying) push(writer identity.Secret, n int) error {
	_, err := c.Hosts[fixture.SecretOf("host", 0).Key()].Push(c.Context(), c.to.Key, blockBy(writer, n, copySize), pace.Repair)
	return err
}

func TestCopiesPastAQuotaLeaveAHostToOthers(t *testing.T) {
	withCopying(t, func(c copying) {
		c.Roster.SetQuota(copySize)
		var err error
		for n := 0; err == nil; n++ {
			err = c.push(fixture.SecretOf("greedy"), n)
		}
		if used := c.to.Store.Usage().Bytes; !errors.Is(err, block.ErrFull) || used > smallHost*6/100 {
			c.Fatalf("refused at %d of %d bytes: %v", used, smallHost, err)
		}
		if err := c.push(fixture.SecretOf("greedy"), 0); err != nil {
			c.Errorf("a block that is held already: %v", err)
		}
		for n := range 5 {
			if err := c.push(fixture.SecretOf("modest"), n); err != nil {
				c.Errorf("another member, at %d times its quota: %v", n+1, err)
			}
		}
	})
}

func TestBlocksStoredUnderALargerQuotaAreStillCopied(t *testing.T) {
	withCopying(t, func(c copying) {
		c.Roster.SetQuota(smallHost * 6 / 5)
		c.Roster.SetQuota(copySize)
		for n := range smallHost * 9 / 10 / copySize { // this host's part of it
			if err := c.push(fixture.SecretOf("modest"), n); err != nil {
				c.Fatalf("block %d: %v", n, err)
			}
		}
	})
}

// Otherwise the thief of a donated laptop could use up its keeper's room for copies.
func TestAHostIsNoWriter(t *testing.T) {
	withCopying(t, func(c copying) {
		if err := c.push(fixture.SecretOf("host", 0), 0); err == nil || c.to.Store.Usage().Blocks > 0 {
			c.Fatalf("the block was stored: %v", err)
		}
	})
}

func TestBlocksStoredUnderALapsedQuotaAreStillCopied(t *testing.T) {
	for name, test := range map[string]struct {
		unaware []int // the hosts that have not seen it
		copies  bool
	}{
		"the host has seen it":       {[]int{0, 1, 3}, true},
		"most other homes have":      {[]int{2, 3}, true},
		"only one other home claims": {[]int{1, 2, 3}, false},
	} {
		t.Run(name, func(t *testing.T) {
			withCopying(t, func(c copying) {
				c.Roster.SetQuota(smallHost * 6 / 5)
				running, stop := context.WithCancel(c.Context())
				for _, h := range c.Hosts {
					go h.Report(running)
				}
				time.Sleep(time.Minute)
				stop()
				c.Roster.LapseQuota(copySize)
				for _, i := range test.unaware {
					fixture.Must(c, os.Remove(c.Hosts[fixture.SecretOf("host", i).Key()].Config.PeakQuota))
				}
				for _, h := range c.Hosts {
					h.Server = holder.New(h.Config)
				}
				var err error
				for n := 0; n < smallHost/4/copySize && err == nil; n++ {
					err = c.push(fixture.SecretOf("modest"), n)
				}
				if (err == nil) != test.copies {
					c.Fatalf("the copies end with %v", err)
				}
			})
		})
	}
}
