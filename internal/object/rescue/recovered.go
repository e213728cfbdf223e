package rescue

// A restore waits for the member's devices, but cannot wait for one that is recovered from the phrase later, among the lost
// laptops. So a restore first tells some homes, and a recovered device first compares rosters with so many that one of those
// is among them. Whichever comes second then learns of the other.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/index/successor"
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
	// comparedWait is how long a request waits for the comparison, which mostly takes a moment.
	comparedWait = 10 * time.Second
)

var compareWaits = budget.Backoff{First: time.Second, Max: time.Minute}

// ErrUncompared refuses the requests of a device that has just been recovered.
var ErrUncompared = fmt.Errorf("%w: this device was recovered from the phrase, and must first reach enough homes to be sure that your "+
	"buckets have not been restored elsewhere. Have laptops switched on, and lost ones revoked. `keyroute rescue read` works meanwhile",
	object.ErrUnavailable)

// ErrFewHomes refuses a restore that a device on the side of the lost laptops could miss.
var ErrFewHomes = errors.New("too few of the homes from before the loss answer with all of their laptops. If the missing ones turn " +
	"up, a device of yours that reaches only those could use the old buckets. Have more laptops switched on. If the rest are " +
	"destroyed, or will be wiped before they run again, add --lost-for-good")

// mayMiss is how many of so many homes a recovered device may do without.
func mayMiss(homes int) int {
	if homes < manyHomes {
		return 1
	}
	return (homes - 1) / 2
}

// CompareRosters runs at a device's start. If it has been recovered, it returns once the device may serve, or ctx has ended.
func (s *Service) CompareRosters(ctx context.Context) {
	if !s.isUncompared() {
		return
	}
	changed, heard := make(chan struct{}, 1), map[roster.HomeID]bool{}
	s.Roster.Watch(func(roster.View) { wake.Signal(changed) }) // as when its admission has come, or a lost laptop is revoked
	judge := func() {
		homes := homesOf(s.Roster.Current().Hosts())
		missed := slices.DeleteFunc(slices.Clone(homes), func(home roster.Device) bool { return heard[home.Home] })
		if len(missed) <= mayMiss(len(homes)) && len(missed) < len(homes) {
			s.noteCompared()
		}
	}
	for wait := time.Duration(0); s.isUncompared() && ctx.Err() == nil; {
		view := s.Roster.Current()
		if _, admitted := view.Device(s.Endpoint.Self()); admitted {
			judge()
			unheard := slices.DeleteFunc(slices.Clone(view.Hosts()), func(d roster.Device) bool { return heard[d.Home] })
			s.inform(ctx, unheard, func(laptop roster.Device) {
				heard[laptop.Home] = true
				judge()
			})
			wait = compareWaits.Next(wait)
		}
		if s.isUncompared() {
			wake.AfterOr(ctx, max(wait, compareWaits.First), changed)
		}
	}
}

// Compared is closed once the device may use the member's buckets.
func (s *Service) Compared() <-chan struct{} { return s.compared }

// inform has laptops store this device's roster. It calls each as soon as one has, so that silent laptops hold nobody up.
func (s *Service) inform(ctx context.Context, laptops []roster.Device, each func(roster.Device)) {
	ctx, cancel := context.WithTimeout(ctx, newsWait)
	defer cancel()
	informed, turns := make(chan roster.Device), make(chan struct{}, parallelKeys)
	for _, laptop := range laptops {
		go func() {
			turns <- struct{}{}
			if !s.Inform(ctx, []identity.Key{laptop.Key})[laptop.Key] {
				laptop = roster.Device{}
			}
			<-turns
			informed <- laptop
		}()
	}
	for range laptops {
		if laptop := <-informed; !laptop.Key.IsZero() {
			each(laptop)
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

// AwaitCompared fails unless the device may use the member's own names.
func (s *Service) AwaitCompared() error {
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
// The lost laptops may not have heard of the latest homes, nor of any removal. But they know each other, and so all
// homes that were admitted no later than they were. Each roster that they can have is therefore counted.
//
// A recovered device goes by any one laptop of a home, and that may be a lost one. So a home counts only if all of its laptops
// are told, the removed ones included.
func (s *Service) tellHomes(ctx context.Context, overview stuck.Overview, targets []roster.Successor) bool {
	view, told := s.Roster.Current(), map[identity.Key]bool{}
	isSilent := func(d roster.Device) bool { return slices.Contains(overview.Silent, d.Key) }
	s.inform(ctx, slices.DeleteFunc(slices.Clone(view.Hosts()), isSilent), func(d roster.Device) { told[d.Key] = true })
	laptops, untold := slices.Concat(view.Hosts(), view.Removed()), map[roster.HomeID]bool{}
	for _, laptop := range laptops {
		if !told[laptop.Key] {
			untold[laptop.Home] = true
		}
	}
	slices.SortStableFunc(laptops, func(a, b roster.Device) int { return cmp.Compare(a.Seniority, b.Seniority) })
	homes, known := homesOf(laptops), latestLost(overview, targets)
	reached := 0
	for i, home := range homes {
		if !untold[home.Home] {
			reached++
		}
		endsARoster := i == len(homes)-1 || homes[i+1].Seniority > max(home.Seniority, known)
		if endsARoster && reached <= mayMiss(i+1) {
			return false
		}
	}
	return true
}

// latestLost is the Seniority of the last to be admitted among the seats that the successors do without. If none is
// missing any more, it is later than any laptop's.
func latestLost(overview stuck.Overview, targets []roster.Successor) int {
	latest := -1
	for _, target := range targets {
		for p := range target.Partitions.All() {
			for _, in := range successor.Chain(overview.View, p) {
				c, _ := overview.Case(in, p)
				for _, key := range c.Missing {
					if laptop, isLaptop := roster.Laptop(overview.View, key); isLaptop {
						latest = max(latest, laptop.Seniority)
					}
				}
			}
		}
	}
	if latest < 0 {
		return math.MaxInt
	}
	return latest
}
