//go:build linux

package main

// Making and deleting a bucket is atomic with every write to it.

import (
	"fmt"
	"slices"

	"github.com/anishathalye/porcupine"
)

// bucketState is a bucket that is being made and deleted, with its two keys.
type bucketState struct {
	exists  bool
	content [2]int64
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
	if !o.ok() && o.Status/100 != 4 {
		return []any{s, after}
	} else if code != o.Code {
		return nil
	}
	return []any{after}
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
		ops = append(ops, porcupine.Operation{Input: o, Call: nanos(o.Start), Return: nanos(end)})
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
		return porcupine.CheckOperationsTimeout(model.ToModel(), early, searchTime)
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
		v.count("racing buckets on which the search timed out", 1)
	default:
		v.count("racing buckets searched in full", 1)
	}
}
