package history

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// BucketKeys is how many keys a bucket's history may use.
const BucketKeys = 4

// Verb is what a request asks of a bucket.
type Verb string

// The verbs. A listing of buckets is a HeadBucket, and a listing of keys is a Get of each.
const (
	CreateBucket Verb = "CreateBucket"
	DeleteBucket Verb = "DeleteBucket"
	HeadBucket   Verb = "HeadBucket"
	Put          Verb = "Put"
	Delete       Verb = "Delete"
	Get          Verb = "Get"
)

// Answer is how a request ended.
type Answer string

// The answers. A Get of an absent key is Done, with the value zero.
const (
	Done     Answer = "done"
	NoBucket Answer = "no bucket"
	Exists   Answer = "exists"
	NotEmpty Answer = "not empty"
	Unmet    Answer = "unmet"   // its condition
	Unknown  Answer = "unknown" // it failed, and may or may not take effect
)

// BucketRequest is one request to a bucket.
type BucketRequest struct {
	Verb         Verb
	Key          int
	Value        uint64  // that a Put wrote, or a Get read
	If           *uint64 // the value that a conditional Put or Delete must replace
	Answer       Answer
	Began, Ended int64
}

func (r BucketRequest) writesKey() bool { return r.Verb == Put || r.Verb == Delete }

type bucketState struct {
	exists bool
	values [BucketKeys]uint64
	// changed says, for each key, when the latest acknowledged write that has taken effect on it began.
	changed [BucketKeys]int64
}

// apply gives the answer of a bucket that takes requests one at a time.
func (s bucketState) apply(r BucketRequest) (bucketState, Answer) {
	switch {
	case r.Verb == CreateBucket && s.exists:
		return s, Exists
	case r.Verb == CreateBucket:
		s.exists = true
	case !s.exists:
		return s, NoBucket
	case r.Verb == DeleteBucket && s.values != [BucketKeys]uint64{}:
		return s, NotEmpty
	case r.Verb == DeleteBucket:
		s.exists = false
	case r.If != nil && *r.If != s.values[r.Key]:
		return s, Unmet
	case r.writesKey():
		s.values[r.Key] = r.Value
	case r.Verb == Get && s.values[r.Key] != r.Value:
		return s, Unknown
	}
	return s, Done
}

// CheckBucket judges the requests to one bucket, which starts out absent. Creating and deleting it must be
// atomic with the writes to its keys. A write that failed may take effect later, but not once a write to its key
// that began afterwards has been acknowledged. decided is false if the search ran out of time.
func CheckBucket(requests []BucketRequest, timeout time.Duration) (decided bool, err error) {
	var operations []porcupine.Operation
	for _, r := range requests {
		end := r.Ended
		if r.Answer == Unknown {
			if r.Verb == Get || r.Verb == HeadBucket {
				continue
			}
			end = lastChance(r, requests)
		}
		operations = append(operations, porcupine.Operation{Input: r, Call: r.Began, Return: end})
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{bucketState{}} },
		Step: func(state, input, _ any) []any {
			r := input.(BucketRequest)
			before := state.(bucketState)
			next, answer := before.apply(r)
			if r.Answer == Unknown {
				if before.outlived(r) {
					return []any{before}
				}
				return []any{before, next}
			}
			if r.Answer != answer {
				return nil
			}
			for key := range next.changed {
				if answer == Done && r.changes(key) {
					next.changed[key] = max(next.changed[key], r.Began)
				}
			}
			return []any{next}
		},
	}
	result := porcupine.CheckOperationsTimeout(model.ToModel(), operations, timeout)
	if result != porcupine.Illegal {
		return result == porcupine.Ok, nil
	}
	var text strings.Builder
	for _, r := range slices.SortedFunc(slices.Values(requests), func(a, b BucketRequest) int { return int(a.Began - b.Began) }) {
		fmt.Fprintf(&text, "\n%d..%d %s key %d value %d: %s", r.Began, r.Ended, r.Verb, r.Key, r.Value, r.Answer)
		if r.If != nil {
			fmt.Fprintf(&text, ", in place of %d", *r.If)
		}
	}
	return true, fmt.Errorf("no order explains the bucket's history:%s", &text)
}

// changes reports whether the request is a write that concerns the key.
func (r BucketRequest) changes(key int) bool {
	return r.Verb == DeleteBucket || r.writesKey() && r.Key == key
}

// outlived reports whether a write that began after a failed one has taken effect on what that would change.
func (s bucketState) outlived(failed BucketRequest) bool {
	for key, began := range s.changed {
		if began > failed.Ended && (failed.changes(key) || failed.Verb == CreateBucket) {
			return true
		}
	}
	return false
}

// lastChance shortens the search. It is when a failed request is sure to have been outlived.
func lastChance(failed BucketRequest, requests []BucketRequest) int64 {
	last := int64(math.MaxInt64)
	for _, r := range requests {
		if r.Answer == Done && r.Began > failed.Ended && (r.changes(failed.Key) || r.writesKey() && !failed.writesKey()) {
			last = min(last, r.Ended)
		}
	}
	return last
}
