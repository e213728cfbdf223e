package judge

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"keyroute.example/keyroute/lab/witness/record"
)

// RacedKeys is how many keys a racing bucket may have. They are named by their numbers, from 0.
const RacedKeys = 2

// searchLimit ends the search for an order. A bucket for which none was found by then counts as a violation.
const searchLimit = time.Minute

// bucket is the state of a racing bucket.
type bucket struct {
	exists  bool
	objects [RacedKeys]string // ETags
	// The latest starts of acknowledged changes to the bucket and to each key. No change that had failed by then counts.
	changed time.Duration
	written [RacedKeys]time.Duration
}

// step is a request, or what a listing says of one key.
type step struct {
	*record.Op
	key  int
	etag string // that a read found
}

// checkBuckets demands, for each bucket, one order of all its requests that explains every reply and respects real time.
func (c *court) checkBuckets(ops []*record.Op) {
	byBucket := map[string][]*record.Op{}
	for _, op := range ops {
		if name, _, _ := strings.Cut(op.Key, "/"); op.Answered() || changes(op) && !op.Unsent && (op.Kind != record.Put || op.Code != "SlowDown") {
			byBucket[name] = append(byBucket[name], op)
		}
	}
	model := porcupine.Model{
		Init: func() any { return bucket{} },
		Step: func(state, in, _ any) (bool, any) { return state.(bucket).apply(in.(step)) },
	}
	for _, name := range slices.Sorted(maps.Keys(byBucket)) {
		var history []porcupine.Operation
		for _, op := range byBucket[name] {
			end := int64(op.End)
			if !op.Answered() {
				end = math.MaxInt64
			}
			for _, s := range steps(op) {
				history = append(history, porcupine.Operation{Input: s, Call: int64(op.Start), Return: end})
			}
		}
		if result := porcupine.CheckOperationsTimeout(model, history, searchLimit); result != porcupine.Ok {
			c.find(BucketRace, name+": the search for an order ended as "+string(result), byBucket[name]...)
		}
	}
}

func changes(op *record.Op) bool {
	return op.Kind.Writes() || op.Kind == record.MakeBucket || op.Kind == record.RemoveBucket
}

func keyNumber(key string) int {
	_, name, _ := strings.Cut(key, "/")
	n, _ := strconv.Atoi(name)
	return n % RacedKeys
}

// steps splits a listing, which is no snapshot, into a read of each key.
func steps(op *record.Op) []step {
	if op.Kind != record.List || !op.Accepted() {
		return []step{{op, keyNumber(op.Key), op.Got.ETag}}
	}
	all := make([]step, RacedKeys)
	for n := range all {
		all[n] = step{Op: op, key: n}
	}
	for _, e := range op.Entries {
		all[keyNumber(e.Key)].etag = e.ETag
	}
	return all
}

// apply reports whether the reply fits the state, and returns the next state.
func (b bucket) apply(s step) (bool, bucket) {
	empty := b.objects == [RacedKeys]string{}
	switch {
	case !s.Answered():
		return true, b.attempt(s)
	case s.Code == "NoSuchBucket", s.Kind == record.HeadBucket && s.Status == 404:
		return !b.exists && s.Kind != record.MakeBucket, b
	case s.Code == "BucketNotEmpty":
		return !empty && s.Kind == record.RemoveBucket, b
	case s.Code == "BucketAlreadyOwnedByYou":
		return b.exists && s.Kind == record.MakeBucket, b
	case !s.Accepted():
		return s.Absent() && s.Kind == record.Get && b.exists && b.objects[s.key] == "", b
	}
	fits := b.exists
	switch s.Kind {
	case record.MakeBucket:
		fits, b.exists, b.changed = true, true, max(b.changed, s.Start)
	case record.RemoveBucket:
		fits, b.exists, b.changed = fits && empty, false, max(b.changed, s.Start)
		for n := range b.written {
			b.written[n] = max(b.written[n], s.Start)
		}
	case record.Put, record.Delete:
		b.objects[s.key], b.written[s.key] = s.Sent.ETag, max(b.written[s.key], s.Start)
	case record.Get, record.List:
		fits = fits && b.objects[s.key] == s.etag
	case record.Buckets:
		fits = b.exists == slices.ContainsFunc(s.Entries, func(e record.Entry) bool { return e.Key == s.Key })
	}
	return fits, b
}

// attempt lets a change that failed take effect now, if it can. One that never does comes last in the order.
func (b bucket) attempt(s step) bucket {
	barred := func(by time.Duration) bool { return by > s.End && !s.Abandoned }
	switch {
	case s.Kind.Writes():
		if b.exists && !barred(b.written[s.key]) {
			b.objects[s.key] = s.Sent.ETag
		}
	case barred(b.changed):
	case s.Kind == record.MakeBucket:
		b.exists = true
	case b.objects == [RacedKeys]string{}:
		b.exists = false
	}
	return b
}
