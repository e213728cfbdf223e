package run

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"time"

	"keyroute.example/keyroute/lab/shard"
	"keyroute.example/keyroute/lab/workload"
)

const (
	shareAttempts = 5
	shareTimeout  = time.Minute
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
	err := each(shared, 32, func(i int) (err error) {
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
	for _, i := range shared {
		b := &p.Buckets[i]
		offer := machines[l.topology.Homes[p.Devices[b.Creator].Home].Machine][i]
		var guests []*Node
		for _, n := range l.Nodes {
			if n.Role == workload.Gateway && n.Index != b.Creator {
				guests = append(guests, n)
			}
		}
		err := each(guests, 64, func(n *Node) error {
			name, err := n.insist(ctx, "/v1/bucket/accept", offer)
			if err == nil && n == guests[0] { // the name follows from the bucket, so all get the same
				err = json.Unmarshal(name, &b.GuestName)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	l.logf("shared %d buckets with every member", len(shared))
	return nil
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
