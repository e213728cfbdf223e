package witness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"keyroute.example/keyroute/lab/witness/client"
	"keyroute.example/keyroute/lab/witness/record"
	"keyroute.example/keyroute/lab/witness/street"
)

// A story is something that a cooperative goes through once, by its members' commands. Each has a cooperative of its own.
type story struct {
	// The first members each keep a home with one laptop. Every member has a device.
	members, homes  int
	diskGB, quotaGB float64
	tell            func(*village, context.Context)
}

var stories = map[string]story{
	"quota":  {members: 6, homes: 6, diskGB: 3, quotaGB: 0.3, tell: (*village).quota},
	"brim":   {members: 6, homes: 6, diskGB: 0.3, tell: (*village).brim},
	"expel":  {members: 12, homes: 7, diskGB: 300, tell: (*village).expel},
	"retire": {members: 6, homes: 6, diskGB: 300, tell: (*village).retire},
	"resume": {members: 3, homes: 3, diskGB: 300, tell: (*village).resume},
}

// loadGateways is how many devices the member has who offers the usual load. That member is none of the story's.
const loadGateways = 4

// village is a run on one street. Host i is the laptop of member i.
type village struct {
	*run
	street *street.Street
	people []int // by member, the device
}

func member(i int) string { return fmt.Sprint("member", i) }

// Tell founds a cooperative and takes it through one story, under load and while hosts are paused and killed.
func Tell(ctx context.Context, keyroute, logs, name string, cfg Config) (*Report, error) {
	st, known := stories[name]
	if !known {
		return nil, fmt.Errorf("there is no story %q among %v", name, slices.Sorted(maps.Keys(stories)))
	}
	s, err := street.New(ctx, keyroute, logs)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	cfg.AccessKey, cfg.SecretKey, cfg.Epoch = "witness", "witness", time.Now()
	devices, err := st.found(ctx, s, cfg)
	if err != nil {
		return nil, err
	}
	cfg.Devices, cfg.Faults = devices[:st.homes+loadGateways], signals{s, devices}
	v := &village{street: s}
	if v.run, err = begin(ctx, cfg); err != nil {
		return nil, err
	}
	v.Devices, v.owners = devices, map[string]int{}
	for d := len(cfg.Devices); d < len(devices); d++ {
		v.owners[bucket("kept", len(v.people))], v.people = d, append(v.people, d)
		v.clients[d] = client.New(client.Config{
			Name: devices[d].Name, Endpoint: "http://" + street.Address(4000+d), AccessKey: cfg.AccessKey, SecretKey: cfg.SecretKey, Dial: s.DialContext, Epoch: cfg.Epoch,
		})
	}
	st.tell(v, ctx)
	return v.finish(ctx)
}

// found returns the laptops, then the load's gateways, and then the members' devices.
func (st story) found(ctx context.Context, s *street.Street, cfg Config) (devices []Device, err error) {
	members, nodes := []street.Object{{"name": "user"}}, []street.Object{}
	var homes, peers []string
	for i := range st.homes {
		homes, peers = append(homes, laptopOf(member(i))), append(peers, street.Address(2000+i))
	}
	for i, home := range homes {
		nodes = append(nodes, street.Object{"name": home, "member": member(i), "home": home, "capacity_gb": st.diskGB, "config": street.Object{"listen": peers[i], "peers": peers}})
	}
	device := func(name, owner string) {
		nodes = append(nodes, street.Object{
			"name": name, "member": owner, "s3_keys": []street.Object{{"id": cfg.AccessKey, "secret": cfg.SecretKey}},
			"config": street.Object{"listen": street.Address(3000 + len(nodes)), "peers": peers, "s3": street.Address(4000 + len(nodes))},
		})
	}
	for i := range loadGateways {
		device(fmt.Sprint("gateway", i), "user")
	}
	for i := range st.members {
		members = append(members, street.Object{"name": member(i)})
		device(member(i), member(i))
	}
	s.QuotaGB = st.quotaGB
	err = s.Found(ctx, cfg.Seed, members, homes, nodes)
	for i := 0; i < len(nodes) && err == nil; i++ {
		var d Device
		d, err = Ready(ctx, s, nodes[i]["name"].(string), i < st.homes)
		devices = append(devices, d)
	}
	return devices, err
}

// Ready waits for a node of a street to find the mesh, and describes it. Each is a home of its own.
func Ready(ctx context.Context, s *street.Street, node string, host bool) (Device, error) {
	d := Device{Name: node, Home: node, Host: host, Dir: filepath.Join(s.Dir, node), Log: s.Log(node), Dial: s.DialContext}
	var status struct {
		Self struct{ Mesh struct{ Key string } }
	}
	err := street.Retry(ctx, func() error {
		_, err := d.Control(ctx, http.MethodGet, "/v1/ready", nil)
		if err == nil && host {
			_, err = d.Control(ctx, http.MethodGet, "/v1/status", &status)
		}
		return err
	})
	d.Key = status.Self.Mesh.Key
	return d, err
}

// act plays one scene of a story. The usual load goes on for the scene's length, and until the step has ended.
func (v *village) act(ctx context.Context, scene string, step func(*storm)) *storm {
	v.mu.Lock()
	v.scene, v.meter = scene, readMeter()
	v.mu.Unlock()
	s := &storm{run: v.run, ctx: ctx, rng: v.random("faults"), taken: map[int][]record.Fault{}, from: v.now(), to: v.now() + v.Length}
	v.logf("begins")
	stepping, done := context.WithCancel(ctx)
	s.tasks.Go(func() {
		v.load.offer(ctx, s.from, func(at time.Duration) bool { return at < s.to || stepping.Err() == nil }, "")
	})
	step(s)
	done()
	s.tasks.Wait()
	v.pending.Wait()
	return s
}

// command has a node run a command until it succeeds. If it never does, the cooperative has failed its member.
func (v *village) command(ctx context.Context, node, input string, args ...string) string {
	ctx, cancel := context.WithTimeout(ctx, v.Length+serviceWithin+copiesWithin)
	defer cancel()
	out, err := v.street.Command(ctx, node, input, args...)
	if err != nil {
		v.find(noService, err.Error())
	}
	return out
}

// destroy ends laptops for good.
func (v *village) destroy(hosts []int) {
	from := v.now()
	v.apply(Wipe, hosts)
	v.note("dark-home", hosts, from)
}

// bury stops the checks from counting on destroyed laptops.
func (v *village) bury(hosts []int) {
	for _, d := range hosts {
		v.dark[d] = true
	}
}

// signals harms the nodes of a street, which has no emulated network.
type signals struct {
	*street.Street
	devices []Device
}

func (f signals) Do(a Action, device int) error {
	d := f.devices[device]
	switch a {
	case Sleep, Freeze:
		f.Signal(d.Name, syscall.SIGSTOP)
	case Wake:
		f.Signal(d.Name, syscall.SIGCONT)
	case Kill:
		f.Signal(d.Name, syscall.SIGKILL)
	case Start:
		return f.Start(d.Name)
	case Wipe:
		f.Signal(d.Name, syscall.SIGKILL)
		return os.RemoveAll(d.Dir)
	default:
		return errors.ErrUnsupported
	}
	return nil
}

func (signals) Partition([]int, bool) func() { panic("a street has no lines to cut") }

func (signals) Shape(bool) {}

func (signals) Attack(context.Context, time.Duration) ([]string, error) {
	return nil, errors.ErrUnsupported
}
