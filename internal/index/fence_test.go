package index_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/fence"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func keysOf(hosts []*indextest.Host, more ...identity.Key) []identity.Key {
	for _, h := range hosts {
		more = append(more, h.Key)
	}
	return more
}

func (s scene) besides(hosts []*indextest.Host) []*indextest.Host {
	return slices.DeleteFunc(slices.Clone(s.Hosts), func(h *indextest.Host) bool { return slices.Contains(hosts, h) })
}

func each(hosts []*indextest.Host, do func(*indextest.Host)) {
	for _, h := range hosts {
		do(h)
	}
}

// playUnnoted is play for seats that must be fenced without the roster's note of a rescue. The shared roster would show it even
// to hosts that are cut off.
func playUnnoted(t *testing.T, options indextest.Options, script func(s scene)) {
	t.Helper()
	play(t, options, func(s scene) {
		s.Roster.LoseNotes()
		script(s)
	})
}

// servesNothing fails if the gateway gets an answer to a read, or a version to write.
func (s scene) servesNothing(gw *indextest.Gateway) {
	s.t.Helper()
	s.refuses(gw, "a")
	if _, err := gw.Reserve(s.t.Context(), s.Bucket, name("a")); err == nil {
		s.t.Fatal("the seats that were given up let a write begin")
	}
}

// The seats that a rescue gave up come back with a gateway, and can reach nobody else.
func TestSeatsThatWereGivenUpServeNothing(t *testing.T) {
	for how, absence := range map[string]struct{ leave, comeBack func(*indextest.Host) }{
		"asleep":  {(*indextest.Host).Sleep, (*indextest.Host).Wake},
		"off":     {(*indextest.Host).Kill, (*indextest.Host).Start},
		"cut off": {func(*indextest.Host) {}, func(*indextest.Host) {}},
	} {
		t.Run(how, func(t *testing.T) {
			playUnnoted(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				gone, abroad := s.Seats()[:3], s.Gateway("owner")
				s.expect(abroad, "a", "1")
				if how == "off" { // restarted seats go on by themselves only if they are all there are
					rest := s.besides(gone)
					for _, h := range rest {
						h.Sleep()
						time.Sleep(30 * time.Second)
					}
					s.expect(abroad, "a", "1")
					each(gone, absence.leave)
					each(rest, (*indextest.Host).Wake)
					time.Sleep(5 * time.Second)
				}
				each(gone, absence.leave)
				rest := keysOf(s.besides(gone), s.gw.Key)
				for _, key := range keysOf(gone, abroad.Key) {
					s.Net.Isolate(key)
				}
				s.rescue()
				s.put("a", "2")

				s.Net.Heal()
				s.Net.Partition(rest, keysOf(gone, abroad.Key))
				each(gone, absence.comeBack)
				for range 3 {
					s.servesNothing(abroad)
					time.Sleep(time.Minute)
				}
				s.Net.Heal()
				time.Sleep(time.Minute)
				s.expect(abroad, "a", "2")
			})
		})
	}
}

// The lost seats are in most homes, whose other laptops take part in the rescue.
func TestGivenUpSeatsDoNotSpeakForTheirWholeHomes(t *testing.T) {
	playUnnoted(t, indextest.Options{Homes: 3, Laptops: 2, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		gone, abroad := s.Seats()[:2], s.Gateway("owner")
		s.expect(abroad, "a", "1")
		s.Net.Partition(keysOf(s.besides(gone), s.gw.Key), keysOf(gone, abroad.Key))
		each(gone, (*indextest.Host).Sleep)
		s.rescue()
		s.put("a", "2")
		each(gone, (*indextest.Host).Wake)
		s.servesNothing(abroad)
	})
}

// Two homes carry the night, so when one loses its network neither hears anybody.
func TestABlipAtNightStopsNothingAfterwards(t *testing.T) {
	for _, blip := range []time.Duration{25 * time.Second, 75 * time.Second, 5 * time.Minute} {
		t.Run(blip.String(), func(t *testing.T) {
			if blip > fence.Wait && knownbug.Open(t, "night-blip", `wait for half the homes`) {
				return
			}
			play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				late := s.Seats()[:2]
				for _, h := range s.besides(late) {
					h.Sleep()
					time.Sleep(30 * time.Second)
				}
				s.put("a", "2")
				s.Net.Isolate(late[0].Key)
				time.Sleep(blip)
				s.Net.Heal()
				time.Sleep(10 * time.Second)
				s.expect(s.gw, "a", "2")
			})
		})
	}
}

func TestTheLaptopsThatCarryANightOutlastARestartOfAll(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		late, _ := s.downToTwo((*indextest.Host).Sleep)
		for range 3 {
			each(late, (*indextest.Host).Stop)
			time.Sleep(time.Minute)
			each(late, (*indextest.Host).Resume)
			time.Sleep(30 * time.Second)
			s.expect(s.gw, "a", "newer")
		}
	})
}

func TestARestartHidesNoRescueFromTheSeatsThatItGaveUp(t *testing.T) {
	playUnnoted(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		gone, abroad := s.Seats()[:3], s.Gateway("owner")
		s.expect(abroad, "a", "1")
		each(gone, (*indextest.Host).Stop)
		s.rescue()
		s.put("a", "2")
		each(s.besides(gone), (*indextest.Host).Kill)
		each(gone, (*indextest.Host).Resume)
		s.servesNothing(abroad)
	})
}

// Three hosts of five hold the rescue, and one of them loses it with its disk.
func TestAnEmptiedDiskClearsNoGivenUpSeat(t *testing.T) {
	emptyADiskAfterARescue(t, 0)
}

func TestAnEmptiedDiskClearsNoGivenUpSeatAfterARestart(t *testing.T) {
	emptyADiskAfterARescue(t, 2)
}

func emptyADiskAfterARescue(t *testing.T, restarts int) {
	t.Run("the holders are cut off", func(t *testing.T) { emptyADisk(t, restarts, 1, false) })
	t.Run("the holders sleep", func(t *testing.T) { emptyADisk(t, restarts, 2, true) })
}

// A second bucket's partition has had no rescue, and the emptied host is soon sure of that one.
func emptyADisk(t *testing.T, restarts, buckets int, holdersSleep bool) {
	playUnnoted(t, indextest.Options{Homes: 5, Hints: true, Buckets: buckets}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		seats := s.Seats()
		for _, h := range seats[3:] {
			h.Sleep()
			time.Sleep(30 * time.Second)
		}
		gone, abroad := seats[:2], s.Gateway("owner")
		s.expect(abroad, "a", "1")
		s.Net.Partition(keysOf(seats[2:], s.gw.Key), keysOf(gone, abroad.Key))
		each(gone, (*indextest.Host).Sleep)
		each(seats[3:], (*indextest.Host).Wake)
		s.rescue()
		s.put("a", "2")
		seats[4].Restore(nil)
		s.Net.Heal()
		s.Net.Partition(keysOf(seats[2:4]), keysOf(gone, abroad.Key, seats[4].Key))
		if holdersSleep {
			each(seats[2:4], (*indextest.Host).Sleep)
		}
		seats[4].Start()
		for range restarts {
			time.Sleep(5 * time.Second)
			seats[4].Start()
		}
		each(gone, (*indextest.Host).Wake)
		s.servesNothing(abroad)

		// In the morning the hosts are so busy that hearings take minutes.
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			return call.Method == wire.Exchange.Method || call.Method == wire.Trail.Method
		})
		s.Net.Heal()
		each(seats[2:4], (*indextest.Host).Wake)
		for range 4 {
			if got, err := s.get(abroad, "a"); err == nil && got != "2" {
				s.t.Fatalf("a is %q", got)
			}
			time.Sleep(30 * time.Second)
		}
		s.drop(nil)
		time.Sleep(2 * time.Minute)
		s.expect(abroad, "a", "2")
		s.expect(s.Gateway("owner"), "a", "2")
	})
}

// Four hosts of seven hold the rescue. One loses its disk, and the three given-up seats teach it their branch.
func TestARescueOutlastsOneHoldersDisk(t *testing.T) {
	for emptied := range 4 {
		t.Run(fmt.Sprint("seat ", emptied), func(t *testing.T) {
			playUnnoted(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				gone, abroad := s.Seats()[:3], s.Gateway("owner")
				s.expect(abroad, "a", "1")
				rest := s.besides(gone)
				s.Net.Partition(keysOf(rest, s.gw.Key), keysOf(gone, abroad.Key))
				each(gone, (*indextest.Host).Sleep)
				s.rescue()
				s.put("a", "2")
				lost := rest[emptied]
				lost.Restore(nil)
				rest = slices.Delete(rest, emptied, emptied+1)
				time.Sleep(time.Minute)
				each(rest, (*indextest.Host).Sleep)
				s.Net.Heal()
				lost.Start()
				each(gone, (*indextest.Host).Wake)
				time.Sleep(10 * time.Minute)
				s.servesNothing(abroad)

				each(rest, (*indextest.Host).Wake)
				time.Sleep(3 * time.Minute)
				s.expect(abroad, "a", "2")
				s.expect(s.Gateway("owner"), "a", "2")
			})
		})
	}
}

// A rescue's first epoch ends long before its wait does.
func TestARestartDoesNotCutARescuesWaitShort(t *testing.T) {
	playUnnoted(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		gone, abroad := s.rescueANap()
		s.Await(30*time.Second, "the rescue's second epoch", func() bool {
			return s.Latest().Epoch > seat.RecoveryLeap && s.Seats()[0].Server.Store.Status(s.Bucket.Partition()).Config.Seats[0].Boot != 0
		})
		time.Sleep(time.Second)
		each(s.Seats(), (*indextest.Host).Start)
		s.Await(fence.Wait+32*time.Second, "the rescue", s.Converged)
		s.put("a", "2")
		each(gone, (*indextest.Host).Wake)
		s.servesNothing(abroad)

		each(gone, (*indextest.Host).Sleep)
		time.Sleep(time.Minute)
		each(s.Seats(), (*indextest.Host).Start) // once the wait is over, there is no other
		s.expect(s.gw, "a", "2")
	})
}

// With the homes that have joined since, the sleepers make half of all, and they reach each other long before the rest.
func TestGivenUpSeatsOfMostHomesHearTheRestFirst(t *testing.T) {
	playUnnoted(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		gone, abroad := s.Seats()[:3], s.Gateway("owner")
		s.expect(abroad, "a", "1")
		rest := keysOf(s.besides(gone), s.gw.Key)
		s.Net.Partition(rest, keysOf(gone, abroad.Key))
		each(gone, (*indextest.Host).Sleep)
		s.rescue()
		s.put("a", "2")
		s.Grow(3)
		near := keysOf(slices.Concat(gone, s.Hosts[7:]), abroad.Key)
		s.Net.SetDelayFunc(func(from, to identity.Key) time.Duration {
			if slices.Contains(near, from) && slices.Contains(near, to) {
				return time.Millisecond
			}
			return 4 * delay
		})
		s.Net.Heal()
		each(gone, (*indextest.Host).Wake)
		if got, err := s.get(abroad, "a"); err == nil && got != "2" {
			s.t.Fatalf("a is %q", got)
		}
		time.Sleep(time.Minute)
		s.expect(abroad, "a", "2")
	})
}

// Cut off together with a gateway, they see what the last laptops of any night see.
func TestGivenUpSeatsThatStayAwakeServeNothing(t *testing.T) {
	if knownbug.Open(t, "cut-off-seats", `want a refusal`) {
		return
	}
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		gone, abroad := s.Seats()[:3], s.Gateway("owner")
		s.expect(abroad, "a", "1")
		s.Net.Partition(keysOf(s.besides(gone), s.gw.Key), keysOf(gone, abroad.Key))
		s.rescue()
		s.put("a", "2")
		s.servesNothing(abroad)
	})
}

// In each case the given-up seats have no way to know, and would serve a device that has not seen the rescue.
func TestADeviceThatHasSeenARescueNeverUsesTheSeatsThatItGaveUp(t *testing.T) {
	for _, how := range []string{"they stay awake", "a holder of the rescue is restored"} {
		t.Run(how, func(t *testing.T) {
			playUnnoted(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
				file := filepath.Join(s.t.TempDir(), "rescues")
				s.gw.RememberRescues(file)
				s.put("a", "1")
				time.Sleep(time.Minute)
				gone, restarted := s.Seats()[:3], s.Gateway("owner")
				rest := s.besides(gone)
				synctest.Wait()
				image := rest[0].Disk()
				s.Net.Partition(keysOf(rest, s.gw.Key), keysOf(gone, restarted.Key))
				if how != "they stay awake" {
					each(gone, (*indextest.Host).Sleep)
				}
				s.rescue()
				s.put("a", "2")
				if how != "they stay awake" {
					rest[0].Restore(image)
					s.Net.Heal()
					s.Net.Partition(keysOf(rest[1:], s.gw.Key), keysOf(gone, restarted.Key, rest[0].Key))
					rest[0].Start()
					each(gone, (*indextest.Host).Wake)
					time.Sleep(2 * time.Minute)
				}
				restarted.RememberRescues(file)
				s.servesNothing(restarted)
				s.Net.Heal()
				time.Sleep(5 * time.Minute)
				s.expect(restarted, "a", "2")
			})
		})
	}
}

func TestADeviceForgetsARescueThatTheHostsDisprove(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		file, misled := filepath.Join(s.t.TempDir(), "rescues"), s.Gateway("owner")
		if err := os.WriteFile(file, codec.Marshal(wire.Rescues{s.Bucket.Partition(): 3}), 0o600); err != nil {
			s.t.Fatal(err)
		}
		misled.RememberRescues(file)
		s.expect(misled, "a", "1")
	})
}

// The seats come back the moment that the rescue serves, however soon that is.
func TestARescueOutwaitsANap(t *testing.T) {
	playUnnoted(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		gone, abroad := s.rescueANap()
		s.Await(fence.Wait+32*time.Second, "the rescue", func() bool { return s.Latest().Epoch > seat.RecoveryLeap && s.Converged() })
		s.put("a", "2")
		each(gone, (*indextest.Host).Wake)
		s.servesNothing(abroad)
	})
}

// The seats return, by day, at some moment of a rescue. Whichever branch wins, every seat and gateway must end on it.
func TestSeatsThatReturnDuringARescueLeaveOnePartition(t *testing.T) {
	for _, c := range []struct{ homes, lost, named, takers int }{
		{7, 3, 4, 1}, {7, 3, 4, 2}, {7, 3, 4, 3}, {7, 3, 4, 4}, {7, 3, 3, 3}, {12, 3, 5, 2}, {12, 3, 5, 5}, {42, 4, 5, 3}, {42, 4, 5, 5},
	} {
		t.Run(fmt.Sprintf("%d homes, %d of %d have taken it", c.homes, c.takers, c.named), func(t *testing.T) {
			if c.homes > seat.NearHomes {
				long(t)
			}
			play(t, indextest.Options{Homes: c.homes, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				gone, abroad := s.Seats()[:c.lost], s.Gateway("owner")
				s.expect(abroad, "a", "1")
				each(gone, (*indextest.Host).Sleep)
				time.Sleep(time.Minute)
				plan, _ := s.plan(0)
				plan.Links[0].Config.Seats = plan.Links[0].Config.Seats[:c.named] // hosts allow for one that has just woken
				s.signers(plan)
				takers := plan.Links[0].Config.Keys()[:c.takers]
				// The takers may hold their hearings, but tell nobody.
				s.drop(func(from identity.Key, call rpc.Call) bool {
					return from != s.gw.Key && len(call.Body) > 100 && slices.Contains(takers, from) && call.Method != wire.SurveyKept.Method && call.Method != wire.FetchKept.Method
				})
				for _, key := range takers {
					wire.Exchange.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: key}, wire.News{Partition: s.Bucket.Partition(), Chain: plan.Links})
					if !s.Host(key).Server.Store.Status(s.Bucket.Partition()).Config.Rescued() {
						s.t.Fatal("a host refused the plan")
					}
				}
				each(gone, (*indextest.Host).Wake)
				s.drop(nil)

				time.Sleep(2*time.Minute + fence.Wait)
				latest := s.Latest()
				for _, h := range s.Hosts {
					if st, seated := h.Seat(); seated && st.Epoch/seat.RecoveryLeap != latest.Epoch/seat.RecoveryLeap || !s.Converged() {
						s.t.Fatalf("one seat has %+v, and another %+v", st, latest)
					}
				}
				s.put("a", "2")
				s.expect(abroad, "a", "2")
				s.expect(s.Gateway("owner"), "a", "2")
			})
		})
	}
}

// Nights must still work: those who never left need ask nobody, and one of them can vouch for a laptop that wakes.
func TestASeatThatStayedAwakeVouchesForOneThatWakes(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		late := s.Seats()[:3]
		for _, h := range s.besides(late) {
			h.Sleep()
			time.Sleep(30 * time.Second)
		}
		late[0].Sleep()
		time.Sleep(time.Hour)
		s.put("a", "2")
		late[0].Wake()
		time.Sleep(10 * time.Second)
		late[1].Sleep()
		time.Sleep(time.Hour)
		s.put("a", "3")
	})
}

// rescueANap puts three seats to sleep, and at that moment gives the others a plan that was signed during an earlier nap.
func (s scene) rescueANap() (gone []*indextest.Host, abroad *indextest.Gateway) {
	s.put("a", "1")
	time.Sleep(time.Minute)
	gone, abroad = s.Seats()[:3], s.Gateway("owner")
	s.expect(abroad, "a", "1")
	// Only the survey misses them. Had they slept, some might lose their seats as they woke, and the plan be out of date.
	s.confine(s.gw, s.besides(gone)...)
	plan, _ := s.plan(3)
	s.Net.Heal()
	time.Sleep(time.Minute)

	s.Net.Partition(keysOf(s.besides(gone), s.gw.Key), keysOf(gone, abroad.Key))
	each(gone, (*indextest.Host).Sleep)
	for _, key := range plan.Links[0].Config.Keys() {
		go wire.Exchange.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: key}, wire.News{Partition: s.Bucket.Partition(), Chain: plan.Links})
	}
	return gone, abroad
}
