package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/lab/workload/workloadtest"
)

// steady is 25 s of 1.25 MB GETs in bursts of four, each of which takes 4.9 s of the 5 s that a burst gets.
func steady(t *testing.T) Input {
	p := workloadtest.Plan(t, "ci", workload.Options{}, func(w *workload.Workload) {
		w.Streams = w.Streams[1:2]
		w.Streams[0].RPS = 400
	})
	in := Input{Plan: p, System: "test"}
	for i, q := range p.Requests {
		in.Records = append(in.Records, load.Record{
			Request: i, Op: workload.Get, Gateway: q.Gateway, Key: q.Key, Bytes: 1_250_000, Outcome: load.Answered,
			At: q.At, Sent: q.At, FirstByte: q.At + time.Second, Done: q.At + 4900*time.Millisecond,
		})
	}
	return in
}

func TestScore(t *testing.T) {
	in := steady(t)
	var measured, refused, late float64
	for i := range in.Records {
		r := &in.Records[i]
		switch {
		case r.At < 0: // the warm-up is not scored
			r.Outcome = load.Broken
			continue
		case r.At >= 12*time.Second && r.At < 22*time.Second:
			r.Outcome, r.Code, r.Message = load.Refused, "ServiceUnavailable", "partition 7: "+index.ErrNoQuorum.Error()
			r.Done = r.At + 70*time.Millisecond
			refused++
		case r.At < time.Second:
			r.Done += 200 * time.Millisecond
			late++
		}
		measured++
	}
	in.Usage = []Usage{
		{Device: 0, CPUSeconds: 5, PeakRSS: 40e6, WireBytes: int64((measured - refused) * 2.5e6), CallsByPath: map[string]float64{routedPath: 1, "direct": 3}},
	}
	r := Build(in)
	if want := (measured - refused - late) / measured; r.OnTime != want || r.OnTimeBytes != want || !r.Valid {
		t.Errorf("on time %g and %g, want %g; invalid %v", r.OnTime, r.OnTimeBytes, want, r.Invalid)
	}
	if r.Misses["no_index_quorum"] != int(refused) || r.Misses[Late] != int(late) || len(r.Misses) != 2 || len(r.Messages) != 1 {
		t.Errorf("misses %v, messages %v", r.Misses, r.Messages)
	}
	if r.Late.Count != int(late) || r.Late.P50 != 5100 || r.Refused.Count != int(refused) || r.Refused.P99 != 70 {
		t.Errorf("late %+v, refused %+v", r.Late, r.Refused)
	}
	if r.Worst.From != 12 || r.Worst.OnTime != 0 || r.P50 != 4900 || r.P99 != 5100 {
		t.Errorf("worst %+v, quantiles %+v", r.Worst, r.Quantiles)
	}
	if r.Uplink.PerObjectByte != 2 || r.RoutedShare != 0.25 || r.Roles[workload.Laptop].Cores != 0.2 {
		t.Errorf("uplink %+v, routed %g, roles %+v", r.Uplink, r.RoutedShare, r.Roles)
	}
	if text, err := json.Marshal(r); err != nil || !strings.Contains(string(text), `"violations":[]`) {
		t.Errorf("no empty list of violations: %v", err)
	}
}

func TestInvalidWhenTheLabFallsShort(t *testing.T) {
	for name, spoil := range map[string]func(*Input){
		"late generator": func(in *Input) {
			for i := 0; i < len(in.Records); i += 20 {
				in.Records[i].Sent += time.Second
			}
		},
		"lost shard": func(in *Input) { in.Records = in.Records[:len(in.Records)-4] },
		"no records": func(in *Input) { in.Records = nil },
		"undecided":  func(in *Input) { in.History.Undecided = []string{"key"} },
		"router":     func(in *Input) { in.Invalid = []string{"late"} },
	} {
		in := steady(t)
		spoil(&in)
		r := Build(in)
		var out strings.Builder
		if r.Valid || r.WriteText(&out) != nil || r.WriteHTML(&out) != nil || json.NewEncoder(&out).Encode(r) != nil {
			t.Errorf("%s: the report is valid, or cannot be written", name)
		}
	}
}

func TestPageKeepsTextAsText(t *testing.T) {
	in := steady(t)
	const hostile = `<script>"`
	in.System, in.Violations = hostile, []history.Violation{{Kind: hostile, Detail: hostile}}
	in.Series = []Series{{hostile, hostile, []Point{{1, 2}}}}
	var page strings.Builder
	if err := Build(in).WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	for _, bad := range []string{"<script", "ZgotmplZ", "NaN", "http"} {
		if strings.Contains(page.String(), bad) {
			t.Errorf("the page has %q", bad)
		}
	}
}
