package witness

import "slices"

const (
	// parksFrom is the number of homes from which the manual has partitions park.
	parksFrom = 10
	// The parts of a night, as shares of the scene.
	lastLid, midnight, firstRiser = 0.55, 0.6, 0.65
)

// night closes nine lids in ten one by one, and opens them in another order. A third of the sleepers restart as they wake.
func (s *storm) night() {
	stocked, awake := s.stocked(), s.closeLids(s.hosts, steadily)
	s.rage(6, pauses)
	s.until(s.ctx, s.part(midnight))
	s.countParked(stocked, awake)
}

// badNight is a night in which a busy seat's disk goes back to the evening, or is emptied. Partitions cut across the
// evening and the morning, and at midnight every device that is awake loses power.
func (s *storm) badNight() { s.troubledNight(steadily) }

// longNight is a bad night whose last lids close slowly enough for seats to park. If none is seen parked, it has shown nothing.
func (s *storm) longNight() {
	if s.troubledNight(slowingDown); s.parked == 0 && s.homesOf(s.hosts) >= parksFrom && s.machine() == 0 {
		s.find(notParked, "no partition with records was seen parked")
	}
}

// A pace gives the share of the evening that has passed when a share of the sleepers have gone.
type pace func(asleep float64) float64

func steadily(asleep float64) float64 { return asleep }

// slowingDown has two thirds of the sleepers go in the first third of the evening.
func slowingDown(asleep float64) float64 { return max(asleep/2, 2*asleep-1) }

func (s *storm) troubledNight(evening pace) {
	stocked := s.stocked()
	victim := s.take(s.busiest(), 1, s.from, s.to)
	s.apply(Snapshot, victim)
	s.during("lost-disk", pick(s.rng, []Action{Wipe, RollBack}), Start, victim, s.part(lastLid*s.rng.Float64()), s.part(firstRiser))
	awake := s.closeLids(slices.DeleteFunc(slices.Clone(s.hosts), func(d int) bool { return slices.Contains(victim, d) }), evening)
	cut := s.part(firstRiser - 0.02)
	rest := slices.Concat(awake, s.gateways)
	s.during("power-cut", Kill, Start, s.take(rest, len(rest), cut, cut), cut, cut)
	s.rage(8, pauses, cuts)
	s.until(s.ctx, s.part(midnight))
	s.countParked(stocked, awake)
}

// closeLids schedules the sleep of nine in ten of these hosts, and returns the rest.
func (s *storm) closeLids(hosts []int, evening pace) (awake []int) {
	order, sleepers := s.rng.Perm(len(hosts)), len(hosts)*9/10
	for i, place := range order[:sleepers] {
		from, to := s.part(lastLid*evening(float64(i)/float64(sleepers))), s.part(firstRiser+0.25*s.rng.Float64())
		s.during("night", Sleep, pick(s.rng, []Action{Wake, Wake, Restart}), s.take(hosts[place:place+1], 1, from, to), from, to)
	}
	for _, place := range order[sleepers:] {
		awake = append(awake, hosts[place])
	}
	return awake
}

// stocked returns the partitions that have records.
func (s *storm) stocked() (partitions []int) {
	for p, views := range s.seats(s.ctx) {
		if slices.ContainsFunc(views, func(v seat) bool { return v.Records > 0 }) {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

// countParked asks the hosts that are awake.
func (s *storm) countParked(stocked, awake []int) {
	views := s.seatsOf(s.ctx, awake)
	for _, p := range stocked {
		if slices.ContainsFunc(views[p], func(v seat) bool { return v.Parked }) {
			s.parked++
		}
	}
	s.logf("%d of %d partitions with records are seen parked", s.parked, len(stocked))
}
