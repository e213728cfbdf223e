package moves

import (
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// outlook is a partition as this host believes it to be.
type outlook struct {
	store.Status
	planner    seat.Planner
	awake      time.Duration // into the epoch
	generation time.Duration // its length
	present    seat.Reports  // what the candidates and the seats would report
	planned    []seat.Seat
	lost       func(identity.Key) bool
	able       bool // this host may propose
	wanted     bool // a change is called for
	possible   bool // enough seats seem awake for one
	turn       int  // how many hosts should try before this one
}

// assess sends nothing.
func (s *Mover) assess(p uint16) outlook {
	o := outlook{Status: s.Store.Status(p), generation: s.Generation(), lost: s.Lost, present: seat.Reports{}}
	s.mu.Lock()
	o.awake = s.spell(p).Awake
	steward := s.stewards(p)
	unsure := s.duty(p).unsure
	s.mu.Unlock()
	config := o.Config
	o.planner = seat.Planner{Scene: s.Scene(), Old: config, Stranded: s.Ranking.Stranded(config)}
	s.findCandidates(&o)
	maps.Copy(o.present, s.believed(config))
	for _, key := range config.Keys() {
		if report, present := o.present[key]; present {
			report.Unsure = slices.Contains(unsure, key) || key == s.Self.Key && o.Unsure
			o.present[key] = report
		}
	}
	o.planned = o.planner.Plan(o.present)
	o.able = (config.Has(s.Self.Key) || steward) && s.Leads(o.State, o.Sum) && !s.Removed() && !s.Ailing()
	o.able = o.able && s.verifier.MayEnd(o.State)
	o.wanted = o.calledFor(o.planned, o.present)
	o.possible = config.Prospect(o.present, nil).Attended()
	o.turn = len(s.ahead(o, o.present))
	return o
}

// findCandidates goes down the ranking until it has more awake homes than a plan and its standbys can use, and
// adds the seats that it has not met by then. A seat that is off the roster still votes, but is no candidate.
func (s *Mover) findCandidates(o *outlook) {
	list, view, planner := s.Ranking.Of(o.Config.Partition), s.Roster.Current(), &o.planner
	homes := map[int]bool{}
	add := func(c seat.Candidate, ideal bool) {
		b := s.BeliefOf(c.Key)
		c.Settled = ideal && !b.Steady.IsZero() && time.Since(b.Steady) >= s.Generation()/settleShare
		c.Dozed = b.Stamina == seat.Tireless && b.Absent()
		planner.Candidates = append(planner.Candidates, c)
		if !b.Absent() {
			o.present[c.Key] = b.Report()
			if !b.Leaving {
				homes[c.Home] = true
			}
		}
	}
	for i, key := range list.Hosts {
		if len(homes) < seat.NearHomes || o.Config.Has(key) || homes[int(list.Ranks[i])] {
			add(seat.Candidate{Key: key, Home: int(list.Ranks[i])}, i < list.Ideal())
		}
	}
	for i, key := range slices.DeleteFunc(o.Config.Keys(), list.Has) {
		if host, admitted := view.Device(key); admitted && host.IsHost() {
			home := list.Depth + i
			if sibling := slices.IndexFunc(list.Hosts, func(k identity.Key) bool {
				other, _ := view.Device(k)
				return other.Home == host.Home
			}); sibling >= 0 {
				home = int(list.Ranks[sibling])
			}
			add(seat.Candidate{Key: key, Home: home, Leaving: host.Retiring}, false)
			continue
		}
		planner.Removed = true
	}
}

// believed is what an epoch's seats would report, if none is blank.
func (s *Mover) believed(config seat.Config) seat.Reports {
	reports, view := seat.Reports{}, s.Roster.Current()
	for i, key := range config.Keys() {
		b := s.BeliefOf(key)
		if _, answers := roster.Laptop(view, key); !answers || b.Absent() {
			continue
		}
		report := b.Report()
		if report.Boot == 0 { // it has not been heard, so it may be the run that is named
			report.Boot = max(config.Seats[i].Boot, 1)
		}
		report.Epoch, report.Leaving = config.Epoch, report.Leaving || !s.Ranking.Admitted(key)
		reports[key] = report
	}
	return reports
}

// calledFor reports whether the epoch should end, given the seats that the reports allow.
func (o outlook) calledFor(planned []seat.Seat, reports seat.Reports) bool {
	switch {
	case o.Config.Parked():
		return o.planner.Enough(planned)
	case o.parks(planned, reports):
		return true
	}
	generation := o.generation
	if len(planned) < min(o.planner.Keep(planned, reports), len(o.Config.Seats)) {
		generation *= overdueGenerations
	}
	ends := o.Frozen() || o.Config.Due(o.awake, generation) || o.thirdIsLost(planned, reports)
	return o.planner.Enough(planned) && (ends || o.planner.Improves(planned, reports) || o.hasUnsure(planned, reports))
}

// hasUnsure reports whether a seat that is to stay is unsure. Only a new epoch lets it serve.
func (o outlook) hasUnsure(planned []seat.Seat, reports seat.Reports) bool {
	return slices.ContainsFunc(planned, func(s seat.Seat) bool {
		report := reports[s.Key]
		return o.Config.Has(s.Key) && report.Unsure && !report.Leaving
	})
}

// parks reports whether the next epoch should be a parked one.
func (o outlook) parks(planned []seat.Seat, reports seat.Reports) bool {
	return o.planner.Parks(planned, reports, o.Frozen())
}

// ahead lists the hosts that have a better claim than this one to propose: seats that stay before those that
// leave, then the live before the restarted, then by their order. An unsure seat counts as one that leaves,
// but in a void epoch a sure one does: it may be the proposer that made the epoch void, and would again. Stewards come last, by rank.
func (s *Mover) ahead(o outlook, reports seat.Reports) []identity.Key {
	config := o.Config
	voters := reports.Voters(config)
	void := config.Void(reports)
	handicap := func(v seat.Voter) int {
		switch {
		case v.Blank || reports[v.Seat.Key].Unsure != void || reports[v.Seat.Key].Leaving:
			return 2
		case !config.Live(v):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(voters, func(a, b seat.Voter) int { return handicap(a) - handicap(b) })
	var keys []identity.Key
	for _, v := range voters {
		if v.Seat.Key == s.Self.Key {
			return keys
		}
		if !o.planner.Removed || s.Ranking.Admitted(v.Seat.Key) {
			keys = append(keys, v.Seat.Key)
		}
	}
	if o.planner.Stranded {
		stewards := o.spares(len(o.planner.Candidates))
		if i := slices.Index(stewards, s.Self.Key); i >= 0 {
			stewards = stewards[:i]
		}
		keys = append(keys, stewards...)
	}
	return keys
}

// absent counts the seats that seem to be away, in an epoch that needs them.
func (o outlook) absent() int {
	if o.Config.Parked() {
		return 0
	}
	return len(o.Config.Seats) - len(o.present.Voters(o.Config))
}

// stopped reports whether every seat that is awake has restarted.
func (o outlook) stopped() bool {
	return !slices.ContainsFunc(o.present.Voters(o.Config), o.Config.Live)
}

// endangered reports whether a large cooperative's epoch has lost several seats, and may soon lose more.
func (o outlook) endangered() bool { return o.planner.Large() && o.absent() > 1 }

// need is how much an epoch needs the change that is called for.
type need int

const (
	optional need = iota // it would only follow the ranking or the cooperative's size, or begin a generation
	relief               // one seat's disk is sick or full
	pressing             // the epoch is short of seats or has begun to end, or a seat has gone or is about to
)

// need counts a silent seat of an empty partition as slow, unless presence has lost it too. Moving a slow host's
// hundreds of seats at once would make it slower.
func (s *Mover) need(o outlook, u urgency) need {
	seats := len(o.Config.Seats)
	leaves := o.planner.Removed || slices.ContainsFunc(o.planner.Candidates, func(c seat.Candidate) bool { return c.Leaving && o.Config.Has(c.Key) })
	if short := seats < len(o.planned) && (seats < seat.Founders || o.planner.Night()); short || leaves || o.Frozen() || o.Config.Parked() {
		return pressing
	}
	n := optional
	for _, held := range o.Config.Seats {
		report, present := o.present[held.Key]
		slow := u == empty && s.Presence != nil && !s.Jury.Asleep(held.Key)
		if present && (report.Boot != held.Boot || report.Unsure) || !present && !slow || report.Leaving && n == relief || s.goesSoon(held.Key) {
			return pressing
		}
		if report.Leaving {
			n = relief
		}
	}
	return n
}
