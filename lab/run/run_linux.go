package run

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/audit"
	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/report"
	"keyroute.example/keyroute/lab/shard"
	"keyroute.example/keyroute/lab/workload"
)

// lead is the time between agreeing on the start and the first request.
const lead = 500 * time.Millisecond

// part is all that one machine contributes to the report.
type part struct {
	Records                     []load.Record
	Before, Dark, During, After audit.Evidence
	Measured                    measured
	Gaps                        []string
}

// Run plays a workload from start to finish. With several machines, only the first gets a report.
// If the run fails once measurement has begun, each gets one of its own part so far, beside the error.
func Run(ctx context.Context, w *workload.Workload, opts Options) (r *report.Report, err error) {
	if opts.Profile != "" {
		if err := os.MkdirAll(opts.Profile, 0o750); err != nil {
			return nil, err
		}
	}
	l, ctx, err := Open(ctx, w, opts)
	if err != nil {
		return nil, err
	}
	var played played
	if err := l.play(ctx, &played); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		if played.watch != nil {
			r = l.salvage(played.watch, played.own.Records, err)
		}
		l.Close(err)
		return r, err
	}
	if opts.Shard != 0 {
		l.Close(nil)
		return nil, nil
	}
	var closing sync.WaitGroup
	defer closing.Wait()
	closing.Go(func() { l.Close(nil) })
	return l.judge(played)
}

// played is what a run has produced so far.
type played struct {
	watch    *watch // nil before the warm-up
	own      part
	parts    []part
	outcomes []Outcome
	away     workload.Absences
}

func (l *Lab) play(ctx context.Context, run *played) error {
	own := &run.own
	err := l.withholdJoiners(ctx)
	if err != nil {
		return err
	}
	if err := l.playEarlierNights(ctx); err != nil {
		return err
	}
	if own.Records, own.Before, err = l.Preload(ctx); err != nil {
		return err
	}
	l.giveUpIfInvalid(l.gaps)
	times := l.Plan.Workload.Time
	overflowsBefore, err := l.Net.Overflows()
	if err != nil {
		return err
	}
	start, err := l.group.Agree(ctx, lead+times.Warmup.Duration())
	if err != nil {
		return err
	}
	l.Net.Shape(true)
	l.Logf("shaped: %g s of warm-up, then %g s measured", times.Warmup, times.Duration)
	watch := l.newWatch(start)
	faults := l.newFaults(watch)
	run.watch = watch
	err = l.Urgently(func() error {
		offered, err := l.offer(ctx, start, watch, faults)
		own.Records = append(own.Records, offered...)
		return err
	})
	if err != nil {
		return err
	}
	overflows, err := l.Net.Overflows()
	if err != nil {
		return err
	}
	faults.undo()
	l.Net.Shape(false)
	watch.finish(ctx)
	if err := l.group.Barrier(ctx); err != nil {
		return err
	}
	if !l.opts.NoAudit {
		if err := l.audit(ctx, start, own); err != nil {
			return err
		}
	}
	own.Gaps = l.gaps
	own.Dark, own.During, own.Measured = audit.Merge(faults.dark...), watch.newCopies, watch.measured()
	own.Measured.Uncertainty, own.Measured.Overflows = l.group.Uncertainty(), overflows-overflowsBefore
	l.mu.Lock()
	own.Measured.Crashes = l.crashes
	l.mu.Unlock()
	if err := l.alignStamps(ctx, start, own.Before, own.Dark, own.During, own.After); err != nil {
		return err
	}
	run.outcomes, run.away = faults.outcomes, faults.lids.Away
	run.parts, err = shard.Gather(ctx, l.group, *own)
	return err
}

// offer is the warm-up, the measurement and the drain, which ends early once nothing is waiting.
func (l *Lab) offer(ctx context.Context, start time.Time, watch *watch, faults *faults) (records []load.Record, err error) {
	times := l.Plan.Workload.Time
	var disks sync.WaitGroup
	defer disks.Wait()
	spinning, stop := context.WithCancel(ctx)
	defer stop()
	disks.Go(func() { l.Spin(spinning) })
	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() error {

		return faults.play(running, l.Plan.Events, start, (times.Duration + times.Drain).Duration())
	})
	tasks.Go(func() error {
		watch.run(running)
		return nil
	})
	records = l.load.Run(running, start)
	if err := tasks.Wait(); err != nil {
		return records, err
	}
	// No fault may end while another machine's requests are still being timed.
	if err := l.group.Barrier(ctx); err != nil {
		return records, err
	}
	if by := l.Plan.Workload.Limits.RepairBy; by > 0 && l.audited() && !l.opts.NoAudit {
		err = sleepUntil(ctx, start.Add(min(by, times.Duration+times.Drain).Duration()))
	}
	return records, err
}

// Offer plays the workload's requests from now, without its faults, until they or ctx end.
func (l *Lab) Offer(ctx context.Context, ended func(*load.Record)) {
	l.load.Watch(ctx, time.Now().Add(l.Plan.Workload.Time.Warmup.Duration()), ended)
}

// Preload stores the data sets, waits for three copies and the spares, and empties the caches.
func (l *Lab) Preload(ctx context.Context) (records []load.Record, held audit.Evidence, err error) {
	if err := l.load.CreateBuckets(ctx); err != nil {
		return nil, held, err
	}
	if err := l.group.Barrier(ctx); err != nil {
		return nil, held, err
	}
	if l.opts.Members {
		if err := l.shareBuckets(ctx); err != nil {
			return nil, held, err
		}
	}
	l.showing("preload", func() { records, err = l.load.Preload(ctx) })
	if err != nil {
		return nil, held, err
	}
	if err := l.group.Barrier(ctx); err != nil {
		return nil, held, err
	}
	if !l.audited() {
		return records, held, sleep(ctx, unauditedSettling)
	}
	if held, err = l.awaitThreeCopies(ctx, records); err != nil {
		return nil, held, err
	}
	if held, err = l.withSpares(ctx, held); err != nil {
		return nil, held, err
	}
	return records, held, Each(l.InState(Awake), 16, func(n *Node) error { return n.DropCache(ctx) })
}

// showing reports the generator's progress while f runs.
func (l *Lab) showing(step string, f func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		f()
	}()
	for finished := false; !finished; {
		select {
		case <-done:
			finished = true
		case <-time.After(10 * time.Second):
		}
		p := l.load.Progress()
		l.Logf("%s: %d of %d objects, %d failed", step, p.Answered, p.Total, p.Failed)
	}
}

func (l *Lab) newInput() report.Input {
	in := report.Input{
		Plan: l.Plan, Options: l.opts.Adjust, System: l.system.name(), Members: 1,
		Conditions: l.conditions(), Settings: slices.Concat(l.opts.Set, l.opts.Env),
	}
	if l.opts.Members {
		in.Members = len(l.Plan.Gateways)
	}
	return in
}

func (l *Lab) judge(run played) (*report.Report, error) {
	in := l.newInput()
	evidence := audit.Input{Plan: l.Plan, Start: run.watch.start.Round(0), PeakCache: map[int]int64{}, Room: l.opts.Room}
	var machines []measured
	for _, p := range run.parts {
		in.Records, in.Invalid = append(in.Records, p.Records...), append(in.Invalid, p.Gaps...)
		machines = append(machines, p.Measured)
		evidence.Before, evidence.Dark = audit.Merge(evidence.Before, p.Before), audit.Merge(evidence.Dark, p.Dark)
		evidence.During, evidence.After = audit.Merge(evidence.During, p.During), audit.Merge(evidence.After, p.After)
		maps.Copy(evidence.PeakCache, p.Measured.PeakCache)
	}
	slices.Sort(in.Invalid)
	in.Invalid = slices.Compact(in.Invalid)
	summarise(&in, machines)
	for _, o := range run.outcomes {
		in.Violations = append(in.Violations, o.Violations...)
		add(in.Lab, o.Figures)
	}
	in.Holders = audit.NewHolders(l.Plan, evidence.Before, run.away)
	in.FinalHolders = audit.NewHolders(l.Plan, evidence.After.With(evidence.During), run.away)
	sent := slices.DeleteFunc(slices.Clone(in.Records), func(r load.Record) bool { return r.Outcome == load.Skipped })
	in.History = history.Check(l.Plan, sent, history.Options{Uncertainty: uncertainty(machines)})
	if l.audited() && !l.opts.NoAudit {
		evidence.Records, evidence.Uncertainty = sent, uncertainty(machines)
		verdict := audit.Judge(evidence)
		in.Audit = &verdict
	}
	r := report.Build(in)
	l.Logf("checked %d requests", len(in.Records))
	if l.opts.History == "" {
		return r, nil
	}
	file, err := os.Create(l.opts.History)
	if err != nil {
		return r, err
	}
	return r, errors.Join(load.Dump(file, l.Plan, in.Records), file.Close())
}
