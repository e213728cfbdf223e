package seat

import "errors"

// Phase is one stage of an attempt to end an epoch.
type Phase uint8

// The phases, in their order. An attempt either inherits a value, or merges, installs and proves its own.
const (
	Probing    Phase = iota // finding out who is there, and planning the next seats
	Hearing                 // asking all who may know of a write that old disks have forgotten
	Copying                 // moving the bulk of the records while the epoch still serves
	Freezing                // Paxos's phase 1. Writes wait from here on.
	Inheriting              // taking up a value that an earlier ballot has left
	Merging                 // gathering the frozen seats' records
	Installing              // bringing those to the next seats
	Proving                 // collecting a majority's word for the next epoch's start
	Voting                  // Paxos's phase 2. Reads wait too.
	Announcing              // telling the hosts of the next epoch
	Ended
)

func (p Phase) String() string {
	return [...]string{
		"probing", "hearing", "copying", "freezing", "inheriting", "merging", "installing", "proving", "voting", "announcing", "ended",
	}[p]
}

// The ways in which a phase falls short.
var (
	ErrNoQuorum = errors.New("too few seats took the step")
	ErrNoSeats  = errors.New("too few hosts hold the records")
)

// Course is the order of one attempt, and what each phase must have brought about before the next begins. Its driver does a
// phase's work, and then calls Step. It may take as long as it likes, or give up, but it can skip nothing.
type Course struct {
	Phase Phase
	// Change is set from Freezing on. The driver feeds it promises and votes.
	Change *Change
	// Value is set by the driver in Inheriting or Installing. From Voting on, it has the ballot.
	Value Proposal

	old  Config
	self Seat
}

// NewCourse begins with Probing.
func NewCourse(old Config, self Seat) *Course { return &Course{old: old, self: self} }

// Step moves on to the next phase. reports has each host's latest answer. After an error the attempt is over.
func (c *Course) Step(reports Reports) error {
	next, err := c.next(reports)
	if err != nil {
		c.Phase = Ended
		return err
	}
	switch c.Phase = next; next {
	case Freezing:
		c.Change = NewChange(c.old, c.self, reports)
	case Voting:
		c.Value = c.Change.Propose(c.Value)
	default:
	}
	return nil
}

func (c *Course) next(reports Reports) (Phase, error) {
	switch c.Phase {
	case Probing:
		if c.old.Quorum(reports.Voters(c.old)) == nil {
			return Ended, ErrNoQuorum
		}
	case Freezing:
		// Until a quorum is frozen, the epoch can acknowledge a write that no merge would have.
		if !c.Change.Frozen() {
			return Ended, ErrNoQuorum
		}
		// An earlier ballot may have decided its value, so only a quorum that has accepted none lets this one choose.
		if c.Change.Free() {
			return Merging, nil
		}
	case Inheriting:
		return Voting, nil
	case Installing:
		if !c.old.Enough(len(c.Value.Link.Config.Seats)) {
			return Ended, ErrNoSeats
		}
	case Voting:
		if _, decided := c.Change.Decided(); !decided {
			return Ended, ErrNoQuorum
		}
	default:
	}
	return min(c.Phase+1, Ended), nil
}
