package index_test

// Old disks that go unnoticed, although a node that is away knows better.

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// neverOld fails if a device that has seen nothing gets an old version of "a".
func (s scene) neverOld() {
	s.t.Helper()
	if got, err := s.get(s.Gateway("owner"), "a"); err == nil && got != "new" {
		s.t.Fatalf("an acknowledged write reads as %q", got)
	}
}

// One computer is both a seat and the device that writes, so one image has the index and the book.
func TestADeviceThatIsPutBackWithItsLaptopUndoesNoWrite(t *testing.T) {
	if knownbug.Open(t, "image-with-its-device", `an acknowledged write reads as "old"`) {
		return
	}
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		book := filepath.Join(s.t.TempDir(), "book")
		if err := s.gw.OpenAcks(book); err != nil {
			s.t.Fatal(err)
		}
		defer s.gw.CloseAcks()
		s.put("a", "old")
		time.Sleep(time.Minute)
		synctest.Wait()
		seats := s.Seats()
		disk := seats[0].Disk()
		notes, err := os.ReadFile(book)
		s.only(seats[:2]...)
		s.put("a", "new")
		seats[1].Sleep()
		seats[0].Restore(disk)
		s.gw.Forget()
		err = errors.Join(err, s.gw.CloseAcks(), os.WriteFile(book, notes, 0o600), lineage.Rewind(filepath.Dir(book)), s.gw.OpenAcks(book))
		if err != nil {
			s.t.Fatal(err)
		}
		seats[0].Start()
		s.drop(nil)
		time.Sleep(time.Minute)
		s.neverOld()
	})
}

func TestTwoOldDisksUndoNoWriteOfADeviceThatIsOff(t *testing.T) {
	if knownbug.Open(t, "old-disks-unopposed", `an acknowledged write reads as "old"`) {
		return
	}
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "old")
		time.Sleep(time.Minute)
		synctest.Wait()
		seats := s.Seats()
		disks := [][]byte{seats[0].Disk(), seats[1].Disk()}
		s.only(seats[:2]...)
		s.put("a", "new")
		s.Net.Remove(s.gw.Key)
		for i, disk := range disks {
			seats[i].Restore(disk)
		}
		start(seats[:2]...)
		s.drop(nil)
		time.Sleep(time.Minute)
		s.neverOld()
	})
}

// The forgotten branch still serves behind a cut. The owner's devices have promised not to use it, but a new one has not.
func TestANewDeviceLosesNoWriteOnAForgottenBranch(t *testing.T) {
	if knownbug.Open(t, "old-disks-unopposed", `an acknowledged write reads as "old"`) {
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
		s.expect(s.gw, "a", "old")
		s.gw = s.Gateway("owner")
		behind.Store(s.gw.Key, true)
		s.put("a", "new")
		s.Net.Remove(s.gw.Key) // or it would object
		s.drop(nil)
		time.Sleep(5 * time.Minute)
		s.neverOld()
	})
}
