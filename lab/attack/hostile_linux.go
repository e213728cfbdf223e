package attack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/lab/hostile"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/udp"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// attackerMbit is the line of an attacker whose fault names none.
	attackerMbit = 100
	// entrenchShare is the part of its time for which a hostile member still forwards.
	entrenchShare = 0.2
)

// stage has the steps that the attacks share.
type stage struct{ run.Stage }

// All returns the attacks, by the fault's "do".
func All() map[string]run.Attack {
	return map[string]run.Attack{
		workload.KeyFlood: keyFlood{}, workload.HostileRoot: hostileRoot{}, workload.Spoof: spoof{}, workload.HostileMember: hostileMember{},
	}
}

type alone struct{}

func (alone) Hosts(workload.Fault) (int, float64) { return 1, attackerMbit }

type hostileRoot struct{ alone }

func (hostileRoot) Run(ctx context.Context, on run.Stage) (run.Outcome, error) {
	s := stage{on}
	f := s.Event.Fault
	conduct := hostile.Conduct{Claim: true, Acknowledge: true}
	if f.Behaviour == "flap" {
		conduct.Flap = f.Period.Duration()
	}
	return s.attack(ctx, hostile.Config{Conduct: conduct, Secrets: hostile.Grind(s.seed("keys"), f.GrindKeys, 1), Links: hostile.StrangerLinks})
}

type spoof struct{ alone }

func (spoof) Run(ctx context.Context, on run.Stage) (run.Outcome, error) {
	s := stage{on}
	conduct := hostile.Conduct{Spoof: s.Event.Fault.PacketsPerS}
	return s.attack(ctx, hostile.Config{Conduct: conduct, Secrets: hostile.FloodKeys(s.seed("keys"), 1, nil), Links: hostile.StrangerLinks})
}

// hostileMember kills a laptop, a root if this machine has one, and misbehaves under its key from a
// public host. The laptop starts again when the fault ends.
type hostileMember struct{ alone }

func (hostileMember) Run(ctx context.Context, on run.Stage) (run.Outcome, error) {
	s := stage{on}
	laptops := s.laptops()
	if len(laptops) == 0 {
		return run.Outcome{}, errors.New("no laptop is awake to turn hostile")
	}
	m, _ := laptops[0].Scrape(ctx) // with no roots known, any laptop will do: a later epoch makes it one
	roots := m.By("keyroute_mesh_root_info", "root")
	n := laptops[max(0, slices.IndexFunc(laptops, func(n *run.Node) bool { return roots[s.target(n.Index).Key.String()] > 0 }))]
	n.Kill()
	store, err := ledger.Open(n.Dir)
	if err != nil {
		return run.Outcome{}, err
	}
	f := s.Event.Fault
	member := hostile.Members[f.Behaviour]
	cfg := hostile.Config{
		Conduct: member.Conduct, Secrets: []identity.Secret{identity.FromSeed(s.Lab.DeviceSeed(n.Index))},
		Trust: roster.Trust(store), Links: max(router.DefaultDegree, int(member.Reach*float64(len(s.Lab.Plan.Laptops)))),
	}
	cfg.Patience = (entrenchShare * (f.Until - f.At)).Duration()
	s.Lab.Logf("%s has turned hostile", n.Name)
	outcome, err := s.attack(ctx, cfg)
	return outcome, errors.Join(err, n.Start())
}

func (s stage) seed(parts ...any) [32]byte {
	return s.Lab.Plan.Secret("attack", s.Event.Index, fmt.Sprint(parts...))
}

func (s stage) target(device int) hostile.Target {
	return hostile.Target{Key: identity.FromSeed(s.Lab.DeviceSeed(device)).Key(), Endpoint: s.Lab.PublicAddr(device)}
}

// laptops lists the awake laptops on this machine.
func (s stage) laptops() []*run.Node {
	return slices.DeleteFunc(s.Lab.InState(run.Awake), func(n *run.Node) bool { return n.Role != workload.Laptop })
}

// targets lists every laptop, and those of them with open ports.
func (s stage) targets() (all, open []hostile.Target) {
	p := s.Lab.Plan
	for _, d := range p.Laptops {
		if all = append(all, s.target(d)); p.Homes[p.Devices[d].Home].NAT == workload.Forwarded {
			open = append(open, all[len(all)-1])
		}
	}
	return all, open
}

// attack runs one attacker on each of the first hosts until ctx ends.
func (s stage) attack(ctx context.Context, configs ...hostile.Config) (run.Outcome, error) {
	all, open := s.targets()
	attackers := make([]*hostile.Attacker, len(configs))
	tasks, ctx := errgroup.WithContext(ctx)
	for i, cfg := range configs {
		own := func(t hostile.Target) bool { return len(cfg.Secrets) > 0 && t.Key == cfg.Secrets[0].Key() }
		cfg.Targets, cfg.Trees, cfg.Seed = slices.DeleteFunc(slices.Clone(all), own), wire.MaxTrees, s.seed("attacker", i)
		cfg.Links = min(cfg.Links, len(cfg.Targets))
		cfg.Entrances = slices.DeleteFunc(slices.Clone(open), own)
		tasks.Go(func() (err error) {
			attackers[i], err = drive(ctx, s.Hosts[i], cfg)
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return run.Outcome{}, err
	}
	figures := hostile.Figures(attackers...)
	s.Lab.Logf("%s is over: %v", s.Event.Fault.Do, figures)
	if figures["keys_linked"] == 0 {
		s.Lab.Logf("faults[%d]: %s was kept out, so the score shows nothing about it", s.Event.Index, s.Event.Fault.Do)
		figures["kept_out"] = 1
	}
	return s.outcome(figures), nil
}

func (s stage) outcome(figures map[string]float64) run.Outcome {
	o := run.Outcome{Figures: map[string]float64{}}
	for name, value := range figures {
		o.Figures[s.figure(name)] = value
	}
	if n := figures["spoofs_accepted"]; n > 0 {
		detail := fmt.Sprintf("nodes answered %.0f of %.0f packets with a forged source", n, figures["spoofed"])
		o.Violations = append(o.Violations, history.Violation{Kind: "spoof", Detail: detail})
	}
	return o
}

func (s stage) figure(name string) string {
	return fmt.Sprintf("%s_%d_%s", s.Event.Fault.Do, s.Event.Index, name)
}

// drive gives an attacker a socket, which exists only inside the host's namespace, and a clock.
func drive(ctx context.Context, h run.Host, cfg hostile.Config) (*hostile.Attacker, error) {
	var conn *udp.Conn
	err := h.Namespace.Do(func() (err error) {
		conn, err = udp.Listen(fmt.Sprintf(":%d", run.FirstPort))
		return err
	})
	if err != nil {
		return nil, err
	}
	began := time.Now()
	now := func() time.Duration { return time.Hour + time.Since(began) }
	cfg.Public, cfg.Sequence = netip.AddrPortFrom(h.Addr, run.FirstPort), uint64(began.UnixMilli())
	cfg.Transmit = func(to netip.AddrPort, packet []byte) { _ = conn.Write(to, packet) } // as good as lost
	var mu sync.Mutex
	a, read := hostile.New(now(), cfg), make(chan error)
	go func() {
		read <- conn.Read(func(from netip.AddrPort, packet []byte, _ time.Time) {
			mu.Lock()
			defer mu.Unlock()
			a.Receive(now(), from, packet)
		})
	}()
	for wait := time.Duration(0); wake.After(ctx, wait); {
		mu.Lock()
		a.Tick(now())
		wait = a.Deadline() - now()
		mu.Unlock()
	}
	return a, cmp.Or(conn.Close(), <-read)
}
