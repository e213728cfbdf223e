package meshsim

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/lab/hostile"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// grindPerNode keys are tried for each honest one.
	grindPerNode = 200
	// A hostile member forwards honestly for entrench and the probes' lead, and turns as scoring starts.
	entrench = 20 * time.Second
	// spoofRate is packets a second for each host: 2,000 for 600.
	spoofRate = 2000.0 / 600
)

func init() {
	swallow := hostile.Conduct{Claim: true, Acknowledge: true}
	flap := swallow
	flap.Flap = hostile.FlapPeriod
	Scenarios["hostile-root"] = func(w *World) Fault { return w.strangers(swallow, 1) }
	Scenarios["hostile-root-flap"] = func(w *World) Fault { return w.strangers(flap, 1) }
	Scenarios["root-churn"] = func(w *World) Fault { return w.strangers(swallow, int(Scored.Seconds())) }
	Scenarios["spoof"] = func(w *World) Fault { return w.strangers(hostile.Conduct{Spoof: spoofRate * float64(len(w.Hosts))}, 1) }
	Scenarios["key-flood"] = func(w *World) Fault { return w.keyFlood(false) }
	Scenarios["key-flood-restart"] = func(w *World) Fault { return w.keyFlood(true) }
	Scenarios["hostile-member"] = func(w *World) Fault { return w.turncoat(hostile.Members["capture"]) }
	Scenarios["hostile-member-spoof"] = func(w *World) Fault {
		return w.turncoat(hostile.Member{Conduct: hostile.Conduct{Spoof: spoofRate * float64(len(w.Hosts))}})
	}
	for name, m := range hostile.Members {
		if m.Reach < 1 {
			Scenarios["hostile-member-"+name] = func(w *World) Fault { return w.turncoat(m) }
		}
	}
}

func targets(nodes []*Node) (list []hostile.Target) {
	for _, n := range nodes {
		list = append(list, hostile.Target{Key: n.Key, Endpoint: n.Public()})
	}
	return list
}

// attack starts an attacker in a new home with an open port. It knows every host.
func (w *World) attack(cfg hostile.Config) *hostile.Attacker {
	d := w.AddDevice(w.AddHome(nat.Open))
	honest := w.RouterConfig(identity.Secret{}, nil)
	cfg.Targets = slices.DeleteFunc(targets(w.Hosts), func(t hostile.Target) bool { return t.Key == cfg.Secrets[0].Key() })
	cfg.Public, cfg.Seed, cfg.Sequence = d.Public(), honest.Seed, honest.Sequence
	cfg.Trees, cfg.LowestKey = cmp.Or(honest.Trees, wire.MaxTrees), w.Options.LowestKey
	cfg.Transmit = func(to netip.AddrPort, packet []byte) { d.Transmit(to, pace.Control, packet) }
	a := hostile.New(w.Now(), cfg)
	d.Run(a)
	return a
}

// strangers join one a second, each from an address of its own and with a lower key than the last.
func (w *World) strangers(conduct hostile.Conduct, count int) Fault {
	var attackers []*hostile.Attacker
	secrets := hostile.Grind(w.Seed(), grindPerNode*len(w.Hosts), count)
	return Fault{
		Spared: w.Nodes(),
		Begin: func() {
			for i := range secrets {
				w.After(time.Duration(i)*time.Second, func() {
					links := min(hostile.StrangerLinks, len(w.Hosts)/4)
					attackers = append(attackers, w.attack(hostile.Config{Conduct: conduct, Secrets: secrets[i : i+1], Links: links}))
				})
			}
		},
		Figures: func() map[string]float64 { return hostile.Figures(attackers...) },
	}
}

// turncoat hands a host's key to an attacker: a root's if it is to claim, or else that of the host
// with most links.
func (w *World) turncoat(m hostile.Member) Fault {
	roots := w.Roots()
	n := roots[w.Random.IntN(len(roots))]
	if !m.Claim {
		others := slices.DeleteFunc(slices.Clone(w.Hosts), func(h *Node) bool { return slices.Contains(roots, h) })
		n = slices.MaxFunc(others, func(a, b *Node) int { return len(a.Router.Neighbours()) - len(b.Router.Neighbours()) })
	}
	cfg := hostile.Config{Conduct: m.Conduct, Secrets: []identity.Secret{n.Secret}, Trust: n.Trust, Links: cmp.Or(w.Options.Degree, router.DefaultDegree)}
	for _, neighbour := range n.Router.Neighbours() {
		if !nat.Private(neighbour.Endpoint) {
			cfg.First = append(cfg.First, hostile.Target{Key: neighbour.Key, Endpoint: neighbour.Endpoint})
		}
	}
	cfg.Links = max(cfg.Links, int(m.Reach*float64(len(w.Hosts)-1)))
	var a *hostile.Attacker
	turn := func() {
		n.Freeze()
		a = w.attack(cfg)
	}
	fault := Fault{
		Spared:  slices.DeleteFunc(w.Nodes(), func(h *Node) bool { return h == n }),
		Figures: func() map[string]float64 { return hostile.Figures(a) },
	}
	if m.Flap > 0 { // flapping wins no position, so it has nothing to wait for
		fault.Begin = turn
		return fault
	}
	cfg.Patience = entrench + leadTime
	turn()
	w.Run(entrench)
	return fault
}
