// Package judge checks a record against the promises that a client can see. It knows nothing of how they are kept.
package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

// Violation is a broken promise, with the requests that show it.
type Violation struct {
	Kind     string      `json:"kind"`
	Detail   string      `json:"detail"`
	Evidence []record.Op `json:"evidence,omitempty"`
}

// The kinds of violation that a record can show.
const (
	WrongBytes    = "wrong_bytes"       // content, size, metadata or an ETag that nobody had sent to that key
	WrongListing  = "wrong_listing"     // out of order, outside its prefix, or too long
	Stale         = "stale_read"        // no single order of a key's writes explains the replies
	Lost          = "lost_write"        // a key was absent that no deletion explains
	WrongError    = "wrong_error"       // a failure that the manual does not allow
	Hung          = "hung"              // a gateway neither answered nor refused
	NotRefused    = "not_refused"       // a request that had to get a prompt 503 did not
	NotServed     = "failed_request"    // a request that had to succeed did not
	NotShed       = "shed_write_seen"   // a PUT that got SlowDown took effect
	FailedWon     = "failed_write_won"  // a write that had failed replaced one that began later and was acknowledged
	Unconditional = "condition_ignored" // a write took effect though its condition did not hold, or was refused though it did
	BucketRace    = "bucket_race"       // no single order explains the replies about a bucket that came and went
)

const (
	// longestSilence is the 45 s after which a gateway refuses a request that makes no progress, and time to say so.
	longestSilence = 60 * time.Second
	// smallBody is a size at which a slow upload does not explain a silence.
	smallBody = 1 << 20
	// faultSlack covers the clocks of different machines.
	faultSlack = time.Second
)

type court struct {
	faults     []record.Fault
	rights     Rights
	void       map[*record.Op]bool // writes that may have no effect
	registers  map[string]*register
	uploads    map[string]string // by the MD5 of a multipart upload's content, its ETag
	violations []Violation
}

func (c *court) find(kind, detail string, evidence ...*record.Op) {
	v := Violation{Kind: kind, Detail: detail}
	for _, op := range evidence {
		if op != nil && !slices.ContainsFunc(v.Evidence, func(e record.Op) bool { return e.Start == op.Start && e.Key == op.Key }) {
			v.Evidence = append(v.Evidence, *op)
		}
	}
	c.violations = append(c.violations, v)
}

func (c *court) register(key string) *register {
	if c.registers[key] == nil {
		c.registers[key] = &register{key: key, versions: map[string]*version{}}
	}
	return c.registers[key]
}

// Check returns every violation in a record, and the number of sightings of a key that it weighed.
// It requires that no two writes give one key the same bytes, and that a copy's source is not itself written by a later copy.
func Check(r record.Record) (violations []Violation, sightings int) {
	c := &court{faults: r.Faults, registers: map[string]*register{}, uploads: map[string]string{}, void: map[*record.Op]bool{}}
	c.rights = NewRights(r.Changes)
	c.checkChanges(r.Changes)
	var copies, racing []*record.Op
	for i := range r.Ops {
		op := &r.Ops[i]
		c.checkReply(op)
		c.checkAccess(op)
		if op.Conflicted() {
			c.checkRival(op, r.Ops)
		}
		switch {
		case op.Expect == record.Racing:
			racing = append(racing, op)
		case op.Kind == record.Delete && c.void[op]:
		case op.Kind == record.Delete:
			c.register(op.Key).deletions = append(c.register(op.Key).deletions, op)
		case op.Kind == record.Copy:
			copies = append(copies, op)
		case op.Kind.Writes() && op.Sent.ETag != "":
			c.register(op.Key).versions[op.Sent.ETag] = written(op, op.Sent)
			if op.MD5 != "" {
				c.uploads[op.MD5] = op.Sent.ETag
			}
		}
	}
	for _, op := range copies {
		c.register(op.Key).copies = append(c.register(op.Key).copies, op)
	}
	keys := slices.Sorted(maps.Keys(c.registers))
	for i := range r.Ops {
		switch op := &r.Ops[i]; {
		case op.Expect == record.Racing:
		case op.Kind == record.List && op.Answered():
			c.seeListing(op, keys)
		case op.Kind == record.Copy && op.Absent():
			c.see(op.Source, op, nil)
		case op.Kind == record.Copy && op.Accepted():
			if c.version(op.Key, op.Got.ETag) == nil {
				c.find(WrongBytes, "a copy returned an ETag that its source never had", op)
			}
		case op.Kind.Writes(), op.Kind == record.Buckets:
		case op.Absent():
			c.see(op.Key, op, nil)
		case op.Accepted():
			c.see(op.Key, op, &op.Got)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(c.registers)) {
		c.checkConditions(c.registers[key])
		c.checkOrder(c.registers[key])
		sightings += c.registers[key].sightings
	}
	c.checkBuckets(racing)
	return c.violations, sightings
}

// version returns the write that gave a key an ETag, or nil.
func (c *court) version(key, etag string) *version {
	r := c.register(key)
	if v, known := r.versions[etag]; known {
		return v
	}
	r.versions[etag] = nil // copies may form a ring
	for i, op := range r.copies {
		// A copy whose reply was lost may have taken any version of its source, but only one.
		if op.Absent() || op.Accepted() && op.Got.ETag != etag {
			continue
		}
		// As on S3, the copy of a multipart object may have its content's MD5 as its ETag.
		if from := c.version(op.Source, cmp.Or(c.uploads[etag], etag)); from != nil {
			r.copies = slices.Delete(r.copies, i, i+1)
			r.versions[etag] = written(op, from.Object)
			c.register(op.Source).sightings++
			from.seenBy(op, r.versions[etag].settled)
			if from.write.Start > r.versions[etag].settled {
				c.find(WrongBytes, "a copy took a version that had not been sent yet", op, from.write)
			}
			return r.versions[etag]
		}
	}
	delete(r.versions, etag)
	return nil
}

// see notes that a request found a version of a key, or none.
func (c *court) see(key string, op *record.Op, got *record.Object) {
	r := c.register(key)
	if r.sightings++; got == nil {
		r.absences = append(r.absences, op)
		return
	}
	switch v := c.version(key, got.ETag); {
	case v == nil:
		c.find(WrongBytes, fmt.Sprintf("%s had ETag %q, which nobody sent", key, got.ETag), op)
	case got.Size != v.Size || op.Kind != record.List && got.Content != v.Content:
		c.find(WrongBytes, fmt.Sprintf("%s was %+v, but was sent as %+v", key, *got, v.Object), op, v.write)
	case op.End < v.write.Start:
		c.find(WrongBytes, key+" was seen before it was written", op, v.write)
	case c.void[v.write]:
		c.find(RefusedSeen, key+" has a version whose writer was denied, or had no right", op, v.write)
	case v.write.Kind == record.Put && v.write.Code == "SlowDown":
		c.find(NotShed, key+" has a version that was refused with SlowDown", op, v.write)
	default:
		v.seenBy(op, op.End)
	}
}

// seeListing treats a page as a read of every key that it covers, shown or not.
func (c *court) seeListing(op *record.Op, keys []string) {
	shown, last := map[string]bool{}, op.After
	for _, e := range op.Entries {
		if e.Key <= last || !strings.HasPrefix(e.Key, op.Key) {
			c.find(WrongListing, e.Key+" is out of place", op)
		}
		shown[e.Key], last = true, e.Key
		c.see(e.Key, op, &e.Object)
	}
	if int64(len(op.Entries)) > op.Length || op.Truncated && len(op.Entries) == 0 {
		c.find(WrongListing, fmt.Sprintf("a page has %d entries", len(op.Entries)), op)
	}
	first, _ := slices.BinarySearch(keys, op.Key)
	for _, key := range keys[first:] {
		if !strings.HasPrefix(key, op.Key) || op.Truncated && key > last {
			break
		}
		if !shown[key] && key > op.After {
			c.see(key, op, nil)
		}
	}
}

// checkReply judges what can be judged of one reply alone.
func (c *court) checkReply(op *record.Op) {
	said := fmt.Sprintf("%s got %d %s %s after %v", op.Kind, op.Status, op.Code, op.Error, (op.End - op.Start).Round(time.Millisecond))
	disturbed := func() bool {
		return c.during(op, func(f record.Fault) bool { return slices.Contains(f.On, op.Gateway) })
	}
	failed := !op.Answered() && !op.Conflicted() // checkRival weighs a conflict
	switch {
	case op.Wrong != "":
		c.find(WrongBytes, op.Wrong, op)
	case op.Accepted() && op.Sent.ETag != "" && op.Got.ETag != op.Sent.ETag:
		c.find(WrongBytes, "a write was acknowledged with another ETag", op)
	case op.Expect == record.Refused && (op.Status != 503 || op.End-op.Start > op.Within):
		c.find(NotRefused, said, op)
	case op.Expect == record.Served && failed, op.Expect == record.Spared && failed && op.Code != "SlowDown":
		c.find(NotServed, said, op)
	case op.Silence > longestSilence && op.Sent.Size <= smallBody && op.Kind != record.Copy && !disturbed():
		c.find(Hung, said, op)
	case op.Accepted(), op.Status == 503, op.Absent() && (op.Kind == record.Copy || !op.Kind.Writes() && op.Kind != record.List):
	case op.Unmet(), op.Conflicted(): // checkConditions weighs it
	case op.Expect == record.Racing && op.Answered(): // checkBuckets weighs it
	case op.Denied() && len(op.By) > 0: // checkAccess weighs it
	case op.Status == 507 && op.Expect == record.Filling:
	case op.Status == 507 && c.during(op, func(f record.Fault) bool { return f.Do == record.FullDisk }):
	// A server that refuses a long body may close the connection before the client has read why.
	case op.Status == 0 && (op.Sent.Size > 0 || disturbed()):
	default:
		c.find(WrongError, said, op)
	}
}

func (c *court) during(op *record.Op, match func(record.Fault) bool) bool {
	return slices.ContainsFunc(c.faults, func(f record.Fault) bool {
		return f.Start-faultSlack < op.End && op.Start < f.End+faultSlack && match(f)
	})
}
