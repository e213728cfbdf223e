package index

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/level"
)

// Outcome is what has become of a write. An error says only why a write stopped. The same error can come before a record
// is sent and after, so no caller may guess the outcome from it.
type Outcome uint8

// The outcomes.
const (
	// Unknown is the zero value, so that code which says nothing claims nothing. The write may have taken effect, or may yet.
	Unknown Outcome = iota
	// Applied says that the write has taken effect.
	Applied
	// Refused says that the write has had no effect, and never will.
	Refused
)

func (o Outcome) String() string { return [...]string{"unknown", "applied", "refused"}[o] }

// Result is the end of a Put or an Update. It comes with an error unless it is Applied.
type Result struct {
	Outcome Outcome
	Stamp   Stamp // under which the write has taken effect
	// Repeated says that an earlier call with the same ID had made the write, and this one has changed nothing.
	Repeated bool
	// Earlier is the record of that call. It is nil if the seats have forgotten it, or do not show it to this member.
	Earlier *Lookup
}

// outcomeOf judges a write by its error, and by those of its records that nothing has ruled out.
func outcomeOf(err error, sent ...*draft) Outcome {
	signed := slices.ContainsFunc(sent, func(d *draft) bool { return d.body != nil })
	reached := slices.ContainsFunc(sent, func(d *draft) bool { return d.reached })
	// Only these refusals come from a round that has waited to hear whether any seat has the record.
	turnedAway := errors.Is(err, ErrQuota) || errors.Is(err, ErrLockTooLong)
	switch {
	case err == nil:
		return Applied
	case !signed, turnedAway && !reached, errors.Is(err, ErrDeleted):
		return Refused
	}
	return Unknown
}

// conclude gives an update its outcome, once it has stopped.
func (u *update) conclude(ctx context.Context, stamp Stamp, err error) (Result, error) {
	if err == nil {
		result := Result{Outcome: Applied, Stamp: stamp, Repeated: u.sentUnder(stamp) == nil}
		if result.Repeated {
			result.Earlier = u.recordAt(ctx, stamp)
		}
		return result, nil
	}
	outcome, byEdit := outcomeOf(err, u.sent...), errors.Is(err, u.refusal)
	// A retry that has sent nothing may have stopped before it could search for its earlier attempts.
	if u.Retried && len(u.sent) == 0 && !byEdit && !errors.Is(err, ErrDeleted) {
		outcome = Unknown
	}
	if outcome == Unknown && byEdit { // its caller would take its own error for proof that nothing was written
		err = fmt.Errorf("%w: the write may have taken effect before this: %s", ErrNoQuorum, err.Error())
	}
	return Result{Outcome: outcome}, err
}

// recordAt returns the record that the update's write has under a stamp, or nil. The write counts as made either way.
func (u *update) recordAt(ctx context.Context, stamp Stamp) (found *Lookup) {
	show := func(r Record, isGuests bool) {
		if r.Entry.Stamp == stamp && r.WriteID() == u.ID {
			found = &Lookup{Record: r, Guest: isGuests, Policy: u.policy}
		}
	}
	show(u.settled.Record, u.settled.Permit != nil)
	isGuest := u.member == nil || u.member.Key() != u.bucket.Owner
	if found != nil || isGuest && u.roster.Current().Level() < level.Fourth {
		return found
	}
	query := HistoryQuery{First: u.name, Last: &u.name, UpTo: stamp, Own: isGuest}
	_ = u.History(ctx, u.bucket, query, func(versions []Version) error { // a failure leaves it unshown
		for _, v := range versions {
			show(v.Record, v.Writer != u.bucket.Owner)
		}
		return errSearched
	})
	return found
}
