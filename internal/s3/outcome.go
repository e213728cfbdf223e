package s3

import (
	"context"
	"errors"
	"net/http"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// failureOf is the only place where a failed request gets its status.
//
// A status below 500, 507 and SlowDown all tell a client that its write has had no effect. The client means the whole request
// by that, with its earlier attempts. So they are given only if the store has ruled those out, or if none can have had an effect.
func (r *request) failureOf(ctx context.Context, err error) *refusal.Error {
	failure := refusal.Of(ctx, err)
	if object.OutcomeOf(err) == object.OutcomeUnknown {
		if r.isConditional() && errors.Is(err, object.ErrConflict) {
			return refusal.Conflict.Because("%v", err)
		}
		return failure
	}
	deniesEffect := failure.Status < refusal.ClientGone.Status || failure.Status == http.StatusInsufficientStorage
	if !deniesEffect && failure.Code != refusal.SlowDown.Code {
		return failure
	}
	if !r.mayBeRefusedForItself(err) && !r.repeatsWithLostKey(failure) {
		return failure
	}
	doubt := refusal.Overdue
	if r.isConditional() && deniesEffect { // another attempt would fare no better
		doubt = refusal.Conflict
	}
	return doubt.Because("an earlier attempt at this request may have taken effect, and this one has met: %v", failure)
}

// mayBeRefusedForItself reports whether an earlier attempt may have taken effect, although this one has failed.
func (r *request) mayBeRefusedForItself(err error) bool {
	// The store has looked for an earlier attempt. If others have finished its work, these say that things are as it wants them.
	alreadySo := r.op == "CreateBucket" && errors.Is(err, object.ErrBucketExists) ||
		r.op == "DeleteBucket" && errors.Is(err, object.ErrNoBucket) ||
		r.op == "AbortMultipartUpload" && errors.Is(err, object.ErrNoUpload)
	return r.attempt.MayHaveEffect() && !alreadySo && !errors.As(err, new(object.Refusal))
}

func (r *request) isConditional() bool { return len(r.conditionHeaders()) > 0 }
