package index_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Every seat is put back from an image, so only the device can know that an answer is old.
func TestADeviceTakesNoOldAnswerAfterARestart(t *testing.T) {
	for _, how := range []string{"it is stopped", "it crashes later", "it crashes at once"} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				file := filepath.Join(s.t.TempDir(), "marks")
				running, stop := context.WithCancel(s.t.Context())
				defer stop()
				go s.gw.KeepMarks(running, file)
				s.put("a", "old")
				time.Sleep(time.Minute)
				synctest.Wait()
				disks := [][]byte{s.Hosts[0].Disk(), s.Hosts[1].Disk(), s.Hosts[2].Disk()}
				s.put("a", "new")
				if how == "it is stopped" {
					stop()
				} else if how == "it crashes later" {
					time.Sleep(time.Minute)
				}
				synctest.Wait()
				s.gw = s.Gateway("owner")
				if err := s.gw.RecallMarks(file); err != nil {
					s.t.Fatal(err)
				}
				for i, h := range s.Hosts {
					h.Restore(disks[i])
				}
				s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Marks.Method }) // or they would refuse too
				start(s.Hosts...)
				for _, h := range s.Hosts {
					answerWith(h, wire.Hail, func(identity.Key, uint64, []wire.Mark) (none struct{}) { return none })
				}
				time.Sleep(time.Minute)
				if got, err := s.getKnowing(s.gw, "a"); !errors.Is(err, index.ErrWentBack) {
					s.t.Fatalf("a is %q, %v", got, err)
				}
				s.put("a", "again")
				if got, err := s.getKnowing(s.gw, "a"); got != "again" {
					s.t.Fatalf("a is %q, %v", got, err)
				}
			})
		})
	}
}

func TestADeviceStartsWithoutItsMarksIfTheyAreDamaged(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		file := filepath.Join(s.t.TempDir(), "marks")
		if err := s.gw.RecallMarks(file); err != nil {
			s.t.Fatal("with no file:", err)
		}
		if err := os.WriteFile(file, []byte("rot"), 0o600); err != nil || s.gw.RecallMarks(file) == nil {
			s.t.Fatal("a damaged file is not reported", err)
		}
		s.put("a", "1")
		s.expect(s.gw, "a", "1")
	})
}
