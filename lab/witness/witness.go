// Package witness checks Keyroute's promises from outside. It was written from the manual alone, and shares no
// code with the product or with the lab's own generator and checker. It offers load through S3 while it injects seeded
// faults, records every request and reply, and has package judge weigh the record.
//
// On several machines each runs the same script with the same seed, and acts only on its own devices.
package witness

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/witness/client"
	"keyroute.example/keyroute/lab/witness/judge"
	"keyroute.example/keyroute/lab/witness/record"
)

// Device is a host or a gateway, on any machine of the run.
type Device struct {
	Name, Home string
	Key        string // in hexadecimal
	Host       bool
	CanFill    bool // Fill works on its disk
	Skew       time.Duration
	// Dir is empty if the device is on another machine.
	Dir, Log string
	Dial     func(ctx context.Context, network, address string) (net.Conn, error)
}

// Action is something done to one device.
type Action string

// The actions.
const (
	Sleep    Action = "sleep"     // freeze it, and lose its packets
	Freeze   Action = "freeze"    // freeze it, and keep its packets for when it wakes
	Wake     Action = "wake"      // end either
	Kill     Action = "kill"      // SIGKILL
	Stop     Action = "stop"      // SIGTERM
	Start    Action = "start"     // unless it is running
	Wipe     Action = "wipe"      // kill it, and leave only its keys, roster and settings
	Snapshot Action = "snapshot"  // copy its disk as a crash would leave it
	RollBack Action = "roll-back" // kill it, and put that copy back
	Fill     Action = "fill"      // leave no free space on its disk
	Free     Action = "free"      // end that
	Rot      Action = "rot"       // flip a bit in each of its blocks
	Mend     Action = "mend"      // flip it back in those that it has not replaced
	Unplug   Action = "unplug"    // take its blocks' directory away while it runs
	Replug   Action = "replug"    // end that
	NewNAT   Action = "nat-reset" // give its home a new public address
	Restart  Action = "restart"   // kill it, awake or asleep, and start it
	Upgrade  Action = "upgrade"   // kill it, and use the program under test from its next start
	Garble   Action = "garble"    // flip a few bits in its index, its roster and its lists of blocks

	FitDisk  Action = "fit-disk"  // restart it on a real file system of its own, which the next four need
	Stall    Action = "stall"     // make every write to its disk hang
	Unstall  Action = "unstall"   // end that
	Break    Action = "break"     // make its disk fail every call, and lose what was not synced
	ReadOnly Action = "read-only" // make its disk turn read-only, as after an error
	Refit    Action = "refit"     // kill it, and give it a sound disk with what that one has kept
)

// Faults is the means of harming a cooperative. Every machine makes the same calls.
type Faults interface {
	// Do does nothing to a device of another machine.
	Do(a Action, device int) error
	// Partition cuts off the homes of these devices. One way, they still hear the rest.
	Partition(devices []int, oneWay bool) (heal func())
	// Shape turns the lines' rates, queues and loss on or off.
	Shape(on bool)
	// Attack attacks the mesh for so long, and says what the attackers got away with.
	Attack(ctx context.Context, length time.Duration) ([]string, error)
	// Crashes describes this machine's processes that ended by themselves.
	Crashes() []string
}

// Machines joins the machines of one run.
type Machines interface {
	Index() int
	// Exchange returns every machine's value, once all have called it.
	Exchange(ctx context.Context, own []byte) ([][]byte, error)
	// Uncertainty bounds how far time since Config.Epoch differs from the first machine's.
	Uncertainty() time.Duration
}

// Config describes a run.
type Config struct {
	Devices              []Device
	AccessKey, SecretKey string
	Faults               Faults
	Machines             Machines  // nil on one machine
	Epoch                time.Time // the same instant on every machine

	// Old means that the devices start with an earlier release, until the scene "upgrade".
	Old bool

	Seed     uint64
	Scenes   []string      // from Scenes; empty means all
	Length   time.Duration // of each scene's load
	Rate     float64       // requests a second of the peak-like load
	HotRate  float64       // requests a second on contended keys
	Progress io.Writer
}

// run is one machine's part in a run.
type run struct {
	Config
	hosts, gateways []int
	clients         map[int]*client.Client // of this machine's gateways
	local           []int                  // their indexes
	load            *load
	scene           string
	dark            map[int]bool
	pending         sync.WaitGroup // requests in flight
	meter           meter
	owners          map[string]int // by bucket, the one gateway that can use it, if it is another member's

	mu         sync.Mutex
	record     record.Record
	violations []judge.Violation
	written    map[string]bool     // keys that this machine has tried to change; true until read back
	blocks     map[string][]string // by key, the files of its version
	raced      []string            // buckets that came and went
	upgraded   map[int]bool
	hasAlbum   bool
	parked     int // partitions with records that were seen parked in this scene
	recoveries []Recovery
	broken     error // the first fault that could not be carried out
}

func newRun(cfg Config) (*run, error) {
	r := &run{Config: cfg, clients: map[int]*client.Client{}, dark: map[int]bool{}, written: map[string]bool{}, blocks: map[string][]string{}}
	r.upgraded = map[int]bool{}
	for i, d := range cfg.Devices {
		if d.Host {
			r.hosts = append(r.hosts, i)
			continue
		}
		if r.gateways = append(r.gateways, i); d.Dir == "" {
			continue
		}
		file, err := d.controlFile()
		if err != nil {
			return nil, err
		}
		r.local = append(r.local, i)
		r.clients[i] = client.New(client.Config{
			Name: d.Name, Endpoint: file.S3, AccessKey: cfg.AccessKey, SecretKey: cfg.SecretKey, Skew: d.Skew, Dial: d.Dial, Epoch: cfg.Epoch,
		})
	}
	if len(r.local) == 0 {
		return nil, fmt.Errorf("machine %d has no gateway", r.machine())
	}
	r.load = newLoad(r)
	return r, nil
}

func (r *run) now() time.Duration { return time.Since(r.Epoch) }

func (r *run) machine() int {
	if r.Machines == nil {
		return 0
	}
	return r.Machines.Index()
}

// random returns draws that depend only on the seed, the scene and the purpose, and so are the same on every machine.
func (r *run) random(purpose string) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(r.scene + "/" + purpose))
	return rand.New(rand.NewPCG(r.Seed, h.Sum64()))
}

// client returns nil for a gateway of another machine.
func (r *run) client(gateway int) *client.Client {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.clients[gateway]
}

// through returns the gateway, unless the key is another member's.
func (r *run) through(gateway int, key string) int {
	name, _, _ := strings.Cut(key, "/")
	if owner, other := r.owners[name]; other {
		return owner
	}
	return gateway
}

// send makes one request through one of this machine's gateways, and records it.
func (r *run) send(ctx context.Context, gateway int, op record.Op) record.Op {
	gateway = r.through(gateway, op.Key)
	r.mu.Lock()
	op.Scene, op.Old = r.scene, r.Old && !r.upgraded[gateway]
	r.mu.Unlock()
	op = r.client(gateway).Do(ctx, op)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.record.Ops = append(r.record.Ops, op); op.Kind.Writes() && op.Expect != record.Racing {
		r.written[op.Key] = true
	}
	return op
}

// insist repeats a request until it is answered, or finds that service has not returned by the deadline. Each try is recorded.
func (r *run) insist(ctx context.Context, deadline time.Duration, kind string, try func() record.Op) record.Op {
	for {
		op := try()
		if op.Answered() || ctx.Err() != nil {
			return op
		}
		if op.Start > deadline {
			r.find(kind, fmt.Sprintf("%s %s through %s still gets %d %s", op.Kind, op.Key, op.Gateway, op.Status, op.Error), op)
			return op
		}
		pause(ctx, time.Second)
	}
}

func (r *run) find(kind, detail string, evidence ...record.Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.violations) < shown && r.Progress != nil {
		r.logf("found %s: %s", kind, detail)
	}
	r.violations = append(r.violations, judge.Violation{Kind: kind, Detail: r.scene + ": " + detail, Evidence: evidence})
}

func (r *run) logf(format string, args ...any) {
	_, _ = fmt.Fprintf(r.Progress, "%6.1fs  %s: %s\n", r.now().Seconds(), r.scene, fmt.Sprintf(format, args...))
}

// gather returns every machine's value. If a machine has failed, ctx has ended and the result is this one's alone.
func gather[T any](ctx context.Context, r *run, own T) []T {
	if r.Machines == nil {
		return []T{own}
	}
	type box struct{ Value T }
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(box{own}); err != nil {
		r.fail(err)
	}
	parts, err := r.Machines.Exchange(ctx, encoded.Bytes())
	if r.fail(err); err != nil {
		return []T{own}
	}
	all := make([]T, len(parts))
	for i, part := range parts {
		var theirs box
		r.fail(gob.NewDecoder(bytes.NewReader(part)).Decode(&theirs))
		all[i] = theirs.Value
	}
	return all
}

// together waits for all machines, and returns one reading of the time for all.
func (r *run) together(ctx context.Context) time.Duration {
	gather(ctx, r, true)
	return gather(ctx, r, r.now())[0]
}

// fail notes a failure of the witness itself, after which the run shows nothing.
func (r *run) fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.broken == nil {
		r.broken = err
	}
}

func (r *run) until(ctx context.Context, t time.Duration) bool { return pause(ctx, t-r.now()) }

// pause reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}

func each[T any](items []T, limit int, f func(i int, item T)) {
	var group errgroup.Group
	group.SetLimit(limit)
	for i, item := range items {
		group.Go(func() error {
			f(i, item)
			return nil
		})
	}
	_ = group.Wait()
}
