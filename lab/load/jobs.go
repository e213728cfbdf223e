package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/workload"
)

// jobPage is how many keys a job lists before it reads.
const jobPage = 100

// runJobs plays this shard's jobs, and returns a record of each step that was tried.
func (g *Generator) runJobs(ctx context.Context, start time.Time) []Record {
	start = monotonic(start)
	ctx, cancel := g.untilDrained(ctx, start)
	defer cancel()
	records := make([][]Record, len(g.plan.Jobs))
	var running sync.WaitGroup
	for i, job := range g.plan.Jobs {
		if g.local(job.Gateway) && !g.plan.Napping(job.Gateway, job.At, job.At) {
			running.Go(func() { records[i] = g.runJob(ctx, i, start) })
		}
	}
	running.Wait()
	return slices.Concat(records...)
}

func (g *Generator) runJob(ctx context.Context, index int, start time.Time) []Record {
	job := g.plan.Jobs[index]
	client := g.plan.Workload.Jobs[job.Group].Client()
	records := make([]Record, len(job.Steps))
	var flying errgroup.Group
	flying.SetLimit(client.InFlight)
	for i, step := range job.Steps {
		due := job.At + step.Earliest
		if !sleep(ctx, time.Until(start.Add(due))) || ctx.Err() != nil {
			records = records[:i]
			break
		}
		r := &records[i]
		*r = Record{
			Phase: InJob, Request: index, Step: i, Op: step.Op, At: due, Gateway: job.Gateway, Bucket: step.Bucket, Key: step.Key,
			Offset: step.Offset, Bytes: step.Bytes, Version: step.Version,
		}
		if step.Op.Stores() {
			r.Size = step.Bytes
		}
		if step.Op == workload.List { // a client learns from it what to ask for
			g.retry(ctx, r, client, start)
			continue
		}
		flying.Go(func() error {
			g.retry(ctx, r, client, start)
			return nil
		})
	}
	_ = flying.Wait() // the records hold the failures
	return records
}

// retry sends a step until it is answered, or its client gives up. The record is that of the last attempt which ended.
func (g *Generator) retry(ctx context.Context, r *Record, client workload.Client, start time.Time) {
	blank, began, wait := *r, time.Since(start), client.FirstWait
	for retries := range client.Attempts {
		attempt := blank
		attempt.Retries = retries
		g.send(ctx, &attempt, workload.Stream{RangeBytes: workload.FilmPiece, MaxKeys: jobPage}, start)
		if attempt.Op.Writes() { // any of the attempts may have stored the version
			attempt.Sent = began
		}
		if attempt.Outcome != Unfinished || retries == 0 {
			*r = attempt
		}
		if attempt.Outcome == Answered || attempt.Outcome == Wrong || retries == client.Attempts-1 || !sleep(ctx, wait) {
			return
		}
		wait = min(2*wait, client.LongestWait)
	}
}
