package index_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/knownbug"
)

// resume has the keeper of each laptop that asks for it give their word. It fails unless those are the ones wanted.
func (s scene) resume(want ...*indextest.Host) {
	s.t.Helper()
	var asking []*indextest.Host
	for _, h := range s.Hosts {
		if h.Server != nil && h.Server.Halts().NeedsWord {
			asking = append(asking, h)
		}
		if slices.Contains(asking, h) != slices.Contains(want, h) {
			s.t.Fatalf("laptop %s: it asks for its keeper's word: %v", h.Key.Short(), slices.Contains(asking, h))
		}
	}
	for _, h := range asking {
		if !h.AskKeeper() {
			s.t.Fatalf("laptop %s has not been given the word, or has refused it", h.Key.Short())
		}
	}
}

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

func TestTwoSeatsOfThreeGoOnAfterRebootsOnTheirKeepersWord(t *testing.T) {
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
					s.refuses(s.gw, "a")
					s.resume(rebooted...)
					s.within(10*time.Second, "the first read", func() { s.expect(s.gw, "a", "new") })
					s.put("b", "1")
				})
			})
		}
	}
}

func TestLaptopsThatAreNeverRestoredNeedNoWord(t *testing.T) {
	for name, reboot := range reboots {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				seats := s.downToThree()
				seats[0].Kill()
				s.drop(nil)
				each(seats, func(h *indextest.Host) { h.NeverRestored = true })
				for night := range 2 {
					start(reboot(seats[1:])...)
					time.Sleep(time.Minute)
					s.expect(s.gw, "a", "new")
					s.put("b", fmt.Sprint(night))
				}
			})
		})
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

// The word was true. The image is taken after it, and put back once the laptop has acknowledged a write.
func TestAWordIsInNoImageOfTheDisk(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "old")
		h, fellow, third := s.Hosts[0], s.Hosts[1], s.Hosts[2]
		each(s.Hosts[1:], (*indextest.Host).Sleep)
		h.Start()
		if !h.AskKeeper() {
			s.t.Fatal("the word is refused")
		}
		time.Sleep(time.Minute)
		image := h.Disk()
		fellow.Wake()
		time.Sleep(time.Minute)
		s.put("a", "new")
		s.gw.Forget() // or it would warn the seats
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

// It has not been restored since it last ran, and yet it lacks a write.
func TestTheKeeperIsAskedAboutEveryRunSinceTheSeats(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		seats, image := s.forgetful()
		seats[1].Sleep()
		seats[0].Restore(image)
		for range 2 {
			time.Sleep(time.Minute)
			seats[0].Start()
		}
		s.drop(nil)
		seats[0].AskKeeper()
		time.Sleep(time.Minute)
		s.refuses(s.gw, "a")
	})
}

func TestAMistakenWordIsRefusedIfTheLaptopCanTell(t *testing.T) {
	for name, sign := range map[string]func(*indextest.Host){
		"there was no reboot":          func(h *indextest.Host) { h.Resume() },
		"the folder was written over":  func(h *indextest.Host) { h.TouchFiles(); h.Start() },
		"it saw that a reboot earlier": func(h *indextest.Host) { h.Resume(); h.Start() },
	} {
		for _, promised := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", in advance: ", promised), func(t *testing.T) {
				if runtime.GOOS != "linux" {
					t.Skip("only Linux shows all of these signs")
				}
				play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
					seats, image := s.forgetful()
					seats[1].Sleep()
					seats[0].NeverRestored = promised
					seats[0].Restore(image)
					sign(seats[0])
					s.drop(nil)
					if _, err := seats[0].Server.Resume(); !errors.Is(err, local.ErrWentBack) {
						s.t.Errorf("the word gets %v", err)
					}
					time.Sleep(time.Minute)
					s.resume()
					s.refuses(s.gw, "a")
				})
			})
		}
	}
}

func TestAMistakenWordEndsOnceAnotherLaptopNamesAForgottenRun(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		h := s.Hosts[0]
		h.Kill()
		image := h.Disk()
		h.Start()
		time.Sleep(time.Minute)
		each(s.Hosts[1:], (*indextest.Host).Sleep)
		h.Restore(image)
		h.Start()
		if word, err := h.Server.Resume(); err != nil || word.Seats != 1 {
			s.t.Fatal("it can have seen no sign yet:", word, err)
		}
		s.Hosts[1].Wake()
		time.Sleep(time.Minute)
		if _, err := h.Server.Resume(); !errors.Is(err, local.ErrWentBack) || len(h.Server.Lineage()) > 0 {
			s.t.Fatalf("it is the heir of %v, and another word gets %v", h.Server.Lineage(), err)
		}
	})
}

func TestAWordServesBesideAFellowWhoseDiskHasRecovered(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		h, gone, sick := s.Hosts[0], s.Hosts[1], s.Hosts[2]
		s.put("a", "1")
		gone.Kill()
		time.Sleep(time.Minute)
		s.put("a", "2")
		sick.SetFull(true)
		sick.Server.SetSick(true)
		time.Sleep(time.Minute)
		h.ShutDown()
		sick.SetFull(false)
		sick.Server.SetSick(false)
		h.Start()
		time.Sleep(time.Minute)
		s.resume(h)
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
		"shutdowns": func(h *indextest.Host) { h.ShutDown(); h.NeverRestored = true },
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
					s.put("a", "1")
				})
			})
		}
	}
}

func TestTwoSeatsOfThreeGoOnAfterOneOpensItsFileLate(t *testing.T) {
	for name, stop := range map[string]func(*indextest.Host){
		"by the note":          (*indextest.Host).Crash,
		"by a word in advance": func(h *indextest.Host) { h.ShutDown(); h.NeverRestored = true },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				h := s.Hosts[0]
				s.put("a", "1")
				s.Hosts[2].Kill()
				time.Sleep(time.Minute)
				s.put("a", "2")
				stop(h)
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
		})
	}
}

func TestAMistakenWordThatNoNodeCanTellUndoesNoWrite(t *testing.T) {
	if knownbug.Open(t, "wrong-word", `a is "old"`) {
		return
	}
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		seats, image := s.forgetful()
		seats[1].Sleep()
		seats[0].Restore(image)
		s.Net.Remove(s.gw.Key)
		seats[0].Start()
		s.drop(nil)
		time.Sleep(time.Minute)
		_, _ = seats[0].Server.Resume() // a fix may refuse the word
		time.Sleep(time.Minute)
		s.refuses(s.Gateway("owner"), "a")
	})
}
