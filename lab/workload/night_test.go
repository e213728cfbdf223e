package workload_test

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	. "keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/lab/workload/workloadtest"
)

// bedtimes gives the time of day at which each laptop's first long sleep begins.
func bedtimes(p *Plan, events []Event, day time.Duration) map[int]float64 {
	lids, hours := p.NewLids(), map[int]float64{}
	for _, e := range events {
		for _, d := range lids.Apply(e, Observed{}) {
			if _, known := hours[d]; !known && !e.End && e.At > 0 {
				hours[d] = 24 * float64(e.At) / float64(day)
			}
		}
	}
	return hours
}

func TestEarlierNightsKeepEachLaptopsHabit(t *testing.T) {
	p := workloadtest.Plan(t, "long-night", Options{ReadRate: 0.01}, nil)
	events, length, err := p.Nights(0, 3, time.Minute)
	if err != nil || length != 3*time.Minute {
		t.Fatal(length, err)
	}
	tonight, earlier := bedtimes(p, p.Events, 720*time.Second), bedtimes(p, events, time.Minute)
	near(t, "tireless laptops", float64(len(p.Tireless())), 264, 0)
	near(t, "sleepers", float64(len(earlier)), 536, 0)
	var own, others float64
	for d, hour := range earlier {
		if slices.Contains(p.Tireless(), d) {
			t.Fatalf("laptop %d never sleeps, and did", d)
		}
		own, others = own+math.Pow(hour-tonight[d], 2), others+math.Pow(hour-3.2, 2)
	}
	// Two nights of one habit differ by 0.7 hours. A night differs from the town's mean by 0.9.
	if own == 0 || own > 0.8*others {
		t.Errorf("bedtimes differ from the laptops' own by %.0f, and from the town's by %.0f", own, others)
	}
	if _, _, err := workloadtest.Plan(t, "ci", Options{}, nil).Nights(0, 1, 0); err == nil {
		t.Error("a workload with no habits has earlier nights")
	}
}

func TestLaptopsThatDieOrHaveYetToJoinStayAway(t *testing.T) {
	p := workloadtest.Plan(t, "turnover", Options{Scale: 10}, func(w *Workload) { w.Faults[5].Share, w.Faults[5].Period = 0, 5 })
	losses, joiners, lids := p.Losses(), p.Joiners(), p.NewLids()
	if len(losses) != 10 || len(joiners) != 10 {
		t.Fatalf("%v die and %v join", losses, joiners)
	}
	for _, e := range p.Events {
		for _, d := range lids.Apply(e, Observed{}) {
			if at, dies := losses[d]; dies && e.At > at || slices.Contains(joiners, d) && (e.At < 4*time.Second || dies) {
				t.Errorf("%s at %v acts on laptop %d", e.Fault.Do, e.At, d)
			}
		}
	}
	for d, at := range losses {
		if !lids.Away.Throughout(d, at, time.Hour) {
			t.Errorf("laptop %d came back", d)
		}
	}
}

func TestMembersDiffer(t *testing.T) {
	p := workloadtest.Plan(t, "restore-evening", Options{}, nil)
	sent := map[string]map[string]float64{"browse": {}, "check-file": {}} // a shared and a private data set
	for _, q := range p.Requests {
		if groups := sent[p.Workload.Streams[q.Stream].Name]; groups != nil {
			groups[p.Devices[q.Gateway].Group]++
		}
	}
	for name, groups := range sent {
		near(t, name+" of a busy member, over another's", groups["busy"]/30/(groups["others"]/110), 6, 0.05)
	}
	var asleep, fast float64
	for _, g := range p.Gateways {
		if p.Napping(g, 389*time.Second, 389*time.Second) {
			asleep++
		}
		if d := p.Devices[g]; p.Homes[d.Home].DownMbit > 300 {
			if fast++; d.Group != "restoring" {
				t.Errorf("%s has the line of another group", d.Name)
			}
		}
	}
	near(t, "devices asleep soon after midnight", asleep, 0.7*300/2, 0.25)
	near(t, "lines over 300 Mbit/s", fast, 60*200/450.0, 0.4)
}

func TestJobsLeaveTheStreamsAlone(t *testing.T) {
	with := workloadtest.Plan(t, "restore-evening", Options{Scale: 0.1}, nil)
	without := workloadtest.Plan(t, "restore-evening", Options{Scale: 0.1}, func(w *Workload) { w.Jobs = nil })
	if len(with.Jobs) != 72 || !reflect.DeepEqual(with.Requests, without.Requests) {
		t.Errorf("%d jobs, or they changed the requests", len(with.Jobs))
	}
	for _, job := range with.Jobs {
		for _, s := range job.Steps {
			if owner := with.Buckets[s.Bucket].Owner; owner != None && owner != job.Gateway {
				t.Fatalf("%+v is in another member's bucket", s)
			}
			if size, known := with.WriteSize(s.Version); known != s.Op.Stores() || known && size != s.Bytes {
				t.Fatalf("%+v has a version of %d bytes", s, size)
			}
		}
	}
}

func TestRoomFollowsTheData(t *testing.T) {
	p := workloadtest.Plan(t, "long-night", Options{Scale: 0.1}, nil)
	var data, room float64
	for id := range len(p.Objects) + len(p.Requests) {
		size, _ := p.WriteSize(WriteID(id + 1))
		data += float64(size)
	}
	for _, laptop := range p.Laptops {
		room += p.Room(laptop)
	}
	near(t, "the share that three copies take", 3*data/room, 0.75, 0.001)
}
