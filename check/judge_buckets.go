//go:build linux

package main

// Making and deleting a bucket is atomic with every write to it.

import (
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// bucketState is a bucket that is being made and deleted, with its two keys.
type bucketState struct {
	exists  bool
	content [2]int64
	// The latest starts of acknowledged changes to the bucket and to each key. A change that had failed by then is void.
	changed float64
	written [2]float64
}

func raceKey(i int) string { return fmt.Sprint(marker, i) }

// step gives the states that may follow a request. A request that failed may or may not take effect.
func (s bucketState) step(o *Op) []any {
	after, code, slot := s, "", 0
	if o.Key == raceKey(1) {
		slot = 1
	}
	switch {
	case o.Kind == "MAKE-BUCKET" && s.exists:
		code = "BucketAlreadyOwnedByYou"
	case o.Kind == "MAKE-BUCKET":
		after.exists = true
	case o.Kind == "FIND-BUCKET":
		if s.exists != (o.Content == 1) {
			return nil
		}
	case !s.exists:
		code = "NoSuchBucket"
	case o.Kind == "DELETE-BUCKET" && s.content != [2]int64{}:
		code = "BucketNotEmpty"
	case o.Kind == "DELETE-BUCKET":
		after.exists = false
	case o.Kind == "PUT" || o.Kind == "DELETE":
		after.content[slot] = o.Content
	case o.Kind == "GET" && s.content[slot] == 0:
		code = "NoSuchKey"
	case o.Kind == "GET" && s.content[slot] != o.Content,
		o.Kind == "LIST" && o.Page != nil && s.content[slot] != o.Page.Objects[o.Key]:
		return nil
	}
	latest := s.changed
	if isWrite(o) {
		latest = s.written[slot]
	}
	switch {
	case unanswered(o) && latest > o.End:
		return []any{s}
	case unanswered(o):
		return []any{s, after}
	case code != o.Code:
		return nil
	case o.ok() && isWrite(o):
		after.written[slot] = max(latest, o.Start)
	case o.ok() && o.Kind == "MAKE-BUCKET":
		after.changed = max(latest, o.Start)
	case o.ok() && o.Kind == "DELETE-BUCKET":
		after.changed = max(latest, o.Start)
		after.written = [2]float64{max(s.written[0], o.Start), max(s.written[1], o.Start)}
	}
	return []any{after}
}

// perKey splits a listing, which is no snapshot, into a read of each key.
func perKey(o *Op) []*Op {
	if o.Kind != "LIST" || !o.ok() {
		return []*Op{o}
	}
	first, second := *o, *o
	first.Key, second.Key = raceKey(0), raceKey(1)
	return []*Op{&first, &second}
}

// judgeRace demands one order for everything that was done to a bucket.
func judgeRace(v *Verdict, requests []*Op) {
	var ops []porcupine.Operation
	for _, o := range requests {
		end := o.End
		changes := isWrite(o) || o.Kind == "MAKE-BUCKET" || o.Kind == "DELETE-BUCKET"
		if !o.ok() && o.Status/100 != 4 || o.Status == 403 || o.Unsure && o.Code == "NoSuchBucket" {
			end = never
			if !changes || withoutEffect(o) {
				continue
			}
		}
		for _, step := range perKey(o) {
			ops = append(ops, porcupine.Operation{Input: step, Call: nanos(o.Start), Return: nanos(end)})
		}
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{bucketState{}} },
		Step: func(state, input, _ any) []any { return state.(bucketState).step(input.(*Op)) },
	}
	legal := func(until float64) porcupine.CheckResult {
		early := slices.DeleteFunc(
			slices.Clone(ops),
			func(o porcupine.Operation) bool { return o.Call > nanos(until) },
		)
		return porcupine.CheckOperationsTimeout(model.ToModel(), early, time.Minute)
	}
	switch legal(never) {
	case porcupine.Illegal:
		// Show the requests up to the last point at which the record can still be explained.
		requests = distinct(requests...)
		n := len(requests)
		for n > 1 && legal(requests[n-2].Start) == porcupine.Illegal {
			n--
		}
		v.fail(
			"P9 P21 making and deleting a bucket is atomic",
			"no order explains these",
			requests[max(0, n-14):min(len(requests), n+2)]...)
	case porcupine.Unknown:
		v.fail("P9 P21 making and deleting a bucket is atomic", "no order was found in a minute", requests[0])
	default:
		v.count("racing buckets searched in full", 1)
	}
}
