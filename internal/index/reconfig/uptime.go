package reconfig

// History and garbage age by the partition's uptime, which each proposer counts on. A liar could use up 30 days in a few hours.
// So a voter lets uptime rise only a little faster than time passes for itself, asleep or awake.

import (
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
)

const (
	// Uptime may rise faster by one part in uptimeShare. It may also be ahead by that share of a generation and by
	// uptimeLead, as a seat may vote or hear of an epoch late.
	uptimeShare = 8
	uptimeLead  = time.Minute
)

// uptimeLimit is the most uptime that a seat would have voted for at one instant.
type uptimeLimit struct {
	at             clock.Instant
	generation     uint64
	lasted, length time.Duration // of that generation
}

// runsAhead reports whether the next epoch names more uptime than can have passed. A seat that has restarted cannot tell. In a
// narrow epoch, one seat can do worse anyway.
func (s *Voter) runsAhead(st store.Status, next seat.Config) bool {
	old, length := st.Config, s.host.Generation()
	named := generations(old.Generation, next.Generation)*length + time.Duration(next.Age)*time.Second
	_, counted := s.observer.Lasted(old)
	lead, isLive := length/uptimeShare+uptimeLead, old.RunOf(s.host.Self.Key) == s.host.Self.Boot
	last := &s.contests.lock(old.Partition).uptime
	defer s.contests.unlock()

	limit := max(named, counted) + lead
	switch {
	case last.length == length: // each epoch must not get a lead of its own
		elapsed := last.at.Elapsed()
		allowed := last.lasted + elapsed + elapsed/uptimeShare - generations(last.generation, old.Generation)*length
		limit = min(limit, max(allowed, counted))
	case last.length == 0 && isLive:
		limit = counted + lead
	}
	if isLive { // any other has missed time that the next proposer may have counted
		*last = uptimeLimit{at: clock.Now(), generation: old.Generation, lasted: limit, length: length}
	}
	return named > limit && !old.Narrow()
}

func generations(from, to uint64) time.Duration {
	return time.Duration(seat.Passed(to) - seat.Passed(from)) //nolint:gosec // they are few
}
