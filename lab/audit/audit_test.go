package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/lab/workload/workloadtest"
)

// Laptops 0 to 5 are alone in their homes, 6 and 7 share one, and the last is alone in the home that may go dark.
const (
	twinA, twinB = 6, 7
	doomed       = 14
	lender       = 15      // a member's device
	size         = 300_000 // more than one read of the disk scan
)

var start = time.Unix(1e9, 0)

// world is a cooperative that holds a preloaded object under key 0 and, written from 1 s to 2 s, one under key 1.
type world struct {
	t      *testing.T
	plan   *workload.Plan
	dir    string
	copies map[int][]Copy
	seats  map[int][]Seat
	in     Input
}

type control struct {
	*world
	device int
}

func (c control) Open(_ context.Context, _, path string, _ []byte) (io.ReadCloser, error) {
	var body bytes.Buffer
	out := json.NewEncoder(&body)
	u, err := url.Parse(path)
	switch u.Path {
	case "/v1/locate":
		key, _ := c.plan.FindKey(u.Query().Get("key"))
		err = out.Encode(Object{Size: size, Blocks: []Copy{{ID: fmt.Sprint("block", key), Size: size}}})
	case "/v1/seats":
		err = out.Encode(c.seats[c.device])
	case "/v1/blocks":
		for _, held := range c.copies[c.device] {
			err = out.Encode(held)
		}
	}
	return io.NopCloser(&body), err
}

func (w *world) path(device int, name string) string {
	return filepath.Join(w.dir, fmt.Sprint(device), name)
}

func (w *world) write(device int, name string, data []byte) {
	if err := os.WriteFile(w.path(device, name), data, 0o600); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) store(key int, at workload.Seconds, devices ...int) {
	id := fmt.Sprint("block", key)
	for _, d := range devices {
		w.write(d, id, append(fmt.Append(nil, "a header that differs: ", d), make([]byte, size)...))
		w.copies[d] = append(w.copies[d], Copy{ID: id, Size: size, Stored: start.Add(at.Duration()), Path: w.path(d, id)})
	}
}

func (w *world) spare(key int, at workload.Seconds, devices ...int) {
	w.store(key, at, devices...)
	for _, d := range devices {
		w.copies[d][len(w.copies[d])-1].Spare = true
	}
}

func (w *world) collect(phase load.Phase, among func(device int) bool) Evidence {
	nodes := map[int]Node{}
	for d := range w.plan.Devices {
		if among(d) {
			nodes[d] = Node{Dir: w.path(d, ""), Control: control{w, d}}
		}
	}
	records := slices.DeleteFunc(slices.Clone(w.in.Records), func(r load.Record) bool { return r.Phase != phase })
	e, err := Collect(w.t.Context(), w.plan, nodes, records, Options{Seats: true, Disks: true})
	if err != nil {
		w.t.Fatal(err)
	}
	var shipped Evidence
	if wire, err := json.Marshal(e); err != nil || json.Unmarshal(wire, &shipped) != nil {
		w.t.Fatal("evidence does not survive JSON", err)
	}
	return shipped
}

func newWorld(t *testing.T, dark bool) *world {
	p := workloadtest.Plan(t, "ci", workload.Options{}, func(w *workload.Workload) {
		w.Homes = append(w.Homes, workload.HomeGroup{Name: "doomed", Count: 1, Laptops: 1, DiskGB: 1})
		if dark {
			w.Faults, w.Limits.RepairBy = []workload.Fault{{Do: workload.HomeDark, At: 10, Group: "doomed"}}, 20
		}
	})
	w := &world{t: t, plan: p, dir: t.TempDir(), copies: map[int][]Copy{}, seats: map[int][]Seat{}}
	for d := range p.Devices {
		if err := os.Mkdir(w.path(d, ""), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	record := func(phase load.Phase, op workload.Op, key int) load.Record {
		return load.Record{Phase: phase, Op: op, Key: key, Gateway: p.Gateways[0], Version: workload.WriteID(key + 1), Size: size, Outcome: load.Answered, Sent: time.Second, Done: 2 * time.Second}
	}
	w.in = Input{Plan: p, Start: start, Records: []load.Record{
		record(load.Preloaded, workload.Put, 0), record(load.Offered, workload.Put, 1), record(load.ReadBack, workload.Get, 0), record(load.ReadBack, workload.Get, 1),
	}}
	w.store(0, -60, 0, 1, doomed)
	w.in.Before = w.collect(load.Preloaded, func(int) bool { return true })
	return w
}

func TestJudge(t *testing.T) {
	proper := func(w *world) { w.store(1, 1.5, 2, 3); w.store(1, 5, 4) }
	plain := func(w *world, length int64) []byte {
		data, _ := io.ReadAll(load.NewContent(w.plan).Reader(2, 12345, length))
		return data
	}
	for name, c := range map[string]struct {
		want  string
		dark  bool
		plant func(*world)
	}{
		"all promises kept":     {"", false, proper},
		"one copy":              {SingleHome, false, func(w *world) { w.store(1, 1.5, 2) }},
		"two copies, one home":  {SingleHome, false, func(w *world) { w.store(1, 1.5, twinA, twinB) }},
		"second home after ack": {SingleHome, false, func(w *world) { w.store(1, 1.5, 2); w.store(1, 2.1, 3, 4) }},
		"listed, not on disk":   {SingleHome, false, func(w *world) { w.store(1, 1.5, 2, 3); w.write(3, "block1", nil) }},
		"wrong byte in a copy":  {Disagreement, false, func(w *world) { proper(w); w.write(3, "block1", append(make([]byte, size), 1)) }},
		"unreadable":            {Unreadable, false, func(w *world) { proper(w); w.in.Records[3].Outcome = load.Refused }},
		"content on disk":       {Plaintext, false, func(w *world) { proper(w); w.write(5, "x", append(make([]byte, 777), plain(w, probeStride+31)...)) }},
		"name across two reads": {Plaintext, false, func(w *world) {
			proper(w)
			w.write(5, "x", append(make([]byte, scanBuffer-12), workload.KeyName(1)...))
		}},
		"file named after a key":    {Plaintext, false, func(w *world) { proper(w); w.write(5, workload.KeyName(1), nil) }},
		"cache too large":           {CacheLimit, false, func(w *world) { proper(w); w.in.PeakCache = map[int]int64{15: 4e6 + 1} }},
		"copy for a sleeper":        {NeedlessRepair, false, func(w *world) { proper(w); w.store(0, 9, 5) }},
		"a spare is no replica":     {SingleHome, false, func(w *world) { w.store(1, 1.5, 2); w.spare(1, 1.5, 3) }},
		"a spare made late":         {"", false, func(w *world) { proper(w); w.spare(0, 9, 5) }},
		"too many spares":           {SpareLimit, false, func(w *world) { proper(w); w.spare(1, 9, 0, 1) }},
		"too many lent copies":      {SpareLimit, false, func(w *world) { proper(w); w.spare(1, 9, 0); w.store(1, 9, lender) }},
		"a lent copy is no replica": {SingleHome, false, func(w *world) { w.lend(); w.store(1, 1.5, 2, lender) }},
		"lent copies that fit":      {"", false, func(w *world) { proper(w); w.lend(); w.store(1, 9, lender) }},
		"too much lent at first": {SpareLimit, false, func(w *world) {
			proper(w)
			w.in.Before.Hosts[lender] = Host{Copies: []Copy{{ID: "block0", Size: size, Spare: true}}}
		}},
		"too much parity": {SpareLimit, false, func(w *world) {
			proper(w)
			w.copies[5] = append(w.copies[5], Copy{ID: "parity", Size: 2 * size, Parity: true})
		}},
		"too many rows": {SpareLimit, false, func(w *world) {
			proper(w)
			w.copies[5] = append(w.copies[5], Copy{ID: "row", Size: size, Parity: true, Stripe: []string{"block1"}})
		}},
		"seats differ": {Disagreement, false, func(w *world) {
			proper(w)
			w.seats = map[int][]Seat{0: {{1, 4, true, "a"}}, 1: {{1, 4, true, "b"}}}
		}},
		"an old seat differs": {"", false, func(w *world) {
			proper(w)
			w.seats = map[int][]Seat{0: {{1, 3, true, "a"}}, 1: {{1, 4, true, "b"}}, 2: {{1, 4, true, "b"}}}
		}},
		"a stand-in signed and handed on": {"", false, func(w *world) {
			w.store(1, 1.5, 2, 5)
			w.copies[5][len(w.copies[5])-1].HandedOff = true
			w.store(1, 15, 3, 4)
		}},
		"a late stand-in is no excuse": {SingleHome, false, func(w *world) {
			w.store(1, 1.5, 2)
			w.store(1, 15, 3, 4, 5)
			w.copies[5][len(w.copies[5])-1].HandedOff = true
		}},
		"repaired in time":        {"", true, func(w *world) { proper(w); w.store(0, 19, 5) }},
		"repaired late":           {RepairLate, true, func(w *world) { proper(w); w.store(0, 21, 5) }},
		"never repaired":          {RepairLate, true, proper},
		"second home went dark":   {"", true, func(w *world) { w.store(1, 1.5, 2, doomed); w.store(1, 15, 3, 4); w.store(0, 19, 5) }},
		"dark home is no excuse":  {SingleHome, true, func(w *world) { w.store(1, 1.5, 2); w.store(1, 15, 3, 4); w.store(0, 19, 5) }},
		"no third copy is a note": {"", false, func(w *world) { w.store(1, 1.5, 2, 3) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, c.dark)
			c.plant(w)
			gone := func(d int) bool { return c.dark && d == doomed }
			w.in.Dark = w.collect(load.Offered, gone)
			w.in.After = Merge(
				w.collect(load.ReadBack, func(d int) bool { return d%2 == 0 && !gone(d) }),
				w.collect(load.ReadBack, func(d int) bool { return d%2 == 1 && !gone(d) }))
			got := Judge(w.in)
			var kinds []string
			for _, v := range got.Violations {
				kinds = append(kinds, v.Kind)
			}
			if strings.Join(kinds, " ") != c.want || len(got.Gaps) > 0 {
				t.Errorf("got %v and gaps %v, want %q", got.Violations, got.Gaps, c.want)
			}
			if name == "all promises kept" && (got.ThirdCopyP99 != 3 || got.BlocksByHomes[3] != 2 || !Settled(w.plan, w.in.After)) {
				t.Errorf("got %+v", got)
			}
			if name == "no third copy is a note" && (got.NoThirdCopy != 1 || Short(w.plan, w.in.After) != 1) {
				t.Errorf("got %+v", got)
			}
		})
	}
}

func TestMissingEvidenceIsAGap(t *testing.T) {
	if got := Judge(newWorld(t, false).in); len(got.Gaps) != 2 {
		t.Errorf("with no objects located and no hosts asked, the gaps are %v", got.Gaps)
	}
}

func TestNightsFollowTheCopies(t *testing.T) {
	w := newWorld(t, false)
	halfAsleep := func() Night {
		return UnreadableShares(w.plan, w.collect(load.Preloaded, func(int) bool { return true }))[2]
	}
	// With 8 of 15 asleep, three given laptops all sleep 12.3% of the time, and five 1.9%.
	if n := halfAsleep(); n.Objects < 0.08 || n.Objects > 0.17 || n.Bytes != n.Objects || n.WholeBuckets+n.Objects < 0.999 {
		t.Errorf("three copies: %+v", n)
	}
	w.spare(0, -30, 2, 3)
	if n := halfAsleep(); n.Objects == 0 || n.Objects > 0.04 {
		t.Errorf("with two spares: %+v", n)
	}
}

func TestHoldersKnowWhatWasAway(t *testing.T) {
	w := newWorld(t, false)
	w.plan = workloadtest.Plan(t, "ci", workload.Options{}, func(w *workload.Workload) {
		w.Homes = append(w.Homes, workload.HomeGroup{Name: "doomed", Count: 1, Laptops: 1, DiskGB: 1})
		w.Faults = []workload.Fault{
			{Do: workload.LidsClose, At: 5, ID: "all", Share: 1, Pick: workload.LidsRandom},
			{Do: workload.LidsOpen, At: 9, Of: "all", Share: 1},
		}
	})
	lids := w.plan.NewLids()
	for _, e := range w.plan.Events {
		lids.Apply(e, workload.Observed{})
	}
	away := func(from, to time.Duration) bool {
		held := w.collect(load.Preloaded, func(int) bool { return true })
		return NewHolders(w.plan, held, lids.Away).Away(0, 0, size, from*time.Second, to*time.Second)
	}
	if !away(6, 8) || away(4, 8) || away(6, 10) {
		t.Error("the copies slept from 5 s to 9 s")
	}
	if w.store(0, -30, lender); away(6, 8) {
		t.Error("a member's device had a copy")
	}
}

func TestRoomOfThoseThatNeverSleep(t *testing.T) {
	w := newWorld(t, false)
	w.plan = workloadtest.Plan(t, "turnover", workload.Options{}, nil)
	laptop := w.plan.Tireless()[0]
	for _, c := range []struct {
		held Copy
		want int
	}{{Copy{Size: 1e6}, 0}, {Copy{Size: 1e9}, 1}, {Copy{Size: 1e9, Spare: true}, 0}} {
		after := Evidence{Hosts: map[int]Host{laptop: {Copies: []Copy{c.held}}}}
		if got := Judge(Input{Plan: w.plan, After: after, Room: true}); len(got.Violations) != c.want {
			t.Errorf("with %+v: %v", c.held, got.Violations)
		}
	}
}

// lend has every member's device lend disk.
func (w *world) lend() {
	for i := range w.plan.Workload.Gateways {
		w.plan.Workload.Gateways[i].LendMB = 100
	}
}
