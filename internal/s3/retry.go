package s3

import (
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// beginAttempt returns nil for a request that may safely be taken for a new one.
func (h *handler) beginAttempt(r *request, op *operation) *object.Attempt {
	if !op.writes() {
		return nil
	}
	target := fmt.Sprintf("%q %s %q %q %q", r.signer.Key.ID, r.op, r.bucket, r.key, r.Header.Get("X-Amz-Copy-Source"))
	invocation := r.Header.Get("Amz-Sdk-Invocation-Id")
	if invocation != "" {
		return h.attempts.Named(target+invocation, attemptNumber(r.Header))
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

// attemptNumber counts from 1, and is 0 if the client gives no number. Most SDKs send "attempt=2; max=3". Older ones for
// Java send "1/…", with the number of attempts before this one.
func attemptNumber(header http.Header) int {
	_, rest, _ := strings.Cut(header.Get("Amz-Sdk-Request"), "attempt=")
	digits, _, _ := strings.Cut(rest, ";")
	if number, err := strconv.Atoi(strings.TrimSpace(digits)); err == nil {
		return number
	}
	digits, _, _ = strings.Cut(header.Get("Amz-Sdk-Retry"), "/")
	if earlier, err := strconv.Atoi(digits); err == nil {
		return earlier + 1
	}
	return 0
}

// endAttempt takes the request's error, and the failure that it has been answered with. Both are nil if it has succeeded.
func (r *request) endAttempt(err error, failure *refusal.Error) {
	if r.attempt == nil {
		return
	}
	// After any other answer, the client cannot know what has become of its request, and may send it again.
	told := failure == nil || failure.Status < refusal.ClientGone.Status || failure.Status == http.StatusInsufficientStorage
	answered := told && (r.sentInTime || r.x.Client.StillWaits() == nil)
	if answered && !r.attempt.IsNamed() { // a crash must not find the note gone and the answer unsent
		answered = http.NewResponseController(r.w).Flush() == nil
	}
	outcome := object.OutcomeOf(err)
	if r.answering && err != nil { // it may have failed only to send its success
		outcome = object.OutcomeUnknown
	}
	r.attempt.End(outcome, answered)
}

// repeatsWithLostKey reports whether a write's access key is unknown, although an SDK says that it has sent the write before.
// The key may have been removed since. The request cannot be believed, so nothing is looked up or noted for it.
func (r *request) repeatsWithLostKey(failure *refusal.Error) bool {
	writes := r.Method != http.MethodGet && r.Method != http.MethodHead
	return writes && failure.Code == refusal.UnknownKey.Code && attemptNumber(r.Header) > 1
}
