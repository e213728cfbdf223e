package s3

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// errSourceInDoubt takes the place of a refusal, which would say that no attempt at the copy has had an effect.
var errSourceInDoubt = fmt.Errorf("%w: the source is not as the request demands, "+
	"but an earlier attempt at it may have made the copy", object.ErrConflict)

// outcomes are the refusals that tell a client what has become of its write.
var outcomes = []int{http.StatusNotFound, http.StatusConflict, http.StatusPreconditionFailed}

// beginAttempt returns nil for a request that may safely be taken for a new one.
func (h *handler) beginAttempt(r *request, op *operation) *object.Attempt {
	if !op.writes() {
		return nil
	}
	target := fmt.Sprintf("%q %s %q %q %q", r.signer.Key.ID, r.op, r.bucket, r.key, r.Header.Get("X-Amz-Copy-Source"))
	invocation := r.Header.Get("Amz-Sdk-Invocation-Id")
	if invocation != "" {
		return h.attempts.Named(target+invocation, attemptNumber(r.Header.Get("Amz-Sdk-Request")))
	}
	conditions := r.conditionHeaders()
	if len(conditions) == 0 && r.op != "DeleteObjects" { // whose conditions are in its body
		return nil
	}
	return h.attempts.Unnamed(fmt.Sprint(target, conditions), r.x.Client)
}

// conditionHeaders include those on a copy's source.
func (r *request) conditionHeaders() http.Header {
	conditions := maps.Clone(r.Header)
	maps.DeleteFunc(conditions, func(name string, _ []string) bool {
		return !strings.HasPrefix(strings.TrimPrefix(name, "X-Amz-Copy-Source-"), "If-")
	})
	return conditions
}

// attemptNumber reads a header such as "attempt=2; max=3". It gives 0 if there is no number.
func attemptNumber(header string) int {
	_, rest, _ := strings.Cut(header, "attempt=")
	digits, _, _ := strings.Cut(rest, ";")
	number, _ := strconv.Atoi(strings.TrimSpace(digits))
	return number
}

// endAttempt takes the failure that the request has been answered with, if any.
func (r *request) endAttempt(failure *refusal.Error) {
	if r.attempt == nil {
		return
	}
	answered := failure == nil || slices.Contains(outcomes, failure.Status)
	if !answered && !r.attempt.IsNamed() && !r.attempt.MayRepeat() { // no attempt but this one is in question
		answered = failure.Status < http.StatusInternalServerError
	}
	answered = answered && r.x.Client.StillWaits() == nil
	if answered && !r.attempt.IsNamed() { // a crash must not find the note gone and the answer unsent
		answered = http.NewResponseController(r.w).Flush() == nil
	}
	r.attempt.End(answered)
}

// unlessRepeated keeps a copy from being refused for its source, if an earlier attempt may have found that as it was.
func (r *request) unlessRepeated(err error) error {
	refused := errors.Is(err, refusal.Precondition) || errors.Is(err, object.ErrNoKey)
	if refused && r.attempt.MayRepeat() && len(r.conditionHeaders()) > 0 {
		return errSourceInDoubt
	}
	return err
}
