//go:build unix

package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
)

var (
	faultRounds = flag.Int("fault-rounds", 1, "how many times TestFaultsUnderLoad makes each fault")
	faultSeed   = flag.Uint64("fault-seed", 1, "the seed of its requests and victims")
)

// generator plays a workload's requests against the demo's gateways.
func generator(t *testing.T, c *coop.Coop, w *workload.Workload) (*load.Generator, *workload.Plan) {
	plan, err := workload.NewPlan(w)
	coop.Must(t, err)
	gateways := map[int]load.Dial{}
	for i, device := range plan.Gateways {
		gateways[device] = func(ctx context.Context) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(c.Gateway(i).S3Endpoint, "http://"))
		}
	}
	g := load.New(load.Config{Plan: plan, Gateways: gateways, AccessKey: c.Env["AWS_ACCESS_KEY_ID"], SecretKey: c.Env["AWS_SECRET_ACCESS_KEY"]})
	t.Cleanup(g.Close)
	return g, plan
}

// Gateways fight over a few keys while their nodes are killed, frozen and given old or empty disks.
func TestFaultsUnderLoad(t *testing.T) {
	const gateways = 3
	c := coop.Start(t, "--laptops-per-home", "1", "--gateways", fmt.Sprint(gateways))
	w, err := workload.Load("testdata/contended.json")
	coop.Must(t, err)
	w.Seed, w.Time.Duration = int64(*faultSeed), w.Time.Duration*workload.Seconds(*faultRounds)
	requests, plan := generator(t, c, w)
	coop.Must(t, requests.CreateBuckets(t.Context()))
	records, err := requests.Preload(t.Context())
	coop.Must(t, err)
	start := time.Now()
	running, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	clients.Go(func() { records = append(records, requests.Run(running, start)...) })

	faults := newFaults(t, c, rand.New(rand.NewPCG(*faultSeed, math.MaxUint64)))
	for range *faultRounds {
		for _, fault := range faults {
			time.Sleep(time.Second)
			fault()
			for key := range plan.Objects {
				coop.Eventually(t, time.Minute, func() error {
					_, err := c.Gateway(key % gateways).Bucket(plan.Buckets[0].Name).Get(workload.KeyName(key))
					if errors.As(err, new(*types.NoSuchKey)) {
						return nil
					}
					return err
				})
			}
		}
	}
	stop()
	clients.Wait()
	records = append(records, requests.ReadBack(t.Context(), start, records)...)

	verdict := history.Check(plan, records, history.Options{Timeout: time.Minute})
	if len(verdict.Violations) > 0 || len(verdict.Undecided) > 0 {
		t.Errorf("violations %v; undecided %v", verdict.Violations, verdict.Undecided)
	}
	answered := map[workload.Op]int{}
	for _, r := range records {
		if r.Outcome == load.Answered && r.Phase == load.Offered {
			answered[r.Op]++
		} else if r.Outcome != load.Answered && r.Phase == load.ReadBack {
			t.Errorf("%s cannot be read afterwards: %s", plan.Path(r.Key), r.Failure())
		}
	}
	if t.Logf("of %d requests, answered %v", len(records), answered); len(answered) < len(w.Streams) {
		t.Error("a kind of request was never answered")
	}
}

func newFaults(t *testing.T, c *coop.Coop, random *rand.Rand) []func() {
	hosts := c.Hosts()
	some := func(n int) []*coop.Node {
		picked := slices.Clone(hosts)
		random.Shuffle(len(picked), func(i, j int) { picked[i], picked[j] = picked[j], picked[i] })
		return picked[:n]
	}
	each := func(nodes []*coop.Node, do func(*coop.Node)) {
		for _, n := range nodes {
			do(n)
		}
	}
	restart := func(nodes []*coop.Node) {
		var started sync.WaitGroup
		each(nodes, func(n *coop.Node) { started.Go(n.Restart) })
		started.Wait()
	}
	freeze := func(nodes ...*coop.Node) {
		each(nodes, (*coop.Node).Pause)
		time.Sleep(3 * time.Second)
		each(nodes, (*coop.Node).Resume)
	}
	// One disk may go bad, so the same host's always does: the one with the most seats in use.
	victim := slices.MaxFunc(hosts, func(a, b *coop.Node) int { return usedSeats(t, a) - usedSeats(t, b) })
	saved := t.TempDir()
	replaceDisk := func(with string) {
		for _, part := range []string{"index", "blocks"} {
			coop.Must(t, os.RemoveAll(filepath.Join(victim.Dir, part)))
			if with != "" {
				coop.Must(t, os.CopyFS(filepath.Join(victim.Dir, part), os.DirFS(filepath.Join(with, part))))
			}
		}
	}
	return []func(){
		func() { // copy a disk, and come back with a clock that is hours out
			victim.Kill()
			saved = t.TempDir()
			for _, part := range []string{"index", "blocks"} {
				coop.Must(t, os.CopyFS(filepath.Join(saved, part), os.DirFS(filepath.Join(victim.Dir, part))))
			}
			settings, err := config.Load(victim.Dir)
			coop.Must(t, err)
			settings.ClockOffset = config.Duration(time.Duration(random.IntN(2)*10-5) * time.Hour)
			coop.Must(t, config.Save(victim.Dir, settings))
			victim.Restart()
		},
		func() { freeze(some(2)...) },
		func() { freeze(append(some(4), c.Gateway(1))...) },
		func() {
			killed := append(some(2), c.Gateway(0))
			each(killed, (*coop.Node).Kill)
			time.Sleep(2 * time.Second)
			restart(killed)
		},
		func() { victim.Kill(); replaceDisk(saved); victim.Restart() },
		func() { victim.Kill(); replaceDisk(""); victim.Restart() },
		func() { // a power cut, after which one disk is old
			each(c.Nodes, (*coop.Node).Pause)
			each(c.Nodes, (*coop.Node).Kill)
			replaceDisk(saved)
			restart(c.Nodes)
		},
	}
}

// usedSeats counts the seats that a host serves in partitions that hold records.
func usedSeats(t *testing.T, n *coop.Node) int {
	var seats []indexhost.SeatStatus
	coop.Must(t, n.Control().Get(t.Context(), "/v1/seats", &seats))
	return len(slices.DeleteFunc(seats, func(s indexhost.SeatStatus) bool { return !s.Serving || s.Records == 0 }))
}
