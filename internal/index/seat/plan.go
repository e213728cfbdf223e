package seat

import (
	"cmp"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// PassOver is how many willing homes a choice of seats may leave out. No two hosts see quite the same ones
// awake, and colluders may look willing to the voters while they fail the proposer.
const PassOver = 3

// QuickCopy is how many records a host may lack, for a change to ask it to copy them. That takes some seconds.
// One that lacks more copies them as a standby.
const QuickCopy = 10_000

// Candidate is a host that could take a seat.
type Candidate struct {
	Key     identity.Key
	Home    int // equal for the laptops of one home
	Habit   roster.Habit
	Leaving bool // by the roster
	Benched bool // it keeps the records whether or not it sits
	Settled bool // the ranking gives it a seat, and it has been awake for long enough to take it back
	Lacks   bool // it is awake, but would take long to copy the records
	Dozed   bool // it stayed up last night only, and is away
}

// Planner chooses what should follow an epoch.
type Planner struct {
	Scene
	Old     Config
	Records uint64 // in the partition
	// Candidates come best first, and include the admitted holders of the old seats.
	Candidates []Candidate
	// Removed is set if the holder of an old seat has been taken off the roster, and Stranded if the rest are no majority.
	Removed, Stranded bool
	// Pressed is set if the change has failed before, or does without hosts that are late.
	Pressed bool
}

// Size is the most seats that the next epoch should have.
func (p Planner) Size() int { return p.Ideal(p.Records > 0) }

// Bulky reports whether a whole copy of the partition is too much for a change to wait for.
func (p Planner) Bulky() bool { return p.Records > QuickCopy }

// Reserve is the size below which hosts from beyond the replica set get seats. Each costs a whole copy, so few do if that
// is much, or if the planned seats will last the night.
func (p Planner) Reserve(planned []Seat) int {
	if p.Bulky() || p.lasts(planned) {
		return p.Ideal(false)
	}
	return min(p.Size(), p.fit(reserveSeats))
}

// Plan picks the next seats from the candidates that reported and have the records. Seats stay where they are unless a
// settled host outranks them. So an epoch shrinks as its replica set goes to bed, until those who stay awake are left.
func (p Planner) Plan(reports Reports) []Seat {
	var seats []Seat
	homes := map[int]bool{}
	fill := func(candidates []Candidate, limit int, fits func(Candidate) bool) {
		for _, c := range candidates {
			report, ok := reports[c.Key]
			if ok && len(seats) < limit && !homes[c.Home] && fits(c) {
				homes[c.Home] = true
				seats = append(seats, Seat{Key: c.Key, Boot: report.Boot})
			}
		}
	}
	willing := func(c Candidate) bool { return !c.Leaving && !reports[c.Key].Leaving }
	ready := func(c Candidate) bool { return willing(c) && !c.Lacks }
	sits := func(c Candidate) bool { return p.Old.Has(c.Key) }

	size := p.Size()
	fill(p.Candidates, size, func(c Candidate) bool {
		return ready(c) && c.Habit == roster.UpEveryNight && (c.Benched || sits(c))
	})
	lasting := 2*len(seats) - 1 // the most seats of which those are a majority
	if p.Strict {
		lasting--
	}
	if lasting < size && p.restsOn(len(seats), lasting) {
		size = lasting
	} else {
		seats = nil
		clear(homes)
	}
	fill(p.Candidates, size, func(c Candidate) bool { return ready(c) && (c.Settled || sits(c)) })
	fill(p.Candidates, size, func(c Candidate) bool { return ready(c) && c.Benched })
	fill(p.inLine(homes), p.Reserve(seats), ready)
	if p.Old.Parked() || p.Stranded { // such an epoch has no standbys, so its change must bring the records
		fill(p.Candidates, p.Keep(seats), willing)
	}
	fill(p.Candidates, p.Keep(seats), sits)
	if !p.Allows(len(p.Old.Seats)) { // it cannot go on without growing, even if every other host is full
		fill(p.Candidates, leastSeats, willing)
		fill(p.Candidates, leastSeats, func(Candidate) bool { return true })
	}
	if !p.Strict && p.Trims(len(seats)) {
		seats = seats[:len(seats)-1]
	}
	// The first seat proposes, so no lid should cut its changes short.
	slices.SortStableFunc(seats, func(a, b Seat) int { return cmp.Compare(p.habit(b), p.habit(a)) })
	if p.Strict {
		return seats[:p.evenSize(seats)]
	}
	if p.shedsSleeper(seats) {
		seats = seats[:len(seats)-1]
	}
	return seats
}

func (p Planner) owls(seats []Seat) int {
	return len(slices.DeleteFunc(slices.Clone(seats), func(s Seat) bool { return p.habit(s) != roster.UpEveryNight }))
}

// evenSize is how many of the seats, which are sorted by habit, a strict epoch keeps. If it has shrunk until half of them never
// sleep, it drops two more. No lids can stop it then, which even a pressed change wants.
func (p Planner) evenSize(seats []Seat) int {
	size, owls := len(seats), p.owls(seats)
	if p.Trims(size) {
		size--
	}
	lasting := 2*owls - 2
	shrunken := p.Large() && size < p.Size()
	if lasting >= WideHomes && (size == lasting+1 || size == lasting+2 && shrunken) {
		return lasting
	}
	return size
}

// shedsSleeper is Trims for an epoch that is not strict, and that the night would cut anyway. It has one more lid that can stop
// it than the odd one below. If half of its seats never sleep, no lids can stop that one, which even a pressed change wants.
func (p Planner) shedsSleeper(seats []Seat) bool {
	owls := p.owls(seats)
	if !p.Large() || len(seats)%2 == 1 || owls < p.lastingMajority() {
		return false
	}
	return 2*owls == len(seats) || 2*owls < len(seats) && !p.Pressed
}

// Trims reports whether so many seats are one too many: they stop after as many losses as one fewer would, and have one more
// to lose. That goes for an odd number in a strict epoch, and otherwise for an even one. A change that is pressed keeps the
// seat, as voters refuse a plan that leaves out too many.
//
// If it is not strict, a small epoch keeps it too, as colluders then need one more. So does any at night, when it has shrunk
// and needs each disk that it can get if all its seats reboot.
func (p Planner) Trims(seats int) bool {
	if p.Strict {
		return seats > WideHomes && seats%2 == 1 && !p.Pressed
	}
	return seats > reserveSeats && seats%2 == 0 && !p.Pressed && !p.Night()
}

// Unnarrowed drops the last of five seats that have taken the records, if voters may see a sixth host that could. They refuse
// a narrow epoch then, as its proposer may be the one who means to lie. Four seats are not narrow.
func (p Planner) Unnarrowed(ready []Seat, planned int, refused bool) []Seat {
	if p.Strict && len(ready) == Founders && p.Homes >= WideHomes && (planned > Founders || refused) {
		return ready[:Founders-1]
	}
	return ready
}

// restsOn reports whether the epoch should be cut to so few seats that the laptops which never sleep are their majority.
// No order of lids can then stop it.
func (p Planner) restsOn(owls, seats int) bool {
	cut := len(p.Old.Seats) <= seats && p.Awake < dawnShare
	return (p.Night() || cut) && p.MayRestOn(owls)
}

// inLine lists the candidates that voters would let sit beside the seated homes. Colluders can always have the
// records, so beyond the replica set those who lack them keep their place in the line.
func (p Planner) inLine(seated map[int]bool) []Candidate {
	passed := map[int]bool{}
	for i, c := range p.Candidates {
		if c.Lacks && !c.Benched && !seated[c.Home] {
			passed[c.Home] = true
		}
		if len(passed) == PassOver {
			return p.Candidates[:i]
		}
	}
	return p.Candidates
}

func (p Planner) habit(s Seat) roster.Habit {
	i := slices.IndexFunc(p.Candidates, func(c Candidate) bool { return c.Key == s.Key })
	if i < 0 {
		return roster.Sleeps
	}
	return p.Candidates[i].Habit
}

// Standbys lists the hosts without a seat that should be given the records. The replica set is, awake or not: to replace
// each one that sleeps would copy a partition at every lid. Others are only if too few holders are awake.
func (p Planner) Standbys(planned []Seat, awake Reports) (keys []identity.Key) {
	homes := map[int]bool{}
	willing := func(c Candidate) bool {
		report, ok := awake[c.Key]
		return ok && !c.Leaving && !report.Leaving
	}
	for _, c := range p.Candidates {
		sits := p.Old.Has(c.Key)
		if c.Benched && !sits {
			keys = append(keys, c.Key)
		}
		if willing(c) && (c.Benched || sits) {
			homes[c.Home] = true
		}
	}
	wanted := p.holders(planned)
	for _, c := range p.Candidates {
		if len(homes) < wanted && willing(c) && !homes[c.Home] {
			homes[c.Home] = true
			keys = append(keys, c.Key)
		}
	}
	return keys
}

// holders is how many awake homes should have the records. Late at night each new one would soon sleep too, and in
// time every ranked laptop would have a copy. So none is sought once the partition can last the night, or can park.
func (p Planner) holders(planned []Seat) int {
	owls := slices.DeleteFunc(slices.Clone(planned), func(s Seat) bool { return p.habit(s) == roster.Sleeps })
	switch {
	case p.Night() && p.lasts(planned) && len(owls) >= p.Old.Majority():
		return 0
	case p.Night() && (p.lasts(planned) || p.Awake <= parkShare):
		return p.Keep(planned)
	}
	return p.Reserve(planned) + 1
}

// Keep is the size below which a sleeper keeps its seat, so that it counts again the moment it wakes. The last
// laptops awake are the last to rise, and must not be left a majority by themselves.
func (p Planner) Keep(planned []Seat) int {
	switch {
	case p.Large() && p.Strict:
		return leastSeats
	case p.Large():
		return emptySeats
	case p.Small() || p.lasts(planned):
		return Fewest
	}
	return Founders
}

// lasts reports whether the seats that never sleep are a majority of the smallest epoch. A laptop that was up last night
// may have been left on just once. So on a night when most of those have gone to sleep, the rest are not believed.
func (p Planner) lasts(planned []Seat) bool {
	always, lately, dozed := 0, 0, 0
	for _, c := range p.Candidates {
		if c.Dozed {
			dozed++
		}
	}
	for _, s := range planned {
		switch p.habit(s) {
		case roster.UpEveryNight:
			always++
		case roster.UpLastNight:
			lately++
		}
	}
	return always >= p.lastingMajority() || always+lately >= max(p.lastingMajority(), dozed)
}

// Enough reports whether the seats may follow the old epoch.
func (p Planner) Enough(seats []Seat) bool { return p.Old.Enough(len(seats)) && p.Allows(len(seats)) }

// Improves reports whether the planned seats are worth an epoch.
func (p Planner) Improves(planned []Seat) bool {
	if p.Stranded || p.adds(planned) || p.turnsStrict(planned) {
		return true
	}
	floor := p.Keep(planned)
	if p.Removed {
		floor = Fewest
	} else if p.Large() && len(p.Old.Seats) > floor { // six seats have the same majority as seven
		floor = leastSeats
	}
	return len(planned) < len(p.Old.Seats) && len(planned) >= floor
}

// turnsStrict reports whether the planned seats would begin the first strict epoch. Two of three would keep their sleeper.
func (p Planner) turnsStrict(planned []Seat) bool {
	return p.Strict && !p.Old.Strict && len(planned) >= min(Fewest, len(p.Old.Seats))
}

func (p Planner) adds(planned []Seat) bool {
	return slices.ContainsFunc(planned, func(s Seat) bool { return !slices.Contains(p.Old.Seats, s) })
}

// Parks reports whether the partition should be parked for the night: so few hosts are left that it would soon
// stop, with its majority among the latest to rise. An epoch that is frozen and has too few successors parks too.
// Removed seats cannot merge their records, so they would not agree on a digest.
func (p Planner) Parks(planned []Seat, frozen bool) bool {
	if !p.MayPark() || p.Old.Parked() || p.Stranded || !p.Old.Enough(len(planned)) {
		return false
	}
	// A host that wakes is a sign of the morning, so only a loss counts.
	loses := len(planned) <= len(p.Old.Seats) && p.Old.Epoch > 0 &&
		slices.ContainsFunc(p.Old.Seats, func(s Seat) bool { return !Config{Seats: planned}.Has(s.Key) })
	late := p.Awake <= parkShare && len(planned) > Fewest || p.Awake <= lastShare && len(planned) == Fewest
	return frozen && !p.Enough(planned) || loses && late && p.Dwindles(len(planned)) && !p.lasts(planned)
}

// StaysUp reports whether the present seats alone, of those that are planned, can serve all night. No honest proposer parks then.
func (p Planner) StaysUp(planned []Seat) bool {
	sitting := slices.DeleteFunc(slices.Clone(planned), func(s Seat) bool { return !slices.Contains(p.Old.Seats, s) })
	return p.Enough(sitting) && p.owls(sitting) >= p.lastingMajority()
}

// Dwindles reports whether so many awake homes are too few to carry a partition further into the night.
func (p Planner) Dwindles(homes int) bool {
	if p.Large() {
		return homes < min(parkedReplicas, p.Size())
	}
	return homes < p.Ideal(false)
}
