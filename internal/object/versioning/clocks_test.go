package versioning

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func (s street) setClocks(ahead time.Duration) {
	for _, h := range s.Hosts {
		h.SetClock(ahead)
	}
}

func (s street) deviceAhead(by time.Duration) device {
	return s.device("owner", func(c *object.Config) { c.Now = func() time.Time { return time.Now().Add(by) } })
}

func TestALockLastsItsTimeThoughEveryClockIsFast(t *testing.T) {
	const period = 5*generation + generation/2
	for name, early := range map[string]time.Duration{"since it was set": 0, "all along": year} {
		t.Run(name, func(t *testing.T) {
			inStreet(t, 3, locking, func(s street) {
				ctx, th, fast := s.t.Context(), s.thief(), s.deviceAhead(year)
				s.setClocks(early)
				lock := lockFor(object.Compliance, period)
				ids := map[string]string{
					"compliance": s.putLocked("compliance", "backup", lock),
					"governance": s.putLocked("governance", "backup", lockFor(object.Governance, period)),
					"extended":   s.putLocked("extended", "backup", lockFor(object.Compliance, time.Minute)),
				}
				s.must(s.owner.SetRetention(ctx, bucket, "extended", "", lock.Mode, lock.Until, false))
				s.setClocks(year)
				for _, left := range []time.Duration{period, period / 2, 5 * time.Second} {
					time.Sleep(time.Until(lock.Until) - left)
					for key, id := range ids {
						s.want(fast.erase(ctx, bucket, key, false, id), object.ErrLocked)
						s.want(th.delete(versionName(key, id)), index.ErrLocked)
						hasten := func(r *index.Record) { r.Lock.Due = index.Uptime{} }
						s.want(th.rewrite(versionName(key, id), hasten), index.ErrLocked)
					}
				}
				time.Sleep(generation / 2)
				for key, id := range ids {
					s.must(s.erase(key, id))
				}
			})
		})
	}
}

func TestWithRightClocksAShortLockEndsAtItsDate(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		lock := lockFor(object.Compliance, 10*time.Second)
		id := s.putLocked("a", "backup", lock)
		time.Sleep(time.Until(lock.Until) - time.Second/2)
		s.want(s.erase("a", id), object.ErrLocked)
		time.Sleep(time.Until(lock.Until))
		s.must(s.erase("a", id))
	})
}

// Laptops that come back cannot tell time that has passed from clocks that have been set.
func TestALockWaitsForLaptopsThatWereAllOffAndCanStillBeExtended(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		id := s.putLocked("a", "backup", lockFor(object.Compliance, 3*generation))
		for _, h := range s.Hosts {
			h.Stop()
		}
		time.Sleep(day)
		for _, h := range s.Hosts {
			h.Start()
		}
		time.Sleep(generation)
		s.must(s.owner.SetRetention(s.t.Context(), bucket, "a", id, object.Compliance, time.Now().Add(time.Second), false))
		time.Sleep(generation)
		s.want(s.erase("a", id), object.ErrLocked)
		time.Sleep(2 * generation)
		s.must(s.erase("a", id))
	})
}

func TestAThiefCannotLengthenALockPastTheLimitByItsUptime(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		name, th := versionName("a", s.putLocked("a", "backup", lockFor(object.Compliance, day))), s.thief()
		for _, due := range []index.Uptime{
			{Millis: uint64(2 * year.Milliseconds())}, {Millis: math.MaxUint64}, {Generations: 1 << 63},
		} {
			s.want(th.rewrite(name, func(r *index.Record) { r.Lock.Due = due }), index.ErrLockTooLong)
		}
		slow := s.deviceAhead(-9 * year)
		s.must(slow.SetRetention(s.t.Context(), bucket, "a", "", object.Compliance, time.Now().Add(2*day), false))
	})
}

func TestALockEndsAtItsDateThoughAllLaptopsSlept(t *testing.T) {
	if knownbug.Open(t, "long-lock", `protected by object lock`) {
		return
	}
	inStreet(t, 3, locking, func(s street) {
		id := s.putLocked("a", "backup", lockFor(object.Compliance, time.Hour))
		for _, h := range s.Hosts {
			h.Sleep()
		}
		time.Sleep(time.Hour)
		for _, h := range s.Hosts {
			h.Wake()
		}
		time.Sleep(2 * generation)
		s.must(s.erase("a", id))
	})
}

// endsOnTime has every clock run fast, so that only the time in service holds the lock.
func (s street) endsOnTime(id string, until time.Time, slack time.Duration) {
	s.setClocks(year)
	time.Sleep(time.Until(until) - 3*time.Second)
	s.want(s.deviceAhead(year).erase(s.t.Context(), bucket, "a", false, id), object.ErrLocked)
	time.Sleep(time.Until(until) + slack)
	s.must(s.erase("a", id))
}

func TestALockEndsOnTimeAfterAPowerCut(t *testing.T) {
	for name, after := range map[string]time.Duration{"at once": 0, "later": 4 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			inStreet(t, 3, locking, func(s street) {
				s.Roster.SetGeneration(day)
				time.Sleep(5 * time.Minute)
				lock := lockFor(object.Compliance, 5*time.Minute)
				id := s.putLocked("a", "backup", lock)
				time.Sleep(after)
				for _, h := range s.Hosts {
					h.Kill()
				}
				for _, h := range s.Hosts {
					h.Start()
				}
				s.endsOnTime(id, lock.Until, 2*time.Second)
			})
		})
	}
}

func TestALockEndsOnTimeThoughTheSeatsChangeOften(t *testing.T) {
	inStreet(t, 5, locking, func(s street) {
		lock := lockFor(object.Compliance, 20*generation+generation/2)
		id := s.putLocked("a", "backup", lock)
		s.Net.SetDelay(75 * time.Millisecond)
		for last := s.Seats()[4]; time.Until(lock.Until) > generation; time.Sleep(37 * time.Second) {
			last.Stop()
			last.Resume()
		}
		s.endsOnTime(id, lock.Until, 0)
	})
}

// deleteAsTheLockEnds has a deletion decided by seats for which the lock has ended, and filed with some that are so far behind.
func (s street) deleteAsTheLockEnds(behind time.Duration) error {
	lock := lockFor(object.Compliance, 10*time.Second)
	id := s.putLocked("a", "backup", lock)
	time.Sleep(time.Until(lock.Until) + time.Millisecond)
	s.intercept.Store(new(func(_ identity.Key, call rpc.Call) error {
		if call.Method == wire.Put.Method {
			s.setClocks(-behind)
		}
		return nil
	}))
	return s.erase("a", id)
}

func TestADeletionSucceedsThoughTheSeatsEndItsLockASecondApart(t *testing.T) {
	inStreet(t, 3, locking, func(s street) { s.must(s.deleteAsTheLockEnds(time.Second)) })
}

func TestADeletionIsAnsweredThoughTheSeatsEndItsLockFarApart(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		if err := s.deleteAsTheLockEnds(30 * time.Second); errors.Is(err, object.ErrUnavailable) {
			s.t.Fatal(err)
		}
	})
}

func TestAVersionWhoseDeletionTheSeatsRefuseIsCurrentAgain(t *testing.T) {
	for _, older := range [][]string{nil, {"older"}} {
		t.Run(fmt.Sprint(older), func(t *testing.T) {
			inStreet(t, 3, locking, func(s street) {
				for _, value := range older {
					s.put("a", value)
				}
				if s.deleteAsTheLockEnds(30*time.Second) == nil {
					s.t.Fatal("the seats have ended the lock")
				}
				s.reads("a", "backup")
				s.holds("a", append([]string{"backup"}, older...)...)
			})
		})
	}
}

// The deletion's gateway stops after it has written the head.
func TestAVersionWhoseDeletionWasCutOffAndIsRefusedIsCurrentIfItIsListed(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		lock := lockFor(object.Compliance, 10*time.Second)
		id := s.putLocked("a", "backup", lock)
		s.must(s.erase("a", object.NullVersion)) // so that the head carries no change
		time.Sleep(time.Until(lock.Until) + time.Millisecond)
		s.want(s.stoppedDevice().erase(s.t.Context(), bucket, "a", false, id), object.ErrUnavailable)
		s.setClocks(-time.Minute)
		if _, err := s.owner.StatVersion(s.t.Context(), bucket, "a", id); err == nil {
			s.reads("a", "backup")
		}
	})
}

// beforeReserve runs do before each reservation of a plain write, as a filing is.
type beforeReserve struct {
	index.Index
	do func()
}

func (b beforeReserve) Reserve(ctx context.Context, in index.Bucket, name index.Name) (index.Reservation, error) {
	b.do()
	return b.Index.Reserve(ctx, in, name)
}

// A version's lock has run out, and a change of it is in the head. Another device then meets seats that are behind.
func TestAChangeThatARivalHasTakenBackIsNotAcknowledged(t *testing.T) {
	for _, rival := range []string{"reads", "writes"} {
		for _, before := range []string{"the reservation", "the put"} {
			for _, change := range []string{"delete", "delete older", "retain"} {
				t.Run(fmt.Sprint(change, ", ", rival, " before ", before), func(t *testing.T) {
					inStreet(t, 3, locking, func(s street) { s.changeBeside(rival, before, change) })
				})
			}
		}
	}
}

func (s street) changeBeside(rival, before, change string) {
	ctx, lock := s.t.Context(), lockFor(object.Compliance, 10*time.Second)
	id := s.putLocked("a", "backup", lock)
	if change == "delete older" {
		s.put("a", "newer")
	}
	time.Sleep(time.Until(lock.Until) + time.Millisecond)
	s.must(s.erase("a", object.NullVersion)) // so that the head carries no change
	interfere := sync.OnceFunc(func() {
		s.setClocks(-time.Minute)
		defer s.setClocks(0)
		if rival == "writes" {
			s.want(s.erase("a", id), object.ErrLocked)
			return
		}
		_, err := s.owner.StatVersion(ctx, bucket, "a", id)
		s.must(err)
	})
	slow := s.device("owner", func(c *object.Config) {
		if before == "the put" {
			c.Index = beforePut{c.Index, func(index.Record) { interfere() }}
		} else {
			c.Index = beforeReserve{c.Index, interfere}
		}
	})
	request := func() error { return slow.erase(ctx, bucket, "a", false, id) }
	if change == "retain" {
		request = func() error {
			return slow.SetRetention(ctx, bucket, "a", id, object.Governance, time.Now().Add(day), false)
		}
	}
	if err := request(); err != nil && rival == "reads" {
		s.t.Fatal(err)
	} else if err != nil {
		s.want(err, object.ErrUnavailable)
		s.must(request())
	}
	if change == "retain" {
		s.want(s.erase("a", id), object.ErrLocked)
		return
	}
	_, err := s.owner.StatVersion(ctx, bucket, "a", id)
	s.want(err, object.ErrNoVersion)
}
