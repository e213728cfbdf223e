package run

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"keyroute.example/keyroute/lab/audit"
	"keyroute.example/keyroute/lab/disk"
	"keyroute.example/keyroute/lab/metrics"
	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/workload"
)

const (
	samplePeriod = 5 * time.Second
	// scrapeRound is how often each node's metrics are read, which costs it about a millisecond.
	scrapeRound = 20 * time.Second
	// heldPeriod is how often a long run logs its footprint.
	heldPeriod = 5 * time.Minute
	// busiestOver is the span by which the pick "busiest" goes.
	busiestOver = 30 * time.Second
	// profiled is how many nodes of each role are profiled. One alone is too idle to give enough samples.
	profiled = 16
)

// sample is this machine's totals at one time.
type sample struct {
	At        time.Duration // from the start of measurement
	Net       netem.Stats
	CPU       map[workload.Role]float64 // seconds
	LabCPU    float64
	Busy, All float64 // seconds of all the machine's cores
	Stolen    float64 // the part of Busy in which a virtual machine's host ran others
	Asleep    int
	Footprint footprint
	Disks     map[int]disk.Work // by device
}

// account is what is known of one node.
type account struct {
	cpu, cpuAtStart, cpuAtEnd float64
	cpuOfPastRuns             float64
	peakRSS, peakCache        int64
	latest, atStart, atEnd    metrics.Samples
}

// watch measures this machine's nodes and network during a run.
type watch struct {
	*Lab
	start time.Time

	mu       sync.Mutex
	samples  []sample
	accounts map[int]*account
	disk     atomic.Pointer[footprint]
	// newCopies has every copy that a host was seen to take under load. A stand-in hands its copy on and
	// drops it, so the audit at the end would miss when a block first had three.
	newCopies audit.Evidence
}

func (l *Lab) newWatch(start time.Time) *watch {
	w := &watch{Lab: l, start: start, accounts: map[int]*account{}, newCopies: audit.Merge()}
	for _, n := range l.Nodes {
		w.accounts[n.Index] = &account{}
	}
	return w
}

// run samples from the warm-up to the end of measurement, at both of its ends exactly.
func (w *watch) run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	rounds, stop := context.WithCancel(ctx)
	defer stop()
	background.Go(func() { w.scrapeInTurn(rounds) })

	times := w.Plan.Workload.Time
	end := times.Duration.Duration()
	for at := -times.Warmup.Duration().Truncate(samplePeriod); sleepUntil(ctx, w.start.Add(at)) == nil; at = min(at+samplePeriod, end) {
		w.sample(at)
		switch at {
		case 0:
			w.update(func(a *account) { a.cpuAtStart = a.cpu })
			background.Go(func() {
				w.scrapeAll(ctx)
				w.update(func(a *account) { a.atStart = a.latest })
			})
			background.Go(func() { w.profile(ctx, end) })
		case end:
			w.update(func(a *account) { a.cpuAtEnd = a.cpu })
			w.scrapeAll(ctx)
			for _, n := range w.InState(Awake) {
				w.account(n, func(a *account) { a.atEnd = a.latest })
			}
			return
		}
	}
}

// finish reads the nodes that were asleep at the end of measurement. Their counters have not moved since.
func (w *watch) finish(ctx context.Context) {
	_ = Each(w.InState(Awake), 8, func(n *Node) error {
		w.scrapeOne(ctx, n)
		return nil
	})
	w.update(func(a *account) {
		if a.atEnd == nil {
			a.atEnd = a.latest
		}
	})
}

func (w *watch) update(f func(*account)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, a := range w.accounts {
		f(a)
	}
}

func (w *watch) account(n *Node, f func(*account)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f(w.accounts[n.Index])
}

// restarted keeps a node's CPU time across processes. Its counters begin again.
func (w *watch) restarted(n *Node) {
	w.account(n, func(a *account) { a.cpuOfPastRuns, a.atStart = a.cpu, nil })
}

func (w *watch) sampleProcess(n *Node) {
	process, err := procfs.NewProc(n.PID())
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		w.account(n, func(a *account) {
			a.cpu, a.peakRSS = a.cpuOfPastRuns+stat.CPUTime(), max(a.peakRSS, int64(stat.ResidentMemory()))
		})
	}
}

func (w *watch) sample(at time.Duration) {
	s := sample{At: at, Net: w.Net.Stats(), CPU: map[workload.Role]float64{}, Asleep: len(w.InState(Asleep)), Footprint: w.diskUse(at)}
	s.Disks = w.diskWork()
	for _, n := range w.Nodes {
		w.sampleProcess(n)
		w.account(n, func(a *account) {
			s.CPU[n.Role] += a.cpu
			s.Footprint.addNode(n.Role, a.latest)
		})
	}
	if w.group.Index() == 0 { // every machine knows of every write
		keys, bytes := w.load.Live()
		s.Footprint["Live keys, count"], s.Footprint["Live data, MB"] = float64(keys), float64(bytes)/1e6
	}
	if at > 0 && at%heldPeriod == 0 {
		w.Logf("held: %v", s.Footprint)
	}
	if self, err := procfs.Self(); err == nil {
		stat, _ := self.Stat()
		s.LabCPU = stat.CPUTime()
	}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat()
		var allowed unix.CPUSet // a lab that is confined to some cores can be short of CPU on an idle machine
		_ = unix.SchedGetaffinity(0, &allowed)
		for core, times := range stat.CPU {
			if span := time.Since(w.began).Seconds(); allowed.IsSet(int(core)) {
				// The kernel times idleness exactly, but only samples the rest, and misses short bursts.
				s.All, s.Busy = s.All+span, s.Busy+span-times.Idle-times.Iowait
				s.Stolen += times.Steal
			}
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.samples = append(w.samples, s)
	latest := w.samples[max(len(w.samples)-1-int(busySpan/samplePeriod), 0):]
	w.giveUpIfInvalid(overloaded(latest))
	if back := 2; at%(2*samplePeriod) == 0 && len(w.samples) > back {
		r := between(w.samples[len(w.samples)-1-back], s)
		p := w.load.Progress()
		w.Logf("t=%3.0f  %d answered, %d failed, %d waiting | %d asleep, up %.0f MB/s | cores: nodes %.1f, lab %.1f, machine %.0f%%, stolen %.0f%% | late p99 %v",
			at.Seconds(), p.Answered, p.Failed, p.Sent-p.Answered-p.Failed, s.Asleep, r.upBytes/1e6, r.laptopCores+r.gatewayCores, r.labCores, 100*(r.busy-r.stolen), 100*r.stolen, r.late.Quantile(0.99))
	}
}

func (w *watch) scrapeOne(ctx context.Context, n *Node) {
	if !w.audited() || n.State() != Awake {
		return
	}
	if m, err := n.Scrape(ctx); err == nil {
		w.account(n, func(a *account) {
			a.latest, a.peakCache = m, max(a.peakCache, int64(m["keyroute_cache_bytes"]))
		})
	}
}

func (w *watch) scrapeAll(ctx context.Context) {
	_ = Each(w.Nodes, 1+len(w.Nodes)/128, func(n *Node) error {
		w.scrapeOne(ctx, n)
		return nil
	})
}

func (w *watch) scrapeInTurn(ctx context.Context) {
	for i := 0; len(w.Nodes) > 0 && sleep(ctx, scrapeRound/time.Duration(len(w.Nodes))) == nil; i++ {
		n := w.Nodes[i%len(w.Nodes)]
		if w.scrapeOne(ctx, n); w.audited() && !w.opts.NoAudit && n.Role == workload.Laptop && n.State() == Awake {
			w.noteCopies(ctx, n)
		}
	}
}

func (w *watch) noteCopies(ctx context.Context, n *Node) {
	ctx, cancel := context.WithTimeout(ctx, time.Second) // its lid may close meanwhile
	defer cancel()
	found, _ := w.collect(ctx, []*Node{n}, nil, audit.Options{})
	w.mu.Lock()
	defer w.mu.Unlock()
	host, known := w.newCopies.Hosts[n.Index], map[string]bool{}
	for _, c := range host.Copies {
		known[c.ID] = true
	}
	for _, c := range found.Hosts[n.Index].Copies {
		if !known[c.ID] && c.Stored.After(w.start.Add(-w.Plan.Workload.Time.Warmup.Duration())) {
			host.Copies = append(host.Copies, c)
		}
	}
	w.newCopies.Hosts[n.Index] = host
}

// recentlySent returns what each device has sent in about the last busiestOver.
func (w *watch) recentlySent() map[int]uint64 {
	now, sent := w.Net.Stats(), map[int]uint64{}
	w.mu.Lock()
	defer w.mu.Unlock()
	var then netem.Stats
	from := time.Since(w.start) - busiestOver - samplePeriod/2
	if i := slices.IndexFunc(w.samples, func(s sample) bool { return s.At >= from }); i >= 0 {
		then = w.samples[i].Net
	}
	for _, n := range w.Nodes {
		id := w.ids[n.Index]
		sent[n.Index] = uint64(now.Devices[id].UpBytes - then.Devices[id].UpBytes)
	}
	return sent
}

// rootUsers counts, by root key, the awake nodes that use it in any tree.
func (w *watch) rootUsers(ctx context.Context) map[string]int {
	w.scrapeAll(ctx)
	users := map[string]int{}
	for _, n := range w.InState(Awake) {
		w.account(n, func(a *account) {
			for root := range a.latest.By("keyroute_mesh_root_info", "root") {
				users[root]++
			}
		})
	}
	return users
}

// profile writes ROLE-NAME.cpu, .heap and .goroutine for some nodes. Those that sleep through the end give none.
func (w *watch) profile(ctx context.Context, span time.Duration) {
	if w.opts.Profile == "" || !w.audited() {
		return
	}
	var chosen []*Node
	count := map[workload.Role]int{}
	for _, i := range w.Plan.Rand("profile").Perm(len(w.Nodes)) {
		if n := w.Nodes[i]; count[n.Role] < profiled {
			count[n.Role]++
			chosen = append(chosen, n)
		}
	}
	_ = Each(chosen, 2*profiled, func(n *Node) error {
		for _, kind := range [][2]string{{"cpu", fmt.Sprintf("profile?seconds=%.0f", span.Seconds())}, {"heap", "heap"}, {"goroutine", "goroutine"}} {
			data, err := n.control(ctx, controlTimeout+span, "/debug/pprof/"+kind[1], nil)
			if err != nil || n.State() != Awake {
				break
			}
			if err := os.WriteFile(filepath.Join(w.opts.Profile, fmt.Sprintf("%s-%s.%s", n.Role, n.Name, kind[0])), data, 0o600); err != nil {
				w.Logf("%v", err)
			}
		}
		return nil
	})
}
