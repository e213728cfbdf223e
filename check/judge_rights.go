//go:build linux

package main

// Nothing forbidden is served, and nothing allowed gets 403, while rights change.

import (
	"cmp"
	"fmt"
	"slices"
)

// Right is what may be done in a bucket. Each includes the ones before.
type Right int

const (
	nothing Right = iota
	reading
	writing
)

// Grant is a command that sets the right of a grantee, a member, a device or an S3 key, in its Op's bucket or with none
// in all. Each starts with nothing, and its changes follow one another. The Op's By must be able to write.
type Grant struct {
	Who    string
	Right  Right
	Within float64 `json:",omitempty"` // seconds after its end by which it has spread
	Failed string  `json:",omitempty"` // then it may take effect at any time, until a later change succeeds
}

// rights has the changes of each right in order, by holder and bucket.
type rights map[[2]string][]*Op

// between bounds what all of these together may have had the right to do in a bucket, at any moment of a request.
func (r rights) between(by []string, bucket string, o *Op) (least, most Right) {
	least, most = writing, writing
	for _, who := range by {
		changes := r[[2]string{who, bucket}]
		if changes == nil {
			changes = r[[2]string{who, ""}]
		}
		var low, high Right
		for _, change := range changes {
			if g := change.Grant; g.Failed == "" && change.End+g.Within <= o.Start {
				low, high = g.Right, g.Right
			} else if change.Start <= o.End {
				low, high = min(low, g.Right), max(high, g.Right)
			}
		}
		least, most = min(least, low), min(most, high)
	}
	return least, most
}

// weigh says whether a request was allowed throughout, or forbidden throughout. It is neither if a right was changing.
func (r rights) weigh(o *Op) (allowed, forbidden bool) {
	allowed = true
	need := func(by []string, bucket string, right Right) {
		least, most := r.between(by, bucket, o)
		allowed, forbidden = allowed && least >= right, forbidden || most < right
	}
	if o.FromBucket != "" {
		need(o.By, o.FromBucket, reading)
	}
	switch {
	case o.Kind == "FIND-BUCKET": // ListBuckets takes no grant
		need(o.By[1:], "", reading)
	case o.Kind == "COPY" && o.Code == "NoSuchKey": // it only read
	case isWrite(o) || o.Kind == "BEGIN-UPLOAD" || o.Kind == "PART":
		need(o.By, o.Bucket, writing)
	default:
		need(o.By, o.Bucket, reading)
	}
	return allowed, forbidden
}

// judgeRights weighs each request that says whose rights it needs. In the record that it returns, a forbidden write
// counts as refused, so that the judge of keys lets it have no effect.
func judgeRights(v *Verdict, ops []*Op) (out []*Op) {
	r := rights{}
	changes := only(ops, func(o *Op) bool { return o.Grant != nil })
	slices.SortStableFunc(changes, func(a, b *Op) int { return cmp.Compare(a.Start, b.Start) })
	for _, change := range changes {
		_, most := r.between(change.By, change.Bucket, change)
		if most < writing && change.Grant.Failed != "" {
			continue // its device had been shut out, so it may have no effect
		} else if most < writing {
			v.fail("P47 a device that is shut out changes no right", fmt.Sprintf("%+v", *change.Grant), change)
		}
		holder := [2]string{change.Grant.Who, change.Bucket}
		r[holder] = append(r[holder], change)
	}
	for _, o := range ops {
		if o.By != nil && o.Grant == nil && r.judge(v, o) && isWrite(o) {
			void := *o
			void.Status, void.Code = 403, "AccessDenied"
			o = &void
		}
		out = append(out, o)
	}
	return out
}

// judge counts a 404 for a key as served, since it tells something about the bucket.
func (r rights) judge(v *Verdict, o *Op) (forbidden bool) {
	allowed, forbidden := r.weigh(o)
	v.count(fmt.Sprintf("requests weighed against rights: allowed %v, forbidden %v", allowed, forbidden), 1)
	least, most := r.between(o.By, o.Bucket, o)
	switch {
	case forbidden && o.Old && o.Kind == "DELETE" && most >= reading: // release 0.1 lets a reader delete an absent key
	case forbidden && (o.ok() || o.Code == "NoSuchKey" || o.Status == 412 || o.Status == 416):
		v.fail("P46 P47 nothing forbidden is served", fmt.Sprint(o.By), o)
	case allowed && o.Status == 403:
		v.fail("P46 an allowed request gets no 403", fmt.Sprint(o.By), o)
	case o.Kind == "FIND-BUCKET" && o.ok() && o.Content == 0 && least >= reading:
		v.fail("P21 a bucket that may be read is listed", fmt.Sprint(o.By), o)
	}
	return forbidden
}
