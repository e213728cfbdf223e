package seat

import (
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// How many seats an epoch has. An epoch stops if most of its seats go before it can replace them, so it has more
// where lids close fast: in a large cooperative, and at night.
const (
	// Founders is the size of epoch 0, and of a small cooperative's epochs by day.
	Founders = 5
	// Fewest is the fewest seats that a change aims for anywhere.
	Fewest = 3
	// Wardens is the most seats that a parked epoch has, and so the most of any epoch.
	Wardens = 21

	daySeats, nightSeats = 7, 13 // in a large cooperative; a smaller one has daySeats at night
	// leastSeats is the fewest in a large cooperative. Its rankings are long, so colluders who stay awake often win
	// seats at night, and three must never be a majority.
	leastSeats = 6
	// carriers is how many awake homes a large cooperative wants to see before it lets a partition go on. One of
	// those that were awake when it parked must be up before it can start again.
	carriers = 10
)

// How many of a partition's ranked homes may hold its seats.
const (
	// NearHomes are the first in the ranking. They judge chains, and keep spare copies.
	NearHomes = 15
	// A large cooperative ranks half of its homes, up to mostHomes, so that seats can find the few that stay awake.
	largeFrom, mostHomes = 40, 60
	// With fewer homes than mediumFrom, any two are too large a share to be all asleep on a normal morning.
	mediumFrom = 10
)

// The shares of laptops awake at which an epoch grows for the night, shrinks again, and may park. A voter sees
// other hints than the proposer, so it allows parking a little earlier.
const (
	duskShare, dawnShare   = 3.0 / 5, 2.0 / 3
	parkShare, parkAllowed = 1.0 / 4, 1.0 / 3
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

// Ideal is how many seats an epoch has by day.
func Ideal(homes int) int {
	if homes < largeFrom {
		return Founders
	}
	return daySeats
}

// TirelessHomes is how many of a cooperative's homes need a laptop that never sleeps, for nearly all partitions to
// serve all night. Each needs a majority of its smallest epoch among its ranked homes. Those are a random sample, so
// they should have twice that on average.
func TirelessHomes(homes int) int {
	need, ranked := Scene{Homes: homes}.lastingMajority(), max(Depth(homes), 1)
	return min((2*need*homes+ranked-1)/ranked, need+homes-Depth(homes))
}

// lastingMajority is a majority of the smallest epoch that seats which never sleep may be left with.
func (s Scene) lastingMajority() int {
	if s.Large() {
		return daySeats/2 + 1
	}
	return Fewest/2 + 1
}

// Scene is a cooperative as one host sees it.
type Scene struct {
	Homes, Laptops int
	Awake          float64 // the share of its laptops
}

// Large reports whether rankings go past the near homes.
func (s Scene) Large() bool { return s.Homes >= largeFrom }

// Night reports whether epochs should have their larger size.
func (s Scene) Night() bool { return s.Homes >= mediumFrom && s.Awake < duskShare }

// Allows reports whether an epoch that serves may have so few seats.
func (s Scene) Allows(seats int) bool { return !s.Large() || seats >= leastSeats }

// MayPark reports whether a seat should vote to park.
func (s Scene) MayPark() bool { return s.Homes >= mediumFrom && s.Awake <= parkAllowed }

// Phase differs between two scenes of one cooperative whenever their plans may.
func (s Scene) Phase() int {
	phase, _ := slices.BinarySearch([]float64{lastShare, parkShare, duskShare, dawnShare}, s.Awake)
	return phase
}

// Stamina is how sure a laptop is that it will stay awake through the night.
type Stamina uint8

// The grades.
const (
	Sleepy    Stamina = iota
	Tireless          // it stayed up last night
	Steadfast         // it is held awake, or has stayed up for several nights
)

// Candidate is a host that could take a seat.
type Candidate struct {
	Key     identity.Key
	Home    int  // equal for the laptops of one home
	Leaving bool // by the roster
	Settled bool // the ranking gives it a seat, and it has been awake for long enough to take it back
	Dozed   bool // it last said that it was Tireless, and is away
}

// Planner chooses what should follow an epoch.
type Planner struct {
	Scene
	Old Config
	// Candidates come best first, and include the admitted holders of the old seats.
	Candidates []Candidate
	// Removed is set if the holder of an old seat has been taken off the roster, and Stranded if the rest are no majority.
	Removed, Stranded bool
}

// Size is how many seats the next epoch should have.
func (p Planner) Size() int {
	day := Ideal(p.Homes)
	grown := !p.Old.Parked() && len(p.Old.Seats) > day && p.Awake < dawnShare
	switch {
	case !p.Night() && !grown:
		return day
	case p.Large():
		return nightSeats
	}
	return daySeats
}

// Plan picks the next seats from the candidates that reported. Seats stay where they are unless a settled host
// outranks them. A home's seat goes to the laptop that is likeliest to last the night.
func (p Planner) Plan(reports Reports) []Seat {
	var seats []Seat
	homes := map[int]bool{}
	fill := func(limit int, fits func(c Candidate, leaving bool) bool) {
		for _, c := range p.Candidates {
			report, ok := reports[c.Key]
			if ok && len(seats) < limit && !homes[c.Home] && fits(c, c.Leaving || report.Leaving) {
				homes[c.Home] = true
				seats = append(seats, p.hardiest(c, reports))
			}
		}
	}
	size := p.Size()
	if p.Large() && p.Night() && !p.Old.Parked() {
		// The seats that never sleep come first, so that no lid cuts a change short. Once they can be a majority, the epoch
		// has no more seats than that allows, and no lid can stop it.
		fill(size, func(c Candidate, leaving bool) bool {
			return !leaving && p.Old.Has(c.Key) && reports[c.Key].Stamina == Steadfast
		})
		if len(seats) >= p.lastingMajority() {
			size = min(size, 2*len(seats)-1)
		}
	}
	fill(size, func(c Candidate, leaving bool) bool { return !leaving && (c.Settled || p.Old.Has(c.Key)) })
	fill(size, func(_ Candidate, leaving bool) bool { return !leaving })
	fill(p.Keep(seats, reports), func(c Candidate, _ bool) bool { return p.Old.Has(c.Key) })
	if p.Large() && !p.Allows(len(p.Old.Seats)) { // it cannot go on without growing, even if every other host is full
		fill(leastSeats, func(Candidate, bool) bool { return true })
	}
	return seats
}

// hardiest seats a candidate, or a willing laptop of its home that has more stamina.
func (p Planner) hardiest(best Candidate, reports Reports) Seat {
	for _, c := range p.Candidates {
		if c.Home == best.Home && !c.Leaving && !reports[c.Key].Leaving && reports[c.Key].Stamina > reports[best.Key].Stamina {
			best = c
		}
	}
	return Seat{Key: best.Key, Boot: reports[best.Key].Boot}
}

// Keep is the size below which a sleeper keeps its seat, so that it counts again the moment it wakes. The last
// laptops awake are the last to rise, and must not be left a majority by themselves.
func (p Planner) Keep(planned []Seat, reports Reports) int {
	switch {
	case p.Large():
		return daySeats
	case p.Homes < mediumFrom || p.lasts(planned, reports):
		return Fewest
	}
	return Founders
}

// lasts reports whether the seats that never sleep are a majority of the smallest epoch. A Tireless laptop may
// have been left on just once. So on a night when most of those have gone to sleep, only the Steadfast are believed.
func (p Planner) lasts(planned []Seat, reports Reports) bool {
	steadfast, tireless, dozed := 0, 0, 0
	for _, c := range p.Candidates {
		if c.Dozed {
			dozed++
		}
	}
	for _, s := range planned {
		switch reports[s.Key].Stamina {
		case Steadfast:
			steadfast++
		case Tireless:
			tireless++
		}
	}
	return steadfast >= p.lastingMajority() || steadfast+tireless >= max(p.lastingMajority(), dozed)
}

// Enough reports whether the seats may follow the old epoch.
func (p Planner) Enough(seats []Seat) bool { return p.Old.Enough(len(seats)) && p.Allows(len(seats)) }

// Improves reports whether the planned seats are worth an epoch.
func (p Planner) Improves(planned []Seat, reports Reports) bool {
	return p.Stranded || p.adds(planned) || len(planned) < len(p.Old.Seats) && (len(planned) >= p.Keep(planned, reports) || p.Removed && len(planned) >= Fewest)
}

func (p Planner) adds(planned []Seat) bool {
	return slices.ContainsFunc(planned, func(s Seat) bool { return !slices.Contains(p.Old.Seats, s) })
}

// Parks reports whether the partition should be parked for the night: so few hosts are left that it would soon
// stop, with its majority among the latest to rise. An epoch that is frozen and has too few successors parks too.
// Removed seats cannot merge their records, so they would not agree on a digest.
func (p Planner) Parks(planned []Seat, reports Reports, frozen bool) bool {
	if !p.MayPark() || p.Old.Parked() || p.Stranded || !p.Old.Enough(len(planned)) {
		return false
	}
	// A host that wakes is a sign of the morning, so only a loss counts.
	loses := len(planned) <= len(p.Old.Seats) && p.Old.Epoch > 0 &&
		slices.ContainsFunc(p.Old.Seats, func(s Seat) bool { return !Config{Seats: planned}.Has(s.Key) })
	late := p.Awake <= parkShare && len(planned) > Fewest || p.Awake <= lastShare && len(planned) == Fewest
	return frozen && !p.Enough(planned) || loses && late && p.Dwindles(len(planned)) && !p.lasts(planned, reports)
}

// Dwindles reports whether so many awake homes are too few to carry a partition further into the night.
func (p Planner) Dwindles(homes int) bool { return homes < min(carriers, p.Size()) }
