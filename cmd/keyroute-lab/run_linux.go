package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/lab/attack"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/steer"
	"keyroute.example/keyroute/lab/workload"
)

func init() {
	register("run", "Play a workload against real nodes in emulated homes, and score it.", &runCmd{})
	register("up", "Hold a cooperative open in emulated homes, for other programs to use.", &upCmd{})
	register("do", "Change a cooperative that `up` holds open.", &doCmd{})
}

// maxRecords is sixteen full stores.
const maxRecords = 1_000_000

type cooperativeFlags struct {
	Workload string        `arg:"" type:"existingfile" help:"The workload file."`
	Scale    float64       `default:"1" help:"Shrink homes, gateways, data sets and rates together."`
	Seed     *int64        `help:"Use this seed in place of the file's."`
	Keyroute string        `placeholder:"BINARY" xor:"system" help:"The binary under test. The default is the keyroute beside this program."`
	Garage   string        `placeholder:"BINARY" xor:"system" help:"Run Garage in Keyroute's place, without NAT."`
	Set      []string      `placeholder:"FIELD=VALUE" sep:"none" help:"Override a field of every node's config.json, such as punch=false or timers.scrub=1h."`
	Env      []string      `placeholder:"NAME=VALUE" sep:"none" help:"Add to every node's environment."`
	Dir      string        `type:"existingdir" help:"Where to put the nodes' disks. The default is the temporary directory."`
	Routers  int           `help:"Router threads on this machine. The default follows the number of devices."`
	Settle   time.Duration `help:"Wait at most this long for three copies. A run that starts without them is invalid."`
	Keep     bool          `help:"Leave the nodes' directories and logs behind."`
	Logs     string        `placeholder:"DIR" type:"path" help:"Write the nodes' logs here, and leave them."`

	FullStore bool   `help:"Plant each laptop's share of a full store's index before its first start. That takes 0.6 GB each."`
	Records   int    `default:"62500" help:"How many objects the full store has for each laptop."`
	Blocks    bool   `help:"With --full-store, also plant the true number of blocks, as tiny ones. That takes 2 GB for each laptop."`
	Planter   string `placeholder:"BINARY" help:"The keyroute-lab that plants them, for a binary that cannot read this one's formats."`
}

func (f cooperativeFlags) load() (*workload.Workload, run.Options, error) {
	opts := run.Options{
		Adjust: workload.Options{Scale: f.Scale, Seed: f.Seed}, Set: f.Set, Env: f.Env, Attacks: attack.All(),
		Routers: f.Routers, Settle: f.Settle, Dir: f.Dir, Keep: f.Keep, Logs: f.Logs, Progress: os.Stderr,
	}
	opts.Adjust.FullStore, opts.Records = f.FullStore, f.Records
	if opts.Blocks = f.Blocks; f.Blocks && !f.FullStore {
		return nil, opts, errors.New("--blocks needs --full-store")
	}
	if f.Records < 0 || f.Records > maxRecords {
		return nil, opts, fmt.Errorf("--records is %d, but must be from 0 to %d", f.Records, maxRecords)
	}
	if f.FullStore && f.Garage != "" {
		return nil, opts, errors.New("a full store cannot be planted for Garage")
	}
	self, err := os.Executable()
	if err == nil {
		opts.Planter, err = findBinary(cmp.Or(f.Planter, self))
	}
	switch {
	case err != nil:
	case f.Garage != "":
		opts.Garage, err = findBinary(f.Garage)
	case f.Keyroute != "":
		opts.Keyroute, err = findBinary(f.Keyroute)
	default:
		if opts.Keyroute, err = findBinary(filepath.Join(filepath.Dir(self), "keyroute")); err != nil {
			err = fmt.Errorf("build keyroute beside this program, or name it with --keyroute: %w", err)
		}
	}
	if err != nil {
		return nil, opts, err
	}
	w, err := workload.Load(f.Workload)
	return w, opts, err
}

func findBinary(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

type runCmd struct {
	Cooperative cooperativeFlags `embed:""`

	Report      string        `placeholder:"R.json" type:"path" help:"Write the report here, and its plots beside it as HTML."`
	Duration    time.Duration `help:"Measure for this long, with the faults moved in proportion."`
	Rate        float64       `default:"1" help:"Multiply the rates of the read streams."`
	NoFaults    bool          `help:"Leave the faults out."`
	NoLending   bool          `help:"Have no member lend disk."`
	Disks       bool          `help:"Put each laptop on an emulated spinning disk, with only the real share of its blocks cached."`
	Memory      uint16        `placeholder:"MB" help:"With --disks, cap each laptop's memory, its page cache included. An old laptop gives 1000."`
	Room        bool          `help:"Scale each laptop's room down as the data is."`
	Nights      uint16        `help:"Play this many nights of the workload's habits before the data is loaded." xor:"habits"`
	KnownHabits bool          `help:"Give each laptop the diary of three such nights, without playing them." xor:"habits"`
	Day         time.Duration `help:"Shorten the days of those nights to this. So are the laptops' own, until a restart."`
	NoAudit     bool          `help:"Skip the read-back and the audit of hosts. Replies are still checked."`
	OneMember   bool          `help:"Let one member own every gateway, in place of a member for each."`
	Profile     string        `placeholder:"DIR" type:"path" help:"Write pprof profiles of some nodes of each role here."`
	History     string        `placeholder:"FILE" type:"path" help:"Write every request and reply here, as JSON lines."`
	Shards      []string      `placeholder:"HOST:PORT" help:"Every machine of the run, in the same order on each."`
	Shard       int           `help:"This machine's place in --shards, from 0. Shard 0 writes the report."`
	AnyMachines bool          `help:"Go on even if a machine is much slower than the others, or too far from them."`
	Start       time.Time     `placeholder:"TIME" help:"Wait until this time, such as 2030-01-02T23:00:00Z, before starting."`
}

func (c *runCmd) Run(ctx context.Context) error {
	w, opts, err := c.Cooperative.load()
	if err != nil {
		return err
	}
	opts.Adjust.Duration, opts.Adjust.ReadRate, opts.Adjust.NoFaults = c.Duration, c.Rate, c.NoFaults
	opts.Adjust.NoLending = c.NoLending
	opts.NoAudit, opts.Profile, opts.History = c.NoAudit, c.Profile, c.History
	opts.Members, opts.Disks, opts.Room = !c.OneMember, c.Disks, c.Room
	if opts.Memory = int64(c.Memory) * 1e6; c.Memory > 0 && !c.Disks {
		return errors.New("--memory needs --disks, whose cache it caps")
	}
	if opts.Blocks && !c.NoAudit {
		return errors.New("--blocks needs --no-audit, as the audit would judge the planted blocks too")
	}
	opts.Nights, opts.Day, opts.KnownHabits = int(c.Nights), c.Day, c.KnownHabits
	opts.Shards, opts.Shard, opts.Start, opts.AnyMachines = c.Shards, c.Shard, c.Start, c.AnyMachines
	// A mistyped path should not cost a whole run.
	for _, path := range []string{c.Report, c.History} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return err
		}
	}
	r, err := run.Run(ctx, w, opts)
	if r == nil {
		return err
	}
	if c.Report != "" {
		err = errors.Join(err, writeFile(strings.TrimSuffix(c.Report, ".json")+".html", r.WriteHTML),
			writeFile(c.Report, asJSON(r)))
	}
	if len(r.Violations) > 0 {
		err = errors.Join(err, errors.New("a promise was broken"))
	}
	return errors.Join(r.WriteText(os.Stdout), err)
}

func asJSON(v any) func(io.Writer) error {
	return func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", " ")
		return encoder.Encode(v)
	}
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

type upCmd struct {
	Cooperative cooperativeFlags `embed:""`

	Nodes   string `default:"nodes.json" type:"path" help:"The file that describes the cooperative. It appears once all is ready."`
	Preload bool   `help:"Store the workload's data sets first."`
	Members bool   `help:"Give each gateway a member of its own, who is a guest in the others' shared buckets."`
	Guests  uint8  `help:"Give only so many gateways a member of their own. The checker needs 2."`

	Shards      []string `placeholder:"HOST:PORT" help:"Every machine of the cooperative, in the same order on each."`
	Shard       int      `help:"This machine's place in --shards, from 0. Shard 0 has the file, and steers the others."`
	AnyMachines bool     `help:"Go on even if a machine is much slower than the others, or too far from them."`
}

func (c *upCmd) Run(ctx context.Context) error {
	w, opts, err := c.Cooperative.load()
	if err != nil {
		return err
	}
	opts.Members, opts.Guests = c.Members, int(c.Guests)
	opts.Shards, opts.Shard, opts.AnyMachines = c.Shards, c.Shard, c.AnyMachines
	return steer.Hold(ctx, w, opts, c.Preload, c.Nodes)
}

type doCmd struct {
	Action string   `arg:"" enum:"list,sleep,freeze,wake,stop,kill,wipe,start,restart,crash,await,shape,unshape,partition,heal,nat_reset,cross_traffic,attack,seats,blocks,search" help:"One of ${enum}."`
	On     []string `arg:"" optional:"" help:"Names of nodes or homes, or all."`
	Nodes  string   `default:"nodes.json" type:"existingfile" help:"The file that up wrote."`
	Mbit   float64  `help:"The rate of cross_traffic. Zero ends it."`
	OneWay bool     `help:"A partition loses only what the named homes send."`
	Binary string   `type:"existingfile" help:"What start and restart run from now on."`
	Text   string   `help:"What search looks for."`
}

func (c *doCmd) Run(ctx context.Context) error {
	listing, err := steer.ReadListing(c.Nodes)
	if err != nil {
		return err
	}
	listing, err = listing.Do(ctx, steer.Action{Do: c.Action, On: c.On, Mbit: c.Mbit, OneWay: c.OneWay, Binary: c.Binary, Text: c.Text})
	for _, name := range slices.Sorted(maps.Keys(listing.Found)) {
		for _, line := range listing.Found[name] {
			fmt.Println(name, line)
		}
	}
	if c.Action == "list" {
		for _, n := range listing.Nodes {
			fmt.Printf("%-6s %-8s %-5s %-19s %-8s %s\n", n.Name, n.Role, n.Home, n.NAT, n.State, n.Namespace)
		}
	}
	return err
}
