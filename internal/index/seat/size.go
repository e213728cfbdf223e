package seat

import "slices"

// How many seats an epoch has.
const (
	// Founders is the size of epoch 0.
	Founders = 5
	// Fewest is the fewest seats that a change aims for anywhere.
	Fewest = 3
	// RestartVoters is the most seats that a parked epoch has, and the most of any that is not strict.
	RestartVoters = 21
	// MostSeats bounds a strict epoch. It leaves later releases room to choose other sizes.
	MostSeats = 32
	// WideHomes is how many awake homes keep a strict epoch from being narrow.
	WideHomes = 6

	// emptySeats is the size for a partition without records, where one laptop may sit in hundreds of those. Like
	// reserveSeats, it is one more where epochs are even.
	emptySeats = 7
	// leastSeats is the fewest in a large cooperative. Its rankings are long, so colluders who stay awake often win
	// seats, and three must never be a majority.
	leastSeats = 6
	// reserveSeats is how many seats are worth copying a partition for, when its replica set goes to sleep.
	reserveSeats = 11
	// parkedReplicas is how many awake homes a large cooperative wants to see before it lets a partition go on. One of
	// those that were awake when it parked must be up before it can start again.
	parkedReplicas = 10
	// A replica set has replicaSetSpare more hosts than seats, and at least leastReplicaSet.
	replicaSetSpare, leastReplicaSet = 2, 9
)

// These list the numbers of homes from which a partition with records has two more seats. Each size is about the smallest
// that keeps its majority 99 times in 100, if a quarter of the homes go in one instant. Strict epochs begin with WideHomes
// seats, and the others with Founders, as release 0.6 chooses them.
var (
	widerFrom      = []int{9, 13, 20, 28, largeFrom, 60, 80, 120, 150}
	widerFromIfOdd = []int{mediumFrom, 20, 28, largeFrom, 60, 100, 150}
)

// How many of a partition's ranked homes may hold its seats.
const (
	// NearHomes are the first in the ranking. They judge chains.
	NearHomes = 15
	// A large cooperative ranks half of its homes, up to mostHomes, so that seats can find the few that stay awake.
	largeFrom, mostHomes = 40, 60
	// With fewer homes than mediumFrom, any two are too large a share to be all asleep on a normal morning.
	mediumFrom = 10
)

// The shares of laptops awake at which the night begins and ends, and an epoch may park. A voter sees other hints than
// the proposer, so it allows each a little earlier.
const (
	duskShare, dawnShare, duskAllowed = 3.0 / 5, 2.0 / 3, 3.0 / 4
	parkShare, parkAllowed            = 1.0 / 4, 1.0 / 3
	// lastShare is parkShare for the last three homes, which a quarter of a small cooperative may well be.
	lastShare = 1.0 / 5
)

// Depth is how many of a cooperative's homes a ranking has.
func Depth(homes int) int {
	if homes < largeFrom {
		return min(homes, NearHomes)
	}
	return min(homes/2, mostHomes)
}

// Ideal is how many seats a partition has when everybody is awake, unless homes are fewer. A stocked one has records.
func (s Scene) Ideal(stocked bool) int {
	least, wider := Founders, widerFromIfOdd
	if s.Strict && s.Homes >= WideHomes {
		least, wider = WideHomes, widerFrom
	}
	steps, _ := slices.BinarySearch(wider, s.Homes+1)
	if !stocked {
		return min(least+2*steps, s.fit(emptySeats))
	}
	return least + 2*steps
}

// fit is the size that outlasts as many losses as an odd one does without strict rules.
func (s Scene) fit(odd int) int {
	if s.Strict {
		return odd + 1
	}
	return odd
}

// ReplicaSet is how many hosts keep a partition's records up to date, with a seat or without.
func (s Scene) ReplicaSet() int {
	return max(min(s.Ideal(true)+replicaSetSpare, Depth(s.Homes)), leastReplicaSet)
}

// TirelessHomes is how many of a cooperative's homes need a laptop that never sleeps, for nearly all partitions to
// serve all night. Each needs a majority of its smallest epoch among its ranked homes. Those are a random sample, so
// they should have twice that on average.
func TirelessHomes(homes int) int {
	need, ranked := Scene{Homes: homes}.lastingMajority(), max(Depth(homes), 1)
	return min((2*need*homes+ranked-1)/ranked, need+homes-Depth(homes))
}

// Scene is a cooperative as one host sees it.
type Scene struct {
	Homes, Laptops int
	Awake          float64 // the share of its laptops
	Strict         bool    // its level allows strict epochs
}

// lastingMajority is a majority of the smallest epoch that seats which never sleep may be left with.
func (s Scene) lastingMajority() int {
	if s.Large() {
		return emptySeats/2 + 1
	}
	return Fewest/2 + 1
}

// Small reports whether every home is on every partition's replica set.
func (s Scene) Small() bool { return s.Homes < mediumFrom }

// Large reports whether rankings go past the near homes.
func (s Scene) Large() bool { return s.Homes >= largeFrom }

// Night reports whether so many sleep that a hearing of most near homes cannot be counted on.
func (s Scene) Night() bool { return !s.Small() && s.Awake < duskShare }

// Allows reports whether an epoch that serves may have so few seats.
func (s Scene) Allows(seats int) bool { return !s.Large() || seats >= leastSeats }

// MayRestOn reports whether a seat should vote for an epoch that leaves out laptops which will soon sleep, if so many of its
// seats never do.
func (s Scene) MayRestOn(owls int) bool { return s.Awake < duskAllowed && owls > emptySeats/2 }

// MayPark reports whether a seat should vote to park.
func (s Scene) MayPark() bool { return !s.Small() && s.Awake <= parkAllowed }

// Phase differs between two scenes of one cooperative whenever their plans may.
func (s Scene) Phase() int {
	phase, _ := slices.BinarySearch([]float64{lastShare, parkShare, duskShare, dawnShare}, s.Awake)
	return phase
}
