// Package record is what the witness writes down: every request, its reply, and every fault.
package record

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"time"
)

// Kind is a kind of request.
type Kind string

// The kinds. A multipart upload is one request, from its creation to its completion.
const (
	Put       Kind = "put"
	Multipart Kind = "multipart"
	Copy      Kind = "copy"
	Delete    Kind = "delete"
	Get       Kind = "get"
	Range     Kind = "range"
	Head      Kind = "head"
	List      Kind = "list"
	Buckets   Kind = "buckets" // lists the caller's buckets

	// The key of these is a bucket's name.
	MakeBucket   Kind = "make-bucket"
	RemoveBucket Kind = "remove-bucket"
	HeadBucket   Kind = "head-bucket"
)

// Writes reports whether a request of this kind changes its key.
func (k Kind) Writes() bool { return k == Put || k == Multipart || k == Copy || k == Delete }

// Expect is what a scene knows that an answer must be, beyond being consistent.
type Expect string

// The expectations.
const (
	Served  Expect = "served"  // nothing is wrong, so it must succeed
	Refused Expect = "refused" // it cannot be done safely, so it must get 503 within Op.Within
	Spared  Expect = "spared"  // the fault is one that no request may feel, so it must succeed or get SlowDown
	Filling Expect = "filling" // it uses up room, so it may get 507
	Racing  Expect = "racing"  // its bucket comes and goes, so a 404 or a 409 about the bucket is an answer
)

// Object is a version, as it was sent or as a reply described it.
type Object struct {
	Content uint64 `json:"content,omitempty"` // names the bytes, and travels as user metadata; a listing has none
	Size    int64  `json:"size,omitempty"`
	ETag    string `json:"etag,omitempty"`
}

// Entry is a line of a listing.
type Entry struct {
	Key string `json:"key"`
	Object
}

// Op is a request and its reply. Keys are "bucket/name". Times count from the start of the run, on the witness's clock.
type Op struct {
	Kind    Kind          `json:"kind"`
	Scene   string        `json:"scene,omitempty"`
	Gateway string        `json:"gateway"`
	By      []string      `json:"by,omitempty"`     // all whose rights it needs, the grantee first: see Change
	Key     string        `json:"key"`              // of a listing, the prefix
	Source  string        `json:"source,omitempty"` // of a copy
	If      string        `json:"if,omitempty"`     // the ETag that a Put or Multipart must replace, or NoObject
	Sent    Object        `json:"sent,omitzero"`
	MD5     string        `json:"md5,omitempty"` // of a multipart upload's whole content
	Offset  int64         `json:"offset,omitempty"`
	Length  int64         `json:"length,omitempty"` // of a range, or of a page of a listing
	After   string        `json:"after,omitempty"`  // the key after which a listing starts
	Old     bool          `json:"old,omitempty"`    // the gateway still ran an earlier release
	Expect  Expect        `json:"expect,omitempty"`
	Within  time.Duration `json:"within,omitempty"`

	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Silence is the longest wait for a reply's header.
	Silence time.Duration `json:"silence,omitempty"`
	// Abandoned means that the client stopped waiting, so the gateway may have carried on after End.
	Abandoned bool `json:"abandoned,omitempty"`
	// Unsent means that the gateway took no connection.
	Unsent bool `json:"unsent,omitempty"`
	// Status is zero if no header came.
	Status int    `json:"status"`
	Code   string `json:"code,omitempty"`
	// Error is the reply's message, or how the connection failed. With a status of 2xx, the body was visibly cut.
	Error     string  `json:"error,omitempty"`
	Got       Object  `json:"got,omitzero"`
	Entries   []Entry `json:"entries,omitempty"`
	Truncated bool    `json:"truncated,omitempty"`
	// Wrong says how a body differed from the bytes that Got names.
	Wrong string `json:"wrong,omitempty"`
}

// NoObject is the condition of a write that must replace nothing.
const NoObject = "none"

// Unmet reports whether a write was refused for its condition.
func (o *Op) Unmet() bool { return o.If != "" && (o.Status == 412 || o.Absent()) }

// Conflicted reports whether a conditional write met another. It was never made, or has been replaced already.
func (o *Op) Conflicted() bool { return o.If != "" && o.Status == 409 }

// Accepted reports whether the reply's header was a success.
func (o *Op) Accepted() bool { return o.Status/100 == 2 }

// Absent reports whether the reply said that the key, or a copy's source, does not exist.
func (o *Op) Absent() bool {
	return o.Status == 404 && (o.Code == "NoSuchKey" || o.Kind == Head && o.Code == "")
}

// Denied reports whether the reply said that the caller has no right to the request.
func (o *Op) Denied() bool { return o.Status == 403 }

// Answered reports whether the request was carried out in full.
func (o *Op) Answered() bool {
	return o.Accepted() && o.Error == "" || o.Absent() || o.Unmet() ||
		o.Expect == Racing && (o.Status == 404 || o.Status == 409)
}

// Fault is something done to devices or homes.
type Fault struct {
	Do    string        `json:"do"`
	On    []string      `json:"on,omitempty"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

// FullDisk is the one fault during which 507 is a right answer.
const FullDisk = "full-disk"

// Right is what may be done in a bucket. Each includes the ones before.
type Right int

// The rights.
const (
	Nothing Right = iota
	Reading
	Writing
)

// Change is a command that sets the right of a grantee, a member, a device or an S3 key. Each starts with none.
// The changes of one right follow one another.
type Change struct {
	Who    string   `json:"who"`
	Bucket string   `json:"bucket,omitempty"` // empty for all
	Right  Right    `json:"right"`
	By     []string `json:"by,omitempty"` // all who must have the right to write for the command to count

	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Within is how long after its end it may take to spread.
	Within time.Duration `json:"within,omitempty"`
	// Error is how it failed. It may then take effect at any time until a later change succeeds.
	Error string `json:"error,omitempty"`
}

// Record is a whole run.
type Record struct {
	Changes []Change
	Faults  []Fault
	Ops     []Op
}

// Widen allows for a clock that may be off by so much.
func (r *Record) Widen(by time.Duration) {
	for i := range r.Ops {
		r.Ops[i].Start -= by
		r.Ops[i].End += by
	}
}

type line struct {
	Fault  *Fault  `json:"fault,omitempty"`
	Change *Change `json:"change,omitempty"`
	*Op
}

// Write writes the record as gzipped lines of JSON.
func (r *Record) Write(w io.Writer) error {
	zipped := gzip.NewWriter(w)
	buffered := bufio.NewWriter(zipped)
	encoder := json.NewEncoder(buffered)
	for i := range r.Faults {
		_ = encoder.Encode(line{Fault: &r.Faults[i]}) // Flush reports the error
	}
	for i := range r.Changes {
		_ = encoder.Encode(line{Change: &r.Changes[i]})
	}
	for i := range r.Ops {
		_ = encoder.Encode(line{Op: &r.Ops[i]})
	}
	return errors.Join(buffered.Flush(), zipped.Close())
}

// Read is the inverse of Write.
func Read(from io.Reader) (r Record, err error) {
	zipped, err := gzip.NewReader(from)
	if err != nil {
		return r, err
	}
	for decoder := json.NewDecoder(zipped); ; {
		var l line
		switch err := decoder.Decode(&l); {
		case errors.Is(err, io.EOF):
			return r, nil
		case err != nil:
			return r, err
		case l.Fault != nil:
			r.Faults = append(r.Faults, *l.Fault)
		case l.Change != nil:
			r.Changes = append(r.Changes, *l.Change)
		case l.Op != nil:
			r.Ops = append(r.Ops, *l.Op)
		}
	}
}
