package ledger

// Laptops announce what their programs support, and how long their settings make a generation. From that the roster
// works out one level and one length for everybody. They also announce whether they stay awake at night.

import (
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

type announcementRecord struct {
	header
	laptop identity.Key
	statement.Announcement
}

// programs is the part of a State that follows from announcements.
type programs struct {
	announced  map[identity.Key]*announcementRecord // each laptop's latest
	away       map[roster.HomeID]uint32             // the latest AwayUntil of each home's laptops
	generation time.Duration
	habits     func() roster.Hash
}

// levels is the part of an assembly that follows from Week.Level.
type levels struct {
	levelBefore level.Level // as of the settlement before the last
	levelAtHead level.Level
}

// raiseLevel follows a settlement. A lower level in it changes nothing.
func (l *levels) raiseLevel(w *statement.Week) {
	l.levelBefore = l.levelAtHead
	if w != nil {
		l.levelAtHead = max(l.levelAtHead, w.Level)
	}
}

// Level implements View.
//
// The last settlement can still be replaced, and a level must never fall, since nodes store things in its formats.
// So only settlements up to the anchor count.
func (s *State) Level() level.Level {
	if s.anchor == s.settled.head {
		return s.settled.levelAtHead
	}
	return s.settled.levelBefore
}

// ComingLevel is the level after the next settlement.
func (s *State) ComingLevel() level.Level { return s.settled.levelAtHead }

// wouldPass reports whether the next settlement would raise the level past a laptop's program. Such a laptop does not
// sign it. So if most homes have gone back to an earlier release, they stop the weeks, and not the cooperative.
func (s *State) wouldPass(laptop identity.Key) bool {
	return s.ComingLevel() > max(s.Level(), s.Announcement(laptop).Program.Supports)
}

// wouldStrand reports whether the next settlement would raise the level past half of the homes, which have gone back to
// an earlier release. Members then make none in person either.
func (s *State) wouldStrand() bool {
	supported := s.levelsOfHomes()
	return s.ComingLevel() > s.Level() && len(supported) > 0 && supported[(len(supported)-1)/2] < s.ComingLevel()
}

// Generation implements View.
func (s *State) Generation() time.Duration { return s.generation }

// Announcement is a laptop's latest. One that has made none counts as running the program that founded the
// cooperative, with its default settings.
func (s *State) Announcement(laptop identity.Key) statement.Announcement {
	if r := s.announced[laptop]; r != nil {
		return r.Announcement
	}
	return statement.Announcement{
		Program: statement.Program{Supports: s.FoundingLevel(), Generation: roster.DefaultGeneration},
	}
}

// IsProgramKnown is false for a laptop that was added after the founding and has announced nothing. It may run the
// founding program, or a later one that has not started yet.
func (s *State) IsProgramKnown(laptop identity.Key) bool {
	return s.announced[laptop] != nil || slices.ContainsFunc(s.claimsOf(laptop), (*claimRecord).founding)
}

// FoundingLevel is the charter's. No program that supports less can read the roster.
func (o *origin) FoundingLevel() level.Level {
	if o.charter == nil {
		return level.First
	}
	return o.charter.Level()
}

// readAnnouncements needs the laptops and the hosts.
func (s *State) readAnnouncements() {
	s.announced = map[identity.Key]*announcementRecord{}
	for _, r := range s.announcements {
		if s.laptops[r.laptop] == nil || !r.Allowed(s.Week()) {
			continue
		}
		latest := s.announced[r.laptop]
		if latest == nil || r.Replaces(latest.Announcement) {
			s.announced[r.laptop] = r
		}
	}
	s.generation = s.agreedGeneration()
	s.away = map[roster.HomeID]uint32{}
	for i, host := range s.hosts {
		if until := s.Announcement(host.Key).AwayUntil; until > s.away[host.Home] {
			s.away[host.Home] = until
		}
		steady := s.Announcement(host.Key).Steady()
		s.hosts[i].Steady = steady
		s.laptops[host.Key].Steady = steady
	}
	s.habits = sync.OnceValue(func() roster.Hash { return roster.HashHabits(s) })
}

// Habit implements View.
func (s *State) Habit(host identity.Key) roster.Habit { return s.Announcement(host).Habit }

// AwayUntil implements View.
func (s *State) AwayUntil(host identity.Key) time.Time {
	if laptop := s.laptops[host]; laptop != nil && s.away[laptop.Home] != 0 {
		return time.Unix(int64(s.away[laptop.Home]), 0)
	}
	return time.Time{}
}

// Habits implements View.
func (s *State) Habits() roster.Hash { return s.habits() }

// agreedGeneration is the shortest length that is long enough for most homes. Deleted data is kept for a number of
// generations, so a few keepers must not be able to shorten one.
func (s *State) agreedGeneration() time.Duration {
	byHome := map[roster.HomeID]time.Duration{}
	for _, host := range s.hosts {
		byHome[host.Home] = max(byHome[host.Home], s.Announcement(host.Key).Program.Generation)
	}
	if len(byHome) == 0 {
		return roster.DefaultGeneration
	}
	return slices.Sorted(maps.Values(byHome))[len(byHome)/2]
}

// levelsOfHomes lists, from the lowest, the level that each home's oldest laptop supports.
func (s *State) levelsOfHomes() []level.Level {
	byHome := map[roster.HomeID]level.Level{}
	for _, host := range s.hosts {
		supports := s.Announcement(host.Key).Program.Supports
		if lowest, seen := byHome[host.Home]; !seen || supports < lowest {
			byHome[host.Home] = supports
		}
	}
	return slices.Sorted(maps.Values(byHome))
}

// dueLevel is the level that a weekly settlement should raise the cooperative to, or zero.
func (s *State) dueLevel() level.Level {
	supported := s.levelsOfHomes()
	if len(supported) == 0 {
		return 0
	}
	due := supported[dispensableHomes(len(supported))]
	if due <= s.ComingLevel() {
		return 0
	}
	return due
}

// dispensableHomes is how many homes may be left behind when the level rises. Their laptops then count as asleep, so
// every quorum must hold without them, whichever homes they are.
//
// A block is in three homes, so two may go at most. The index has five seats from five homes up, and seven from forty.
// It must still outlast the loss of one more home.
func dispensableHomes(homes int) int {
	switch {
	case homes >= 40:
		return 2
	case homes >= 5:
		return 1
	}
	return 0
}
