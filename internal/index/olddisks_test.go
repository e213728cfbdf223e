package index_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// waitsFor fails unless "a" is refused while a seat sleeps, and is "new" once that wakes.
func (s scene) waitsFor(sleeper *indextest.Host) {
	s.t.Helper()
	time.Sleep(3 * time.Minute)
	s.refuses(s.Gateway("owner"), "a")
	names := func(h *indextest.Host) bool {
		return h.Server != nil && slices.Contains(h.Server.Halts().Awaited, sleeper.Key)
	}
	if !slices.ContainsFunc(s.Hosts, names) {
		s.t.Error("no report names the laptop that is waited for")
	}
	if sleeper.Server == nil {
		sleeper.Start()
	}
	sleeper.Wake()
	time.Sleep(2 * time.Minute)
	s.expect(s.Gateway("owner"), "a", "new")
}

func TestAnOldDiskUndoesNoWriteThatADeviceKnowsOf(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		seats, image := s.forgetful()
		seats[1].Sleep()
		seats[0].Restore(image)
		seats[2].Crash()
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.To == s.gw.Key })
		seats[2].Resume()
		seats[0].Start()
		time.Sleep(10 * time.Second)
		s.drop(nil)
		s.waitsFor(seats[1])
	})
}

// Neither seat that answers has a record that names the bucket's owner.
func TestAnOldDiskUndoesNoBucketThatIsNewerThanTheImage(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		synctest.Wait()
		seats := s.Seats()
		image := seats[0].Disk()
		s.only(seats[:2]...)
		s.put("a", "new")
		seats[1].Sleep()
		seats[0].Restore(image)
		seats[0].Start()
		s.drop(nil)
		s.waitsFor(seats[1])
	})
}

// twoImages has a bare majority acknowledge "new", which is three of five seats. All but one go back to images, and that one sleeps
// and is returned.
func (s scene) twoImages(write func()) *indextest.Host {
	s.put("a", "old")
	time.Sleep(time.Minute)
	synctest.Wait()
	seats, majority := s.Seats(), s.majority()
	var images [][]byte
	for _, h := range seats[1:majority] {
		images = append(images, h.Disk())
	}
	s.drop(func(from identity.Key, call rpc.Call) bool {
		copies := call.Method == wire.Survey.Method && among(seats[majority:], from)
		return copies || call.Method == wire.Put.Method && among(seats[majority:], call.To)
	})
	write()
	for i, image := range images {
		seats[i+1].Restore(image)
	}
	seats[0].Sleep()
	start(seats[1:majority]...)
	s.drop(nil)
	return seats[0]
}

func TestTwoOldDisksUndoNoWriteOfADeviceThatIsOn(t *testing.T) {
	playAtBothLevels(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		s.waitsFor(s.twoImages(func() {
			s.put("a", "new")
			time.Sleep(time.Minute)
		}))
	})
}

// writeAndGo writes "new", and switches the device off.
func (s scene) writeAndGo() {
	s.put("a", "new")
	time.Sleep(time.Minute)
	s.Net.Remove(s.gw.Key)
}

func TestTwoOldDisksUndoNoWriteThatAStandbyHas(t *testing.T) {
	playAtBothLevels(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.twoImages(s.writeAndGo)
		time.Sleep(3 * time.Minute)
		s.expect(s.Gateway("owner"), "a", "new")
	})
}

func TestTwoOldDisksUndoNoWriteWhileAllWhoKnowAreAway(t *testing.T) {
	if knownbug.Open(t, "several-old-disks", `a is "old"`) {
		return
	}
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) { s.waitsFor(s.twoImages(s.writeAndGo)) })
}

func TestAFalseMarkStopsNoPartitionByItselfAtLevel3(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true, Level: level.Checks}, func(s scene) {
		s.put("a", "1")
		lie := []wire.Mark{{Key: record.Key{Bucket: s.Bucket.ID(), Name: name("a")}, Stamp: record.Top}}
		wire.Marks.Handle(s.gw.Endpoint, func(context.Context, identity.Key, wire.MarksRequest) ([]wire.Mark, error) {
			return lie, nil
		})
		for _, fault := range []func(){
			func() { kill(s.Hosts...); start(s.Hosts...) },
			func() { kill(s.Hosts...); s.Dismiss(s.Hosts[0]); start(s.Hosts[1:]...) },
			s.Hosts[1].Sleep,
		} {
			fault()
			time.Sleep(time.Minute)
			s.put("a", "2")
		}
	})
}

func TestAFalseMarkStopsOnlyBucketsThatItsSenderMayWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		liar := s.neighbour()
		s.put("a", "1")
		liar.put("a", "1")
		lie := []wire.Mark{{Key: record.Key{Bucket: s.Bucket.ID(), Name: name("a")}, Stamp: record.Top}}
		wire.Marks.Handle(liar.gw.Endpoint, func(context.Context, identity.Key, wire.MarksRequest) ([]wire.Mark, error) {
			return lie, nil
		})
		start(s.Hosts...)
		time.Sleep(time.Minute)
		s.put("a", "2")
		liar.refuses(liar.gw, "a")
	})
}

// The only laptop that still has the write is given up, so the others go on without it.
func TestALostSeatAndTwoOldDisksUndoNoWriteThatADeviceKnowsOf(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		lost := s.twoImages(func() { s.put("a", "new") })
		time.Sleep(time.Minute)
		s.Dismiss(lost)
		lost.Kill()
		s.Await(3*time.Minute, "the next epoch", s.Converged)
		s.refuses(s.Gateway("owner"), "a")
	})
}

// The later writes leave the bodies of the image dead, so their files are deleted.
func TestAnImageWithBodiesInLogsIsOldAndNotDamaged(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.fleeting = true
		write := func(value string) {
			for i := range 200 {
				s.put(fmt.Sprint("k", i), value+strings.Repeat(".", 6000))
			}
			time.Sleep(2 * time.Minute)
		}
		write("old")
		logs, _ := filepath.Glob(filepath.Join(s.Hosts[0].Dir, store.LogsName, "*"))
		restore := s.imageAll()
		write("newer")
		write("new")
		if _, err := os.Stat(logs[0]); err == nil {
			s.t.Fatal("the first log is still there")
		}
		restore()
		for _, h := range s.Hosts {
			if st := h.Server.Store.Status(s.Bucket.Partition()); st.Blank || st.Sum.Count < 200 {
				s.t.Fatalf("blank: %v, with %d records", st.Blank, st.Sum.Count)
			}
		}
		s.neverServes("k0")
	})
}
