package index_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/knownbug"
)

// reboots are the ways in which one or both of two laptops reboot. Each returns those that did.
var reboots = map[string]func(pair []*indextest.Host) []*indextest.Host{
	"one":              func(pair []*indextest.Host) []*indextest.Host { pair[0].ShutDown(); return pair[:1] },
	"one, unannounced": func(pair []*indextest.Host) []*indextest.Host { pair[0].Stop(); pair[0].Kill(); return pair[:1] },
	"a power cut":      func(pair []*indextest.Host) []*indextest.Host { each(pair, (*indextest.Host).Kill); return pair },
	"both in turn": func(pair []*indextest.Host) []*indextest.Host {
		pair[0].ShutDown()
		time.Sleep(time.Hour)
		pair[1].ShutDown()
		return pair
	},
	"one twice, while the other is off": func(pair []*indextest.Host) []*indextest.Host {
		each(pair, (*indextest.Host).ShutDown)
		pair[0].Start()
		time.Sleep(time.Minute)
		pair[0].ShutDown()
		return pair
	},
}

func TestTwoSeatsOfThreeWaitForTheThirdAfterReboots(t *testing.T) {
	for name, reboot := range reboots {
		for _, homes := range []int{3, 7} {
			t.Run(fmt.Sprint(name, ", ", homes, " homes"), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
					seats := s.downToThree()
					seats[0].Kill()
					s.drop(nil)
					rebooted := reboot(seats[1:])
					start(slices.Concat(rebooted, s.except(seats...))...)
					time.Sleep(time.Minute)
					s.waitsFor(seats[0])
					s.put("b", "1")
				})
			})
		}
	}
}

func TestARebootWhileOneOfThreeIsAwayEndsUnaided(t *testing.T) {
	if knownbug.Open(t, "one-home-stops-all", `a is "", too few of the homes`) {
		return
	}
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		s.Hosts[0].Sleep()
		s.Hosts[1].ShutDown()
		s.Hosts[1].Start()
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "1")
	})
}

// The image is taken after a reboot, and put back once the laptop has acknowledged a write.
func TestAnImageFromAfterARebootUndoesNoWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "old")
		h, fellow, third := s.Hosts[0], s.Hosts[1], s.Hosts[2]
		h.Start()
		time.Sleep(time.Minute)
		synctest.Wait()
		image := h.Disk()
		third.Sleep()
		time.Sleep(time.Minute)
		s.put("a", "new")
		fellow.Sleep()
		h.Restore(image)
		h.Start()
		third.Wake()
		time.Sleep(2 * time.Minute)
		s.refuses(s.seeing("owner", h, third), "a")
		fellow.Wake()
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "new")
	})
}

// Its later runs make more commits than the one that it has forgotten.
func TestADiskThatWasPutBackStaysShortAfterFurtherRuns(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		seats, image := s.forgetful()
		seats[1].Sleep()
		seats[0].Restore(image)
		for range 8 {
			time.Sleep(time.Minute)
			seats[0].Start()
		}
		s.drop(nil)
		time.Sleep(time.Minute)
		s.refuses(s.gw, "a")
	})
}

func TestALaptopThatCanTellThatItWasPutBackDoesNotGoOnWithOneOther(t *testing.T) {
	for name, sign := range map[string]func(*indextest.Host){
		"there was no reboot":          func(h *indextest.Host) { h.Resume() },
		"the folder was written over":  func(h *indextest.Host) { remakeTidemark(h); h.Start() },
		"it saw that a reboot earlier": func(h *indextest.Host) { h.Resume(); h.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			if runtime.GOOS != "linux" {
				t.Skip("only Linux shows all of these signs")
			}
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				seats, image := s.forgetful()
				seats[1].Sleep()
				seats[0].Restore(image)
				sign(seats[0])
				s.drop(nil)
				time.Sleep(time.Minute)
				s.refuses(s.gw, "a")
			})
		})
	}
}

func TestARestartedSeatGoesOnBesideAFellowWhoseDiskHasRecovered(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		h, gone, sick := s.Hosts[0], s.Hosts[1], s.Hosts[2]
		s.put("a", "1")
		gone.Kill()
		time.Sleep(time.Minute)
		s.put("a", "2")
		sick.SetFull(true)
		sick.Server.SetSick(true)
		time.Sleep(time.Minute)
		h.Stop()
		sick.SetFull(false)
		sick.Server.SetSick(false)
		h.Resume()
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "2")
	})
}

func TestAnyTwoOfThreeGoOnAfterAllAreStoppedWithNoReboot(t *testing.T) {
	for lost := range 3 {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.put("a", "1")
				each(s.Hosts, func(h *indextest.Host) { h.Stop(); time.Sleep(10 * time.Second) })
				each(s.except(s.Hosts[lost]), (*indextest.Host).Resume)
				time.Sleep(time.Minute)
				s.expect(s.gw, "a", "1")
			})
		})
	}
}

func TestASeatThatIsRestartedAloneGoesOnWithEitherOther(t *testing.T) {
	for wakes := range 2 {
		t.Run(fmt.Sprint(wakes), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.put("a", "1")
				each(s.Hosts[:2], func(h *indextest.Host) { h.Sleep(); time.Sleep(time.Minute) })
				s.Hosts[2].Stop()
				s.Hosts[2].Resume()
				s.Hosts[wakes].Wake()
				time.Sleep(time.Minute)
				s.expect(s.gw, "a", "1")
			})
		})
	}
}

func TestARestartOutlastsTheLossOfTheFellowThatWasAwake(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		s.Hosts[0].Sleep()
		s.Hosts[2].Stop()
		s.Hosts[1].Kill()
		s.Hosts[2].Resume()
		s.Hosts[0].Wake()
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "1")
	})
}

// Empty partitions wait after a start, so they go on naming a run that is many restarts back.
func TestEmptyPartitionsOutlastManyQuickRestarts(t *testing.T) {
	for name, stop := range map[string]func(*indextest.Host){
		"crashes": (*indextest.Host).Crash, "stops": (*indextest.Host).Stop,
		"shutdowns": (*indextest.Host).ShutDown,
	} {
		for _, then := range []string{"", ", then crashes"} {
			t.Run(name+then, func(t *testing.T) {
				play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
					s.Hosts[2].Sleep()
					time.Sleep(20 * time.Second)
					for i := range 12 {
						end := stop
						if then != "" && i > 0 {
							end = (*indextest.Host).Crash
						}
						each(s.Hosts[:2], end)
						each(s.Hosts[:2], (*indextest.Host).Resume)
						time.Sleep(6 * time.Second)
					}
					if name == "shutdowns" {
						s.refuses(s.gw, "a")
						s.Hosts[2].Wake()
						time.Sleep(10 * time.Second)
					}
					s.put("a", "1")
				})
			})
		}
	}
}

func TestTwoSeatsOfThreeGoOnAfterOneOpensItsFileLate(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		h := s.Hosts[0]
		s.put("a", "1")
		s.Hosts[2].Kill()
		time.Sleep(time.Minute)
		s.put("a", "2")
		h.Crash()
		if err := errors.Join(os.Rename(h.Dir, h.Dir+"+"), os.WriteFile(h.Dir, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		h.Resume()
		time.Sleep(12 * time.Second)
		if err := errors.Join(os.Remove(h.Dir), os.Rename(h.Dir+"+", h.Dir)); err != nil || !h.Server.Ailing() {
			t.Fatal("it has opened;", err)
		}
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "2")
		s.put("a", "3")
	})
}

func TestAnOldDiskThatNoNodeCanTellUndoesNoWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		seats, image := s.forgetful()
		seats[1].Sleep()
		seats[0].Restore(image)
		s.Net.Remove(s.gw.Key)
		seats[0].Start()
		s.drop(nil)
		s.waitsFor(seats[1])
	})
}
