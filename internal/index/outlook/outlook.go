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
	Review   bool // a change may end an objection
	Furthers bool // its proposer has found that it does
	Turn     int  // how many hosts should try before this one

	self seat.Seat
	lost func(identity.Key) bool
	soon func(identity.Key) bool // the host is handing its seats over
}

// Assess sends nothing.
func (s *Observer) Assess(p uint16) Outlook {
	o := Outlook{
		Status: s.host.Store.Status(p), Length: s.host.Generation(), Present: seat.Reports{},
		self: s.host.Self, lost: s.host.Lost, soon: func(key identity.Key) bool { return s.host.BeliefOf(key).Soon },
	}
	facts := s.Facts(p)
	o.Awake = s.spell(p).Awake
	config := o.Config
	o.Planner = seat.Planner{Scene: s.host.Scene(), Old: config, Stranded: s.host.Ranking.Stranded(config)}
	o.Planner.Records, o.Planner.Pressed = o.Sum.Count, o.Frozen()
	s.findCandidates(&o)
	maps.Copy(o.Present, s.Believed(config))
	for _, key := range config.Keys() {
		if report, present := o.Present[key]; present {
			report.Diverged = slices.Contains(facts.Diverged, key) || key == s.host.Self.Key && o.Diverged
			o.Present[key] = report
		}
	}
	o.Turn = len(s.Ahead(o, o.Present))
	o.markLacking(facts)
	o.Planned = o.Planner.Plan(o.Present)
	o.Able = (config.Has(s.host.Self.Key) || facts.OutsideProposer) && s.host.Leads(o.State, o.Sum)
	o.Able = o.Able && !s.host.Removed() && !s.host.Ailing() && s.verifier.MayEnd(o.State)
	o.Review = reviewDue(config, facts)
	o.Wanted = o.CalledFor(o.Planned, o.Present) || o.Review && o.Planner.Enough(o.Planned)
	o.Possible = config.Prospect(o.Present, s.host.Lost).Attended()
	return o
}

// markLacking marks the candidates that would take long to copy the records. Only the first seat follows their copies.
// The others would each probe them in vain, so they hope for the best only if the epoch is in need.
func (o *Outlook) markLacking(facts Facts) {
	if !o.Planner.Bulky() {
		return
	}
	hopes := o.Turn == 0 || o.Absent() > 0 || o.Frozen()
	for i := range o.Planner.Candidates {
		c := &o.Planner.Candidates[i]
		_, awake := o.Present[c.Key]
		sits := o.Config.Has(c.Key) && !o.Config.Parked()
		if awake && !sits && c.Key != o.self.Key {
			lacks, known := facts.Lacks[c.Key]
			c.Lacks = lacks || !known && !hopes
		}
	}
}

// findCandidates goes down the line until it has the replica set and more awake homes than a reserve can use, and
// adds the seats that it has not met by then. A seat that is off the roster still votes, but is no candidate.
func (s *Observer) findCandidates(o *Outlook) {
	list, view, planner := s.host.Ranking.Of(o.Config.Partition), s.host.Roster.Current(), &o.Planner
	homes := map[int]bool{}
	add := func(c seat.Candidate, ideal bool) {
		b := s.host.BeliefOf(c.Key)
		c.Habit = view.Habit(c.Key)
		steady := !b.Steady.IsZero() && time.Since(b.Steady) >= s.host.Generation()/SettleShare
		c.Settled = ideal && (steady || c.Habit == roster.UpEveryNight)
		c.Dozed = c.Habit == roster.UpLastNight && b.Absent()
		planner.Candidates = append(planner.Candidates, c)
		if !b.Absent() {
			o.Present[c.Key] = b.Report()
			if !b.Leaving {
				homes[c.Home] = true
			}
		}
	}
	place, ideal, replicaSet := 0, list.Ideal(o.Sum.Count > 0), planner.ReplicaSet()
	for key, home := range list.Line() {
		if place < replicaSet || len(homes) < seat.NearHomes || o.Config.Has(key) {
			add(seat.Candidate{Key: key, Home: home, Benched: place < replicaSet}, place < ideal)
		}
		place++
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
	case o.Parks(planned):
		return true
	}
	generation := o.Length
	if len(planned) < min(o.Planner.Keep(planned), len(o.Config.Seats)) {
		generation *= OverdueGenerations
	}
	ends := o.Frozen() || o.Furthers || o.Config.Due(o.Awake, generation) || o.thirdIsLost(planned, reports)
	return o.Planner.Enough(planned) && (ends || o.Planner.Improves(planned) || o.hasDiverged(planned, reports))
}

// WantedWithout reports whether the epoch should end even if none of these hosts can sit in the next.
func (o Outlook) WantedWithout(hosts []identity.Key) bool {
	rest := maps.Clone(o.Present)
	maps.DeleteFunc(rest, func(key identity.Key, _ seat.Report) bool { return slices.Contains(hosts, key) })
	planned := o.Planner.Plan(rest)
	return (len(planned) >= seat.Fewest || o.IsPair(planned)) && o.CalledFor(planned, rest)
}

// hasDiverged reports whether a seat that is to stay has diverged. Only a new epoch lets it serve. One that is leaving
// because of its disk could not take the records.
func (o Outlook) hasDiverged(planned []seat.Seat, reports seat.Reports) bool {
	return slices.ContainsFunc(planned, func(s seat.Seat) bool {
		report := reports[s.Key]
		return o.Config.Has(s.Key) && report.Diverged && (!report.Leaving || o.soon(s.Key) && !report.Ailing)
	})
}

// Parks reports whether the next epoch should be a parked one.
func (o Outlook) Parks(planned []seat.Seat) bool { return o.Planner.Parks(planned, o.Frozen()) }

// Ahead lists the hosts that have a better claim than this one to propose: seats that stay before those that
// leave, then the live before the restarted, then by their order. A diverged seat counts as one that leaves,
// but in a void epoch an in-sync one does: it may be the proposer that made the epoch void, and would again. Outside proposers come last, by rank.
func (s *Observer) Ahead(o Outlook, reports seat.Reports) []identity.Key {
	config := o.Config
	voters := reports.Voters(config)
	void := config.Void(reports)
	handicap := func(v seat.Voter) int {
		switch {
		case v.Blank || reports[v.Seat.Key].Diverged != void || reports[v.Seat.Key].Leaving:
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
		outsideProposers := o.Spares(len(o.Planner.Candidates))
		if i := slices.Index(outsideProposers, s.host.Self.Key); i >= 0 {
			outsideProposers = outsideProposers[:i]
		}
		keys = append(keys, outsideProposers...)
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

// Serves reports whether a majority of the seats seem to take writes.
func (o Outlook) Serves() bool {
	serving := 0
	for _, v := range o.Present.Voters(o.Config) {
		if o.Config.Live(v) && !o.Present[v.Seat.Key].Diverged && (v.Seat != o.self || o.Writable(o.self)) {
			serving++
		}
	}
	return serving >= o.Config.Majority()
}

// Hasty reports whether a change should rather do without a late seat than wait to be sure of it. Where lids are many,
// another has often just closed.
func (o Outlook) Hasty() bool {
	return o.Planner.Large() || len(o.Config.Seats) > o.Planner.Ideal(false)
}

// Endangered reports whether such an epoch has lost several seats, and may soon lose more.
func (o Outlook) Endangered() bool { return o.Hasty() && o.Absent() > 1 && !o.Ample() }

// Ample reports whether an epoch is wide, and so nearly all of its seats serve that a change of them is in no hurry.
func (o Outlook) Ample() bool {
	serving := 0
	for _, v := range o.Present.Voters(o.Config) {
		report := o.Present[v.Seat.Key]
		if o.Config.Live(v) && !report.Diverged && !report.Leaving {
			serving++
		}
	}
	seats := len(o.Config.Seats)
	kept := serving
	if o.Planner.Trims(serving) {
		kept--
	}
	if o.Frozen() || len(o.Planned) < kept { // the plan drops seats that will soon sleep
		return false
	}
	return serving > o.Planner.Ideal(false) && serving >= seats-seats/ampleShare
}

// Shrunken reports whether an epoch has lost seats to the evening, and is left with so few that a handful of lids can stop it.
func (o Outlook) Shrunken() bool {
	return len(o.Config.Seats) < min(o.Planner.Size(), roomySeats)
}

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

// StandbyHosts lists the hosts to keep up to date.
func (o Outlook) StandbyHosts() []identity.Key { return o.Planner.Standbys(o.Planned, o.Present) }

// AsksForChange reports whether this host is a live seat that has lost records, and a new epoch seems possible.
func (o Outlook) AsksForChange() bool {
	if o.Diverged && o.Config.Sleeper(o.self.Key) { // the other two know, and must stay unfrozen while it copies
		return false
	}
	return o.Blank && slices.Contains(o.Config.Seats, o.self) && o.Possible && o.Planner.Enough(o.Planned)
}
