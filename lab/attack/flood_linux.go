package attack

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/lab/hostile"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// newcomerPeers is how many endpoints an honest stranger starts with.
	newcomerPeers = 3
	// never stands for a time that did not come.
	never = -1
)

// keyFlood has one host more than its attackers, for an honest stranger who joins at its height.
type keyFlood struct{}

func (keyFlood) Hosts(f workload.Fault) (int, float64) { return f.Attackers + 1, f.UpMbit }

func (keyFlood) Run(ctx context.Context, on run.Stage) (run.Outcome, error) {
	s := stage{on}
	f := s.Event.Fault
	var victims []hostile.Target
	for _, home := range s.Event.Homes {
		for _, d := range s.Lab.Plan.Homes[home].Devices {
			victims = append(victims, s.target(d))
		}
	}
	configs := make([]hostile.Config, f.Attackers)
	for i := range configs {
		secrets := hostile.FloodKeys(s.seed("keys", i), (f.Keys+i)/f.Attackers, victims)
		configs[i] = hostile.Config{Conduct: hostile.Flood, Secrets: secrets, Over: f.Over.Duration(), Links: hostile.FloodLinks, Victims: victims}
	}
	before, began := s.strains(ctx), time.Now()
	var joining sync.WaitGroup
	var joined float64
	var joinErr error
	joining.Go(func() { joined, joinErr = s.joinAsStranger(ctx, f.Over.Duration()) })
	outcome, err := s.attack(ctx, configs...)
	if joining.Wait(); err != nil || joinErr != nil {
		return run.Outcome{}, errors.Join(err, joinErr)
	}
	figures := map[string]float64{"stranger_join_s": joined}
	span, homes := time.Since(began).Seconds(), map[int]float64{}
	for n, after := range s.strains(context.WithoutCancel(ctx)) {
		if was, ok := before[n]; ok {
			figures["coordinate_changes"] += after.moves - was.moves
			figures["memory_growth_mb"] = max(figures["memory_growth_mb"], (after.resident-was.resident)/1e6)
			homes[n.Home] += (after.forStrangers - was.forStrangers) * 8 / 1e6 / span / s.Lab.Plan.Homes[n.Home].UpMbit
			figures["stranger_uplink_share"] = max(figures["stranger_uplink_share"], homes[n.Home])
		}
	}
	for name, value := range figures {
		outcome.Figures[s.figure(name)] = value
	}
	return outcome, nil
}

// strain is what a flood might cost a laptop.
type strain struct{ resident, moves, forStrangers float64 }

// strains reads this machine's laptops, leaving out any that does not answer.
func (s stage) strains(ctx context.Context) map[*run.Node]strain {
	var mu sync.Mutex
	all := map[*run.Node]strain{}
	_ = run.Each(s.laptops(), 8, func(n *run.Node) error {
		m, err := n.Scrape(ctx)
		if err != nil {
			return err
		}
		process, err := procfs.NewProc(n.PID())
		if err != nil {
			return err
		}
		stat, err := process.Stat()
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		all[n] = strain{float64(stat.ResidentMemory()), m["keyroute_mesh_coordinate_changes_total"], m["keyroute_mesh_stranger_bytes_total"]}
		return nil
	})
	return all
}

// joinAsStranger starts an ordinary node with no roster after a wait, and returns the seconds until it
// has found and pinged a laptop behind NAT, in a home that is not under siege.
func (s stage) joinAsStranger(ctx context.Context, wait time.Duration) (float64, error) {
	all, open := s.targets()
	random := s.Lab.Plan.Rand("newcomer")
	cfg := mesh.Config{Secret: identity.FromSeed(s.seed("newcomer")), Listen: fmt.Sprintf(":%d", run.FirstPort), Punch: true}
	for range newcomerPeers {
		cfg.Peers = append(cfg.Peers, open[random.IntN(len(open))].Endpoint.String())
	}
	to := all[0]
	for _, n := range s.laptops() {
		if t := s.target(n.Index); !slices.Contains(open, t) && !slices.Contains(s.Event.Homes, n.Home) {
			to = t
		}
	}
	if !wake.After(ctx, wait) {
		return never, nil
	}
	var node *mesh.Node
	began := time.Now()
	err := s.Hosts[len(s.Hosts)-1].Namespace.Do(func() (err error) {
		node, err = mesh.Listen(cfg)
		return err
	})
	if err != nil {
		return 0, err
	}
	if _, err := node.Ping(ctx, to.Key); err != nil {
		return never, node.Close()
	}
	return time.Since(began).Seconds(), node.Close()
}
