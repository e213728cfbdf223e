package index_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/acks"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// leaps is what the latest epoch says of them.
func (s scene) leaps() seat.Leaps {
	var latest seat.Config
	for _, h := range s.Hosts {
		if h.Server != nil && h.Server.Store.Status(s.Bucket.Partition()).Config.Epoch > latest.Epoch {
			latest = h.Server.Store.Status(s.Bucket.Partition()).Config
		}
	}
	return latest.Leaps
}

// neighbour is the scene of another member, whose bucket shares the partition.
func (s scene) neighbour() scene {
	s.gw = s.Gateway("neighbour")
	c := *s.Cooperative
	c.Bucket = index.Bucket{Owner: s.gw.Member.Key()}
	for salt := 0; c.Bucket.Partition() != s.Bucket.Partition(); salt++ {
		c.Bucket.Salt = [16]byte{byte(salt), byte(salt >> 8)}
	}
	s.Cooperative = &c
	return s
}

// confirmAnything has a device answer as one that has never written.
func (s scene) confirmAnything(gw *indextest.Gateway) {
	wire.Confirm.Handle(gw.Endpoint, func(_ context.Context, _ identity.Key, q wire.ConfirmRequest) (wire.ConfirmReply, error) {
		entry, err := new(acks.Book).Confirm(q.Key, q.Chain.Head(seat.Config{}))
		return wire.ConfirmReply{Entry: entry}, err
	})
}

// powerCut reboots every laptop but one seat, which stays off and is returned.
func (s scene) powerCut() *indextest.Host {
	away := s.Seats()[0]
	kill(s.Hosts...)
	start(s.except(away)...)
	s.drop(nil)
	time.Sleep(time.Minute)
	return away
}

func (s scene) closed() {
	s.t.Helper()
	s.Await(3*time.Minute, "the leap's end", func() bool { return !s.leaps().AnyOpen() && s.Converged() })
}

func TestAfterAPowerCutOnlyOwnersWithADeviceOffWaitForTheLastLaptop(t *testing.T) {
	for _, homes := range []int{4, 5, 12} {
		for _, ends := range []string{"the laptop", "the device", "a verdict"} {
			t.Run(fmt.Sprint(ends, ", ", homes, " homes"), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
					tablet, other := s.Gateway("owner"), s.neighbour()
					s.put("a", "1")
					other.put("a", "theirs")
					time.Sleep(time.Minute)
					s.Net.Pause(tablet.Key)
					away := s.powerCut()
					other.expect(other.gw, "a", "theirs")
					other.put("b", "2")
					if _, err := s.get(s.gw, "a"); !errors.Is(err, index.ErrNoQuorum) || !strings.Contains(err.Error(), "Switch on all devices") {
						s.t.Fatal(err)
					}
					if halts := s.Seats()[0].Server.Halts(); !halts.Unconfirmed || !slices.Contains(halts.Awaited, away.Key) {
						s.t.Errorf("%+v", halts)
					}
					switch ends {
					case "the laptop":
						away.Start()
						s.closed()
					case "the device":
						s.Net.Resume(tablet.Key)
						time.Sleep(10 * time.Second)
					default:
						for _, h := range s.except(away) {
							h.Server.FollowVerdicts(func() map[identity.Key]bool { return map[identity.Key]bool{away.Key: true} })
						}
						s.closed()
					}
					s.expect(s.gw, "a", "1")
					s.put("a", "2")
					other.expect(other.gw, "b", "2")
				})
			})
		}
	}
}

func TestAGeneralPowerCutNeedsNoDevice(t *testing.T) {
	for _, homes := range []int{3, 5, 12} {
		for _, late := range []time.Duration{0, 5 * time.Minute} {
			t.Run(fmt.Sprint(homes, " homes, ", late), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
					s.put("a", "1")
					last := s.Seats()[0]
					s.abandon(last, "b", "cut off")
					s.Net.Remove(s.gw.Key)
					kill(s.Hosts...)
					s.drop(nil)
					start(s.except(last)...)
					time.Sleep(late)
					last.Start()
					time.Sleep(time.Minute)
					s.expect(s.Gateway("owner"), "a", "1")
					s.closed()
				})
			})
		}
	}
}

func TestAnOwnersDevicesNeedNotBeOnTogether(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		tablet := s.Gateway("owner")
		s.put("a", "1")
		s.Net.Pause(tablet.Key)
		s.powerCut()
		s.refuses(s.gw, "a")
		s.Net.Pause(s.gw.Key)
		s.Net.Resume(tablet.Key)
		time.Sleep(10 * time.Second)
		s.expect(tablet, "a", "1")
	})
}

// The bucket has answered without it, so it must not come to light.
func TestAFailedWriteOnTheAbsentSeatStaysOutOnceItsOwnerHasConfirmed(t *testing.T) {
	for _, homes := range []int{3, 5} {
		t.Run(fmt.Sprint(homes, " homes"), func(t *testing.T) {
			play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
				s.put("a", "1")
				s.abandon(s.Seats()[0], "a", "failed")
				away := s.powerCut()
				s.expect(s.gw, "a", "1")
				away.Start()
				s.closed()
				s.Await(time.Hour, "its return to a seat", func() bool { return among(s.Seats(), away.Key) && s.Converged() })
				s.expect(s.seeing("owner", append(s.except(away)[:homes/2], away)...), "a", "1")
			})
		})
	}
}

// Two laptops of three go through epochs and writes that the third never hears of, and one of them forgets them all. The
// other member's bucket is newer than the image, so the partition goes on. Each branch then has writes that the other lacks.
func TestForkedEpochsLoseNoWriteOfEitherBranch(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		synctest.Wait()
		imaged, stale, knowing := s.Hosts[0], s.Hosts[1], s.Hosts[2]
		image, other := imaged.Disk(), s.neighbour()
		stale.Kill()
		for range 3 {
			knowing.Crash()
			knowing.Resume()
			time.Sleep(time.Minute)
			other.put("a", "forgotten")
		}
		time.Sleep(time.Minute) // or the last write would still be on its way to the third seat
		knowing.Kill()
		imaged.Restore(image)
		imaged.Start()
		stale.Start()
		time.Sleep(time.Minute)
		s.put("a", "2")
		other.refuses(other.gw, "a")
		knowing.Start()
		s.closed()
		s.expect(s.gw, "a", "2")
		other.expect(other.gw, "a", "forgotten")
		other.put("a", "3")
		s.Await(time.Hour, "three seats", func() bool { return len(s.Seats()) == 3 && s.Converged() })
	})
}

// The absent seat has no write that the others lack, but it knows of an epoch in which a newcomer took one.
func TestTheHostsOfAForgottenBranchAreAwaitedToo(t *testing.T) {
	play(t, indextest.Options{Homes: 6, Hints: true}, func(s scene) {
		s.put("a", "old")
		time.Sleep(time.Minute)
		synctest.Wait()
		seats := s.Seats()
		imaged, stale, away, newcomer := seats[:2], seats[2:4], seats[4], s.except(seats...)[0]
		images := [][]byte{imaged[0].Disk(), imaged[1].Disk()}
		kill(stale...)
		s.replaced(time.Minute, stale...)
		s.only(imaged[0], imaged[1], newcomer)
		s.put("a", "new")
		kill(away, newcomer)
		for i, h := range imaged {
			h.Restore(images[i])
		}
		start(slices.Concat(imaged, stale)...)
		s.drop(nil)
		time.Sleep(time.Minute)
		away.Start()
		s.waitsFor(newcomer)
	})
}

// The forgotten branch has seats enough to serve without those that leapt, and has not heard of them.
func TestADeviceThatHasConfirmedALeapUsesNoOtherBranch(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		book := filepath.Join(s.t.TempDir(), "acks")
		if err := s.gw.OpenAcks(book); err != nil {
			s.t.Fatal(err)
		}
		s.put("a", "1")
		time.Sleep(time.Minute)
		synctest.Wait()
		var images [][]byte
		for _, h := range s.Hosts {
			images = append(images, h.Disk())
		}
		s.powerCut()
		s.put("b", "2")
		for i, h := range s.Hosts {
			h.Restore(images[i])
		}
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.To == s.gw.Key })
		start(s.Hosts...)
		time.Sleep(time.Minute)
		again := s.Gateway("owner") // as after a restart, it knows no epoch
		if err := errors.Join(s.gw.CloseAcks(), again.OpenAcks(book)); err != nil {
			s.t.Fatal(err)
		}
		defer again.CloseAcks()
		if got, err := s.get(again, "b"); !errors.Is(err, acks.ErrForgotten) {
			s.t.Fatalf("b is %q, %v", got, err)
		}
	})
}

func TestNobodyConfirmsForAWriterWhoCannotBeAsked(t *testing.T) {
	guestWrites := func(s scene) scene {
		s.gw = s.Gateway("guest")
		s.put("a", "new")
		return s
	}
	for name, write := range map[string]func(s scene){
		"a guest who is off": func(s scene) { s.Net.Remove(guestWrites(s).gw.Key) },
		"a former guest": func(s scene) {
			guestWrites(s)
			s.only(s.Seats()[0], s.Seats()[3], s.Seats()[4])
			s.grant()
		},
		"a revoked device": func(s scene) {
			s.gw = s.Gateway("owner")
			s.put("a", "new")
			s.Dismiss(&indextest.Host{Key: s.gw.Key}) // Revoke would put a device in its place that never answers
		},
		"a device that has lost its book": func(s scene) {
			s.put("a", "new")
			book := filepath.Join(s.t.TempDir(), "acks")
			if err := errors.Join(s.gw.OpenAcks(book), s.gw.CloseAcks(), acks.Spoil(book), s.gw.OpenAcks(book)); err != nil {
				s.t.Fatal(err)
			}
			s.t.Cleanup(func() { _ = s.gw.CloseAcks() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
				s.grant(index.Grant{Member: s.Gateway("guest").Member.Key(), Write: true})
				sleeper := s.twoImages(func() { write(s) })
				time.Sleep(3 * time.Minute)
				s.refuses(s.Gateway("owner"), "a")
				sleeper.Wake()
				s.closed()
				s.found("a", "new")
			})
		})
	}
}

func TestNoGenerationBeginsWhileALeapIsOpen(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true, Generation: time.Minute}, func(s scene) {
		s.put("a", "1")
		away := s.powerCut()
		before := s.Latest().Generation
		time.Sleep(10 * time.Minute)
		if !s.leaps().AnyOpen() || s.Latest().Generation != before {
			s.t.Fatalf("generation %d has become %d, with %+v", before, s.Latest().Generation, s.leaps())
		}
		away.Start()
		s.Await(5*time.Minute, "a generation", func() bool { return s.Latest().Generation > before })
	})
}

func TestASecondPowerCutMeetsAnOpenLeap(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		first := s.powerCut()
		s.put("a", "2")
		second := s.Seats()[0]
		kill(s.Hosts...)
		start(s.except(first, second)...)
		time.Sleep(time.Minute)
		if open := len(s.leaps().Open); open != 2 {
			s.t.Fatal(open, "leaps are open")
		}
		s.put("a", "3")
		start(first, second)
		s.closed()
		s.expect(s.gw, "a", "3")
	})
}

// They could be serving a branch that the rebooted laptop has forgotten, to readers whom nobody asks.
func TestTwoSeatsOfThreeWaitWhileOtherLaptopsAreAwayToo(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		seats := s.downToThree()
		seats[0].Kill()
		seats[1].Start()
		s.drop(nil)
		time.Sleep(time.Minute)
		s.refuses(s.gw, "a")
		start(s.except(seats...)...)
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "new")
	})
}
