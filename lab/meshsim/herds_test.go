package meshsim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/pace"
)

var (
	herdHosts   = flag.Int("hosts", 150, "in BenchmarkHerds")
	herdDevices = flag.Int("devices", 1000, "in BenchmarkHerds")
)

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
