package rescue

// A restore waits for the member's devices, but cannot wait for one that is recovered from the phrase later, among the lost
// laptops. So a restore first tells some homes, and a recovered device first compares rosters with so many that one of those
// is among them. Whichever comes second then learns of the other.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// From manyHomes up, each side needs about half. Among fewer, a partition gets stuck only if most are lost.
	manyHomes = 10
	// fewestHomes can lose two, and must then be restored from the last.
	fewestHomes = 3
	// comparedWait is how long a request waits for the comparison, which mostly takes a moment.
	comparedWait = 10 * time.Second
)

var compareWaits = budget.Backoff{First: time.Second, Max: time.Minute}

// ErrUncompared refuses the requests of a device that has just been recovered.
var ErrUncompared = fmt.Errorf("%w: this device was recovered from the phrase, and must first reach enough homes to be sure that your "+
	"buckets have not been restored elsewhere. Have laptops switched on, and lost ones revoked. `keyroute rescue read` works meanwhile",
	object.ErrUnavailable)

var errFewTold = errors.New("too few of the homes from before the loss have heard of the restore. A device that you recover later " +
	"could then use the old buckets, if the lost laptops return. Have more laptops switched on, or add --anyway")

// mayMiss is how many of so many homes a recovered device may do without.
func mayMiss(homes int) int {
	if homes < manyHomes {
		return 1
	}
	return (homes - 1) / 2
}

// CompareRosters runs at a device's start. If it has been recovered, it returns once the device may serve, or ctx has ended.
func (s *Service) CompareRosters(ctx context.Context) {
	heard := map[roster.HomeID]bool{}
	for wait := time.Duration(0); s.isUncompared() && wake.AfterOr(ctx, wait, s.compared); wait = compareWaits.Next(wait) {
		if _, admitted := s.Roster.Current().Device(s.Endpoint.Self()); !admitted {
			wait = 0
			continue
		}
		unheard := slices.DeleteFunc(slices.Clone(s.Roster.Current().Hosts()), func(d roster.Device) bool { return heard[d.Home] })
		s.inform(ctx, unheard, heard, func() {
			missed := homesOf(s.Roster.Current().Hosts())
			all := len(missed)
			missed = slices.DeleteFunc(missed, func(home roster.Device) bool { return heard[home.Home] })
			if len(missed) <= mayMiss(all) && len(missed) < all {
				s.noteCompared()
			}
		})
	}
}

// inform has laptops store this device's roster, and adds their homes to those that are heard. It calls each after every
// one, so that silent laptops hold nobody up.
func (s *Service) inform(ctx context.Context, laptops []roster.Device, heard map[roster.HomeID]bool, each func()) {
	ctx, cancel := context.WithTimeout(ctx, newsWait)
	defer cancel()
	homes, turns := make(chan roster.HomeID), make(chan struct{}, parallelKeys)
	for _, laptop := range laptops {
		go func() {
			turns <- struct{}{}
			if !s.Inform(ctx, []identity.Key{laptop.Key})[laptop.Key] {
				laptop.Home = roster.HomeID{}
			}
			<-turns
			homes <- laptop.Home
		}()
	}
	for range laptops {
		if home := <-homes; home != (roster.HomeID{}) {
			heard[home] = true
			each()
		}
	}
}

// homesOf keeps one laptop of each home.
func homesOf(laptops []roster.Device) (homes []roster.Device) {
	seen := map[roster.HomeID]bool{}
	for _, laptop := range laptops {
		if !seen[laptop.Home] {
			seen[laptop.Home], homes = true, append(homes, laptop)
		}
	}
	return homes
}

func (s *Service) isUncompared() bool {
	select {
	case <-s.compared:
		return false
	default:
		return true
	}
}

// awaitCompared fails unless the device may use the member's own names.
func (s *Service) awaitCompared() error {
	if s.isUncompared() {
		wake.AfterOr(context.Background(), comparedWait, s.compared)
	}
	if s.isUncompared() {
		return ErrUncompared
	}
	return nil
}

func (s *Service) recallRecovery() {
	s.compared = make(chan struct{})
	if _, err := os.Lstat(s.RecoveredFile); errors.Is(err, os.ErrNotExist) {
		s.noteCompared()
	}
}

func (s *Service) noteCompared() {
	s.comparing.Do(func() {
		if s.RecoveredFile != "" {
			_ = safefile.Remove(s.RecoveredFile) // or the next run compares again
		}
		close(s.compared)
	})
}

// tellHomes has the homes store that this device has left, and reports whether each device that is recovered from now on
// will meet one of them.
//
// The lost laptops may not have heard of the latest homes, nor of their own removal. But they know each other, and so all
// homes that were admitted no later than they were.
func (s *Service) tellHomes(ctx context.Context, overview stuck.Overview) bool {
	view, told := s.Roster.Current(), map[roster.HomeID]bool{}
	isSilent := func(d roster.Device) bool { return slices.Contains(overview.Silent, d.Key) }
	s.inform(ctx, slices.DeleteFunc(slices.Clone(view.Hosts()), isSilent), told, func() {})
	laptops, known := slices.Clone(view.Hosts()), 0
	for _, c := range overview.Of(s.member.Key()) {
		for _, key := range c.Missing {
			if laptop, isLaptop := roster.Laptop(view, key); isLaptop {
				laptops, known = append(laptops, laptop), max(known, laptop.Seniority)
			}
		}
	}
	homes := homesOf(laptops)
	for _, last := range homes {
		all, reached := 0, 0
		for _, home := range homes {
			if home.Seniority <= max(known, last.Seniority) {
				all++
				if told[home.Home] {
					reached++
				}
			}
		}
		if reached <= mayMiss(all) && (all > fewestHomes || reached == 0) {
			return false
		}
	}
	return true
}
