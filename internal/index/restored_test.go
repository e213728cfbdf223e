package index_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/safefile"
)

// remakeTidemark replaces that file by a copy.
func remakeTidemark(h *indextest.Host) {
	paths, _ := filepath.Glob(filepath.Join(h.Dir, "reached-*"))
	for _, path := range paths {
		for was := safefile.Birth(path); was != "" && safefile.Birth(path) == was; { // until the system's coarse clock has moved
			if err := safefile.Write(path, nil, 0o600); err != nil {
				panic(err)
			}
		}
	}
}

// A write is on three seats of five. Two of those are restored from backups while the third is off.
func TestTwoRestoredFilesLoseNoWrite(t *testing.T) {
	for how, restore := range map[string]func(*indextest.Host, []byte){
		"over the file, with no reboot": func(h *indextest.Host, disk []byte) {
			h.Restore(disk)
			h.Resume()
		},
		"over the file, with a reboot": func(h *indextest.Host, disk []byte) {
			h.WriteOver(disk)
			h.Start()
		},
		"over the whole directory, deleting what is newer, with a reboot": func(h *indextest.Host, disk []byte) {
			h.Restore(disk)
			remakeTidemark(h)
			h.Start()
		},
		"as a new file, with a reboot": func(h *indextest.Host, disk []byte) {
			h.Restore(nil)
			h.Restore(disk)
			h.Start()
		},
	} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 5}, func(s scene) {
				s.put("a", "old")
				seats := s.Seats()
				if safefile.Birth(filepath.Join(seats[0].Dir, store.FileName)) == "" {
					s.t.Skip("this system does not say when a file was made")
				}
				time.Sleep(time.Minute)
				synctest.Wait()
				disks := [][]byte{seats[0].Disk(), seats[1].Disk()}
				s.only(seats[:3]...)
				s.put("a", "new")
				seats[2].Crash()
				for i, disk := range disks {
					restore(seats[i], disk)
				}
				s.drop(nil)
				s.refuses(s.gw, "a")
				for _, h := range seats[:2] {
					if !h.Server.Store.Status(s.Bucket.Partition()).Blank {
						s.t.Error("a laptop has not noticed")
					}
				}
				seats[0].Start() // it does not forget
				s.refuses(s.gw, "a")
				seats[2].Resume()
				time.Sleep(time.Minute)
				s.expect(s.gw, "a", "new")
			})
		})
	}
}

func TestFilesThatWereMovedToNewDisksServe(t *testing.T) {
	for _, c := range []struct {
		homes, moved int
		apart        time.Duration // that they are switched off
	}{{3, 2, 0}, {3, 3, 0}, {5, 3, 0}, {3, 2, time.Minute}, {4, 3, time.Minute}} {
		t.Run(fmt.Sprint(c.moved, " of ", c.homes, ", ", c.apart, " apart"), func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Hints: true}, func(s scene) {
				s.put("a", "0")
				time.Sleep(time.Minute)
				moved := s.Seats()[:c.moved]
				for _, h := range moved[:c.moved-1] {
					if c.apart > 0 {
						h.Kill()
						time.Sleep(c.apart)
					}
				}
				s.put("a", "1")
				s.abandon(moved[c.moved-1], "b", "cut off")
				each(moved, (*indextest.Host).Kill)
				s.drop(nil)
				for _, h := range moved {
					disk := h.Disk()
					h.Restore(nil)
					h.Restore(disk)
					h.Start()
				}
				time.Sleep(30 * time.Second)
				s.expect(s.gw, "a", "1")
				s.put("a", "2")
			})
		})
	}
}

func TestNoRescueIsAdvisedForFilesThatWereMoved(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		each(s.Hosts, (*indextest.Host).Kill)
		moved, third := s.Hosts[:2], s.Hosts[2]
		for _, h := range moved {
			disk := h.Disk()
			h.Restore(nil)
			h.Restore(disk)
			h.Start()
		}
		watch := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				for _, h := range s.Hosts {
					if h.Server != nil && h.Server.Halts().Hopeless > 0 {
						s.t.Fatal("a rescue is advised")
					}
				}
			}
		}
		watch(3 * time.Minute)
		if awaited := moved[0].Server.Halts().Awaited; len(awaited) != 1 || awaited[0] != third.Key {
			s.t.Errorf("it waits for %v", awaited)
		}
		third.Start()
		watch(30 * time.Second)
		s.expect(s.gw, "a", "1")
	})
}

// No seat can propose, so none hears that the others are blank too.
func TestARescueIsAdvisedOnceEverySeatHasBeenRestored(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "old")
		time.Sleep(time.Minute)
		synctest.Wait()
		disks := [][]byte{s.Hosts[0].Disk(), s.Hosts[1].Disk(), s.Hosts[2].Disk()}
		s.put("a", "new")
		time.Sleep(time.Minute)
		for i, h := range s.Hosts {
			h.Restore(disks[i])
		}
		each(s.Hosts, (*indextest.Host).Resume)
		s.refuses(s.gw, "a")
		s.Await(2*time.Minute, "the advice", func() bool { return s.Hosts[0].Server.Halts().Hopeless == 1 })
	})
}

// Every seat is put back from an image, so no listing shows the name.
func TestADeviceFindsOutThatTheSeatsLackAWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		synctest.Wait()
		disks, reader := [][]byte{s.Hosts[0].Disk(), s.Hosts[1].Disk(), s.Hosts[2].Disk()}, s.Gateway("owner")
		s.put("b", "1")
		s.expect(reader, "b", "1")
		expect := func(when string, want bool) {
			if writer, reader := s.gw.Lacks(s.t.Context()), reader.Lacks(s.t.Context()); writer != want || reader != want {
				s.t.Fatalf("%s, the writer says %v and the reader %v", when, writer, reader)
			}
		}
		expect("at first", false)
		for i, h := range s.Hosts {
			h.Restore(disks[i])
		}
		start(s.Hosts...)
		time.Sleep(time.Minute)
		if got, err := s.getKnowing(reader, "b"); err == nil {
			s.t.Fatalf("b is %q", got)
		}
		expect("after the restore", true)
		if _, err := s.get(s.Gateway("owner"), "b"); !errors.Is(err, quorum.ErrObjected) {
			s.t.Fatal("a device that has seen nothing gets", err)
		}
		s.gw.Forget()
		s.refuses(s.gw, "b")
		reader.Forget()
		time.Sleep(10 * time.Second)
		s.put("b", "2")
		expect("once both have accepted the older contents", false)
	})
}

// Three seats of four are put back from images and give the fourth up, so that holds another epoch with the same number as theirs.
func TestASeatThatWasLeftOnAnotherBranchJoinsAndKeepsItsRecords(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		synctest.Wait()
		three, fourth := s.Hosts[:3], s.Hosts[3]
		disks := [][]byte{three[0].Disk(), three[1].Disk(), three[2].Disk()}
		start(s.Hosts...)
		time.Sleep(time.Minute)
		s.put("b", "1")
		time.Sleep(time.Minute)
		s.gw.Forget() // or it would warn the seats
		fourth.Sleep()
		for i, h := range three {
			h.Restore(disks[i])
		}
		start(three...)
		s.judgeGone(fourth)
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "b", "")
		fourth.Wake()
		s.Await(time.Hour, "its return to a seat", func() bool { return len(s.Seats()) == 4 && s.Converged() })
		s.expect(s.Gateway("owner"), "b", "")
		s.found("b", "1")
	})
}

// The three give the fourth up, and go on from their images. It then shows them that they have forgotten epochs and a write.
func TestALaterEpochStopsSeatsThatWentOnFromImages(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		synctest.Wait()
		three, fourth := s.Hosts[:3], s.Hosts[3]
		disks := [][]byte{three[0].Disk(), three[1].Disk(), three[2].Disk()}
		for range 6 {
			start(s.Hosts...)
			time.Sleep(time.Minute)
		}
		s.put("b", "1")
		time.Sleep(time.Minute)
		s.gw.Forget() // or it would warn the seats
		fourth.Sleep()
		for i, h := range three {
			h.Restore(disks[i])
		}
		start(three...)
		s.judgeGone(fourth)
		time.Sleep(2 * time.Minute)
		s.gw = s.Gateway("owner")
		s.put("c", "1")
		fourth.Wake()
		time.Sleep(10 * time.Minute)
		s.refuses(s.Gateway("owner"), "b")
		for _, h := range s.Hosts {
			if halts := h.Server.Halts(); halts.Hopeless != 1 {
				s.t.Errorf("no rescue is advised: %+v", halts)
			}
		}
		for _, key := range []string{"a", "b", "c"} {
			s.found(key, "1")
		}
	})
}

// The three wait for the fourth. If it shows them that they have forgotten epochs, they count as empty, and the write needs a restore.
func TestThreeImagesOfFourUndoNoWrite(t *testing.T) {
	for _, epochs := range []int{0, 1, 6} {
		t.Run(fmt.Sprint(epochs, " epochs are forgotten"), func(t *testing.T) {
			play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
				s.put("a", "old")
				time.Sleep(time.Minute)
				synctest.Wait()
				three, fourth := s.Hosts[:3], s.Hosts[3]
				disks := [][]byte{three[0].Disk(), three[1].Disk(), three[2].Disk()}
				for range epochs {
					start(s.Hosts...)
					time.Sleep(time.Minute)
				}
				s.put("a", "new")
				time.Sleep(time.Minute)
				fourth.Sleep()
				for i, h := range three {
					h.Restore(disks[i])
				}
				start(three...)
				if epochs > 0 {
					time.Sleep(3 * time.Minute)
					s.refuses(s.Gateway("owner"), "a")
					fourth.Wake()
					time.Sleep(3 * time.Minute)
					s.refuses(s.Gateway("owner"), "a")
					s.found("a", "new")
					return
				}
				s.waitsFor(fourth)
				s.Await(time.Hour, "its return to a seat", func() bool { return len(s.Seats()) == 4 && s.Converged() })
			})
		})
	}
}
