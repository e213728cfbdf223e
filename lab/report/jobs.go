package report

import (
	"cmp"
	"fmt"
	"time"

	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
)

// Jobs is the score of one group of jobs. A job counts only as a whole.
type Jobs struct {
	Name      string         `json:"name"`
	Kind      string         `json:"kind"`
	Count     int            `json:"count"`
	Finished  float64        `json:"finished"` // before the end of the run, late or not
	OnTime    float64        `json:"on_time"`
	Retries   int            `json:"retries"`
	Misses    map[string]int `json:"misses"`
	Quantiles                // of those that finished
}

func (j Jobs) String() string {
	return fmt.Sprintf("%s: of %d, %s finished and %s on time; p50 %.1f s, %d retries; misses: %s",
		j.Name, j.Count, percent(j.Finished), percent(j.OnTime), j.P50/1000, j.Retries, counted(j.Misses))
}

// scoreJobs leaves out the jobs of the warm-up, and those that met their own gateway's closed lid.
func scoreJobs(in Input) (scores []Jobs) {
	p := in.Plan
	steps := make([][]*load.Record, len(p.Jobs))
	for i := range in.Records {
		if r := &in.Records[i]; r.Phase == load.InJob {
			steps[r.Request] = append(steps[r.Request], r)
		}
	}
	for group, g := range p.Workload.Jobs {
		s := Jobs{Name: g.Name, Kind: g.Kind, Misses: map[string]int{}}
		var took []time.Duration
		onTime := 0
		for i, job := range p.Jobs {
			if job.Group != group || job.At < 0 || p.Napping(job.Gateway, job.At, job.At+job.Length()) {
				continue
			}
			s.Count++
			miss, end, retries := judgeJob(job, steps[i])
			s.Retries += retries
			if miss == "" || miss == Late {
				took = append(took, end-job.At)
			}
			if miss == "" {
				onTime++
			} else {
				s.Misses[miss]++
			}
		}
		s.Finished, s.OnTime = ratio(float64(len(took)), float64(s.Count)), ratio(float64(onTime), float64(s.Count))
		s.Quantiles = quantiles(took)
		scores = append(scores, s)
	}
	return scores
}

// judgeJob blames the first step that got no answer, and otherwise any that came late.
func judgeJob(job workload.Job, steps []*load.Record) (miss string, end time.Duration, retries int) {
	late := ""
	for _, r := range steps {
		miss = cmp.Or(miss, failure(r))
		end, retries = max(end, r.Done), retries+r.Retries
		if r.Done > job.At+job.Steps[r.Step].Due {
			late = Late
		}
	}
	if len(steps) < len(job.Steps) {
		miss = cmp.Or(miss, Unfinished)
	}
	return cmp.Or(miss, late), end, retries
}
