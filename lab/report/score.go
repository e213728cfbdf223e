package report

import (
	"cmp"
	"maps"
	"math"
	"regexp"
	"slices"
	"time"

	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
)

const (
	worstWindow    = 10 * time.Second
	listedMessages = 15
	listedSlowest  = 20
)

// Score sums up the measured requests of a run or a stream.
type Score struct {
	OnTime      float64        `json:"on_time"`
	OnTimeBytes float64        `json:"on_time_bytes"`
	Requests    int            `json:"requests"`
	Bytes       int64          `json:"bytes"`
	NotFound    int            `json:"not_found"` // correct 404s, which are easy to answer on time
	Misses      map[string]int `json:"misses"`
	Quantiles                  // of correct answers, late or not, from the scheduled start to the last byte
	FirstByte   Quantiles      `json:"first_byte"`
	Late        Missed         `json:"late"`    // correct answers that missed their deadline
	Refused     Missed         `json:"refused"` // S3 errors
}

// Missed describes the misses of one kind, timed from the scheduled start to the last byte.
type Missed struct {
	Count int `json:"count"`
	Quantiles
}

// Stream is one stream's score.
type Stream struct {
	Name string      `json:"name"`
	Op   workload.Op `json:"op"`
	Score
}

// Quantiles describe a set of durations.
type Quantiles struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
}

// Window is the stretch of measurement with the lowest share on time.
type Window struct {
	From     float64 `json:"from_s"`
	OnTime   float64 `json:"on_time"`
	Requests int     `json:"requests"`
}

// Message counts the failures that said the same, give or take names and numbers.
type Message struct {
	Count   int    `json:"count"`
	Cause   string `json:"cause"`
	Example string `json:"example"`
}

// request is a planned request with its verdict.
type request struct {
	*load.Record
	stream int
	limit  time.Duration
	miss   string // empty if it was on time
}

func (q request) correct() bool { return q.miss == "" || q.miss == Late || q.miss == LateHeader }

// judge returns every request in the plan, warm-up included, by time. It leaves out those that met
// their own gateway's closed lid.
func judge(in Input) []request {
	p := in.Plan
	requests := make([]request, len(p.Requests))
	burstBytes := make([]int64, len(p.Requests))
	for i := range in.Records {
		if r := &in.Records[i]; r.Phase == load.Offered {
			requests[r.Request].Record = r
			burstBytes[p.Requests[r.Request].Burst] += r.Bytes
		}
	}
	for i, planned := range p.Requests {
		q := &requests[i]
		q.stream = planned.Stream
		if q.Record == nil {
			q.Record, q.miss = &load.Record{At: planned.At, Sent: planned.At, Bytes: planned.Size}, NotSent
			continue
		}
		q.limit, q.miss = p.Workload.Deadline.For(q.Op, burstBytes[planned.Burst]), failure(q.Record)
		switch {
		case in.History.Wrong[i]:
			q.miss = Wrong
		case q.miss != "" || q.Done-q.At <= q.limit:
		case !q.Op.Writes() && q.FirstByte-q.At > q.limit:
			q.miss = LateHeader
		default:
			q.miss = Late
		}
	}
	return slices.DeleteFunc(requests, func(q request) bool {
		if in.CutAt > 0 && (q.miss == NotSent || q.At+q.limit > in.CutAt) {
			return true
		}
		return q.miss != Wrong && q.miss != NotSent && p.Napping(q.Gateway, q.At, q.At+q.limit)
	})
}

// from returns the requests that were due at t or later.
func from(requests []request, t time.Duration) []request {
	i, _ := slices.BinarySearchFunc(requests, t, func(q request, t time.Duration) int { return cmp.Compare(q.At, t) })
	return requests[i:]
}

func between(requests []request, start, end time.Duration) []request {
	requests = from(requests, start)
	return requests[:len(requests)-len(from(requests, end))]
}

func quantiles(all []time.Duration) Quantiles {
	if len(all) == 0 {
		return Quantiles{}
	}
	slices.Sort(all)
	at := func(share float64) float64 { return milliseconds(all[int(math.Ceil(share*float64(len(all))))-1]) }
	return Quantiles{at(0.5), at(0.99), at(0.999), at(1)}
}

func sum(requests []request) Score {
	s := Score{Requests: len(requests), Misses: map[string]int{}}
	var onTime, onTimeBytes float64
	var took, firstByte, late, refused []time.Duration
	for _, q := range requests {
		s.Bytes += q.Bytes
		if q.miss == "" {
			onTime++
			onTimeBytes += float64(q.Bytes)
		} else {
			s.Misses[q.miss]++
		}
		if q.correct() && q.Seen && q.Version == 0 {
			s.NotFound++
		}
		if q.correct() {
			took, firstByte = append(took, q.Done-q.At), append(firstByte, q.FirstByte-q.At)
		}
		if q.miss != "" && q.correct() {
			late = append(late, q.Done-q.At)
		} else if q.Outcome == load.Refused {
			refused = append(refused, q.Done-q.At)
		}
	}
	s.Late, s.Refused = Missed{len(late), quantiles(late)}, Missed{len(refused), quantiles(refused)}
	s.OnTime, s.OnTimeBytes = ratio(onTime, float64(s.Requests)), ratio(onTimeBytes, float64(s.Bytes))
	if s.Bytes == 0 {
		s.OnTimeBytes = s.OnTime
	}
	s.Quantiles, s.FirstByte = quantiles(took), quantiles(firstByte)
	return s
}

func (r *Report) score(p *workload.Plan, all []request) {
	measured, duration := from(all, 0), p.Workload.Time.Duration.Duration()
	r.Score = sum(measured)
	r.OfferedRPS = float64(r.Requests) / r.Duration
	r.OnTimeRPS = r.OfferedRPS * r.OnTime
	r.Worst = worst(measured, duration)
	r.WorstHome = worstPlace(p, measured, func(d workload.Device) string { return p.Homes[d.Home].Name })
	r.WorstGateway = worstPlace(p, measured, func(d workload.Device) string { return d.Name })
	byStream := make([][]request, len(p.Streams))
	var lateness []time.Duration
	for _, q := range measured {
		byStream[q.stream] = append(byStream[q.stream], q)
		lateness = append(lateness, q.Sent-q.At)
	}
	r.Lateness = quantiles(lateness)
	for i, s := range p.Workload.Streams {
		r.Streams = append(r.Streams, Stream{s.Name, s.Op, sum(byStream[i])})
	}
	r.Messages = messages(measured)

	slow := slices.DeleteFunc(slices.Clone(measured), func(q request) bool { return q.miss == NotSent })
	overrun := func(q request) float64 { return ratio(float64(q.Done-q.At), float64(q.limit)) }
	slices.SortFunc(slow, func(a, b request) int { return cmp.Compare(overrun(b), overrun(a)) })
	for _, q := range slow[:min(len(slow), listedSlowest)] {
		r.Slowest = append(r.Slowest, q.Readable(p))
	}
}

// worst slides the window a second at a time.
func worst(measured []request, duration time.Duration) Window {
	var w Window
	for t := time.Duration(0); t == 0 || t+worstWindow < duration+time.Second; t += time.Second {
		within, onTime := between(measured, t, t+worstWindow), 0
		for _, q := range within {
			if q.miss == "" {
				onTime++
			}
		}
		if share := ratio(float64(onTime), float64(len(within))); len(within) > 0 && (w.Requests == 0 || share < w.OnTime) {
			w = Window{t.Seconds(), share, len(within)}
		}
	}
	return w
}

var particulars = regexp.MustCompile(`\S*\d\S*`)

func messages(requests []request) []Message {
	alike := map[string]Message{}
	for _, q := range requests {
		if q.Outcome == load.Refused || q.Outcome == load.Broken {
			shape := q.miss + q.Code + particulars.ReplaceAllString(q.Message, "")
			alike[shape] = Message{alike[shape].Count + 1, q.miss, q.Failure()}
		}
	}
	sorted := slices.SortedFunc(maps.Values(alike), func(a, b Message) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Example, b.Example))
	})
	return sorted[:min(len(sorted), listedMessages)]
}

// timeline plots the requests by when they were due, warm-up included.
func timeline(p *workload.Plan, requests []request) []Series {
	const points = 200
	t := p.Workload.Time
	step := max((t.Warmup+t.Duration).Duration()/points, time.Second).Round(time.Second)
	lines := []Series{
		{Name: "requests", Unit: "% on time"}, {Name: "bytes", Unit: "% on time"},
		{Name: "p50", Unit: "ms to the last byte"}, {Name: "p99", Unit: "ms to the last byte"},
		{Name: "offered", Unit: "requests/s"}, {Name: "on time", Unit: "requests/s"},
		{Name: "offered", Unit: "object MB/s"}, {Name: "on time", Unit: "object MB/s"},
	}
	fixed := len(lines)
	causes := slices.Sorted(maps.Keys(sum(requests).Misses))
	for _, cause := range causes {
		lines = append(lines, Series{Name: cause, Unit: "misses/s"})
	}
	for at := -t.Warmup.Duration(); at < t.Duration.Duration(); at += step {
		end := min(at+step, t.Duration.Duration())
		s, seconds := sum(between(requests, at, end)), (end - at).Seconds()
		if s.Requests == 0 {
			continue
		}
		rps, mbps := float64(s.Requests)/seconds, float64(s.Bytes)/1e6/seconds
		values := append(make([]float64, 0, fixed+len(causes)), 100*s.OnTime, 100*s.OnTimeBytes, s.P50, s.P99, rps, rps*s.OnTime, mbps, mbps*s.OnTimeBytes)
		for _, cause := range causes {
			values = append(values, float64(s.Misses[cause])/seconds)
		}
		for i, v := range values {
			lines[i].Points = append(lines[i].Points, Point{at.Seconds(), math.Round(v*1000) / 1000})
		}
	}
	return lines
}
