package load

import (
	"bufio"
	"encoding/json"
	"hash/crc32"
	"io"
	"strings"
	"time"

	"keyroute.example/keyroute/lab/workload"
)

// Phase says which step of a run made a request.
type Phase uint8

// The phases.
const (
	Offered   Phase = iota // warm-up and measurement
	Preloaded              // before everything else; its times are zero
	ReadBack
	InJob // all attempts at one step of a job
)

// Outcome is how a request ended.
type Outcome uint8

// The outcomes. A write that is not Answered may or may not take effect, then or later.
const (
	Unfinished Outcome = iota // still waiting when the drain ended
	Answered                  // in full; package history decides whether it was the right version
	Refused                   // with an S3 error
	Broken                    // the connection failed, or the reply stopped short
	Wrong                     // the reply contradicts everything that was ever written
	Skipped                   // never sent, as its gateway's lid was shut
)

func (o Outcome) String() string {
	return [...]string{"unfinished", "answered", "refused", "broken", "wrong", "skipped"}[o]
}

// Record is a request and its reply. Times count from the start of measurement on the shard's clock.
type Record struct {
	Phase   Phase
	Request int // index in the plan, if Offered; of the job, if InJob
	Step    int // of its job
	Retries int // likewise
	Op      workload.Op
	Shard   int
	Gateway int
	Bucket  int
	Key     int // None in a list
	Offset  int64
	Bytes   int64 // object bytes that it moved, or would have

	At        time.Duration // when it was due
	Sent      time.Duration // before the first byte left; Sent - At is the generator's own lateness
	FirstByte time.Duration // after the reply's header arrived; zero if none did
	Done      time.Duration

	Outcome Outcome
	Status  int
	Code    string // of an S3 error
	Message string // why it is not Answered

	// Version is what a write stores. In a get, range or head it counts if Seen, which the header
	// decides even if the body then fails. Zero is a delete, or a 404.
	Version   workload.WriteID
	Seen      bool
	Size      int64 // of Version
	Tag       Tag   // of Version, if the reply had one
	Listed    []Entry
	Truncated bool
}

// Entry is one line of a listing.
type Entry struct {
	Key  int32
	Tag  Tag
	Size int64
}

// Tag is a digest of an ETag, which is all that a listing says about the version. It is never zero.
type Tag uint32

// TagOf digests an ETag, quoted or not.
func TagOf(etag string) Tag {
	return Tag(max(crc32.ChecksumIEEE([]byte(strings.Trim(etag, `"`))), 1))
}

// Readable is a Record with names for indexes and seconds for durations.
type Readable struct {
	Stream    string      `json:"stream"`
	Op        workload.Op `json:"op"`
	Gateway   string      `json:"gateway"`
	NAT       string      `json:"nat"`
	Path      string      `json:"path"`
	Offset    int64       `json:"offset,omitempty"`
	Bytes     int64       `json:"bytes"`
	At        float64     `json:"at_s"`
	Lateness  float64     `json:"lateness_s"`
	FirstByte float64     `json:"first_byte_s,omitempty"` // after At
	Took      float64     `json:"took_s"`
	Outcome   string      `json:"outcome"`
	Status    int         `json:"status,omitempty"`
	Code      string      `json:"code,omitempty"`
	Message   string      `json:"message,omitempty"`
	Version   uint32      `json:"version,omitempty"`
	Listed    int         `json:"listed,omitempty"`
}

// Readable spells r out for people.
func (r *Record) Readable(p *workload.Plan) Readable {
	gateway := p.Devices[r.Gateway]
	out := Readable{
		Op: r.Op, Gateway: gateway.Name, NAT: string(p.Homes[gateway.Home].NAT), Path: p.Buckets[r.Bucket].Name,
		Offset: r.Offset, Bytes: r.Bytes, At: r.At.Seconds(), Lateness: (r.Sent - r.At).Seconds(), Took: (r.Done - r.At).Seconds(),
		Outcome: r.Outcome.String(), Status: r.Status, Code: r.Code, Message: r.Message, Version: uint32(r.Version), Listed: len(r.Listed),
	}
	switch r.Phase {
	case Offered:
		out.Stream = p.Workload.Streams[p.Requests[r.Request].Stream].Name
	case InJob:
		out.Stream = p.Workload.Jobs[p.Jobs[r.Request].Group].Name
	case Preloaded:
		out.Stream = "(preload)"
	case ReadBack:
		out.Stream = "(read-back)"
	}
	if r.Key != workload.None {
		out.Path = p.Path(r.Key)
	}
	if r.FirstByte != 0 {
		out.FirstByte = (r.FirstByte - r.At).Seconds()
	}
	return out
}

// Dump writes one Readable per line, as JSON.
func Dump(w io.Writer, p *workload.Plan, records []Record) error {
	buffered := bufio.NewWriter(w)
	encoder := json.NewEncoder(buffered)
	for i := range records {
		if err := encoder.Encode(records[i].Readable(p)); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// Failure says in one line why r is not Answered.
func (r *Record) Failure() string {
	if r.Outcome == Refused {
		return (&s3Error{r.Status, r.Code, r.Message}).Error()
	}
	return strings.TrimSuffix(r.Outcome.String()+": "+r.Message, ": ")
}
