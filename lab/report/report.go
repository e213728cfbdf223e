// Package report scores a run and writes the result as JSON, text and HTML. docs/contributors/workloads.md explains
// the fields.
package report

import (
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/lab/audit"
	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
)

const (
	// A run is invalid if more than 1% of requests left this late: a twentieth of the shortest deadline
	// in the reference workload.
	maxLateness = 50 * time.Millisecond
	// Of each kind, so many violations are listed. All are counted.
	listedViolations = 20
)

// Input is everything that the shards of a run gathered.
type Input struct {
	Plan    *workload.Plan
	Options workload.Options
	System  string
	Members int
	Records []load.Record
	// CutAt, if set, is when the measurement was cut short. Only the Records whose deadlines had passed are then scored.
	CutAt        time.Duration
	History      history.Result
	Audit        *audit.Result       // nil if the system was not audited
	Holders      audit.Holders       // of the preloaded data
	FinalHolders audit.Holders       // of the objects as the run left them
	Violations   []history.Violation // found by other means
	Invalid      []string            // ways in which the lab itself fell short
	Usage        []Usage
	Series       []Series
	Lab          map[string]float64 // the lab's figures about itself
	Counters     map[string]float64 // the growth of the nodes' metrics, summed
	Conditions   []string           // that options added to the workload
	Settings     []string           // that were overridden on every node
}

// Series is a line to plot. Series that share a unit are drawn together.
type Series struct {
	Name   string  `json:"name"`
	Unit   string  `json:"unit"`
	Points []Point `json:"points"`
}

// Point is a value at T seconds from the start of measurement.
type Point struct {
	T float64 `json:"t"`
	V float64 `json:"v"`
}

// Report is R.json. Shares run from 0 to 1.
type Report struct {
	Schema   int     `json:"schema"`
	Workload string  `json:"workload"`
	System   string  `json:"system"`
	Seed     int64   `json:"seed"`
	Scale    float64 `json:"scale"`
	ReadRate float64 `json:"read_rate"`
	Faults   int     `json:"faults"`
	Duration float64 `json:"duration_s"`
	// Retimed means that the run was not of the workload's own length, so its faults came at another pace.
	Retimed  bool `json:"retimed"`
	Homes    int  `json:"host_homes"`
	Laptops  int  `json:"laptops"`
	Gateways int  `json:"gateways"`
	Members  int  `json:"members"` // who own the gateways

	Score
	// Ceiling is the share that would be on time if only reads with no copy awake had missed.
	Ceiling      float64 `json:"ceiling,omitempty"`
	OfferedRPS   float64 `json:"offered_rps"`
	OnTimeRPS    float64 `json:"on_time_rps"`
	Worst        Window  `json:"worst_10s"`
	WorstHome    Place   `json:"worst_home"`
	WorstGateway Place   `json:"worst_gateway"`

	Valid           bool                `json:"valid"`
	Invalid         []string            `json:"invalid"`
	Violations      []history.Violation `json:"violations"`
	ViolationCounts map[string]int      `json:"violation_counts"`

	Streams  []Stream        `json:"streams"`
	Jobs     []Jobs          `json:"jobs,omitempty"`
	Messages []Message       `json:"error_messages"`
	Slowest  []load.Readable `json:"slowest"`

	Uplink      Uplink                 `json:"uplink"`
	Lines       []Line                 `json:"lines"`
	Time        Time                   `json:"time"`
	Calls       map[string]float64     `json:"calls_by_path"`
	RoutedShare float64                `json:"routed_share"`
	Roles       map[workload.Role]Role `json:"roles"`

	Lateness     Quantiles          `json:"generator_lateness"`
	Lab          map[string]float64 `json:"lab"`
	Counters     map[string]float64 `json:"counters"`
	Conditions   []string           `json:"conditions,omitempty"`
	Settings     []string           `json:"settings,omitempty"`
	Observations int                `json:"observations_checked"`
	Audit        *audit.Result      `json:"audit,omitempty"`
	Days         []Daily            `json:"days,omitempty"`
	Series       []Series           `json:"series"`
}

// Build scores a run.
func Build(in Input) *Report {
	p, w := in.Plan, in.Plan.Workload
	r := &Report{
		Schema: 1, Workload: w.Name, System: in.System, Seed: w.Seed, Scale: orOne(in.Options.Scale), ReadRate: orOne(in.Options.ReadRate),
		Retimed: in.Options.Duration != 0, Faults: len(w.Faults), Duration: float64(w.Time.Duration), Laptops: len(p.Laptops), Gateways: len(p.Gateways),
		Members: in.Members, Invalid: append([]string{}, in.Invalid...), Violations: []history.Violation{}, ViolationCounts: map[string]int{},
		Lab: in.Lab, Counters: in.Counters, Conditions: in.Conditions, Settings: in.Settings,
		Observations: in.History.Observations, Audit: in.Audit,
	}
	if in.CutAt > 0 {
		r.Duration = in.CutAt.Seconds()
	}
	for _, g := range w.Homes {
		r.Homes += g.Count
	}
	requests := judge(in)
	r.score(p, requests)
	if in.CutAt == 0 {
		r.Ceiling, r.Jobs = ceiling(in, from(requests, 0)), scoreJobs(in)
	}
	r.addUsage(in, requests)
	r.Lines = lines(in, from(requests, 0))
	r.Time = timeSpent(in, r.Lines, r.Duration)
	r.Series = append(timeline(p, requests), in.Series...)
	r.Days = daily(w, in.Series)

	violations := slices.Concat(in.History.Violations, in.Violations)
	if in.Audit != nil {
		violations = append(violations, in.Audit.Violations...)
		r.Invalid = append(r.Invalid, in.Audit.Gaps...)
	}
	for _, v := range violations {
		if r.ViolationCounts[v.Kind]++; r.ViolationCounts[v.Kind] <= listedViolations {
			r.Violations = append(r.Violations, v)
		}
	}
	if r.Lateness.P99 > milliseconds(maxLateness) {
		r.Invalid = append(r.Invalid, fmt.Sprintf("the generator ran late: p99 %.0f ms, over the limit of %v", r.Lateness.P99, maxLateness))
	}
	if n := r.Misses[NotSent]; n > 0 {
		r.Invalid = append(r.Invalid, fmt.Sprintf("%d requests were never sent", n))
	}
	if keys := in.History.Undecided; len(keys) > 0 {
		r.Invalid = append(r.Invalid, fmt.Sprintf("the history check ran out of time on %d keys, such as %s", len(keys), keys[0]))
	}
	r.Valid = len(r.Invalid) == 0
	return r
}

func orOne(f float64) float64 {
	if f == 0 {
		return 1
	}
	return f
}

func ratio(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return part / whole
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
