package run

import (
	"fmt"
	"time"

	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/report"
	"keyroute.example/keyroute/lab/shard"
)

// salvage reports what this machine had measured when the run failed, or returns nil if that is nothing. The other
// machines' writes are not known here, so only each reply by itself has been checked.
func (l *Lab) salvage(w *watch, records []load.Record, cause error) *report.Report {
	// A machine is missed only after some silence, and the requests of that time went without its laptops.
	end := min(time.Since(w.start)-shard.Silence, l.Plan.Workload.Time.Duration.Duration())
	w.update(func(a *account) {
		if a.atEnd == nil {
			a.atEnd, a.cpuAtEnd = a.latest, a.cpu
		}
	})
	if end <= 0 || w.sampled() <= 0 {
		return nil
	}
	in := l.newInput()
	in.Records, in.CutAt = records, end
	in.Invalid = []string{fmt.Sprintf("it was cut short (%v), and this is shard %d's part of the first %.0f s", cause, l.opts.Shard, end.Seconds())}
	summarise(&in, []measured{w.measured()})
	return report.Build(in)
}

// sampled is the time of the latest sample.
func (w *watch) sampled() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.samples) == 0 {
		return 0
	}
	return w.samples[len(w.samples)-1].At
}
