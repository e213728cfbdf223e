package holder_test

import (
	"errors"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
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
