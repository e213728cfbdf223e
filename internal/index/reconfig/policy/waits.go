package policy

import (
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/seat"
)

const (
	// lateVotes is how long a change that has a quorum of promises or votes waits for the other seats'.
	lateVotes = 60 * time.Millisecond
	// lateInAStream replaces it for promises while writes stream in, as each late seat then has some that the others lack.
	lateInAStream, longestLateness = 500 * time.Millisecond, 4 * time.Second
	// A change that many writes wait for takes no further votes while its chain has fewer links than shortChain.
	shortChain = 4
	// InstallPatience is how long writes wait for a host that the next epoch can do without.
	InstallPatience = 2 * time.Second
	// CanvassPatience is how many times its usual patience a voter waits to find seats that are bound to no value. A proposer
	// waits as long, so that it finds those that the voters do.
	CanvassPatience = 2
)

// ForProbes has a change that replaces a seat do without the late hosts. While many lids are closing, one of them has often
// just gone, and waiting to be sure of each would let the epoch lose its majority.
func (Usual) ForProbes(s Situation) Wait {
	pressed := s.Endangered() || s.Absent() > 0 && !s.Retrying
	if !s.Hasty() || s.Unused || !pressed || s.Parks(s.Planned) {
		return ForAll
	}
	return s.Prompt
}

// ForPromises waits a little for seats that have accepted no value, if some of the first quorum have. It also waits a moment
// for the rest. One may hold a write that the freeze cut in two, which would otherwise surface in the vote, where each
// seat has each other copy it in turn.
func (Usual) ForPromises(s Situation, change *seat.Change, late int, elapsed time.Duration) Wait {
	patience := lateVotes
	if s.Streams { // on slow disks, a seat is late by a whole commit
		patience = max(lateInAStream, min(elapsed, longestLateness))
	}
	brisk := s.Unused || s.Stalled || s.Config.Parked()
	switch {
	case change.Free() && (brisk || late == 0):
		return NoLonger
	case change.Free():
		return patience
	case change.Frozen():
		return max(CanvassPatience*s.Prompt, patience)
	}
	return ForAll
}

// ForInstalls gives the last hosts up, once the voters would agree to an epoch without them.
func (Usual) ForInstalls(s Situation, planned []seat.Seat, ready int, elapsed time.Duration) Wait {
	needed := min(max(seat.Fewest, s.Planner.Size()-seat.PassOver), s.Planner.Keep(planned))
	needed = max(needed, len(planned)-seat.PassOver)
	if ready < needed || !s.Planner.Allows(ready) {
		return ForAll
	}
	return max(InstallPatience-elapsed, NoLonger)
}

// ForVotes waits briefly, as reads wait too. Votes beyond a majority keep the chain short, and let hosts believe it without a hearing.
func (Usual) ForVotes(s Situation, decided seat.Link) Wait {
	votes, answering := len(decided.Votes), len(s.Reports.Voters(s.Config))
	parks, hot := decided.Config.Parked(), s.Drained
	switch {
	case votes >= answering, !parks && answering < jury.Signers, hot && votes >= jury.Signers && len(s.Chain) < shortChain:
		return NoLonger
	case parks:
		return s.Prompt
	}
	return lateVotes
}

// ForWritesInFlight is how long a seat goes on storing writes, once it has stopped endorsing them. The last endorsement goes to
// its gateway, and the record from there by way of another seat. One more leg allows for seats that got the order later.
func ForWritesInFlight(roundTrip time.Duration) Wait {
	const least, most = 120 * time.Millisecond, 300 * time.Millisecond
	return min(max(2*roundTrip, least), most)
}
