package run

import (
	"context"
	"maps"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/audit"
	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/shard"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/mesh/identity"
)

// faults plays a plan's events. Every machine plays them all, and each acts on its own homes.
type faults struct {
	*Lab
	watch *watch
	lids  *workload.Lids
	heal  map[int]func()          // by fault
	cross map[int]map[int]float64 // by home and fault, in Mbit/s
	turns turns

	dark     []audit.Evidence // what lost laptops held; under the lab's lock
	outcomes []Outcome        // by fault
}

func (l *Lab) newFaults(w *watch) *faults {
	return &faults{
		Lab: l, watch: w, lids: l.Plan.NewLids(), heal: map[int]func(){}, cross: map[int]map[int]float64{},
		outcomes: make([]Outcome, len(l.Plan.Workload.Faults)),
	}
}

// play applies the events that fall before end, and returns when its attacks are over.
func (f *faults) play(ctx context.Context, events []workload.Event, start time.Time, end time.Duration) error {
	tasks, ctx := errgroup.WithContext(ctx)
	f.turns = turns{tasks: tasks, last: map[*Node]chan struct{}{}}
	tasks.Go(func() error {
		for _, e := range events {
			if e.At > end {
				break
			}
			if err := sleepUntil(ctx, start.Add(e.At)); err != nil {
				return err
			}
			if _, attack := f.attacks[e.Index]; !attack {
				if err := f.apply(ctx, e); err != nil {
					return err
				}
			} else if !e.End && f.group.Index() == 0 {
				tasks.Go(func() (err error) {
					ctx, cancel := context.WithDeadline(ctx, start.Add(min(end, e.Fault.Until.Duration())))
					defer cancel()
					f.outcomes[e.Index], err = f.opts.Attacks[e.Fault.Do].Run(ctx, f.stage(e))
					return err
				})
			}
		}
		return nil
	})
	return tasks.Wait()
}

func (f *faults) apply(ctx context.Context, e workload.Event) error {
	seen, err := f.observe(ctx, e)
	if err != nil {
		return err
	}
	var nodes []*Node
	for _, d := range f.lids.Apply(e, seen) {
		if n := f.byDevice[d]; n != nil {
			nodes = append(nodes, n)
		}
	}
	switch e.Fault.Do {
	case workload.LidsClose, workload.LidsOpen, workload.Days, workload.GatewayLids, workload.GatewayDays:
		f.turns.take(nodes, func(n *Node) error { return f.moveLid(n, e) })
	case workload.Restart:
		f.turns.take(nodes, func(n *Node) error { return f.restart(n, e.Fault.How) })
	case workload.LaptopsJoin:
		f.turns.take(nodes, func(n *Node) error { return f.join(ctx, n) })
	case workload.HomeDark, workload.LaptopsDie:
		f.turns.take(nodes, func(n *Node) error { return f.destroy(ctx, n) })
	case workload.NATReset:
		f.Net.ResetNAT(e.Homes[0])
	case workload.CrossTraffic:
		for _, home := range e.Homes {
			f.setCross(home, e)
		}
	case workload.Partition:
		if e.End {
			f.heal[e.Index]()
		} else {
			f.heal[e.Index] = f.Net.Partition(CutOf(e.Homes, false))
		}
	}
	return nil
}

func (f *faults) moveLid(n *Node, e workload.Event) error {
	switch {
	case !e.End:
		n.Sleep()
	case !e.Restart:
		n.Wake()
	default:
		return f.restart(n, workload.PowerCut)
	}
	return nil
}

func (f *faults) restart(n *Node, how string) error {
	defer f.watch.restarted(n)
	return n.Restart(how)
}

// turns does things to nodes in the background, and to each node in order. A laptop that takes seconds to stop
// then delays nobody else's fault.
type turns struct {
	tasks *errgroup.Group
	last  map[*Node]chan struct{} // closed when the last thing that was asked for is done
}

func (t turns) take(nodes []*Node, do func(*Node) error) {
	for _, n := range nodes {
		before, done := t.last[n], make(chan struct{})
		t.last[n] = done
		t.tasks.Go(func() error {
			defer close(done)
			if before != nil {
				<-before
			}
			return do(n)
		})
	}
}

// CutOf parts some homes from the rest.
func CutOf(homes []int, oneWay bool) netem.Cut {
	cut := netem.Cut{Inside: map[int]bool{}, OneWay: oneWay}
	for _, home := range homes {
		cut.Inside[home] = true
	}
	return cut
}

// setCross adds up the faults that overlap in a home.
func (f *faults) setCross(home int, e workload.Event) {
	if f.cross[home] == nil {
		f.cross[home] = map[int]float64{}
	}
	if f.cross[home][e.Index] = e.Fault.UpMbit; e.End {
		delete(f.cross[home], e.Index)
	}
	total := 0.0
	for _, mbit := range f.cross[home] {
		total += mbit
	}
	f.Net.SetCrossTraffic(home, total)
}

// destroy cuts a device off, notes what it held for the audit, and ends it for good.
func (f *faults) destroy(ctx context.Context, n *Node) error {
	n.thaw()
	if f.audited() && n.Role == workload.Laptop && n.PID() != 0 {
		held, err := f.collect(ctx, []*Node{n}, nil, audit.Options{})
		if err != nil {
			return err
		}
		f.mu.Lock()
		f.dark = append(f.dark, held)
		f.mu.Unlock()
	}
	f.watch.sampleProcess(n)
	n.Kill()
	return os.RemoveAll(n.Dir)
}

// observe finds out, across all machines, what a pick needs to know.
func (f *faults) observe(ctx context.Context, e workload.Event) (workload.Observed, error) {
	seen := workload.Observed{Sent: map[int]uint64{}, Roots: map[int]int{}}
	if e.Fault.Pick != workload.LidsBusiest && e.Fault.Pick != workload.LidsRoot {
		return seen, nil
	}
	own := workload.Observed{Sent: f.watch.recentlySent(), Roots: map[int]int{}}
	if e.Fault.Pick == workload.LidsRoot {
		users := f.watch.rootUsers(ctx)
		for _, d := range f.Plan.Laptops {
			own.Roots[d] = users[identity.FromSeed(f.DeviceSeed(d)).Key().String()]
		}
	}
	all, err := shard.Gather(ctx, f.group, own)
	for _, part := range all {
		maps.Copy(seen.Sent, part.Sent)
		for d, users := range part.Roots {
			seen.Roots[d] += users
		}
	}
	return seen, err
}

// undo ends every fault but those that destroy.
func (f *faults) undo() {
	for _, heal := range f.heal {
		heal()
	}
	for home := range f.cross {
		f.Net.SetCrossTraffic(home, 0)
	}
	for _, n := range f.Nodes {
		n.Wake()
	}
}
