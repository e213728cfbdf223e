package run

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"sync"
	"time"

	"keyroute.example/keyroute/lab/shard"
	"keyroute.example/keyroute/lab/workload"
)

const (
	parallelAccepts = 128
	shareAttempts   = 5
	shareTimeout    = time.Minute
)

// separateMembers reports whether each gateway can be a member of its own. That takes a program that
// shares a bucket with the whole cooperative in one step.
func separateMembers(ctx context.Context, o Options) bool {
	if !o.Members || o.Garage != "" {
		return false
	}
	help, _ := exec.CommandContext(ctx, o.Keyroute, "bucket", "share", "--help").Output() //nolint:gosec // the binary under test
	return bytes.Contains(help, []byte("--all"))
}

// shareBuckets has each shared bucket's creator offer it to everyone, and every other gateway accept it.
func (l *Lab) shareBuckets(ctx context.Context) error {
	p := l.Plan
	var shared []int
	for i, b := range p.Buckets {
		if b.Owner == workload.None {
			shared = append(shared, i)
		}
	}
	own := make([]json.RawMessage, len(p.Buckets))
	err := Each(shared, 32, func(i int) (err error) {
		if n := l.byDevice[p.Buckets[i].Creator]; n != nil {
			own[i], err = n.insist(ctx, "/v1/bucket/share", object{"bucket": p.Buckets[i].Name, "all": true, "write": true})
		}
		return err
	})
	if err != nil {
		return err
	}
	machines, err := shard.Gather(ctx, l.group, own)
	if err != nil {
		return err
	}
	type acceptance struct {
		guest  *Node
		bucket int
	}
	var due []acceptance
	// Each guest accepts all its buckets at once, so that its writes share their rounds.
	for _, n := range l.Nodes {
		for _, i := range shared {
			if n.Role == workload.Gateway && n.Index != p.Buckets[i].Creator {
				due = append(due, acceptance{n, i})
			}
		}
	}
	var naming sync.Mutex // the name follows from the bucket, so all guests get the same
	err = Each(due, parallelAccepts, func(a acceptance) error {
		b := &p.Buckets[a.bucket]
		name, err := a.guest.insist(ctx, "/v1/bucket/accept", machines[l.topology.Homes[p.Devices[b.Creator].Home].Machine][a.bucket])
		if err != nil {
			return err
		}
		naming.Lock()
		defer naming.Unlock()
		return json.Unmarshal(name, &b.GuestName)
	})
	if err == nil {
		l.Logf("shared %d buckets with every member", len(shared))
	}
	return err
}

// Share offers one of a gateway's buckets to everyone, and has a guest accept it. It returns the guest's name for it.
func (n *Node) Share(ctx context.Context, bucket string, guest *Node) (name string, err error) {
	offer, err := n.insist(ctx, "/v1/bucket/share", object{"bucket": bucket, "all": true, "write": true})
	if err != nil {
		return "", err
	}
	reply, err := guest.insist(ctx, "/v1/bucket/accept", json.RawMessage(offer))
	if err != nil {
		return "", err
	}
	err = json.Unmarshal(reply, &name)
	return name, err
}

// insist repeats a call that is not scored, as the cooperative has only just started.
func (n *Node) insist(ctx context.Context, path string, request any) (reply []byte, err error) {
	for range shareAttempts {
		if reply, err = n.control(ctx, shareTimeout, path, request); err == nil || sleep(ctx, time.Second) != nil {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.Name, err)
	}
	return reply, nil
}
