//go:build linux

package main

import (
	"cmp"
	"slices"
)

// judgeUploads checks the life of each multipart upload. Its parts are judged as keys, through derive.
func judgeUploads(v *Verdict, ops []*Op) {
	uploads := map[string][]*Op{}
	deletions := map[string][]*Op{}
	for _, o := range ops {
		if o.Upload != "" {
			uploads[o.Upload] = append(uploads[o.Upload], o)
		} else if o.Kind == "DELETE-BUCKET" {
			deletions[o.Bucket] = append(deletions[o.Bucket], o)
		}
	}
	for _, requests := range uploads {
		v.count("multipart uploads judged", 1)
		mayEnd, ended := never, never // when something that may end it began; when something that did was acknowledged
		var ender, aborted, completed, refused *Op
		results := map[int64]bool{}
		began := slices.MinFunc(requests, func(a, b *Op) int { return cmp.Compare(a.Start, b.Start) }).Start
		for _, o := range slices.Concat(requests, deletions[requests[0].Bucket]) {
			if o.Kind != "U-ABORT" && o.Kind != "COMPLETE" && o.Kind != "DELETE-BUCKET" ||
				o.End < began && o.Status != 0 && o.Status/100 != 5 {
				continue
			}
			if o.ok() || o.Status/100 != 4 {
				mayEnd = min(mayEnd, o.Start)
			} else if o.Code == "BucketNotEmpty" && (refused == nil || o.Start < refused.Start) {
				refused = o
			}
			if o.ok() && o.End < ended && (o.Kind != "DELETE-BUCKET" || o.Start > requests[0].End) {
				ended, ender = o.End, o
			}
			if o.ok() && o.Kind == "U-ABORT" {
				aborted = o
			} else if o.ok() && o.Kind == "COMPLETE" {
				results[o.Content] = true
				if completed == nil || o.End < completed.End {
					completed = o
				}
			}
		}
		if aborted != nil && completed != nil {
			v.fail("P14 an abort and a Complete do not both succeed", "", aborted, completed)
		}
		if len(results) > 1 {
			v.fail("P14 two Completes with different parts do not both succeed", "", completed)
		}
		for _, o := range requests {
			gone := o.Code == "NoSuchUpload" || o.Kind == "U-FIND" && o.ok() && o.Content == 0
			there := o.ok() && !gone && o.Kind != "U-BEGIN" && (o.Kind != "COMPLETE" || completed.Start > ended)
			repeated := o.Kind == "COMPLETE" && completed != nil && o.Start > completed.End &&
				o.Content == completed.Content
			inTime := func(e *Op) bool { return e.Kind == "COMPLETE" && e.Start < ended }
			rival := func(e *Op) bool {
				other := e.Kind == "U-ABORT" || e.Kind == "COMPLETE" && e.Content != o.Content
				return other && e.Status/100 != 4
			}
			switch {
			case gone && o.End < mayEnd && refused != nil && refused.Start < o.End:
				v.fail("P9 P14 a DeleteBucket that is refused leaves the uploads", "", refused, o)
			case gone && o.End < mayEnd:
				v.fail("P14 an upload lives until it is ended", "", requests[0], o)
			case there && o.Start > ended && o.Kind != "COMPLETE":
				v.fail("P14 P19 an upload that has ended stays ended", "", ender, o)
			case there && o.Start > ended && !slices.ContainsFunc(requests, inTime):
				v.fail("P14 P19 an upload that has ended stays ended", "", ender, o)
			case repeated && o.Status/100 == 4 && len(deletions[o.Bucket]) == 0 &&
				!slices.ContainsFunc(requests, rival):
				v.fail("P14 a repeated Complete is answered", "", completed, o)
			}
		}
	}
}
