package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"keyroute.example/keyroute/lab/shard"
	"keyroute.example/keyroute/lab/witness"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// witnessSkew puts clocks up to twelve hours apart.
	witnessSkew = 6 * 3600
	// roomy is the size of a disk of its own while it is not full.
	roomy = "size=8g"
)

// Witness lends a workload's homes, lines and total rate to the independent check, which brings its own data,
// requests and faults. With several machines, only the first gets a report. If from is set, the nodes start with that program.
func Witness(ctx context.Context, w *workload.Workload, opts Options, from string, cfg witness.Config) (report *witness.Report, err error) {
	if w, err = w.Adjust(opts.Adjust); err != nil {
		return nil, err
	}
	opts.Adjust, opts.OwnDisk = workload.Options{}, func(device int) bool { return device%3 == 1 }
	w.Network.ClockSkew = workload.Span{Min: witnessSkew, Max: witnessSkew}
	length := workload.Seconds(cfg.Length.Seconds())
	w.Time.Duration = max(w.Time.Duration, length)
	w.Faults = []workload.Fault{
		{Do: workload.KeyFlood, Until: length, Over: length / 2, Keys: 2000, Attackers: 4, UpMbit: 100},
		{Do: workload.HostileRoot, Until: length, Behaviour: "drop", GrindKeys: 10_000},
		{Do: workload.HostileRoot, Until: length, Behaviour: "flap", GrindKeys: 10_000, Period: 5},
		{Do: workload.Spoof, Until: length, PacketsPerS: 2000},
		{Do: workload.HostileMember, Until: length, Behaviour: "capture"},
	}
	program := opts.Keyroute
	opts.Keyroute, cfg.Old = cmp.Or(from, program), from != ""
	l, ctx, err := Open(ctx, w, opts)
	if err != nil {
		return nil, err
	}
	defer func() { l.Close(err) }()
	for d, device := range l.Plan.Devices {
		host := device.Role == workload.Laptop
		seen := witness.Device{
			Name: device.Name, Home: l.Plan.Homes[device.Home].Name, Key: fmt.Sprintf("%x", [32]byte(identity.FromSeed(l.DeviceSeed(d)).Key())),
			Host: host, CanFill: host && opts.OwnDisk(d), Skew: device.Skew,
		}
		if n := l.byDevice[d]; n != nil {
			seen.Dir, seen.Log, seen.Dial = n.Dir, n.Log, n.Namespace.DialContext
		}
		cfg.Devices = append(cfg.Devices, seen)
	}
	for _, s := range w.Streams {
		cfg.Rate += s.RPS
	}
	cfg.AccessKey, cfg.SecretKey, cfg.Seed, cfg.Faults = l.AccessKey, l.SecretKey, uint64(w.Seed), harms{l, program, new(sync.Map)}
	if l.group.Size() > 1 {
		cfg.Machines = machines{l.group}
	}
	if cfg.Epoch, err = l.group.Agree(ctx, 0); err != nil {
		return nil, err
	}
	err = l.Urgently(func() (err error) {
		report, err = witness.Run(ctx, cfg)
		return err
	})
	return report, err
}

type machines struct{ *shard.Group }

func (m machines) Exchange(ctx context.Context, own []byte) ([][]byte, error) {
	return shard.Gather(ctx, m.Group, own)
}

// harms carries out the witness's faults.
type harms struct {
	*Lab
	program string    // under test
	disks   *sync.Map // by device, each *realDisk
}

func (h harms) Do(a witness.Action, device int) error {
	n := h.byDevice[device]
	if n == nil {
		return nil
	}
	snapshot := filepath.Join(h.scratch.dir, "snapshots", n.Name)
	switch a {
	case witness.Sleep:
		n.Sleep()
	case witness.Freeze:
		n.Freeze()
	case witness.Wake:
		n.Wake()
	case witness.Kill:
		n.Kill()
	case witness.Stop:
		n.Stop()
	case witness.Start:
		return n.Start()
	case witness.Wipe:
		return n.Wipe()
	case witness.Snapshot:
		n.Freeze()
		defer n.Wake()
		time.Sleep(200 * time.Millisecond) // for writes that are already in the kernel
		return errors.Join(os.RemoveAll(snapshot), copyDir(snapshot, n.Dir))
	case witness.RollBack:
		return n.restore(snapshot)
	case witness.Fill:
		return n.fill()
	case witness.Free:
		return errors.Join(n.resize(roomy), os.Remove(n.ballast()))
	case witness.Rot, witness.Mend:
		return flipBits(n.Dir, a == witness.Mend)
	case witness.Unplug:
		return os.Rename(filepath.Join(n.Dir, "blocks"), filepath.Join(n.Dir, unplugged))
	case witness.Replug:
		return os.Rename(filepath.Join(n.Dir, unplugged), filepath.Join(n.Dir, "blocks"))
	case witness.NewNAT:
		h.Net.ResetNAT(n.Home)
	case witness.Restart:
		n.Kill()
		return n.Start()
	case witness.Upgrade:
		n.Kill()
		n.mu.Lock()
		defer n.mu.Unlock()
		n.Argv[0] = h.program
	case witness.Garble:
		return garble(n.Dir, uint64(h.Plan.Workload.Seed))
	case witness.FitDisk:
		if _, fitted := h.disks.Load(device); fitted {
			return h.Do(witness.Restart, device)
		}
		disk, err := fitDisk(n)
		h.disks.Store(device, disk)
		return err
	default:
		disk, _ := h.disks.Load(device)
		return disk.(*realDisk).do(a)
	}
	return nil
}

func (h harms) Partition(devices []int, oneWay bool) func() {
	var homes []int
	for _, d := range devices {
		homes = append(homes, h.Plan.Devices[d].Home)
	}
	return h.Net.Partition(CutOf(homes, oneWay))
}

func (h harms) Shape(on bool) { h.Net.Shape(on) }

func (h harms) Attack(ctx context.Context, length time.Duration) (accepted []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	var mu sync.Mutex
	var attacks errgroup.Group
	for _, e := range h.Plan.Events {
		if e.End || h.group.Index() != 0 {
			continue
		}
		attacks.Go(func() error {
			outcome, err := h.opts.Attacks[e.Fault.Do].Run(ctx, h.stage(e))
			mu.Lock()
			defer mu.Unlock()
			for _, v := range outcome.Violations {
				accepted = append(accepted, v.Detail)
			}
			return err
		})
	}
	err = attacks.Wait()
	return accepted, err
}

func (h harms) Crashes() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.crashes)
}

// Freeze stops the process, but not its packets: they wait in its socket, and are stale when it wakes.
func (n *Node) Freeze() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.state == Awake {
		n.state = Asleep
		n.process.Signal(syscall.SIGSTOP)
	}
}

// mountDisk moves a node that has no files yet to a file system of its own, in memory, which can be filled.
func (n *Node) mountDisk() error {
	disk := n.Dir
	n.Dir = filepath.Join(disk, "node")
	if err := os.MkdirAll(disk, 0o700); err != nil {
		return err
	}
	return unix.Mount("keyroute-lab", disk, "tmpfs", 0, roomy)
}

func (n *Node) resize(size string) error {
	return unix.Mount("", filepath.Dir(n.Dir), "", unix.MS_REMOUNT, size)
}

func (n *Node) ballast() string { return filepath.Join(filepath.Dir(n.Dir), "ballast") }

// fill shrinks the node's file system to little more than it holds, and takes the rest.
func (n *Node) fill() error {
	const slack = 16 << 20
	var disk unix.Statfs_t
	if err := unix.Statfs(n.Dir, &disk); err != nil {
		return err
	}
	if err := n.resize(fmt.Sprint("size=", (disk.Blocks-disk.Bfree)*uint64(disk.Bsize)+slack)); err != nil {
		return err
	}
	err := os.WriteFile(n.ballast(), make([]byte, 2*slack), 0o600)
	if errors.Is(err, unix.ENOSPC) {
		return nil
	}
	return cmp.Or(err, errors.New("there is still room"))
}
