package run

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/lab/ballast"
)

// plant gives this machine's laptops their share of a full store's index.
func (k keyroute) plant(ctx context.Context) error {
	order, err := json.Marshal(k.ballastOrder())
	if err != nil {
		return err
	}
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, k.opts.Planter, "plant") //nolint:gosec // a build of the lab
	cmd.Stdin, cmd.Stderr = bytes.NewReader(order), &complaint
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(out, &k.planted)
	}
	if err != nil {
		return fmt.Errorf("%s plant: %w\n%.2000s", k.opts.Planter, err, complaint.String())
	}
	p := k.planted
	k.Logf("planted %d records in %d buckets and %d partitions, the largest bucket with %d; %d copies are here, and %d of blocks",
		p.Records, p.Buckets, p.Partitions, p.Largest, p.Copies, p.Blocks)
	return nil
}

// plantedByHome says how many records each home will hold. That follows from the roster, so it founds one in advance.
func (k keyroute) plantedByHome(ctx context.Context) ([]int, error) {
	dir, err := os.MkdirTemp("", "keyroute-roster")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	first := k.Plan.Laptops[0]
	err = k.found(ctx, dir, func(device int, node object) error {
		node["skip"] = device != first
		return nil
	})
	if err != nil {
		return nil, err
	}
	members, err := ledger.Open(filepath.Join(dir, "provisioned", k.Plan.Devices[first].Name))
	if err != nil {
		return nil, err
	}
	planted := make([]int, len(k.Plan.Homes))
	for i, records := range ballast.Shares(k.ballastOrder(), members.Current()) {
		planted[k.Plan.Devices[k.Plan.Laptops[i]].Home] += records
	}
	return planted, nil
}

func (k keyroute) ballastOrder() ballast.Order {
	p := k.Plan
	order := ballast.Order{Seed: p.Secret("ballast"), Records: k.opts.Records * len(p.Laptops)}
	if k.opts.Blocks {
		order.Blocks = ballast.BlocksEach
	}
	writer := func(device int) ballast.Writer {
		return ballast.Writer{Member: p.Secret("member", k.MemberOf(device)), Device: k.DeviceSeed(device)}
	}
	for _, device := range p.Laptops {
		laptop := ballast.Laptop{Seed: k.DeviceSeed(device)}
		if n := k.byDevice[device]; n != nil {
			laptop.Dir = n.Dir
		}
		order.Laptops = append(order.Laptops, laptop)
		// The homes' keepers have no gateway, so their buckets take nothing from the quotas that the workload uses.
		order.Owners = append(order.Owners, writer(device))
	}
	for _, b := range p.Buckets {
		order.Used = append(order.Used, ballast.Bucket{Owner: writer(b.Creator), Name: b.Name, Records: b.Planted})
		order.Records = max(order.Records-b.Planted, 0)
	}
	return order
}
