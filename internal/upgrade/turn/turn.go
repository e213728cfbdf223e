// Package turn decides when a laptop may restart for an upgrade. It does no I/O, and reads no clock.
//
// A laptop first becomes busy, and only then asks the others how they stand. It restarts if those that answered, and
// are not busy, can do without it. It stays busy until the new program has passed its trial.
//
// That needs no leader, promise or lease. Of any two laptops that restart together, one became busy later. The other
// was by then busy or silent, so the later one did not count on it. journal/upgrades-by-vote.md has the model.
package turn

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Answer is how a laptop says that it stands.
type Answer struct {
	Busy    bool `cbor:"1,keyasint,omitempty"` // it may restart at any moment
	Waiting bool `cbor:"2,keyasint,omitempty"` // for a turn of its own
	Sick    bool `cbor:"3,keyasint,omitempty"` // its disk does not work
	// Serves has the partitions in which it takes writes, by the number of their index. A laptop that has restarted
	// is in none until a new epoch names its new run. So a restart that counts as a reboot needs no rule of its own.
	Serves map[uint16]roster.PartitionSet `cbor:"4,keyasint,omitempty"`
	// Lacks has the volumes of which it is still fetching blocks.
	Lacks []uint16 `cbor:"5,keyasint,omitempty"`
	// Failed and Passed say what has become of the chosen release there, on that System.
	Failed bool   `cbor:"6,keyasint,omitempty"`
	Passed bool   `cbor:"7,keyasint,omitempty"`
	System string `cbor:"8,keyasint,omitempty"`
}

// Epoch is one in which the laptop has a seat, and records.
type Epoch struct {
	Index     uint16
	Partition uint16
	Seats     []identity.Key
}

// Scene is all that a decision rests on.
type Scene struct {
	Self    identity.Key
	Homes   map[identity.Key]roster.HomeID // of every laptop
	Epochs  []Epoch
	Volumes map[uint16][]identity.Key // the holders of each volume of which the laptop has a block
	Answers map[identity.Key]Answer   // of the other laptops that are awake
	System  string
	Unasked bool // this is its first try, and its keeper has not asked for this release by name
}

// Obstacle ends the sentence "This laptop waits until".
type Obstacle string

// The obstacles.
const (
	None     Obstacle = ""
	Crowded  Obstacle = "other laptops have finished their upgrades"
	FewHomes Obstacle = "laptops in two other homes are awake"
	Needed   Obstacle = "enough laptops are awake to keep its buckets going"
	LastCopy Obstacle = "laptops with other copies of its data are awake and up to date"
	Failing  Obstacle = "the release has worked on one laptop like it, as it has failed in three homes. " +
		"`keyroute upgrade install` tries it here all the same"
)

// Obstacle says why the laptop may not restart now.
func (s Scene) Obstacle() Obstacle {
	if s.Unasked && s.isFailing() {
		return Failing
	}
	busy := map[roster.HomeID]bool{s.Homes[s.Self]: true}
	staying := map[roster.HomeID]bool{}
	for laptop, answer := range s.Answers {
		if answer.Busy {
			busy[s.Homes[laptop]] = true
		} else {
			staying[s.Homes[laptop]] = true
		}
	}
	if len(busy) > s.HomesAtOnce() {
		return Crowded
	}
	if len(staying) < 2 { // a write takes two
		return FewHomes
	}
	for _, epoch := range s.Epochs {
		if !s.spares(epoch) {
			return Needed
		}
	}
	for volume := range s.Volumes {
		obstacle := s.amongHolders(volume)
		if obstacle != None {
			return obstacle
		}
	}
	return None
}

// isFailing reports whether the release has failed on this system in three homes, and worked in none. Those that have
// tried it try again regardless, so that bad luck stops no rollout.
func (s Scene) isFailing() bool {
	failed := map[roster.HomeID]bool{}
	for laptop, answer := range s.Answers {
		switch {
		case answer.System != s.System:
		case answer.Passed:
			return false
		case answer.Failed:
			failed[s.Homes[laptop]] = true
		}
	}
	return len(failed) >= 3
}

// HomesAtOnce is how many homes may be busy together.
func (s Scene) HomesAtOnce() int { return min(1+s.countHomes()/40, 4) }

func (s Scene) countHomes() int {
	homes := map[roster.HomeID]bool{}
	for _, home := range s.Homes {
		homes[home] = true
	}
	return len(homes)
}

// spares reports whether an epoch can do without the laptop. A lid may close at any time, so no more than a quarter of
// the seats may be missing. A small epoch can spare just the one, and an epoch of two none.
func (s Scene) spares(e Epoch) bool {
	serving := 0
	for _, seat := range e.Seats {
		answer := s.Answers[seat]
		serves := answer.Serves[e.Index]
		if !answer.Busy && serves.Has(e.Partition) {
			serving++
		}
	}
	missing := len(e.Seats) - serving
	return serving > missing && missing <= max(1, len(e.Seats)/4)
}

// amongHolders needs one holder that stays and lacks nothing. It also lets no two holders go together, as a new block
// is on only two for a while.
func (s Scene) amongHolders(volume uint16) Obstacle {
	obstacle := LastCopy
	for _, holder := range s.Volumes[volume] {
		answer, awake := s.Answers[holder]
		if answer.Busy {
			return Crowded
		}
		if awake && !answer.Sick && !slices.Contains(answer.Lacks, volume) {
			obstacle = None
		}
	}
	return obstacle
}

// LongestRest bounds the random wait before the laptop asks again. However many wait, they then ask about four times
// between them for each turn that comes free.
func (s Scene) LongestRest(trial time.Duration) time.Duration {
	waiting := 2
	for _, answer := range s.Answers {
		if answer.Waiting {
			waiting++
		}
	}
	return max(trial, trial*time.Duration(waiting)/time.Duration(2*s.HomesAtOnce()))
}
