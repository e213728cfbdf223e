package load_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/report"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/lab/workload/workloadtest"
)

// playJobs plays one job of each kind against a server that refuses the first request for an object so many times.
func playJobs(t *testing.T, refusals int) map[string]report.Jobs {
	p := workloadtest.Plan(t, "turnover", workload.Options{NoFaults: true}, func(w *workload.Workload) {
		w.Time.Drain = 60
		w.Streams = w.Streams[1:2] // HEADs, which are not refused
		for i := range w.Jobs {
			w.Jobs[i].Count = 1
		}
	})
	var mu sync.Mutex
	left := map[string]int{}
	server := serve(objecttest.New(t))
	all := shards(t, p, overPipes(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		refused := r.Method != http.MethodHead && left[r.URL.Path] > 0
		if refused {
			left[r.URL.Path]--
		}
		mu.Unlock()
		if refused {
			http.Error(w, "asleep", http.StatusServiceUnavailable)
			return
		}
		server.ServeHTTP(w, r)
	})))
	records := preload(t, all)
	for _, job := range p.Jobs {
		left["/"+p.Path(job.Steps[1].Key)] = refusals
	}
	records = append(records, offer(t.Context(), all, time.Now().Add(p.Workload.Time.Warmup.Duration()))...)
	checked := history.Check(p, records, history.Options{})
	if len(checked.Violations) > 0 {
		t.Fatal(checked.Violations)
	}
	scores := map[string]report.Jobs{}
	for _, jobs := range report.Build(report.Input{Plan: p, Records: records, History: checked}).Jobs {
		scores[jobs.Kind] = jobs
	}
	return scores
}

func TestAJobCountsOnlyAsAWhole(t *testing.T) {
	for _, c := range []struct {
		refusals         int
		finished, onTime string
	}{
		{0, "album backup film restore", "album backup film restore"},
		{3, "backup film restore", "backup"}, // an album gives up, and the others have waited 7 s
		{7, "", ""},                          // a player gives up, and restic waits past the end
	} {
		synctest.Test(t, func(t *testing.T) {
			for kind, jobs := range playJobs(t, c.refusals) {
				finished, onTime := strings.Contains(c.finished, kind), strings.Contains(c.onTime, kind)
				if jobs.Count != 1 || (jobs.Finished == 1) != finished || (jobs.OnTime == 1) != onTime || (jobs.Retries == 0) != (c.refusals == 0) {
					t.Errorf("after %d refusals: %v", c.refusals, jobs)
				}
			}
		})
	}
}

func TestAListingMustShowThePlantedObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := workloadtest.Plan(t, "turnover", workload.Options{NoFaults: true, FullStore: true}, func(w *workload.Workload) {
			w.Streams, w.Jobs = w.Streams[2:3], nil
		})
		all := shards(t, p, overPipes(t, serve(objecttest.New(t)))) // in which nothing is planted
		preload(t, all)
		listings := offer(t.Context(), all, time.Now())
		if len(listings) == 0 || listings[0].Outcome != load.Wrong {
			t.Errorf("%+v", listings)
		}
	})
}
