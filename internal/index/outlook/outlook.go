package outlook

import (
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Outlook is a partition as this host believes it to be.
type Outlook struct {
	store.Status
	Planner  seat.Planner
	Awake    time.Duration // into the epoch
	Length   time.Duration // of a generation
	Present  seat.Reports  // what the candidates and the seats would report
	Planned  []seat.Seat
	Able     bool // this host may propose
	Wanted   bool // a change is called for
	Possible bool // enough seats seem awake for one
	Turn     int  // how many hosts should try before this one

	self seat.Seat
	lost func(identity.Key) bool
}

// Assess sends nothing.
func (s *Observer) Assess(p uint16) Outlook {
	o := Outlook{
		Status: s.host.Store.Status(p), Length: s.host.Generation(), Present: seat.Reports{},
		self: s.host.Self, lost: s.host.Lost,
	}
	facts := s.Facts(p)
	o.Awake = s.spell(p).Awake
	config := o.Config
	o.Planner = seat.Planner{Scene: s.host.Scene(), Old: config, Stranded: s.host.Ranking.Stranded(config)}
	s.findCandidates(&o)
	maps.Copy(o.Present, s.Believed(config))
	for _, key := range config.Keys() {
		if report, present := o.Present[key]; present {
			report.Unsure = slices.Contains(facts.Unsure, key) || key == s.host.Self.Key && o.Unsure
			o.Present[key] = report
		}
	}
	o.Planned = o.Planner.Plan(o.Present)
	o.Able = (config.Has(s.host.Self.Key) || facts.Steward) && s.host.Leads(o.State, o.Sum)
	o.Able = o.Able && !s.host.Removed() && !s.host.Ailing() && s.verifier.MayEnd(o.State)
	o.Wanted = o.CalledFor(o.Planned, o.Present)
	o.Possible = config.Prospect(o.Present, nil).Attended()
	o.Turn = len(s.Ahead(o, o.Present))
	return o
}

// findCandidates goes down the ranking until it has more awake homes than a plan and its standbys can use, and
// adds the seats that it has not met by then. A seat that is off the roster still votes, but is no candidate.
func (s *Observer) findCandidates(o *Outlook) {
	list, view, planner := s.host.Ranking.Of(o.Config.Partition), s.host.Roster.Current(), &o.Planner
	homes := map[int]bool{}
	add := func(c seat.Candidate, ideal bool) {
		b := s.host.BeliefOf(c.Key)
		c.Settled = ideal && !b.Steady.IsZero() && time.Since(b.Steady) >= s.host.Generation()/SettleShare
		c.Dozed = b.Stamina == seat.Tireless && b.Absent()
		planner.Candidates = append(planner.Candidates, c)
		if !b.Absent() {
			o.Present[c.Key] = b.Report()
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

// Believed is what an epoch's seats would report, if none is blank.
func (s *Observer) Believed(config seat.Config) seat.Reports {
	reports, view := seat.Reports{}, s.host.Roster.Current()
	for i, key := range config.Keys() {
		b := s.host.BeliefOf(key)
		if _, answers := roster.Laptop(view, key); !answers || b.Absent() {
			continue
		}
		report := b.Report()
		if report.Boot == 0 { // it has not been heard, so it may be the run that is named
			report.Boot = max(config.Seats[i].Boot, 1)
		}
		report.Epoch, report.Leaving = config.Epoch, report.Leaving || !s.host.Ranking.Admitted(key)
		reports[key] = report
	}
	return reports
}

// CalledFor reports whether the epoch should end, given the seats that the reports allow.
func (o Outlook) CalledFor(planned []seat.Seat, reports seat.Reports) bool {
	switch {
	case o.Config.Parked():
		return o.Planner.Enough(planned)
	case o.Parks(planned, reports):
		return true
	}
	generation := o.Length
	if len(planned) < min(o.Planner.Keep(planned, reports), len(o.Config.Seats)) {
		generation *= OverdueGenerations
	}
	ends := o.Frozen() || o.Config.Due(o.Awake, generation) || o.thirdIsLost(planned, reports)
	return o.Planner.Enough(planned) && (ends || o.Planner.Improves(planned, reports) || o.hasUnsure(planned, reports))
}

// hasUnsure reports whether a seat that is to stay is unsure. Only a new epoch lets it serve.
func (o Outlook) hasUnsure(planned []seat.Seat, reports seat.Reports) bool {
	return slices.ContainsFunc(planned, func(s seat.Seat) bool {
		report := reports[s.Key]
		return o.Config.Has(s.Key) && report.Unsure && !report.Leaving
	})
}

// Parks reports whether the next epoch should be a parked one.
func (o Outlook) Parks(planned []seat.Seat, reports seat.Reports) bool {
	return o.Planner.Parks(planned, reports, o.Frozen())
}

// Ahead lists the hosts that have a better claim than this one to propose: seats that stay before those that
// leave, then the live before the restarted, then by their order. An unsure seat counts as one that leaves,
// but in a void epoch a sure one does: it may be the proposer that made the epoch void, and would again. Stewards come last, by rank.
func (s *Observer) Ahead(o Outlook, reports seat.Reports) []identity.Key {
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
		if v.Seat.Key == s.host.Self.Key {
			return keys
		}
		if !o.Planner.Removed || s.host.Ranking.Admitted(v.Seat.Key) {
			keys = append(keys, v.Seat.Key)
		}
	}
	if o.Planner.Stranded {
		stewards := o.Spares(len(o.Planner.Candidates))
		if i := slices.Index(stewards, s.host.Self.Key); i >= 0 {
			stewards = stewards[:i]
		}
		keys = append(keys, stewards...)
	}
	return keys
}

// Absent counts the seats that seem to be away, in an epoch that needs them.
func (o Outlook) Absent() int {
	if o.Config.Parked() {
		return 0
	}
	return len(o.Config.Seats) - len(o.Present.Voters(o.Config))
}

// Stopped reports whether every seat that is awake has restarted.
func (o Outlook) Stopped() bool {
	return !slices.ContainsFunc(o.Present.Voters(o.Config), o.Config.Live)
}

// Endangered reports whether a large cooperative's epoch has lost several seats, and may soon lose more.
func (o Outlook) Endangered() bool { return o.Planner.Large() && o.Absent() > 1 }

// Spares lists the best n candidates that have no seat and seem awake.
func (o Outlook) Spares(n int) []identity.Key {
	var keys []identity.Key
	for _, c := range o.Planner.Candidates {
		if _, awake := o.Present[c.Key]; awake && len(keys) < n && !o.Config.Has(c.Key) {
			keys = append(keys, c.Key)
		}
	}
	return keys
}

// Seated reports whether a home has a seat.
func (o Outlook) Seated(home int) bool {
	return !o.Config.Parked() && slices.ContainsFunc(o.Planner.Candidates, func(c seat.Candidate) bool {
		return c.Home == home && o.Config.Has(c.Key)
	})
}

// StandbyHosts lists the hosts to keep up to date. It goes further down the ranking only if they all sleep.
func (o Outlook) StandbyHosts() []identity.Key {
	keys := o.Spares(1)
	n := 0
	for _, c := range o.Planner.Candidates {
		if !o.Config.Has(c.Key) {
			if n++; n <= Standbys && !slices.Contains(keys, c.Key) {
				keys = append(keys, c.Key)
			}
		}
	}
	return keys
}

// AsksForChange reports whether this host is a live seat that has lost records, and a new epoch seems possible.
func (o Outlook) AsksForChange() bool {
	return o.Blank && slices.Contains(o.Config.Seats, o.self) && o.Possible && o.Planner.Enough(o.Planned)
}
