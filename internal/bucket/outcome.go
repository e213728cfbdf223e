package bucket

// A request can take several commits, and can fail at any step between them. An error such as ErrDenied must then not
// reach its client as it is, because a refusal says that nothing has changed. So no step judges its own errors. Each Commit
// notes in the request's tally whether it may have had an effect, and the request's error is judged once, at its end.

import (
	"context"
	"errors"
	"sync/atomic"

	"keyroute.example/keyroute/internal/index"
)

// Unknown is the error of a write that may have taken effect, or may yet. It never reads as a refusal.
type Unknown struct{ Cause error }

func (u Unknown) Error() string { return "the write may have taken effect: " + u.Cause.Error() }

// Unwrap gives ErrUnavailable. It adds the cause only if that says nothing of the write's effect.
func (u Unknown) Unwrap() []error {
	is := func(kind error) bool { return errors.Is(u.Cause, kind) }
	switch {
	case is(ErrNoSpace):
		return []error{ErrUnavailable, index.ErrPartlyRefused}
	case is(index.ErrLocked), is(index.ErrLockTooLong):
	case is(ErrUnavailable), is(ErrConflict), is(context.Canceled), is(context.DeadlineExceeded):
		return []error{ErrUnavailable, u.Cause}
	}
	return []error{ErrUnavailable}
}

func asUnknown(err error) Unknown {
	if unknown, is := errors.AsType[Unknown](err); is {
		return unknown
	}
	return Unknown{err}
}

// Cause is why a write has stopped, whatever its outcome.
func Cause(err error) error { return asUnknown(err).Cause }

// Refusal is the error of a write at which no attempt has taken effect, or will. An error that is neither this nor Unknown
// speaks only of the present attempt.
type Refusal struct{ Cause error }

func (r Refusal) Error() string { return r.Cause.Error() }

func (r Refusal) Unwrap() error { return r.Cause }

// OutcomeOf returns the outcome that a request's error stands for.
func OutcomeOf(err error) index.Outcome {
	switch {
	case err == nil:
		return index.Applied
	case errors.As(err, new(Unknown)):
		return index.Unknown
	}
	return index.Refused
}

// tally notes whether any commit of a request may have had an effect.
type tally struct {
	effect atomic.Bool
	within *tally // of the request that this one is a part of
}

// Begin returns the same bucket for the commits of one request. The caller defers conclude, which makes the request's error
// Unknown if any of them may have had an effect.
func (b *Bucket) Begin() (_ *Bucket, conclude func(*error)) {
	c := b.set.Caller
	t := &tally{within: c.tally}
	c.tally = t
	return b.set.As(c).use(b.state), func(err *error) {
		if *err != nil && t.effect.Load() {
			*err = asUnknown(*err)
		}
	}
}

// NoteEffect says that the request may have had an effect. Commit does so itself, so this is for one that was made in another way.
func (b *Bucket) NoteEffect() {
	for t := b.set.Caller.tally; t != nil; t = t.within {
		t.effect.Store(true)
	}
}

// Aside returns the same bucket, for commits that only prepare or tidy. A request that makes those can still be refused.
func (b *Bucket) Aside() *Bucket {
	c := b.set.Caller
	c.tally = nil
	return b.set.As(c).use(b.state)
}
