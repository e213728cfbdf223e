package undo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
)

// Times that are surely a slip.
var (
	ErrFuture = errors.New("that time has not come yet")
	ErrNoTime = errors.New("give the time to go back to, which must be after 1970")
)

// Request asks to have some objects as they were just before a time.
type Request struct {
	Scope
	To time.Time `json:"to"`
}

// Undoer plans and makes undos, for the member of one gateway.
type Undoer struct {
	Objects *object.Gateway
	Seek    object.Seeker
	Steps   *consent.Steps // Plan shows them, and Apply takes no others
}

// Plan changes nothing.
func (u Undoer) Plan(ctx context.Context, q Request) (Plan, error) {
	return (&run{Undoer: u, Request: q}).walk(ctx)
}

// Apply works the plan out again, and carries out what was shown of it. It calls progress with the number of writes so
// far, one call at a time. It leaves alone whatever is already as it was, so after a failure a new plan has the rest.
func (u Undoer) Apply(ctx context.Context, q Request, progress func(writes int64)) (Plan, error) {
	work := &run{Undoer: u, Request: q, progress: progress}
	done, err := work.walk(ctx)
	if err != nil {
		return done, err
	}
	// A pass sees each name once, and others can write behind it. So only a second pass can say how things were left.
	check := &run{Undoer: u, Request: q, checks: true}
	left, err := check.walk(ctx)
	if err != nil {
		return done, fmt.Errorf("checking what the undo has left: %w", err)
	}
	done.Unshown = left.Unshown
	done.BucketChanged = left.MakesBucket || left.ListsBucket || left.MendsList
	if done.BucketChanged || !work.metRule && !check.metRule {
		return done, nil
	}
	rules, err := u.Objects.Configured(ctx, q.Bucket, object.RulesSetting)
	done.RulesStay = rules.Text != "" && rules.By.AccessKey != "" // those that an undo has put back name no key, and rest
	return done, err
}
