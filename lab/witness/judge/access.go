package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

// The kinds of violation of access.
const (
	NoRight       = "served_without_right" // a request or a command succeeded that nothing allowed
	WronglyDenied = "wrongly_denied"       // a request that was allowed throughout got 403
	RefusedSeen   = "refused_write_seen"   // a write that got 403, or that nothing allowed, took effect
	MissingBucket = "missing_bucket"       // a bucket that the caller may read was not listed
)

// Verdict says whether a request was allowed.
type Verdict string

// The verdicts.
const (
	Allowed   Verdict = "allowed"
	Forbidden Verdict = "forbidden"
	Either    Verdict = "either" // a right was changing
)

type holder struct{ who, bucket string }

// Rights has the changes of each right, in order.
type Rights map[holder][]record.Change

// NewRights leaves out the failed commands of those who had been shut out, as these may have no effect.
func NewRights(changes []record.Change) Rights {
	r := Rights{}
	for _, c := range slices.SortedStableFunc(slices.Values(changes), func(a, b record.Change) int { return cmp.Compare(a.Start, b.Start) }) {
		if c.Error == "" || !r.forbid(c) {
			r[holder{c.Who, c.Bucket}] = append(r[holder{c.Who, c.Bucket}], c)
		}
	}
	return r
}

func (r Rights) forbid(c record.Change) bool {
	_, most := r.between(c.By, c.Bucket, c.Start, c.End)
	return most < record.Writing
}

// between bounds what all of these together may have had the right to do in a bucket, at any moment between two times.
func (r Rights) between(by []string, bucket string, from, to time.Duration) (least, most record.Right) {
	least, most = record.Writing, record.Writing
	for _, who := range by {
		changes := r[holder{who, bucket}]
		if changes == nil {
			changes = r[holder{who, ""}]
		}
		var low, high record.Right
		for _, c := range changes {
			if c.Error == "" && c.End+c.Within <= from {
				low, high = c.Right, c.Right
			} else if c.Start <= to {
				low, high = min(low, c.Right), max(high, c.Right)
			}
		}
		least, most = min(least, low), min(most, high)
	}
	return least, most
}

// mayRead reports whether the caller may have had the right to read the request's key.
func (r Rights) mayRead(op *record.Op) bool {
	read := *op
	read.Kind = record.Get
	return r.Weigh(&read) != Forbidden
}

// Weigh says whether a request was allowed, from its start to its end.
func (r Rights) Weigh(op *record.Op) Verdict {
	verdict, by := Allowed, op.By
	if op.Kind == record.Buckets {
		by = by[1:] // it takes no grant
	}
	need := func(key string, right record.Right) {
		bucket, _, _ := strings.Cut(key, "/")
		if least, most := r.between(by, bucket, op.Start, op.End); most < right {
			verdict = Forbidden
		} else if least < right && verdict == Allowed {
			verdict = Either
		}
	}
	if op.Kind == record.Copy {
		need(op.Source, record.Reading)
	}
	switch {
	case op.Kind == record.Copy && op.Absent(): // it only read
	case op.Kind.Writes():
		need(op.Key, record.Writing)
	default:
		need(op.Key, record.Reading)
	}
	return verdict
}

func (c *court) checkChanges(changes []record.Change) {
	for _, change := range changes {
		if change.Error == "" && c.rights.forbid(change) {
			c.find(NoRight, fmt.Sprintf("a command succeeded after its device was shut out: %+v", change))
		}
	}
}

// checkAccess counts a 404 for a key as an answer, since it tells something about the bucket.
func (c *court) checkAccess(op *record.Op) {
	if len(op.By) == 0 {
		return
	}
	verdict := c.rights.Weigh(op)
	if op.Kind.Writes() && (verdict == Forbidden || op.Denied()) {
		c.void[op] = true
	}
	said := fmt.Sprintf("%s %s by %v at %v got %d %s %s", op.Kind, op.Key, op.By, op.Start.Round(time.Millisecond), op.Status, op.Code, op.Error)
	switch {
	case verdict == Forbidden && op.Old && op.Kind == record.Delete && c.rights.mayRead(op): // version 0.1 lets a reader delete an absent key; it is void all the same
	case verdict == Forbidden && (op.Accepted() || op.Absent()):
		c.find(NoRight, said, op)
	case verdict == Allowed && op.Denied():
		c.find(WronglyDenied, said, op)
	case op.Kind == record.Buckets && op.Accepted():
		for h := range c.rights {
			listed := slices.ContainsFunc(op.Entries, func(e record.Entry) bool { return e.Key == h.bucket })
			if least, _ := c.rights.between(op.By, h.bucket, op.Start, op.End); h.who == op.By[0] && h.bucket != "" && least >= record.Reading && !listed {
				c.find(MissingBucket, h.bucket+" is missing: "+said, op)
			}
		}
	}
}
