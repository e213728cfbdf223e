//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	answerLimit = 45 + 3 // seconds, with some slack
	racePrefix  = "race-"
	searchTime  = 3 * time.Second
)

// judge checks a record. It knows nothing of the faults, which are never an excuse for a wrong answer.
func judge(v *Verdict, ops []*Op) {
	buckets := map[string][]*Op{}
	for _, o := range ops {
		if o.Kind != "FAULT" {
			judgeReply(v, o)
		}
	}
	judgePlainness(v, ops)
	ops = judgeRepeats(v, judgeRights(v, ops))
	judgeUploads(v, ops)
	judgeVersions(v, ops)
	judgeConsent(v, ops)
	judgeSelfCopies(v, ops)
	judgeFailedCopies(v, ops)
	for _, o := range derive(ops) {
		if o.Kind != "FAULT" {
			buckets[o.Bucket] = append(buckets[o.Bucket], o)
			if o.FromBucket != "" && o.FromBucket != o.Bucket {
				buckets[o.FromBucket] = append(buckets[o.FromBucket], o)
			}
		}
	}
	parallel(slices.Collect(maps.Keys(buckets)), 4, func(bucket string) {
		if strings.HasPrefix(bucket, racePrefix) {
			judgeRace(v, buckets[bucket])
			return
		}
		for key, h := range histories(v, bucket, buckets[bucket]) {
			v.count("looks at a key judged", len(h.reads))
			judgeConflicts(v, bucket+"/"+key, h)
			if judgeKey(v, bucket+"/"+key, h) {
				judgeSuccessors(v, bucket+"/"+key, h)
				searchKey(v, bucket+"/"+key, h)
				judgeConditions(v, bucket+"/"+key, h)
			}
		}
	})
}

// judgeReply checks what can be said of one reply alone.
func judgeReply(v *Verdict, o *Op) {
	race := mortal(o.Bucket) || o.How == byCopy && mortal(o.FromBucket)
	switch {
	case o.Wrong != "":
		v.fail("P23 a reply is true in itself", o.Wrong, o)
	case o.Kind == "DAMAGED-PUT":
		if o.ok() {
			v.fail("P8 a damaged upload is refused", "", o)
		}
	case o.Want != 0 && o.ok():
		v.fail("P46 a forbidden request is refused", "", o)
	case o.Status == 403 && (o.Kind == "V-DELETE" || o.Kind == "V-LOCK"): // judgeVersions has these
	case o.By != nil && (o.Status == 403 || o.Kind == "FIND-BUCKET" && o.ok()): // judgeRights has these
	case o.Status == 403 && o.Want != 403 && !o.Unsure:
		v.fail("P46 an allowed request gets no 403", "", o)
	case o.Code == "NoSuchBucket" && !race && !o.Unsure,
		o.Kind == "FIND-BUCKET" && !race && o.ok() && o.Content == 0:
		v.fail("P24 an outage is never a 404", "the bucket exists", o)
	case o.Upload != "" && (o.Code == "NoSuchUpload" || o.Code == "InvalidPart"): // judgeUploads has these
	case o.How == byComplete && o.Invocation != 0 && o.Code == "NoSuchUpload": // it may have been aborted meanwhile
	case o.Code == "NoSuchUpload" || o.Code == "InvalidPart" || o.Kind == "PART" && o.Code == "NoSuchKey":
		v.fail("P14 a multipart upload can be carried on", "", o)
	case o.Code == "RequestTimeout" && o.Slow: // the client did stall
	case missedItsDate(o):
	case o.Code == "InvalidRequest" && o.FromVersion != "": // right for a marker, so judgeVersions has it
	case o.Status == 400 || o.Code == "InternalError" || o.Status == 501:
		v.fail("P28 a failure is a 503, a 507 or a broken connection", "", o)
	}
	completes := strings.HasPrefix(o.Kind, "COMPLETE") || o.How == byComplete
	// Each block that is stored counts as progress.
	if !o.Slow && o.End-o.Start > answerLimit*float64(1+o.Size>>20) && !completes && !o.ok() {
		v.fail("P26 a request without progress gets 503 after 45 s", fmt.Sprintf("%.1f s", o.End-o.Start), o)
	}
}

// The events that tell the judge how much a record's scene allows.
const strictRecord, disksFull, disksFree = "the scene is strict", "disks are full", "disks have room"

// judgePlainness checks what only some scenes demand, as their gateways are disturbed in no unrecorded way and their
// load is within capacity. Every request is then answered within a minute, and with a status that the manual gives.
func judgePlainness(v *Verdict, ops []*Op) {
	if !slices.ContainsFunc(ops, func(o *Op) bool { return o.Code == strictRecord }) {
		return
	}
	for _, o := range ops {
		moves := o.Size > 1<<20 || o.FromKey != ""
		switch {
		case o.Kind == "FAULT", o.Struck, o.Code == "HungUp", o.Kind == "DAMAGED-PUT":
		case o.End-o.Start > 60 && !o.Slow && !moves && o.Kind != "V-LIST":
			v.fail("P26 a gateway answers or refuses within a minute", "", o)
		case o.Status == 0 && o.Size == 0 && !o.Slow: // the refusal of a body may close the connection first
			v.fail("P28 a sound gateway does not hang up", "", o)
		case o.Status != 0 && !mayGet(o):
			v.fail("P28 a request gets only a status that the manual gives it", "", o)
		}
	}
}

// mayGet says whether a status can be right for some request of this kind. Other judges say whether it is.
func mayGet(o *Op) bool {
	ofVersions := strings.HasPrefix(o.Kind, "V-")
	switch o.Status {
	case 200, 204, 206, 400, 403, 503, 507:
		return true
	case 304:
		return o.Kind == "LOOK"
	case 404:
		plainWrite := slices.Contains([]string{"PUT", "DELETE", "BATCH-DELETE", "LIST"}, o.Kind) && o.If == 0
		return !plainWrite || o.Code == "NoSuchBucket"
	case 405:
		return ofVersions
	case 409:
		return o.If != 0 || o.Attempts > 1 || strings.HasSuffix(o.Kind, "-BUCKET") || o.Kind == "COMPLETE" && o.Upload != ""
	case 412:
		return o.If != 0
	case 416:
		return o.Kind == "RANGE"
	}
	return false
}

// judgeRoom is for cooperatives without a small quota. It allows a 507 only while disks are full.
func judgeRoom(v *Verdict, ops []*Op) {
	from := never
	var spans [][2]float64
	for _, o := range ops {
		if o.Code == disksFull {
			from = o.Start
		} else if o.Code == disksFree {
			spans, from = append(spans, [2]float64{from, o.End}), never
		}
	}
	spans = append(spans, [2]float64{from, never})
	for _, o := range ops {
		if o.Status == 507 && !slices.ContainsFunc(spans, func(s [2]float64) bool { return s[0] < o.End && o.Start < s[1] }) {
			v.fail("P42 only a full quota or full disks give 507", "", o)
		}
	}
}

// derive rewrites the requests of the wide load as reads and writes of keys, which the judge already knows.
func derive(ops []*Op) (out []*Op) {
	for _, o := range ops {
		d := *o
		switch {
		case o.Kind == "U-PART": // a part is a key in a bucket that stands for its upload
			d.Kind, d.Bucket, d.Key = "PUT", "parts of "+o.Upload, o.FromKey
		case o.Kind == "U-PARTS":
			d.Kind, d.Bucket, d.Key = "LIST", "parts of "+o.Upload, ""
		case strings.HasPrefix(o.Kind, "U-"), strings.HasPrefix(o.Kind, "V-"):
			continue
		case o.Kind == "CORS-PUT" || o.Kind == "CORS-DELETE" || o.Kind == "CORS-GET":
			d.Kind, d.Bucket, d.Key = o.Kind[5:], "settings of "+o.Bucket, corsKey
			if o.Code == "NoSuchCORSConfiguration" || o.Code == "NoSuchBucket" && d.Kind == "GET" {
				d.Code = "NoSuchKey"
			}
		case o.Kind == "LOOK": // GetObjectAttributes, or a conditional GET: it shows the content alone
			d.Kind = "HEAD"
			if o.Status == 304 {
				d.Status = 200
			}
		case strings.HasPrefix(o.Bucket, lifePrefix) && o.Kind == "DELETE-BUCKET" && (o.ok() || o.Status/100 != 4):
			erase := *o // its settings end with it
			erase.Kind, erase.Bucket, erase.Key = "DELETE", "settings of "+o.Bucket, corsKey
			out = append(out, &erase)
			if o.ok() { // only an empty bucket is deleted
				d.Kind = "LIST"
				d.Status = 200
				d.Page = &Page{}
			}
		case strings.HasPrefix(o.Bucket, lifePrefix) && o.Code == "NoSuchBucket" && !o.Unsure:
			if o.Kind == "GET" || o.Kind == "HEAD" {
				d.Code = "NoSuchKey"
			} else { // every key was absent
				d.Kind = "LIST"
				d.Key = ""
				d.Status = 200
				d.Code = ""
				d.Page = &Page{}
				out = append(out, o)
			}
		default:
			out = append(out, o)
			continue
		}
		out = append(out, &d)
	}
	return out
}

func isRead(o *Op) bool { return o.Kind == "GET" || o.Kind == "HEAD" || o.Kind == "RANGE" }

func isWrite(o *Op) bool {
	return slices.Contains([]string{"PUT", "DAMAGED-PUT", "COPY", "COMPLETE", "DELETE", "BATCH-DELETE"}, o.Kind)
}

// withoutEffect says whether the documents rule out that a failed write took effect.
func withoutEffect(o *Op) bool {
	return o.Kind == "DAMAGED-PUT" || o.Status == 403 || o.Status == 404 || o.Status == 412 ||
		o.Status == 409 && o.Attempts == 1 && o.If == 0 || // with a condition, see conflicted
		o.Code == "InvalidPart" ||
		o.Status == 501 ||
		o.Kind == "PUT" && o.Code == "SlowDown"
}

func distinct(ops ...*Op) []*Op {
	ops = slices.DeleteFunc(ops, func(o *Op) bool { return o == nil })
	slices.SortFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Start, b.Start) })
	return slices.Compact(ops)
}

func nanos(seconds float64) int64 { return int64(seconds * 1e9) }
