package run

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/ballast"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/shard"
	"keyroute.example/keyroute/lab/workload"
)

// Every device has a loopback of its own, so all use the same ports.
const (
	S3Addr      = "127.0.0.1:7476"
	ControlAddr = "127.0.0.1:7477"
	FirstPort   = 7000 // of the mesh; each further device of a home takes the next
	Region      = "us-east-1"
	// ReadyTimeout is how long a cooperative may take to form.
	ReadyTimeout = 4 * time.Minute
)

// system is the software under test.
type system interface {
	name() string
	// provision writes the directories of this machine's nodes, and sets their commands.
	provision(ctx context.Context) error
	// assemble returns once the started nodes form one cooperative.
	assemble(ctx context.Context) error
	// ready returns nil if a node is serving.
	ready(ctx context.Context, n *Node) error
}

// Lab is a running cooperative, or this machine's share of one.
type Lab struct {
	Plan *workload.Plan
	Net  *netem.Network
	// Nodes are this machine's.
	Nodes []*Node
	// AccessKey and SecretKey open every gateway.
	AccessKey, SecretKey string

	opts     Options
	began    time.Time
	topology netem.Config
	ids      []netem.ID    // by device
	byDevice map[int]*Node // this machine's
	attacks  map[int][]int // by fault, the indexes of its attackers' homes
	group    *shard.Group
	scratch  *scratch
	spawner  *spawner
	system   system
	load     *load.Generator
	planted  ballast.Result
	fail     context.CancelCauseFunc // ends the run
	// namespace says where a device runs, or is nil if that is on another machine.
	namespace func(netem.ID) *netem.Namespace

	nights int      // that PlayNights has played
	gaps   []string // ways in which the run fell short of the workload's steps

	mu      sync.Mutex
	crashes []string
}

// Open starts the workload's cooperative, empty and unshaped, and returns once every node serves.
// The context that it returns also ends if another machine of the run fails.
func Open(ctx context.Context, w *workload.Workload, opts Options) (*Lab, context.Context, error) {
	opts.Members = separateMembers(ctx, opts)
	l, err := newLab(w, opts)
	if err != nil {
		return nil, nil, err
	}
	if ctx, err = l.open(ctx); err != nil {
		return nil, nil, err
	}
	return l, ctx, nil
}

// newLab makes the plans, and starts nothing.
func newLab(w *workload.Workload, opts Options) (*Lab, error) {
	w, err := w.Adjust(opts.Adjust)
	if err != nil {
		return nil, err
	}
	l := &Lab{opts: opts, byDevice: map[int]*Node{}}
	if l.Plan, err = workload.NewPlan(w); err != nil {
		return nil, err
	}
	if opts.Nights > 0 {
		if _, _, err := l.Plan.Nights(0, opts.Nights, opts.Day); err != nil {
			return nil, fmt.Errorf("earlier nights: %w", err)
		}
	}
	if opts.KnownHabits && !l.Plan.HasDays() {
		return nil, errors.New("the workload has no days fault, so its laptops have no habits to know")
	}
	if opts.Garage != "" && len(l.Plan.Joiners()) > 0 {
		return nil, errors.New("the lab cannot add a laptop to Garage")
	}
	id, secret := l.Plan.Secret("s3 id"), l.Plan.Secret("s3 secret")
	l.AccessKey, l.SecretKey = "GK"+hex.EncodeToString(id[:12]), hex.EncodeToString(secret[:])
	if l.system = (keyroute{l}); opts.Garage != "" {
		l.system = garage{l}
	}
	l.namespace = func(id netem.ID) *netem.Namespace { return l.Net.Namespace(id) }
	return l, l.planTopology()
}

func (l *Lab) open(ctx context.Context) (context.Context, error) {
	o := l.opts
	err := sleepUntil(ctx, o.Start)
	if err != nil {
		return nil, err
	}
	l.began = time.Now()
	described, _ := json.Marshal([]any{
		l.Plan.Workload, l.system.name(), o.Set, o.Env, o.NoAudit, o.Members, o.Guests, len(o.Shards), l.conditions(),
	})
	machine := shard.Config{Index: o.Shard, Addrs: o.Shards, Fingerprint: sha256.Sum256(described), Speed: 1}
	if len(o.Shards) > 1 && o.Guests == 0 { // the checker counts on an even share of the gateways
		machine.Speed = measureSpeed()
	}
	planted := make([]int, len(l.Plan.Homes))
	if k, ours := l.system.(keyroute); ours && o.Adjust.FullStore && len(o.Shards) > 1 && o.Guests == 0 {
		if planted, err = k.plantedByHome(ctx); err != nil {
			return nil, err
		}
	}
	if l.group, ctx, err = shard.Join(ctx, machine); err != nil {
		return nil, err
	}
	dealHomes(l.topology.Homes[:len(l.Plan.Homes)], planted, l.group.Speeds()) // attackers stay on the first
	ctx, l.fail = context.WithCancelCause(ctx)                                 // Close ends its parent
	go guardMemory(ctx, l.fail)
	if err := l.start(ctx); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		l.Close(err)
		return nil, err
	}
	return ctx, nil
}

// conditions describes what the options add to the workload.
func (l *Lab) conditions() (list []string) {
	o := l.opts
	if o.Adjust.FullStore {
		list = append(list, fmt.Sprintf("a full store of %d records for each laptop", o.Records))
	}
	if o.Disks {
		list = append(list, "spinning disks")
	}
	if o.Blocks {
		list = append(list, "tiny blocks in their true number")
	}
	if o.Memory > 0 {
		list = append(list, fmt.Sprintf("%d MB of memory for each laptop", o.Memory/1e6))
	}
	if o.Room {
		list = append(list, "scaled room")
	}
	switch {
	case o.KnownHabits:
		list = append(list, "habits known from planted diaries")
	case o.Nights > 0 && o.Day > 0:
		list = append(list, fmt.Sprintf("%d earlier nights, in days of %v", o.Nights, o.Day))
	case o.Nights > 0:
		list = append(list, fmt.Sprintf("%d earlier nights", o.Nights))
	}
	return list
}

func (l *Lab) planTopology() error {
	p := l.Plan
	l.topology = netem.Config{Seed: uint64(p.Workload.Seed), Machine: l.opts.Shard, Routers: l.opts.Routers}
	l.ids = make([]netem.ID, len(p.Devices))
	for i, h := range p.Homes {
		home := netem.Home{
			NAT: netem.NAT(h.NAT), NATTimeout: h.NATTimeout, UpMbit: h.UpMbit, DownMbit: h.DownMbit,
			AccessRTT: h.AccessRTT, Jitter: h.Jitter, Loss: h.Loss, Buffer: h.Buffer, MTU: h.MTU, IPv6: h.IPv6, PortMapping: h.PortMapping,
		}
		if l.opts.Garage != "" {
			home.NAT, home.IPv6, home.PortMapping = netem.None, false, false
		}
		for place, d := range h.Devices {
			l.ids[d] = netem.ID{Home: i, Device: place}
			home.Ports = append(home.Ports, uint16(FirstPort+place))
		}
		l.topology.Homes = append(l.topology.Homes, home)
	}
	return l.planAttackers()
}

func (l *Lab) start(ctx context.Context) (err error) {
	l.Logf("%s on %s: %d laptops and %d gateways in %d homes", l.Plan.Workload.Name, l.system.name(),
		len(l.Plan.Laptops), len(l.Plan.Gateways), len(l.Plan.Homes))
	if l.scratch, err = newScratch(l.opts.Dir, l.opts.Keep); err != nil {
		return err
	}
	logs := cmp.Or(l.opts.Logs, filepath.Join(l.scratch.dir, "logs"))
	if err := os.MkdirAll(logs, 0o750); err != nil {
		return err
	}
	l.topology.Export = l.group.SendPackets
	if l.Net, err = netem.Start(l.topology); err != nil {
		return err
	}
	l.spawner = newSpawner()
	gateways := map[int]load.Dial{}
	for d, id := range l.ids {
		if ns := l.namespace(id); ns != nil {
			n := l.newNode(d, ns, logs)
			l.Nodes, l.byDevice[d] = append(l.Nodes, n), n
			if n.Role == workload.Gateway {
				gateways[d] = n.DialS3
			}
		}
	}
	l.load = load.New(load.Config{
		Plan: l.Plan, Shard: l.opts.Shard, Gateways: gateways, Members: l.opts.Members,
		AccessKey: l.AccessKey, SecretKey: l.SecretKey, Region: Region, Publish: l.publish,
	})
	l.group.Start(l.Net.Epoch(), shard.Handlers{Packets: l.Net.Import, Notice: l.learn})
	if err := l.tryMachines(ctx); err != nil {
		return err
	}
	if l.opts.Disks {
		if err := l.fitDisks(ctx); err != nil {
			return err
		}
	}
	if err := l.system.provision(ctx); err != nil {
		return err
	}
	if l.opts.Disks { // or an early power cut would take the files that the lab has put there
		if err := Each(l.laptops(), 8, func(n *Node) error { return n.disk.Sync() }); err != nil {
			return err
		}
	}
	if l.opts.Memory > 0 {
		if err := l.capMemory(); err != nil {
			return fmt.Errorf("capping the laptops' memory: %w", err)
		}
	}
	// The laptops that anyone can reach start first, as the rest know no other way in.
	for _, reachable := range []bool{true, false} {
		if err := l.group.Barrier(ctx); err != nil {
			return err
		}
		for _, n := range l.Nodes {
			if reachable == (n.Role == workload.Laptop && l.Plan.Homes[n.Home].NAT == workload.Forwarded) {
				if err := l.plantDiary(n); err != nil {
					return err
				}
				if err := n.Start(); err != nil {
					return err
				}
			}
		}
	}
	l.Logf("started %d processes in %s", len(l.Nodes), l.scratch.dir)
	if err := l.system.assemble(ctx); err != nil {
		return err
	}
	l.Logf("all are ready")
	return l.group.Barrier(ctx)
}

func (l *Lab) publish(ack load.Ack) {
	if l.group.Size() > 1 {
		message, _ := json.Marshal(ack)
		l.group.Notify(message)
	}
}

func (l *Lab) learn(message []byte) error {
	var ack load.Ack
	err := json.Unmarshal(message, &ack)
	if err == nil {
		l.load.Learn(ack)
	}
	return err
}

// Close ends every process and removes the run's files. Other machines of the run learn of a failure.
func (l *Lab) Close(failure error) {
	if l.load != nil {
		l.load.Close()
	}
	_ = Each(l.Nodes, 64, func(n *Node) error {
		n.Kill()
		if n.disk != nil {
			return n.disk.Close()
		}
		return nil
	})
	if l.spawner != nil {
		l.spawner.close()
	}
	l.group.Close(failure)
	if l.Net != nil {
		l.Net.Close()
	}
	if l.scratch != nil {
		l.scratch.remove()
		if l.opts.Keep {
			l.Logf("kept %s", l.scratch.dir)
		}
	}
}

// Scratch is a directory that is removed with the run.
func (l *Lab) Scratch() string { return l.scratch.dir }

// Machines joins the machines of the run.
func (l *Lab) Machines() *shard.Group { return l.group }

// Crashes describes this machine's processes that have ended by themselves.
func (l *Lab) Crashes() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.crashes)
}

// ID is a device's place in the emulated network.
func (l *Lab) ID(device int) netem.ID { return l.ids[device] }

// NAT is the kind that a home has in this run.
func (l *Lab) NAT(home int) netem.NAT { return l.topology.Homes[home].NAT }

// AwaitReady returns once the nodes serve.
func (l *Lab) AwaitReady(ctx context.Context, nodes []*Node) error {
	return l.awaitAll(ctx, nodes, l.system.ready)
}

// PublicAddr is where a device's mesh port would be reached from outside its home.
func (l *Lab) PublicAddr(device int) netip.AddrPort { return l.topology.PublicAddr(l.ids[device]) }

// DeviceSeed is the seed of a device's Ed25519 key.
func (l *Lab) DeviceSeed(device int) [32]byte { return l.Plan.Secret("device", device) }

// awaitAll polls until check has passed for each of the nodes.
func (l *Lab) awaitAll(ctx context.Context, nodes []*Node, check func(context.Context, *Node) error) error {
	deadline, nextNote := time.Now().Add(ReadyTimeout), time.Now().Add(10*time.Second)
	for {
		var mu sync.Mutex
		var waiting []*Node
		var last error
		_ = Each(nodes, 16, func(n *Node) error {
			if err := check(ctx, n); err != nil {
				mu.Lock()
				defer mu.Unlock()
				waiting, last = append(waiting, n), fmt.Errorf("%s: %w", n.Name, err)
			}
			return nil
		})
		if nodes = waiting; len(nodes) == 0 {
			return nil
		}
		for _, n := range nodes {
			if n.State() == Crashed {
				return fmt.Errorf("%s exited; its log ends:\n%s", n.Name, n.logTail())
			}
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d nodes are not ready after %v, such as %w\n%s", len(nodes), ReadyTimeout, last, nodes[len(nodes)-1].logTail())
		}
		if time.Now().After(nextNote) {
			l.Logf("waiting for %d nodes, such as %v", len(nodes), last)
			nextNote = nextNote.Add(10 * time.Second)
		}
		if err := sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
}

// Logf writes a line of progress.
func (l *Lab) Logf(format string, args ...any) {
	_, _ = fmt.Fprintf(cmp.Or(l.opts.Progress, io.Discard), "%6.1fs  %s\n", time.Since(l.began).Seconds(), fmt.Sprintf(format, args...))
}

// InState returns this machine's nodes that are in a state.
func (l *Lab) InState(s State) []*Node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(n *Node) bool { return n.State() != s })
}

// spareProcs leaves room for the load generator beside the router threads, which mostly sleep.
const spareProcs = 8

// Urgently runs f with the lab ahead of the nodes, so that a busy machine delays them and not the network.
func (l *Lab) Urgently(f func() error) error {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(l.Net.Routers() + spareProcs))
	if err := netem.Urgent(true); err != nil {
		l.Logf("the lab may run late: %v", err)
	}
	defer func() { _ = netem.Urgent(false) }()
	return f()
}

// Each calls f for the items, at most limit at a time, and returns the first error.
func Each[T any](items []T, limit int, f func(T) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { return f(item) })
	}
	return group.Wait()
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return context.Cause(ctx)
}

func sleepUntil(ctx context.Context, t time.Time) error { return sleep(ctx, time.Until(t)) }
