// Package workloadtest makes plans for tests.
package workloadtest

import (
	"testing"

	"keyroute.example/keyroute/lab/workload"
)

// Plan expands a workload of ../../workloads, and first applies change to it unless that is nil.
func Plan(t testing.TB, name string, o workload.Options, change func(*workload.Workload)) *workload.Plan {
	t.Helper()
	w, err := workload.Load("../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	if change != nil {
		change(w)
	}
	if w, err = w.Adjust(o); err != nil {
		t.Fatal(err)
	}
	p, err := workload.NewPlan(w)
	if err != nil {
		t.Fatal(err)
	}
	return p
}
