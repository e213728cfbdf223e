package report

import (
	"testing"
	"time"

	"keyroute.example/keyroute/lab/audit"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
)

func TestTheCeilingExcusesAReadOfWhatTheRunWroteOnlyAfterItsLastWrite(t *testing.T) {
	in := steady(t)
	const key, size = 0, 1000
	blocks := []audit.Copy{{ID: "block", Size: size}}
	in.Records = []load.Record{{Op: workload.Put, Key: key, Version: in.Plan.PreloadID(key) + 1, Done: 5 * time.Second}}
	for _, c := range []struct {
		at    time.Duration
		awake []audit.Copy
		want  float64
	}{{2 * time.Second, nil, 1}, {10 * time.Second, nil, 0}, {10 * time.Second, blocks, 1}} {
		atTheEnd := audit.Evidence{Objects: map[int]audit.Object{key: {Size: size, Blocks: blocks}}}
		earlier := audit.Evidence{Hosts: map[int]audit.Host{0: {Copies: c.awake}}}
		in.FinalHolders = audit.NewHolders(in.Plan, atTheEnd.With(earlier), nil)
		missed := request{Record: &load.Record{Op: workload.Get, Key: key, Bytes: size, At: c.at}, miss: "copies_asleep", limit: time.Second}
		if got := ceiling(in, []request{missed}); got != c.want {
			t.Errorf("a read at %v, with %d copies awake, leaves a ceiling of %v, want %v", c.at, len(c.awake), got, c.want)
		}
	}
}
