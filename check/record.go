//go:build linux

package main

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"
)

// Op is one request with its reply, or one fault. Times are seconds on the checker's monotonic clock.
type Op struct {
	Kind    string  `json:"kind"`
	Via     string  `json:"via,omitempty"` // the gateway, or the node that a fault struck
	Bucket  string  `json:"bucket,omitempty"`
	Key     string  `json:"key,omitempty"`
	Start   float64 `json:"start"`
	End     float64 `json:"end"`              // when the reply's head arrived; for a copy or Complete, its body
	Status  int     `json:"status,omitempty"` // zero if the connection broke
	Code    string  `json:"code,omitempty"`
	Message string  `json:"message,omitempty"`

	Write   int64 `json:"write,omitempty"`   // the write's number, which travels as user metadata
	Content int64 `json:"content,omitempty"` // the content's number, which its bytes and its ETag show

	If  int64  `json:"if,omitempty"`  // the condition of a write
	How string `json:"how,omitempty"` // the way in which a version is added or deleted, if not the plain one

	Invocation int64 `json:"invocation,omitempty"` // the mark that all attempts at one write share
	Attempts   int   `json:"attempts,omitempty"`   // how many have been made, with this one
	Repeated   bool  `json:"repeated,omitempty"`   // another follows, so the client never got this answer

	Size int `json:"size,omitempty"` // of the request's body

	FromBucket  string `json:"from_bucket,omitempty"` // a copy's source
	FromKey     string `json:"from_key,omitempty"`
	FromVersion string `json:"from_version,omitempty"`
	Page        *Page  `json:"page,omitempty"`

	Upload string `json:"upload,omitempty"` // the multipart upload that a request of the wide load is about

	Version  string   `json:"version,omitempty"`  // the id that a request names, or that a write was given
	Lock     string   `json:"lock,omitempty"`     // a mode of retention, or ON or OFF for a legal hold
	Until    float64  `json:"until,omitempty"`    // when that retention may end
	Punctual bool     `json:"punctual,omitempty"` // the laptops' clocks are right, and so is this gateway's
	Bypass   bool     `json:"bypass,omitempty"`   // the owner asks to pass over governance, or to end a hold
	Versions []Listed `json:"versions,omitempty"` // what a listing of one key's versions showed

	By    []string `json:"by,omitempty"`    // all whose rights it needs, the grantee first
	Old   bool     `json:"old,omitempty"`   // such a request went through an earlier release
	Grant *Grant   `json:"grant,omitempty"` // the change of a right that this event is

	Want   int    `json:"want,omitempty"`   // the status by which this request must be refused
	Unsure bool   `json:"unsure,omitempty"` // access is changing, so 403 and success are both right
	Slow   bool   `json:"slow,omitempty"`   // the client or the gateway was stalled, so no bound on time applies
	Struck bool   `json:"struck,omitempty"` // the gateway was ended, or had not yet begun to listen again
	Cut    bool   `json:"cut,omitempty"`    // the body broke off, and did not pretend to be whole
	Wrong  string `json:"wrong,omitempty"`  // what was wrong with the reply in itself
}

// Page is what one page of a listing asked for and showed.
type Page struct {
	Prefix, Delimiter, After string
	Last                     string           // the end of the page, or empty if it is the last
	Objects                  map[string]int64 // key to content
	Prefixes                 []string
}

// Listed is one version in a listing. A delete marker has no content.
type Listed struct {
	ID      string
	Content int64
}

func (o *Op) ok() bool { return o.Status/100 == 2 && o.Code == "" }

// conflicted says whether a conditional write's only attempt got 409. It was never made, or had been replaced by then.
func (o *Op) conflicted() bool { return o.Status == 409 && o.Attempts == 1 && o.If != 0 }

func (o *Op) String() string {
	s := fmt.Sprintf(
		"[%.3f %.3f] %s via %s %s/%s -> %d %s",
		o.Start,
		o.End,
		o.Kind,
		o.Via,
		o.Bucket,
		o.Key[:min(60, len(o.Key))],
		o.Status,
		o.Code,
	)
	if o.Write != 0 || o.Content != 0 {
		s += fmt.Sprintf(" write=%d content=%d", o.Write, o.Content)
	}
	if o.If != 0 {
		s += fmt.Sprintf(" if=%d", o.If)
	}
	if o.How != "" {
		s += " by " + o.How
	}
	if o.Invocation != 0 {
		s += fmt.Sprintf(" attempt %d of #%d", o.Attempts, o.Invocation)
	}
	if o.Page != nil && len(o.Page.Objects) < 3 {
		s += fmt.Sprint(" ", o.Page.Objects)
	}
	if o.Version != "" {
		s += " version=" + o.Version
	}
	if o.Lock != "" || o.Bypass {
		s += fmt.Sprintf(" lock=%s until=%.0f bypass=%v", o.Lock, o.Until, o.Bypass)
	}
	if o.Versions != nil {
		s += fmt.Sprint(" ", o.Versions)
	}
	if o.Upload != "" {
		s += " upload " + o.Upload[:min(8, len(o.Upload))]
	}
	if o.FromKey != "" {
		s += " from " + o.FromBucket + "/" + o.FromKey + " " + o.FromVersion
	}
	if o.Message != "" {
		s += fmt.Sprintf(" %.170q", o.Message)
	}
	return s
}

// Record is everything that happened in one scene.
type Record struct {
	began time.Time
	mu    sync.Mutex
	ops   []*Op
}

func (r *Record) now() float64 { return time.Since(r.began).Seconds() }

func (r *Record) add(o *Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ops = append(r.ops, o)
}

func (r *Record) all() []*Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	return append([]*Op(nil), r.ops...)
}

func saveRecord(path string, ops []*Op) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	z := gzip.NewWriter(f)
	out := json.NewEncoder(z)
	for _, o := range ops {
		if err := out.Encode(o); err != nil {
			return err
		}
	}
	return z.Close()
}

func loadRecord(path string) (ops []*Op, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(bufio.NewReader(f))
	if err != nil {
		return nil, err
	}
	for in := json.NewDecoder(z); in.More(); {
		o := new(Op)
		if err := in.Decode(o); err != nil {
			return nil, err
		}
		ops = append(ops, o)
	}
	return ops, nil
}
