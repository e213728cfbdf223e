package upgrade

// Laptops announce in the roster how far they are with the chosen release. Package turn has the rule of waves.

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/upgrade/turn"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// defaultProbation is how long a release must work on a laptop, awake, before the next wave counts on it.
	defaultProbation = 24 * time.Hour
	// A probation is counted in so many steps, of which a restart forgets one.
	probationSteps = 100
	// maxRepeats is how often one run of a program announces the same.
	maxRepeats = 8
	// examined is how many of the laptops that have gone first a laptop examines.
	examined = 3
	// examineWait bounds that, as the laptop is busy meanwhile.
	examineWait = time.Minute
)

// probation is a day, unless the settings have shortened the trial.
func (s *Service) probation() time.Duration {
	if s.Trial < defaultTrial {
		return s.Trial
	}
	return defaultProbation
}

func (s *Service) waves(laptop Laptop, chosen release.Version) turn.Waves {
	state, gone := s.Roster.State(), laptop.Gone()
	var entrants []turn.Entrant
	for _, host := range state.Hosts() {
		progress := state.Announcement(host.Key).Upgrade
		if progress.To == chosen && host.Key != s.Endpoint.Self() {
			entrants = append(entrants, turn.Entrant{Home: host.Home, Proved: progress.Proved, Gone: gone[host.Key]})
		}
	}
	return turn.WavesOf(entrants)
}

// examine has this program judge the new one, by reading back what members have stored on laptops that run it.
func (s *Service) examine(ctx context.Context, laptop Laptop, scene turn.Scene, chosen release.Version) turn.Obstacle {
	if len(s.waves(laptop, chosen).Proved) == 0 {
		return turn.None
	}
	ctx, cancel := context.WithTimeout(ctx, examineWait)
	defer cancel()
	var upgraded []identity.Key
	for other, answer := range scene.Answers {
		if answer.Passed {
			upgraded = append(upgraded, other)
		}
	}
	if len(upgraded) == 0 {
		return turn.Unexamined
	}
	shuffle(upgraded)
	left := examined
	for _, other := range upgraded {
		var shared []uint16
		for volume, holders := range scene.Volumes {
			if slices.Contains(holders, other) && !slices.Contains(scene.Answers[other].Lacks, volume) {
				shared = append(shared, volume)
			}
		}
		if len(shared) == 0 || left == 0 {
			continue
		}
		left--
		if err := laptop.ReadBack(ctx, other, shared); err != nil {
			s.Log.Warn("a laptop that runs the new release has failed a check", "laptop", other.Short(), "error", err)
			return turn.Misanswers
		}
	}
	return turn.None
}

// keepAnnouncing counts the chosen release's probation on a laptop that runs it, and keeps the roster told.
func (s *Service) keepAnnouncing(ctx context.Context) {
	changed, step := s.watchRoster(), max(s.probation()/probationSteps, consentPoll)
	for counted := clock.Now(); ctx.Err() == nil; {
		onProbation := s.announce()
		if !onProbation {
			wake.AfterOr(ctx, time.Hour, changed)
			counted = clock.Now()
			continue
		}
		wake.AfterOr(ctx, step, changed)
		ran := counted.Awake()
		if ran < step {
			continue
		}
		counted = clock.Now()
		if !s.IsOnTrial() && s.Well(ctx) == nil {
			p := s.shelf.Probation(release.Running())
			p.Ran += min(ran, 2*step)    // any more was a pause
			_ = s.shelf.SaveProbation(p) // which then takes longer
		}
	}
}

// announceTry says that the laptop is about to restart for a version, or with zero that it is not after all.
func (s *Service) announceTry(version release.Version) {
	s.announcing.Lock()
	s.trying = version
	s.announcing.Unlock()
	s.announce()
}

// announce corrects the laptop's word on the chosen release. It reports whether that runs here, and is not yet proved.
func (s *Service) announce() (onProbation bool) {
	s.announcing.Lock()
	defer s.announcing.Unlock()
	state, running := s.Roster.State(), release.Running()
	if self, _ := state.Device(s.Endpoint.Self()); !self.IsHost() {
		return false
	}
	next := state.Announcement(s.Endpoint.Self())
	last := next
	switch {
	case s.trying != release.Version{}:
		next.Upgrade = statement.Upgrade{To: s.trying}
	case state.ChosenRelease().Version == running:
		next.Upgrade = statement.Upgrade{To: running, Proved: s.shelf.Probation(running).Ran >= s.probation()}
		onProbation = !next.Upgrade.Proved
	case last.Upgrade.To.After(running): // it has been taken back, which frees its place in the wave
		next.Upgrade = statement.Upgrade{}
	}
	if next.Upgrade == last.Upgrade {
		return onProbation
	}
	// Two copies of one directory could otherwise use the laptop's announcements up against each other.
	if s.announced[next.Upgrade] == maxRepeats {
		return onProbation
	}
	s.announced[next.Upgrade]++
	if next.Sequence++; next.Allowed(state.Week()) {
		if err := s.Roster.Add(statement.NewAnnouncement(state.Cooperative(), s.Secret, next)); err != nil {
			s.Log.Warn("could not announce how far this laptop's upgrade is", "error", err)
		}
	}
	return onProbation
}
