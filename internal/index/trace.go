package index

// The newest record's trail may not reach back to an update's own write: a plain write has no trail, and others have a
// short one. So a reservation that follows an unclear answer has each seat search its past for the write. The seats
// answer once their barriers are set, and show no contents, so guests can ask too.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/wire"
)

var (
	errNoEffect = errors.New("no earlier attempt has taken effect")
	errUntraced = errors.New("the seats cannot tell what has become of the write")
)

// sought is what the update's next reservation asks about. Seats keep no trace of a record that does not last.
func (u *update) sought() wire.Sought {
	switch {
	case len(u.sent) > 0 && u.sent[0].Lasts():
		return wire.Sought{Write: u.ID, From: u.sent[0].Entry.Stamp}
	case len(u.sent) == 0 && u.Retried:
		return wire.Sought{Write: u.ID, From: u.searched}
	}
	return wire.Sought{}
}

// traced returns the stamp under which the sought write counts as made. It fails with errNoEffect if it was never on a
// majority, with errUntraced if too few seats can tell, and with ErrOutranked if they must be asked again.
//
// A seat's word is not signed, so one seat alone never proves that a conditional write has won.
func (u *update) traced(ctx context.Context, b *ballot) (Stamp, error) {
	current, majority := u.settled.Record, b.held.Config.Majority()
	var (
		telling int
		fates   = map[wire.Fate]int{}
		same    = map[wire.Trace]int{}
		stored  Stamp
	)
	for _, a := range b.promised.Answers {
		trace := a.Body.Trace
		if trace.Fate != wire.Untraced {
			telling++
		}
		// A seat that is behind, or whose barrier has been lifted, could still take the write's record.
		if a.Body.Held.Stamp != current.Entry.Stamp || b.spent {
			continue
		}
		fates[trace.Fate]++
		same[trace]++
		if trace.Fate == wire.Succeeded && same[trace] == majority {
			return trace.Stamp, nil
		}
		if trace.Fate == wire.Stored {
			stored = trace.Stamp
		}
	}
	switch {
	case telling < majority:
		return Stamp{}, errUntraced
	case fates[wire.PassedOver] >= majority && len(u.sent) == 1:
		return Stamp{}, errNoEffect
	case fates[wire.NeverStored]+fates[wire.PassedOver] >= majority:
		// Another seat may keep a record that nothing passes over, and an undo could bring that back. So the write
		// must not be refused.
		if len(u.sent) > 0 && !u.Unconditional {
			return Stamp{}, ErrInDoubt
		}
		return Stamp{}, errNoEffect
	case fates[wire.Stored] >= majority:
		return u.replaced(ctx, stored)
	case fates[wire.Stored]+fates[wire.NeverStored] >= majority && current.ReachesPlain():
		if _, err := u.replaced(ctx, stored); err != nil { // the seats of the next epoch will agree
			return Stamp{}, err
		}
	}
	return Stamp{}, ErrOutranked
}

// replaced is the outcome of a write whose record lies below a plain one that has taken effect. Nothing shows whether
// anybody saw it. With no condition, it counts as made just before the plain one. Two rivals for a lock could both be
// in that position, so a conditional write stays in doubt.
func (u *update) replaced(ctx context.Context, stamp Stamp) (Stamp, error) {
	if u.Unconditional {
		return stamp, u.keptForGood(ctx, stamp)
	}
	return Stamp{}, ErrInDoubt
}

// keptForGood returns nil if the history will always show a record that the seats now show. It does once the record's
// epoch has ended. Until then too few seats may have it, or a rival's record that passes over it may yet arrive. So that
// epoch is ended, and the seats must be asked again.
func (u *update) keptForGood(ctx context.Context, stamp Stamp) error {
	if u.isPast(stamp) {
		return nil
	}
	if err := u.Fence(ctx, u.bucket, u.epoch); err != nil {
		return cmp.Or(ctx.Err(), ErrOvertaken)
	}
	return ErrOutranked
}

// isPast reports whether the epochs of a record and of all that the update has sent have ended.
func (u *update) isPast(stamp Stamp) bool {
	open := func(d *draft) bool { return d.epoch >= u.epoch }
	return stamp.Epoch() < u.epoch && !slices.ContainsFunc(u.sent, open)
}

// tracesAgree reports whether a majority have given the same trace, as they do if no write is sought.
func tracesAgree(answers []quorum.Answer[wire.ReserveReply], majority int) bool {
	same := map[wire.Trace]int{}
	for _, a := range answers {
		if same[a.Body.Trace]++; same[a.Body.Trace] == majority {
			return true
		}
	}
	return false
}
