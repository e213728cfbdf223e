// Package audit checks the promises that no reply shows: where the copies are, when they were made, and
// what hosts can read. Each shard collects evidence, and Judge, which does no I/O, gives the verdict.
package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
)

const (
	parallelLocates = 128
	parallelHosts   = 16
	attempts        = 4
	retryPause      = time.Second
	callTimeout     = time.Minute
)

// ErrNoBlocks is what Control returns for a device that keeps no blocks for others.
var ErrNoBlocks = errors.New("this node is not a host")

// Control is a node's control API, as control.Client offers it.
type Control interface {
	Open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error)
}

// Node is a running device.
type Node struct {
	Dir     string
	Control Control
}

// Options say what to collect beside objects' locations and hosts' block lists.
type Options struct {
	Seats bool
	Disks bool // read every file of every host
}

// Evidence is what was found at one time.
type Evidence struct {
	Hosts   map[int]Host   // by device
	Objects map[int]Object // by key
}

// Host is what one laptop holds, or what a member's device holds on a disk that it lends.
type Host struct {
	Taken     time.Time // before Copies was asked for
	Copies    []Copy
	HandedOff []Copy // that it no longer has; they show only when a block reached its home
	Seats     []Seat
	Leaks     []string // plaintext on its disk
}

// Copy is a host's copy of a block.
type Copy struct {
	ID        string    `json:"id"`
	Size      int64     `json:"size"`
	Spare     bool      `json:"spare,omitempty"`    // it counts towards no promise
	Parity    bool      `json:"parity,omitempty"`   // it is worked out from several blocks, and a copy of none
	Stripe    []string  `json:"stripe,omitempty"`   // those blocks
	StandIn   bool      `json:"stand_in,omitempty"` // it will be handed on to the host that should have it
	HandedOff bool      `json:"handed_on,omitempty"`
	Stored    time.Time `json:"stored,omitzero"` // by the machine's clock, without the device's skew
	Path      string    `json:"path,omitempty"`  // dropped after collection
	Sum       uint32    `json:"sum,omitempty"`   // of the bytes on disk; zero if they were not read
}

// Seat is a host's state of one index partition.
type Seat struct {
	Partition int    `json:"partition"`
	Epoch     uint64 `json:"epoch"`
	Serving   bool   `json:"serving"`
	Digest    string `json:"digest"`
}

// Object is where the current version of a key is.
type Object struct {
	Size   int64  `json:"size"`
	Blocks []Copy `json:"blocks"`
	Error  string `json:"error,omitempty"` // why it could not be located
}

// Merge joins the evidence of several shards. Later arguments replace what earlier ones say of the same
// host or key, so merging in a collection without records refreshes the hosts alone.
func Merge(parts ...Evidence) Evidence {
	all := Evidence{Hosts: map[int]Host{}, Objects: map[int]Object{}}
	for _, e := range parts {
		maps.Copy(all.Hosts, e.Hosts)
		maps.Copy(all.Objects, e.Objects)
	}
	return all
}

// With adds the copies that hosts had at another time, such as those that stand-ins have since handed on.
func (e Evidence) With(earlier Evidence) Evidence {
	all := Merge(e)
	for device, then := range earlier.Hosts {
		host := all.Hosts[device]
		host.Copies = slices.Concat(host.Copies, then.Copies)
		all.Hosts[device] = host
	}
	return all
}

// Collect asks the nodes what they hold. It locates the object of each preload or read-back
// in records that went through a gateway among nodes. It fails if a laptop does not answer.
func Collect(ctx context.Context, p *workload.Plan, nodes map[int]Node, records []load.Record, o Options) (Evidence, error) {
	e := Merge()
	var mu sync.Mutex
	var locates errgroup.Group
	locates.SetLimit(parallelLocates)
	for _, r := range records {
		node, local := nodes[r.Gateway]
		if !local || r.Phase == load.Offered || r.Outcome != load.Answered || r.Version == 0 {
			continue
		}
		locates.Go(func() error {
			var object Object
			query := url.Values{"bucket": {p.Buckets[r.Bucket].NameAt(r.Gateway)}, "key": {workload.KeyName(r.Key)}}
			if err := get(ctx, node, "/v1/locate?"+query.Encode(), func(d *json.Decoder) error { return d.Decode(&object) }); err != nil {
				object = Object{Error: err.Error()}
			}
			mu.Lock()
			defer mu.Unlock()
			e.Objects[r.Key] = object
			return ctx.Err()
		})
	}
	if err := locates.Wait(); err != nil {
		return e, err
	}
	hosts, ctx := errgroup.WithContext(ctx)
	hosts.SetLimit(parallelHosts)
	content := load.NewContent(p)
	for device, node := range nodes {
		hosts.Go(func() (err error) {
			var host Host
			if p.Devices[device].Role == workload.Laptop {
				host, err = inspect(ctx, node, content, o)
			} else {
				host, err = inspectLender(ctx, node, content, o)
			}
			if err != nil {
				return fmt.Errorf("audit %s: %w", p.Devices[device].Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			e.Hosts[device] = host
			return nil
		})
	}
	return e, hosts.Wait()
}

func inspect(ctx context.Context, node Node, content load.Content, o Options) (Host, error) {
	host := Host{Taken: time.Now()}
	err := get(ctx, node, "/v1/blocks?handed_on", func(d *json.Decoder) error {
		for host.Copies, host.HandedOff = nil, nil; ; {
			var c Copy
			if err := d.Decode(&c); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			if c.HandedOff {
				host.HandedOff = append(host.HandedOff, c)
			} else {
				host.Copies = append(host.Copies, c)
			}
		}
	})
	if err == nil && o.Seats {
		err = get(ctx, node, "/v1/seats", func(d *json.Decoder) error { return d.Decode(&host.Seats) })
	}
	if err == nil && o.Disks {
		err = host.scan(ctx, node.Dir, content)
	}
	for i := range host.Copies {
		host.Copies[i].Path = ""
	}
	return host, err
}

// inspectLender lists what a member's device holds for others. None of that counts towards a promise, whatever it says.
// The member's own names may be on its disk, so they are no leak.
func inspectLender(ctx context.Context, node Node, content load.Content, o Options) (Host, error) {
	host, err := inspect(ctx, node, content, Options{Disks: o.Disks})
	if errors.Is(err, ErrNoBlocks) {
		return Host{}, nil
	}
	for i := range host.Copies {
		host.Copies[i].Spare = true
	}
	return Host{Taken: host.Taken, Copies: host.Copies}, err
}

func get(ctx context.Context, node Node, path string, decode func(*json.Decoder) error) error {
	once := func() error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		body, err := node.Control.Open(ctx, http.MethodGet, path, nil)
		if err != nil {
			return err
		}
		return errors.Join(decode(json.NewDecoder(body)), body.Close())
	}
	for attempt := 1; ; attempt++ {
		err := once()
		if err == nil {
			return nil
		}
		if attempt == attempts || errors.Is(err, ErrNoBlocks) {
			return fmt.Errorf("GET %s: %w", path, err)
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
