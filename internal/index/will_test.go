package index_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func TestTwoSeatsOfThreeGoOnAfterCleanReboots(t *testing.T) {
	for name, reboot := range map[string]func(pair []*indextest.Host){
		"one":              func(pair []*indextest.Host) { pair[0].ShutDown() },
		"one, unannounced": func(pair []*indextest.Host) { pair[0].Stop(); pair[0].Kill() },
		"both in turn": func(pair []*indextest.Host) {
			pair[0].ShutDown()
			time.Sleep(time.Hour)
			pair[1].ShutDown()
		},
		"both at once, unannounced": func(pair []*indextest.Host) {
			var stops sync.WaitGroup
			each(pair, func(h *indextest.Host) { stops.Go(func() { h.Stop(); h.Kill() }) })
			stops.Wait()
		},
		"one twice, while the other is off": func(pair []*indextest.Host) {
			each(pair, (*indextest.Host).ShutDown)
			pair[0].Start()
			time.Sleep(time.Minute)
			pair[0].ShutDown()
		},
		"one, which then crashes before the seats have moved": func(pair []*indextest.Host) {
			pair[0].ShutDown()
			pair[0].Start()
			time.Sleep(roundTrip * 3 / 4) // its claim is granted, and it has not heard
			pair[0].Crash()
		},
	} {
		for _, homes := range []int{3, 7} {
			t.Run(fmt.Sprint(name, ", ", homes, " homes"), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
					seats := s.downToThree()
					s.drop(nil)
					seats[0].Kill()
					for night := range 2 {
						reboot(seats[1:])
						for _, h := range s.except(seats[0]) {
							if h.Server == nil {
								h.Resume()
							}
						}
						time.Sleep(time.Minute)
						s.expect(s.gw, "a", "new")
						s.put("b", fmt.Sprint(night))
					}
				})
			})
		}
	}
}

// The will's executor misses all that the first heir does.
func TestAWillThatIsRestoredIsNotInheritedAgain(t *testing.T) {
	for name, stop := range map[string]func(*indextest.Host){"after a reboot": (*indextest.Host).ShutDown, "with no reboot": (*indextest.Host).Stop} {
		for _, granted := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", granted ", granted), func(t *testing.T) {
				play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
					s.put("a", "old")
					h, executor, third := s.Hosts[0], s.Hosts[1], s.Hosts[2]
					third.Sleep()
					time.Sleep(10 * time.Second)
					stop(h)
					backup := h.Disk()
					s.drop(func(from identity.Key, call rpc.Call) bool {
						return (from == executor.Key || call.To == executor.Key) && (call.Method != wire.Inherit.Method || !granted)
					})
					third.Wake()
					h.Resume()
					time.Sleep(time.Minute)
					want := "old"
					if _, err := s.get(s.gw, "a"); err == nil {
						want = "new"
						s.put("a", want)
					}
					third.Sleep()
					h.Restore(backup)
					h.Start()
					s.drop(nil)
					time.Sleep(2 * time.Minute)
					if got, err := s.get(s.seeing("owner", h, executor), "a"); err == nil && got != want {
						s.t.Fatalf("an acknowledged write reads as %q", got)
					}
					third.Wake()
					time.Sleep(time.Minute)
					s.expect(s.gw, "a", want)
				})
			})
		}
	}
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

func TestTheLastTwoToShutDownGoOnWithoutTheFirst(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		each(s.Hosts, func(h *indextest.Host) { h.ShutDown(); time.Sleep(30 * time.Second) })
		start(s.Hosts[1:]...)
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "1")
	})
}

func TestARestartOutlastsTheLossOfItsExecutor(t *testing.T) {
	if knownbug.Open(t, "executor-away", "of its 3 seats") {
		return
	}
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

// The executor has forgotten its grant, though it has long since caught up with the index.
func TestAWillCountsOnlyBesideItsExecutor(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		pair, third := s.downToTwo((*indextest.Host).Sleep)
		h, executor, others := pair[0], pair[1], s.except(pair[0], pair[1], third)
		before := s.Latest().Epoch
		h.ShutDown()
		image := h.Disk()
		start(append(others, h)...)
		s.replaced(time.Minute, third)
		executor.Restore(nil)
		executor.Start()
		time.Sleep(time.Minute)
		s.Await(time.Minute, "its catching up", s.Converged)
		s.put("a", "newest")

		each(others, (*indextest.Host).Sleep)
		h.Restore(image)
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return (from == executor.Key || call.To == executor.Key) && call.Method != wire.Inherit.Method
		})
		h.Start()
		third.Wake()
		time.Sleep(2 * time.Minute)
		if st, _ := h.Seat(); st.Epoch != before {
			s.t.Fatalf("the old seats go on in %+v", st)
		}
		s.drop(nil)
		each(others, (*indextest.Host).Wake)
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "newest")
	})
}

func TestTwoSeatsGoOnAfterUnannouncedRebootsInTurn(t *testing.T) {
	if knownbug.Open(t, "one-home-stops-all", `a is "", too few of the homes`) {
		return
	}
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		seats := s.downToThree()
		s.drop(nil)
		seats[0].Kill()
		for _, h := range seats[1:] {
			h.Stop()
			h.Kill()
			time.Sleep(time.Hour)
		}
		each(seats[1:], (*indextest.Host).Resume)
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "new")
	})
}

// Empty partitions wait after a start, so they go on naming a run that is many restarts back.
func TestEmptyPartitionsOutlastManyQuickRestarts(t *testing.T) {
	for name, stop := range map[string]func(*indextest.Host){
		"crashes": (*indextest.Host).Crash, "stops": (*indextest.Host).Stop, "shutdowns": (*indextest.Host).ShutDown,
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

func TestTwoSeatsGoOnAfterUnannouncedRebootsSoonAfterTheThirdHasGone(t *testing.T) {
	for name, goes := range map[string]func(*indextest.Host){
		"it is shut down": func(h *indextest.Host) { h.ShutDown(); time.Sleep(time.Minute) },
		"it restarts, and then sleeps": func(h *indextest.Host) {
			h.Stop()
			h.Resume()
			time.Sleep(3 * time.Second)
			h.Sleep()
			time.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.put("a", "1")
				goes(s.Hosts[2])
				s.put("a", "2")
				each(s.Hosts[:2], func(h *indextest.Host) { h.Stop(); h.Kill(); time.Sleep(3 * time.Second) })
				start(s.Hosts[:2]...)
				time.Sleep(time.Minute)
				s.expect(s.gw, "a", "2")
			})
		})
	}
}

// The run that leaves the will has heard neither fellow.
func TestAWillNamesTheFellowThatWentLast(t *testing.T) {
	for name, stop := range map[string]func(*indextest.Host){"stopped": (*indextest.Host).Stop, "crashed": (*indextest.Host).Crash} {
		for dead := range 2 {
			t.Run(fmt.Sprint(name, dead), func(t *testing.T) {
				play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
					h, napper := s.Hosts[2], s.Hosts[1-dead]
					s.put("a", "1")
					napper.Sleep() // an absence that is over does not count
					time.Sleep(time.Minute)
					napper.Wake()
					time.Sleep(time.Minute)
					s.Hosts[dead].Kill()
					time.Sleep(5 * time.Second)
					napper.Sleep()
					time.Sleep(5 * time.Second)
					stop(h)
					h.Resume()
					time.Sleep(10 * time.Second)
					h.ShutDown()
					napper.Wake()
					h.Start()
					time.Sleep(time.Minute)
					s.expect(s.gw, "a", "1")
				})
			})
		}
	}
}

func TestAWillPassesOverAFellowThatIsUpButOfNoUse(t *testing.T) {
	for name, spoil := range map[string]func(scene, *indextest.Host){
		"revoked": func(s scene, h *indextest.Host) { s.Dismiss(h) },
		"sick":    func(_ scene, h *indextest.Host) { h.SetFull(true); h.Server.SetSick(true) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.put("a", "1")
				spoil(s, s.Hosts[2])
				time.Sleep(time.Minute)
				s.put("a", "2")
				each(s.Hosts[:2], func(h *indextest.Host) { h.ShutDown(); time.Sleep(30 * time.Second) })
				s.Hosts[2].Kill()
				start(s.Hosts[:2]...)
				time.Sleep(time.Minute)
				s.expect(s.gw, "a", "2")
			})
		})
	}
}

// oneGoesAndOneFallsSick gives the will's author the same past, whichever of its fellows is of use when it has rebooted.
func oneGoesAndOneFallsSick(t *testing.T, then func(gone, sick *indextest.Host)) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		h, gone, sick := s.Hosts[0], s.Hosts[1], s.Hosts[2]
		s.put("a", "1")
		gone.Sleep()
		time.Sleep(time.Minute)
		s.put("a", "2")
		sick.SetFull(true)
		sick.Server.SetSick(true)
		time.Sleep(time.Minute)
		h.ShutDown()
		then(gone, sick)
		h.Start()
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "2")
	})
}

func TestAWillServesIfTheFellowReturnsAndTheDiskStaysSick(t *testing.T) {
	oneGoesAndOneFallsSick(t, func(gone, _ *indextest.Host) { gone.Wake() })
}

func TestAWillServesIfTheFellowIsLostAndTheDiskRecovers(t *testing.T) {
	if knownbug.Open(t, "will-names-lost-laptop", `too few of the homes`) {
		return
	}
	oneGoesAndOneFallsSick(t, func(gone, sick *indextest.Host) { gone.Kill(); sick.SetFull(false); sick.Server.SetSick(false) })
}

func TestTwoSeatsOfThreeGoOnAfterOneOpensItsFileLate(t *testing.T) {
	for name, stop := range map[string]func(*indextest.Host){"by the note": (*indextest.Host).Crash, "by a will": (*indextest.Host).ShutDown} {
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
