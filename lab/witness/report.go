package witness

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/lab/witness/judge"
	"keyroute.example/keyroute/lab/witness/record"
)

// shown is how many violations of each kind a report has in full.
const shown = 20

const smallObject = 200_000

// Tally counts requests.
type Tally struct {
	Sent     int `json:"sent"`
	Answered int `json:"answered"`
	// Slowest is the longest that an answered request took, of those that moved at most smallObject bytes.
	Slowest time.Duration `json:"slowest_small_ns"`
	// Conflicted is how many conditional writes got 409. They are not among the answered.
	Conflicted int `json:"conflicted"`
}

// Report is the outcome of a run.
type Report struct {
	Seed       uint64                  `json:"seed"`
	Counts     map[string]int          `json:"violation_counts"`
	Violations []judge.Violation       `json:"violations"`
	Scenes     map[string]Tally        `json:"scenes"`
	Kinds      map[record.Kind]Tally   `json:"kinds"`
	Access     map[judge.Verdict]Tally `json:"access,omitempty"`
	Faults     map[string]int          `json:"faults"` // by kind, the devices struck, or else the times
	Errors     map[string]int          `json:"errors"`
	Recoveries []Recovery              `json:"recoveries"`
	Sightings  int                     `json:"sightings"`
	Searched   int64                   `json:"bytes_searched_for_plaintext"`

	Record record.Record `json:"-"`
}

func (r *run) failure(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(context.Cause(ctx), r.broken)
}

// finish reads everything back, searches the hosts' disks and judges the record.
func (r *run) finish(ctx context.Context) (*Report, error) {
	if err := r.failure(ctx); err != nil {
		return nil, err
	}
	r.scene = "end"
	r.readBack(ctx, true)
	searched := r.search()
	if r.Faults != nil {
		for _, crash := range r.Faults.Crashes() {
			r.find(crashed, crash)
		}
	}
	if r.Machines != nil {
		r.record.Widen(r.Machines.Uncertainty())
	}
	type part struct {
		Record     record.Record
		Violations []judge.Violation
		Searched   int64
	}
	var all part
	for _, p := range gather(ctx, r, part{r.record, r.violations, searched}) {
		all.Record.Ops, all.Record.Faults = append(all.Record.Ops, p.Record.Ops...), append(all.Record.Faults, p.Record.Faults...)
		all.Violations, all.Searched = append(all.Violations, p.Violations...), all.Searched+p.Searched
	}
	r.together(ctx)
	if err := r.failure(ctx); err != nil || r.machine() != 0 {
		return nil, err
	}
	report := Judge(all.Record, all.Violations...)
	report.Seed, report.Recoveries, report.Searched = r.Seed, r.recoveries, all.Searched
	return report, nil
}

// search looks for plaintext on the hosts, and returns how many bytes it has read.
func (r *run) search() int64 {
	var searched atomic.Int64
	each(r.hosts, 4, func(_, d int) {
		found, n := r.Devices[d].plaintext()
		searched.Add(n)
		for _, path := range found {
			r.find(plaintext, path)
		}
	})
	return searched.Load()
}

var numbers = regexp.MustCompile(`\b[0-9a-f]*[0-9][0-9a-f]*\b`)

// Judge weighs a record, and adds what was found in other ways.
func Judge(rec record.Record, found ...judge.Violation) *Report {
	slices.SortFunc(rec.Ops, func(a, b record.Op) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(rec.Faults, func(a, b record.Fault) int { return cmp.Compare(a.Start, b.Start) })
	violations, sightings := judge.Check(rec)
	r := &Report{
		Record: rec, Sightings: sightings, Counts: map[string]int{}, Scenes: map[string]Tally{},
		Kinds: map[record.Kind]Tally{}, Faults: map[string]int{}, Errors: map[string]int{}, Access: map[judge.Verdict]Tally{},
	}
	for _, v := range append(violations, found...) {
		if r.Counts[v.Kind]++; r.Counts[v.Kind] <= shown {
			r.Violations = append(r.Violations, v)
		}
	}
	rights := judge.NewRights(rec.Changes)
	for _, op := range rec.Ops {
		if len(op.By) > 0 {
			verdict := rights.Weigh(&op)
			r.Access[verdict] = r.Access[verdict].add(op)
		}
		r.Scenes[op.Scene], r.Kinds[op.Kind] = r.Scenes[op.Scene].add(op), r.Kinds[op.Kind].add(op)
		if !op.Answered() {
			r.Errors[fmt.Sprintf("%d %s %.120s", op.Status, op.Code, numbers.ReplaceAllString(op.Error, "N"))]++
		}
	}
	for _, f := range rec.Faults {
		r.Faults[f.Do] += max(1, len(f.On))
	}
	return r
}

func (t Tally) add(op record.Op) Tally {
	if op.Conflicted() {
		t.Conflicted++
	}
	if t.Sent++; op.Answered() {
		if t.Answered++; max(op.Sent.Size, op.Got.Size) <= smallObject && op.Kind != record.Copy {
			t.Slowest = max(t.Slowest, (op.End - op.Start).Round(10*time.Millisecond))
		}
	}
	return t
}

// Save writes report.json and record.jsonl.gz in a directory.
func (r *Report) Save(dir string) error {
	text, _ := json.MarshalIndent(r, "", " ")
	if err := os.WriteFile(filepath.Join(dir, "report.json"), text, 0o600); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(dir, "record.jsonl.gz"))
	if err != nil {
		return err
	}
	return errors.Join(r.Record.Write(file), file.Close())
}

// Print writes a summary, and returns an error if a promise was broken.
func (r *Report) Print(w io.Writer) error {
	printf := func(format string, args ...any) { _, _ = fmt.Fprintf(w, format, args...) }
	printf("%d requests, %d sightings of a key, %d MB of hosts' disks searched\n", len(r.Record.Ops), r.Sightings, r.Searched/1e6)
	printf("{sent answered slowest conflicted}: %v\nfaults: %v\n", r.Kinds, r.Faults)
	if len(r.Access) > 0 {
		printf("%d changes of rights; {sent answered slowest conflicted}: %v\n", len(r.Record.Changes), r.Access)
	} else {
		printf("%-15s %7s %8s %7s %7s %7s %7s  %-16s  %-16s  %s\n", "scene", "sent", "answered", "slowest", "seats", "service", "copies",
			" cpu disk  write", " and in recovery", "blocks in 0, 1, 2, 3 homes")
	}
	for _, s := range r.Recoveries {
		t := r.Scenes[s.Scene]
		printf("%-15s %7d %8d %6.1fs %6.1fs %6.1fs %6.1fs  %s  %s  %v\n", s.Scene, t.Sent, t.Answered, t.Slowest.Seconds(), s.Seats, s.Service, s.Copies,
			busiestOf(s.Loaded), busiestOf(s.Mending), s.Homes)
	}
	errs := slices.SortedFunc(maps.Keys(r.Errors), func(a, b string) int { return r.Errors[b] - r.Errors[a] })
	for _, e := range errs[:min(10, len(errs))] {
		printf("%7d  %s\n", r.Errors[e], e)
	}
	printed := map[string]int{}
	for _, v := range r.Violations {
		if printed[v.Kind]++; printed[v.Kind] <= 4 {
			printf("BROKEN %s: %s\n", v.Kind, v.Detail)
		}
	}
	if len(r.Counts) > 0 {
		return fmt.Errorf("promises were broken with seed %d: %v", r.Seed, r.Counts)
	}
	printf("no promise was broken\n")
	return nil
}
