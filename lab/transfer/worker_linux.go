package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// setup is the first thing that a worker is told.
type setup struct {
	Number int
	Peers  []string
	Punch  bool
}

// order tells a worker to move messages, in turn to or from each of some nodes. An empty one only asks
// for a result.
type order struct {
	Put      bool
	Nodes    []int
	Class    pace.Class
	Size     int
	Count    int           // of messages, unless For ends it sooner
	For      time.Duration // zero means no limit
	Parallel int
}

type result struct {
	Took   time.Duration
	Times  []time.Duration // of each message
	Before []mesh.PathKind // the path when each began
	CPU    time.Duration   // of the process so far
	Routed bool
	Error  string
}

var (
	get = rpc.Method{ID: 1, Name: "get", ReadOnly: true}
	put = rpc.Method{ID: 2, Name: "put", MaxRequest: rpc.MaxMessage}

	zeros = make([]byte, rpc.MaxMessage)
)

// transport is the part of an endpoint that is measured.
type transport interface {
	Handle(rpc.Method, rpc.Handler)
	Call(context.Context, rpc.Call) ([]byte, error)
}

func secret(number int) identity.Secret {
	return identity.FromSeed([32]byte{byte(number), 1}) //nolint:gosec // there are few nodes
}

func work() error {
	orders, results := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var s setup
	if err := orders.Decode(&s); err != nil {
		return err
	}
	network, err := mesh.Listen(mesh.Config{Secret: secret(s.Number), Listen: fmt.Sprint(":", port), Peers: s.Peers, Punch: s.Punch, Degree: 4, Protocol: rpc.Protocol})
	if err != nil {
		return err
	}
	var node transport = rpc.New(rpc.Config{Network: network})
	node.Handle(get, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
		if len(body) != 4 {
			return nil, errors.New("malformed size")
		}
		return zeros[:min(binary.BigEndian.Uint32(body), rpc.MaxMessage)], nil
	})
	node.Handle(put, func(context.Context, identity.Key, []byte) ([]byte, error) { return nil, nil })
	for {
		var o order
		if orders.Decode(&o) != nil {
			return network.Close()
		}
		r := o.run(network, node)
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail
		r.CPU, r.Routed = time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), network.Stats().Routed
		if err := results.Encode(r); err != nil {
			return err
		}
	}
}

func (o order) run(network mesh.Network, node transport) result {
	r := result{Times: make([]time.Duration, o.Count), Before: make([]mesh.PathKind, o.Count)}
	var keys []identity.Key
	for _, number := range o.Nodes {
		keys = append(keys, secret(number).Key())
	}
	ctx, start := context.Background(), time.Now()
	if o.For > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, o.For)
		defer cancel()
	}
	var (
		group errgroup.Group
		next  atomic.Int32
	)
	for range max(1, o.Parallel) {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < o.Count && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				call := rpc.Call{To: keys[i%len(keys)], Class: o.Class, Punch: o.Class >= pace.Live, Method: put, Body: zeros[:o.Size]}
				if !o.Put {
					call.Method, call.Body = get, binary.BigEndian.AppendUint32(nil, uint32(o.Size)) //nolint:gosec // a message's size
				}
				began := time.Now()
				r.Before[i] = network.Path(call.To).Kind
				if _, err := node.Call(ctx, call); err != nil && ctx.Err() == nil {
					return fmt.Errorf("message %d: %w", i, err)
				}
				r.Times[i] = time.Since(began)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		r.Error = err.Error()
	}
	r.Took = time.Since(start)
	return r
}
