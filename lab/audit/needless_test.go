package audit

import (
	"slices"
	"testing"

	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/lab/workload/workloadtest"
)

func (w *world) needless() bool {
	w.in.After = w.collect(load.ReadBack, func(int) bool { return true })
	return slices.ContainsFunc(Judge(w.in).Violations, func(v history.Violation) bool { return v.Kind == NeedlessRepair })
}

func TestAStandInExcusesOneCopyOnItsHolder(t *testing.T) {
	for _, c := range []struct {
		added         []int
		standIn, want bool
	}{{[]int{4}, false, false}, {[]int{4}, true, true}, {[]int{4, 5}, false, true}} {
		w := newWorld(t, false)
		w.in.Room = true
		w.in.Before.Hosts[0].Copies[0].StandIn = true
		w.store(0, 9, c.added...)
		w.copies[4][0].StandIn = c.standIn
		if w.needless() != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestAJoinExcusesNoEarlierCopy(t *testing.T) {
	for at, want := range map[workload.Seconds]bool{4: true, 9: false} {
		w := newWorld(t, false)
		w.in.Plan = workloadtest.Plan(t, "ci", workload.Options{}, func(w *workload.Workload) {
			w.Homes = append(w.Homes, workload.HomeGroup{Name: "doomed", Count: 1, Laptops: 1, DiskGB: 1})
			w.Faults = []workload.Fault{{Do: workload.LaptopsJoin, At: 5, Share: 0.3}}
		})
		joiners := slices.DeleteFunc(w.in.Plan.Joiners(), func(d int) bool { return len(w.copies[d]) > 0 })
		w.store(0, at, joiners[0])
		if w.needless() != want {
			t.Errorf("a copy at %v s", at)
		}
	}
}
