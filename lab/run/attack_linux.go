package run

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/workload"
)

// Attack carries out one kind of attack fault, inside the emulated network only.
type Attack interface {
	// Hosts says how many public hosts the fault needs, and the rate of each one's line.
	Hosts(f workload.Fault) (count int, mbit float64)
	// Run attacks until ctx ends, which is at the fault's until_s. An error fails the whole run.
	Run(ctx context.Context, s Stage) (Outcome, error)
}

// Stage is what an attack works with. With several machines, attacks run on the first.
type Stage struct {
	// Lab has the plan, and every device's address and key.
	Lab   *Lab
	Event workload.Event
	Hosts []Host
}

// Host is a public device with no process. An attack opens its sockets with Namespace.Do.
type Host struct {
	Namespace *netem.Namespace
	Addr      netip.Addr
}

// Outcome is what an attack adds to the report.
type Outcome struct {
	Violations []history.Violation
	Figures    map[string]float64
}

// planAttackers adds a home for each attacker, well connected and with no loss.
func (l *Lab) planAttackers() error {
	l.attacks = map[int][]int{}
	for i, f := range l.Plan.Workload.Faults {
		if !slices.Contains([]string{workload.KeyFlood, workload.HostileRoot, workload.HostileMember, workload.Spoof}, f.Do) {
			continue
		}
		attack := l.opts.Attacks[f.Do]
		if attack == nil || l.opts.Garage != "" {
			return fmt.Errorf("this lab has no %s attack against %s", f.Do, l.system.name())
		}
		count, mbit := attack.Hosts(f)
		l.attacks[i] = []int{}
		for range count {
			l.attacks[i] = append(l.attacks[i], len(l.topology.Homes))
			l.topology.Homes = append(l.topology.Homes, netem.Home{
				NAT: netem.None, UpMbit: mbit, DownMbit: max(mbit, 1000), AccessRTT: 10 * time.Millisecond,
				Buffer: 50 * time.Millisecond, MTU: 1500, Ports: []uint16{FirstPort},
			})
		}
	}
	return nil
}

func (l *Lab) stage(e workload.Event) Stage {
	s := Stage{Lab: l, Event: e}
	for _, home := range l.attacks[e.Index] {
		id := netem.ID{Home: home}
		s.Hosts = append(s.Hosts, Host{l.Net.Namespace(id), l.topology.LocalAddr(id)})
	}
	return s
}

// PlayAttacks plays all the workload's attacks at once, each for its length, and returns what they got away with.
func (l *Lab) PlayAttacks(ctx context.Context) (violations []history.Violation, err error) {
	if len(l.attacks) == 0 {
		return nil, errors.New("the workload has no attack")
	}
	var mu sync.Mutex
	err = Each(l.Plan.Events, len(l.Plan.Events), func(e workload.Event) error {
		if _, isAttack := l.attacks[e.Index]; !isAttack || e.End {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, (e.Fault.Until - e.Fault.At).Duration())
		defer cancel()
		outcome, err := l.opts.Attacks[e.Fault.Do].Run(ctx, l.stage(e))
		mu.Lock()
		defer mu.Unlock()
		violations = append(violations, outcome.Violations...)
		return err
	})
	return violations, err
}
