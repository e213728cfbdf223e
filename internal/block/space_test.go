package block

import (
	"errors"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

func blockBy(writer identity.Secret, n, size int) Block {
	id := UploadID(randomBytes(n, len(UploadID{}))).For(writer.Key())
	return Sign(writer, Ref{ID: ID{Upload: id}}, 1, randomBytes(n, size))
}

// copying is a cooperative of small hosts, in which one sends copies of members' blocks to another.
type copying struct {
	*cooperative
	to *host
}

const smallHost, copySize = 16 << 20, 100_000

func withCopying(t *testing.T, test func(copying)) {
	withCooperative(t, 0, func(c *cooperative) {
		c.addHomes(4, smallHost)
		for _, name := range []string{"greedy", "modest"} {
			c.devices = append(c.devices, roster.Device{Key: secretOf(name).Key(), Member: secretOf(name).Key()})
		}
		c.roster.Set(c.devices...)
		test(copying{c, c.hosts[secretOf("host", 2).Key()]})
	})
}

func (c copying) push(writer identity.Secret, n int) error {
	_, err := c.hosts[secretOf("host", 0).Key()].Push(c.Context(), c.to.key, blockBy(writer, n, copySize), pace.Repair)
	return err
}

func TestCopiesPastAQuotaLeaveAHostToOthers(t *testing.T) {
	withCopying(t, func(c copying) {
		c.roster.SetQuota(copySize)
		var err error
		for n := 0; err == nil; n++ {
			err = c.push(secretOf("greedy"), n)
		}
		if used := c.to.store.Usage().Bytes; !errors.Is(err, ErrFull) || used > smallHost*6/100 {
			c.Fatalf("refused at %d of %d bytes: %v", used, smallHost, err)
		}
		if err := c.push(secretOf("greedy"), 0); err != nil {
			c.Errorf("a block that is held already: %v", err)
		}
		for n := range 5 {
			if err := c.push(secretOf("modest"), n); err != nil {
				c.Errorf("another member, at %d times its quota: %v", n+1, err)
			}
		}
	})
}

func TestBlocksStoredUnderALargerQuotaAreStillCopied(t *testing.T) {
	withCopying(t, func(c copying) {
		c.roster.SetQuota(smallHost)
		c.roster.SetQuota(copySize)
		for n := range smallHost * 9 / 10 / copySize {
			if err := c.push(secretOf("modest"), n); err != nil {
				c.Fatalf("block %d: %v", n, err)
			}
		}
	})
}

// Otherwise the thief of a donated laptop could use up its keeper's room for copies.
func TestAHostIsNoWriter(t *testing.T) {
	withCopying(t, func(c copying) {
		if err := c.push(secretOf("host", 0), 0); err == nil || c.to.store.Usage().Blocks > 0 {
			c.Fatalf("the block was stored: %v", err)
		}
	})
}

func TestOtherFilesCountAgainstCapacity(t *testing.T) {
	const capacity = 1 << 20
	beside := int64(capacity - 1000)
	s, err := OpenStore(StoreConfig{Dir: t.TempDir(), Capacity: capacity, Beside: func() int64 { return beside }})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	b := testBlock(1, 5000)
	if free, _ := s.room(b.Writer); free != 1000 || !errors.Is(s.Put(b, b.Writer), ErrFull) {
		t.Fatalf("%d bytes are free, or the block was stored", free)
	}
	beside = capacity / 2
	if err := s.Put(b, b.Writer); err != nil {
		t.Fatal(err)
	}
}
