package rescue

// A restore waits for the member's devices, but cannot wait for one that is recovered from the phrase later, among the lost
// laptops. So a restore first tells some homes, and a recovered device first compares rosters with so many that one of those
// is among them. Whichever comes second then learns of the other. A group's new manager is such a latecomer too.
//
// Laptops that run apart admit and remove others, and neither side knows which roster they last shared. So each side counts
// every roster that it can have been. A side that cannot show that the two meet asks the member.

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

// ErrUncompared refuses the requests of a device that has just been recovered, or has just begun to act for a group.
var ErrUncompared = fmt.Errorf("%w: this device was set up from the phrase, or is a new manager's, and has not reached enough laptops "+
	"to be sure that these buckets have not been restored elsewhere. If there has been no such restore, run `keyroute rescue proceed`, "+
	"or confirm that on your page", object.ErrUnavailable)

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

// tally is one roster that both sides may have had: how many homes it has, and how many of those were not reached.
type tally struct{ homes, missed int }

// tallies counts every roster that has the homes which were admitted before a round, and any of that round's. Homes have
// no order within a round, so the missed ones are taken first. The founders count only all together.
//
// The other side may know of any one of a home's laptops, and of no other. So a home is missed if any laptop is that it has ever had.
func tallies(view roster.View, round int, isMissed func(roster.Device) bool) (all []tally) {
	laptops := slices.Concat(view.Hosts(), view.Removed(), view.Departed())
	misses := map[roster.HomeID]int{}
	for _, laptop := range laptops {
		if isMissed(laptop) {
			misses[laptop.Home] = 1
		}
	}
	homes := homesOf(laptops)
	slices.SortFunc(homes, func(a, b roster.Device) int {
		return cmp.Or(cmp.Compare(a.Seniority, b.Seniority), cmp.Compare(misses[b.Home], misses[a.Home]))
	})
	var sum tally
	for i, home := range homes {
		sum.homes++
		sum.missed += misses[home.Home]
		if i == len(homes)-1 || home.Seniority >= round && homes[i+1].Seniority > 0 {
			all = append(all, sum)
		}
	}
	return all
}

// meetsEveryRestore reports whether a restore that asked for no word must have told one of the laptops that were heard.
func meetsEveryRestore(view roster.View, heard map[identity.Key]bool) bool {
	// Every roster has the founding laptops, so one of those speaks for its home.
	spokenFor := map[roster.HomeID]bool{}
	for _, laptop := range view.FoundingHosts() {
		spokenFor[laptop.Home] = spokenFor[laptop.Home] || heard[laptop.Key]
	}
	all := tallies(view, 0, func(laptop roster.Device) bool { return !heard[laptop.Key] && !spokenFor[laptop.Home] })
	return len(all) > 0 && !slices.ContainsFunc(all, func(t tally) bool { return t.missed > mayMiss(t.homes) || t.missed == t.homes })
}

// CompareRosters runs at a device's start. If it has been recovered, it returns once the device may serve, or ctx has ended.
func (s *Service) CompareRosters(ctx context.Context) {
	if !s.isUncompared() {
		return
	}
	changed, heard := make(chan struct{}, 1), map[identity.Key]bool{}
	s.Roster.Watch(func(roster.View) { wake.Signal(changed) }) // as when its admission has come
	for wait := time.Duration(0); s.isUncompared() && ctx.Err() == nil; {
		view := s.Roster.Current()
		if _, admitted := view.Device(s.Endpoint.Self()); admitted {
			unheard := slices.DeleteFunc(slices.Clone(view.Hosts()), func(d roster.Device) bool { return heard[d.Key] })
			s.inform(ctx, unheard, func(laptop roster.Device) {
				heard[laptop.Key] = true
				if meetsEveryRestore(s.Roster.Current(), heard) {
					s.noteCompared()
				}
			})
			s.hasAsked.Store(len(heard) > 0)
			wait = compareWaits.Next(wait)
		}
		if s.isUncompared() {
			wake.AfterOr(ctx, max(wait, compareWaits.First), changed)
		}
	}
}

// Doubt is what a recovered device knows while it waits.
type Doubt struct {
	Waits    bool `json:"waits"`
	Restores int  `json:"restores"` // of its member's that it has heard of
}

// Doubt is for the member to see before they call Proceed.
func (s *Service) Doubt() Doubt {
	successors := map[roster.Hash]bool{}
	for _, left := range s.Roster.Current().Left(s.member.Key()) {
		successors[left.Successor] = true
	}
	return Doubt{Waits: s.isUncompared(), Restores: len(successors)}
}

// WantsWord reports whether a recovered device has asked every laptop, and still cannot tell.
func (s *Service) WantsWord() bool { return s.hasAsked.Load() && s.isUncompared() }

// Proceed is the member's word that they have made no restore of which the device has not heard.
func (s *Service) Proceed() { s.noteCompared() }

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
// homes that were admitted before they were.
func (s *Service) tellHomes(ctx context.Context, overview stuck.Overview, targets []roster.Successor) bool {
	view, told := s.Roster.Current(), map[identity.Key]bool{}
	isSilent := func(d roster.Device) bool { return slices.Contains(overview.Silent, d.Key) }
	s.inform(ctx, slices.DeleteFunc(slices.Clone(view.Hosts()), isSilent), func(d roster.Device) { told[d.Key] = true })
	return meetsEveryDevice(view, latestLost(overview, targets), told)
}

// meetsEveryDevice is the other half of meetsEveryRestore, for lost laptops that know of a home of that round.
func meetsEveryDevice(view roster.View, round int, told map[identity.Key]bool) bool {
	all := tallies(view, round, func(laptop roster.Device) bool { return !told[laptop.Key] })
	return !slices.ContainsFunc(all, func(t tally) bool { return t.homes-t.missed <= mayMiss(t.homes) })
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
