package index_test

// Old disks that only a node without a seat, or one that is away, can show up.

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// One computer is both a seat and the device that writes, so one image has the index and all that the device has seen.
func TestADeviceThatIsPutBackWithItsLaptopUndoesNoWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "old")
		time.Sleep(time.Minute)
		synctest.Wait()
		seats := s.Seats()
		disk := seats[0].Disk()
		s.only(seats[:2]...)
		s.put("a", "new")
		seats[1].Sleep()
		seats[0].Restore(disk)
		s.gw.Forget()
		seats[0].Start()
		s.drop(nil)
		s.waitsFor(seats[1])
	})
}

// The forgotten branch still serves behind a cut. The other side must not, or the two would each lack the other's writes.
func TestANewDeviceLosesNoWriteOnAForgottenBranch(t *testing.T) {
	if knownbug.Open(t, "several-old-disks", `a is "old"`) {
		return
	}
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "old")
		time.Sleep(time.Minute)
		synctest.Wait()
		seats := s.Seats()
		imaged, stale := seats[:2], seats[2:4]
		images := [][]byte{imaged[0].Disk(), imaged[1].Disk()}
		kill(stale...)
		s.replaced(time.Minute, stale...)
		time.Sleep(time.Minute)
		for i, h := range imaged {
			h.Restore(images[i])
		}
		var behind sync.Map
		for _, h := range s.except(seats[:4]...) {
			behind.Store(h.Key, true)
		}
		isBehind := func(key identity.Key) bool { _, is := behind.Load(key); return is }
		s.drop(func(from identity.Key, call rpc.Call) bool { return isBehind(from) != isBehind(call.To) })
		start(seats[:4]...)
		time.Sleep(2 * time.Minute)
		s.refuses(s.gw, "a")
		s.gw = s.Gateway("owner")
		behind.Store(s.gw.Key, true)
		s.put("a", "new")
		s.Net.Remove(s.gw.Key) // or it would object
		s.drop(nil)
		time.Sleep(5 * time.Minute)
		s.expect(s.Gateway("owner"), "a", "new")
	})
}

// Every seat answers, and has been put back. The writer is off, so only a laptop without a seat still has the write.
func TestOldDisksUndoNoWriteThatAStandbyHas(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "old")
		time.Sleep(10 * time.Minute)
		synctest.Wait()
		seats, images := s.Seats(), map[*indextest.Host][]byte{}
		for _, h := range seats {
			images[h] = h.Disk()
		}
		s.put("a", "new")
		s.Net.Remove(s.gw.Key)
		digest := seats[0].Server.Store.Status(s.Bucket.Partition()).Sum
		hasCopied := func(h *indextest.Host) bool { return h.Server.Store.Status(s.Bucket.Partition()).Sum == digest }
		s.Await(time.Hour, "a standby's copy", func() bool { return slices.ContainsFunc(s.except(seats...), hasCopied) })
		for _, h := range seats {
			h.Restore(images[h])
		}
		start(seats...)
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "new")
	})
}
