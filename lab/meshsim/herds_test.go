package meshsim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
)

var (
	herdHosts   = flag.Int("hosts", 100, "in BenchmarkHerds")
	herdDevices = flag.Int("devices", 200, "in BenchmarkHerds")
	herdHints   = flag.Bool("hints", true, "in BenchmarkHerds, tell nodes who sleeps")
)

// keepHinting tells every node, each few seconds, which hosts it has lost or regained, as presence would.
func (w *World) keepHinting() {
	told := map[*Node][]bool{}
	var hint func()
	hint = func() {
		for _, n := range w.Nodes() {
			if told[n] == nil {
				told[n] = make([]bool, len(w.Hosts))
			}
			for i, host := range w.Hosts {
				lost := host.Frozen() || w.Blocked != nil && w.Blocked(host.Device, n.Device)
				if lost != told[n][i] && !n.Frozen() {
					told[n][i] = lost
					n.Router.Hint(w.Now(), host.Key, lost)
				}
			}
		}
		w.After(5*time.Second, hint)
	}
	w.After(startSpread+time.Second, hint)
}

// work lets time pass, and says what the mesh alone did meanwhile.
func (w *World) work(d time.Duration) string {
	packets, checks, bytes := map[*Node]int{}, map[*Node]int{}, 0
	for _, n := range w.Nodes() {
		packets[n], checks[n] = sum(n.Packets[:]), n.Checked
	}
	for _, h := range w.homes {
		bytes -= h.Sent[pace.Control]
	}
	w.Run(d)
	for _, h := range w.homes {
		bytes += h.Sent[pace.Control]
	}
	rates := func(nodes []*Node) string {
		var sent, checked []int
		for _, n := range nodes {
			sent, checked = append(sent, sum(n.Packets[:])-packets[n]), append(checked, n.Checked-checks[n])
		}
		rate := func(counts []int) string {
			mean := float64(sum(counts)) / float64(len(counts))
			return fmt.Sprintf("%.1f (most %.0f)", mean/d.Seconds(), float64(slices.Max(counts))/d.Seconds())
		}
		return rate(sent) + " packets and " + rate(checked) + " checks"
	}
	return fmt.Sprintf("a host %s, a device %s; %.1f MB in all", rates(w.Hosts), rates(w.Gateways), float64(bytes)/1e6/d.Seconds())
}

// BenchmarkHerds logs each second's packets and checks of signatures through an evening. Run it with -benchtime 1x.
func BenchmarkHerds(b *testing.B) {
	for b.Loop() {
		w := NewWorld(Options{Seed: 1, Nodes: *herdHosts, Gateways: *herdDevices, NAT: true, Punch: true})
		if *herdHints {
			w.keepHinting()
		}
		b.Log("all start:  ", w.work(time.Minute))
		w.Run(time.Minute)
		b.Log("at rest:    ", w.work(30*time.Second))
		w.lidsClose(time.Minute).Begin()
		b.Log("lids close: ", w.work(80*time.Second))
		for _, n := range w.Hosts {
			if n.Frozen() {
				w.After(w.Between(0, 20*time.Second), n.Wake)
			}
		}
		b.Log("lids open:  ", w.work(40*time.Second))
		w.Blocked = func(from, to *Device) bool { return from.Home.Timeout%2 != to.Home.Timeout%2 }
		b.Log("cut in two: ", w.work(time.Minute))
		w.Blocked = nil
		b.Log("healed:     ", w.work(40*time.Second))
	}
}

func TestHostsThatAreLostAreNotSearchedForAsNeighbours(t *testing.T) {
	t.Parallel()
	w := NewWorld(Options{Seed: 1, Nodes: 60, NAT: true, Punch: true})
	w.keepHinting()
	w.Run(30 * time.Second)
	w.Blocked = func(from, to *Device) bool { return from.Home.Timeout%2 != to.Home.Timeout%2 }
	before := totals(w.Hosts).Forwarded
	w.Run(30 * time.Second)
	if forwarded := totals(w.Hosts).Forwarded - before; forwarded > 150 {
		t.Errorf("with no calls at all, %d packets were forwarded", forwarded)
	}
}

func TestTheFirstCallsOfAMorningFindTheHostsNewPorts(t *testing.T) {
	t.Parallel()
	w := NewWorld(Options{Seed: 1, Nodes: 24, Gateways: 16, NAT: true, Punch: true})
	w.keepHinting()
	w.Run(30 * time.Second)
	sleepers := slices.DeleteFunc(slices.Clone(w.Hosts[8:]), func(n *Node) bool { return n.Home.NAT != nat.PortRestricted })
	for _, n := range sleepers {
		n.Freeze()
	}
	w.Run(7 * time.Minute)
	for _, n := range sleepers {
		n.Wake()
	}
	w.Run(90 * time.Second)
	calls := slices.DeleteFunc(w.pulls(30*time.Second, 20*time.Second), func(p *pull) bool { return !slices.Contains(sleepers, p.to) })
	if s := summarise(calls); s.mean > 1.5 || s.answered < 1 {
		t.Errorf("%+v", s)
	}
}

func TestDevicesComeToRestThoughHostsLackSlotsForThem(t *testing.T) {
	t.Parallel()
	w := NewWorld(Options{Seed: 1, Nodes: 30, Gateways: 750, NAT: true, Punch: true})
	w.Run(40 * time.Second)
	before := w.packets()
	w.Run(30 * time.Second)
	if each := float64(w.packets()-before) / 30 / float64(len(w.Gateways)); each > 3 {
		t.Errorf("at rest there are %.1f packets a second for each device", each)
	}
	for _, n := range w.Gateways {
		if links := len(n.Router.Neighbours()); links < 2 {
			t.Errorf("a device has %d links", links)
		}
	}
}
