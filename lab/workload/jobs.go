package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Kinds of job.
const (
	Backup  = "backup"
	Restore = "restore"
	Film    = "film"
	Album   = "album"
)

// JobGroup is a number of like jobs. A job is what a member waits for: many requests, which count only together.
type JobGroup struct {
	Name     string    `json:"name"`
	Kind     string    `json:"kind"`
	Dataset  string    `json:"dataset"`
	Count    int       `json:"count"`
	Requests int       `json:"requests"`       // in each
	Mbit     float64   `json:"mbit,omitempty"` // of a film
	Window   []Seconds `json:"window"`         // in which they begin
	From     Names     `json:"from,omitempty"`
}

// Client is how the program behind a kind of job sends its requests.
type Client struct {
	InFlight int
	Attempts int
	// The wait before a further attempt doubles from FirstWait to LongestWait.
	FirstWait, LongestWait time.Duration
}

// Client follows restic for backups and restores, a streaming player for films, and for albums a page that
// fetches through an AWS SDK over a browser's six connections.
func (g JobGroup) Client() Client {
	switch g.Kind {
	case Film:
		return Client{InFlight: 1, Attempts: 7, FirstWait: time.Second, LongestWait: 8 * time.Second}
	case Album:
		return Client{InFlight: 6, Attempts: 3, FirstWait: 100 * time.Millisecond, LongestWait: time.Second}
	}
	return Client{InFlight: 5, Attempts: 20, FirstWait: time.Second, LongestWait: time.Minute}
}

const (
	// FilmPiece is what a player asks for at once.
	FilmPiece = 1 << 20
	// filmBuffer is how far ahead of its picture a player fetches.
	filmBuffer = 30 * time.Second
)

// Job is one job of a group.
type Job struct {
	Group   int
	At      time.Duration
	Gateway int
	Steps   []Step
}

// Step is one of a job's requests.
type Step struct {
	Op      Op
	Bucket  int
	Key     int // None in a list
	Version WriteID
	Offset  int64
	Bytes   int64
	// It is sent no sooner than Earliest, and is on time until Due. Both count from the start of the job.
	Earliest, Due time.Duration
}

// Length is how long the job may take.
func (j Job) Length() time.Duration { return j.Steps[len(j.Steps)-1].Due }

func (w *Workload) checkJobs(p *problems, datasets, gateways []string) {
	var names []string
	var requests float64
	for i, g := range w.Jobs {
		at := fmt.Sprintf("jobs[%d].", i)
		names = p.name(at+"name", g.Name, names)
		p.oneOf(at+"kind", g.Kind, Backup, Restore, Film, Album)
		w.checkSenders(p, at, g.Dataset, g.From, datasets, gateways)
		p.between(at+"count", float64(g.Count), 1, maxDevices)
		p.between(at+"requests", float64(g.Requests), 1, maxRequests)
		w.checkWindow(p, at, g.Window)
		if g.Kind == Film {
			p.between(at+"mbit", g.Mbit, 0.001, 1e5)
		} else {
			p.need(g.Mbit == 0, at+"mbit", "only goes with kind %q", Film)
		}
		if d := w.dataset(g.Dataset); d >= 0 {
			size := w.Datasets[d].Size
			p.need(g.Kind != Backup || size.Max <= maxPut, at+"dataset", "a backup moves 5 GiB at most in one request")
			p.need(g.Kind != Film || size.Min >= FilmPiece, at+"dataset", "a film has 1 MiB at least")
		}
		requests += float64(g.Count) * float64(g.Requests)
	}
	p.need(requests <= maxRequests, "jobs", "make %.0f requests; the limit is %d", requests, maxRequests)
}

func (p *Plan) planJobs() error {
	preloaded := make([][]int, len(p.Buckets))
	for key := range p.Objects {
		bucket := p.Keys[key].Bucket
		preloaded[bucket] = append(preloaded[bucket], key)
	}
	for i, g := range p.Workload.Jobs {
		r := p.Rand("job", g.Name)
		src := p.source(Stream{Name: "job " + g.Name, Dataset: g.Dataset, From: g.From})
		for n := range g.Count {
			sender := n % len(src.Senders)
			bucket := src.Buckets[r.IntN(len(src.Buckets))]
			if src.Private {
				bucket = src.Buckets[sender]
			}
			if g.Kind != Backup && len(preloaded[bucket]) == 0 {
				return fmt.Errorf("jobs[%d]: a bucket of %q has no preloaded object", i, g.Dataset)
			}
			at := g.Window[0] + Seconds(Span{0, float64(g.Window[1] - g.Window[0])}.draw(r))
			steps := p.steps(r, g, bucket, shuffled(r, preloaded[bucket]))
			p.Jobs = append(p.Jobs, Job{Group: i, At: at.Duration(), Gateway: src.Senders[sender], Steps: steps})
		}
	}
	slices.SortStableFunc(p.Jobs, func(a, b Job) int { return cmp.Compare(a.At, b.At) })
	return nil
}

// steps plans one job in a bucket that has these keys.
func (p *Plan) steps(r *rand.Rand, g JobGroup, bucket int, keys []int) (steps []Step) {
	switch g.Kind {
	case Film:
		return p.filmSteps(r, g, keys[0])
	case Backup:
		for range g.Requests {
			size := p.Workload.Datasets[p.Buckets[bucket].Dataset].Size.draw(r)
			steps = append(steps, Step{Op: Put, Bucket: bucket, Key: p.addKey(bucket), Version: p.addJobWrite(size), Bytes: size})
		}
	default:
		steps = append(steps, Step{Op: List, Bucket: bucket, Key: None})
		for _, key := range keys[:min(g.Requests, len(keys))] {
			steps = append(steps, Step{Op: Get, Bucket: bucket, Key: key, Bytes: p.Objects[key].Size})
		}
	}
	var bytes int64
	for _, s := range steps {
		bytes += s.Bytes
	}
	for i, s := range steps {
		steps[i].Due = p.Workload.Deadline.For(s.Op, bytes)
	}
	return steps
}

// filmSteps plays an object from a random place. The picture starts once two pieces could have come, and each
// piece must be there when it is to be shown.
func (p *Plan) filmSteps(r *rand.Rand, g JobGroup, key int) (steps []Step) {
	pieces := p.Objects[key].Size / FilmPiece
	first, start := r.Int64N(pieces), p.Workload.Deadline.For(Range, 2*FilmPiece)
	for i := range int64(g.Requests) {
		shown := start + Seconds(float64(i)*FilmPiece*8/(g.Mbit*1e6)).Duration()
		steps = append(steps, Step{
			Op: Range, Bucket: p.Keys[key].Bucket, Key: key, Offset: (first + i) % pieces * FilmPiece, Bytes: FilmPiece,
			Earliest: max(shown-filmBuffer, 0), Due: shown,
		})
	}
	return steps
}

// addJobWrite numbers a version, after those of the preloaded objects and the streams' requests.
func (p *Plan) addJobWrite(size int64) WriteID {
	p.jobWrites = append(p.jobWrites, size)
	return p.RequestID(len(p.Requests) + len(p.jobWrites) - 1)
}
