package meshsim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
)

// pull is what became of one call for bulk data.
type pull struct {
	from, to *Node
	began    time.Duration
	trips    float64 // until its first full packet came, in direct round trips; zero if none did
	via      link.Kind
}

// pulls has gateways ask random hosts for bulk data, each pair once in pairGap on average. It acts as the layer
// above does: it repeats a question, and proves itself where an answer has to wait for that.
func (w *World) pulls(pairGap, length time.Duration) (made []*pull) {
	const ask, prove, proved, data = 0, 1, 2, 3
	message := func(kind byte, number, size int) []byte {
		return binary.BigEndian.AppendUint32(append(make([]byte, 0, size), kind), uint32(number))[:size]
	}
	live := router.SendOptions{Class: pace.Live, Early: true, Punch: true}
	var answer func(number int, since time.Duration)
	answer = func(number int, since time.Duration) {
		p := made[number]
		p.to.Router.Connect(w.Now(), p.from.Key)
		if kind, _, _ := p.to.Router.Path(w.Now(), p.from.Key); kind > link.Routed || w.Now()-since > 350*time.Millisecond {
			p.to.Send(p.from, router.SendOptions{Class: pace.Live}, message(data, number, router.MaxPayload))
		} else {
			p.to.Rearm()
			w.After(2*time.Millisecond, func() { answer(number, since) })
		}
	}
	for _, n := range w.Nodes() {
		n.OnDatagram = func(d router.Datagram) {
			number := int(binary.BigEndian.Uint32(d.Payload[1:]))
			switch p, kind := made[number], d.Payload[0]; {
			case kind == ask && d.Early && !d.Opened:
				n.Send(p.from, router.SendOptions{}, message(prove, number, 40))
			case kind == prove:
				n.Send(p.to, router.SendOptions{}, message(proved, number, 10))
			case kind != data:
				answer(number, w.Now())
			case p.trips == 0:
				p.trips, p.via = float64(w.Now()-p.began)/float64(2*(p.from.Home.Delay+p.to.Home.Delay)), d.Via
			}
		}
	}
	for range int(time.Duration(len(w.Hosts)*len(w.Gateways)) * length / pairGap) {
		w.After(w.Between(0, length), func() {
			p := &pull{from: w.Gateways[w.Random.IntN(len(w.Gateways))], to: w.Hosts[w.Random.IntN(len(w.Hosts))], began: w.Now()}
			request := message(ask, len(made), 150)
			made = append(made, p)
			p.from.Send(p.to, live, request)
			for _, after := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond} {
				w.After(after, func() {
					if p.trips == 0 {
						p.from.Router.Suspect(w.Now(), p.to.Key)
						p.from.Send(p.to, live, request)
					}
				})
			}
		})
	}
	w.Run(length + 2*time.Second)
	return made
}

// summary is of the pulls between NATs that can be punched.
type summary struct{ mean, p50, p99, direct, answered float64 }

func summarise(pulls []*pull) (s summary) {
	var trips []float64
	all := 0.0
	for _, p := range pulls {
		if !nat.Punchable(p.from.Home.NAT, p.to.Home.NAT) {
			continue
		}
		if all++; p.trips > 0 {
			trips, s.mean = append(trips, p.trips), s.mean+p.trips
		}
		if p.via >= link.Direct {
			s.direct++
		}
	}
	slices.Sort(trips)
	n := float64(len(trips))
	return summary{s.mean / n, trips[len(trips)/2], trips[len(trips)*99/100], s.direct / all, n / all}
}

func (w *World) packets() (total int) {
	for _, n := range w.Nodes() {
		total += sum(n.Packets[:])
	}
	return total
}

// BenchmarkFirstCalls starts with no sessions. It reports virtual time, so run it with -benchtime 1x.
func BenchmarkFirstCalls(b *testing.B) {
	for _, c := range []struct {
		gateways        int
		pairGap, length time.Duration
		remap           bool
	}{{60, 30 * time.Second, 4 * time.Minute, false}, {60, 100 * time.Second, 6 * time.Minute, false}, {600, 1000 * time.Second, 3 * time.Minute, false}, {60, 100 * time.Second, 6 * time.Minute, true}} {
		b.Run(fmt.Sprintf("%d gateways, each pair every %v, remap %v", c.gateways, c.pairGap, c.remap), func(b *testing.B) {
			for b.Loop() {
				w := NewWorld(Options{Seed: 1, Nodes: 150, Gateways: c.gateways, NAT: true, Punch: true, Remap: c.remap})
				w.Run(Settle)
				idle := -w.packets()
				w.Run(c.length / 12)
				idle += w.packets()
				before := w.packets()
				made := w.pulls(c.pairGap, c.length)
				s := summarise(made)
				for name, value := range map[string]float64{
					"mean-trips": s.mean, "p50-trips": s.p50, "p99-trips": s.p99, "%direct": 100 * s.direct, "%answered": 100 * s.answered,
					"packets/call": float64(w.packets()-before-12*idle) / float64(len(made)),
				} {
					b.ReportMetric(value, name)
				}
			}
		})
	}
}

func TestFirstCallsComeCloseToOneRoundTrip(t *testing.T) {
	for name, c := range map[string]struct {
		pairGap, length time.Duration
		remap           bool
		mean, direct    float64
	}{
		"with no session":            {600 * time.Second, 60 * time.Second, false, 1.6, 0.99},
		"to hosts used a minute ago": {40 * time.Second, 300 * time.Second, false, 1.12, 0.99},
		"behind routers that remap":  {40 * time.Second, 300 * time.Second, true, 1.3, 0.95},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := NewWorld(Options{Seed: 1, Nodes: 60, Gateways: 30, NAT: true, Punch: true, Remap: c.remap})
			w.Run(Settle)
			if s := summarise(w.pulls(c.pairGap, c.length)); s.mean > c.mean || s.direct < c.direct || s.answered < 1 {
				t.Errorf("%+v", s)
			}
		})
	}
}

func TestADeviceThatAHostRefersToIsCalledWithoutALookup(t *testing.T) {
	t.Parallel()
	w := NewWorld(Options{Seed: 1, Nodes: 20, Gateways: 30, NAT: true, Punch: true})
	w.Run(Settle)
	host := w.Hosts[slices.IndexFunc(w.Hosts, func(n *Node) bool { return n.Home.NAT == nat.PortRestricted })]
	devices := slices.DeleteFunc(slices.Clone(w.Gateways), func(n *Node) bool { return n.Home.NAT < nat.PortRestricted })
	for _, n := range devices {
		n.Send(host, router.SendOptions{}, []byte("I have it"))
	}
	w.Run(time.Minute) // they are dormant at the host by now
	for pair := range slices.Chunk(devices[:len(devices)&^1], 2) {
		reader, lender := pair[0], pair[1]
		reader.Send(host, router.SendOptions{}, []byte("who has it?"))
		w.Run(200 * time.Millisecond)
		host.Router.Refer(w.Now(), reader.Key, lender.Key)
		w.Run(100 * time.Millisecond)
		arrived := false
		lender.OnDatagram = func(router.Datagram) { arrived = true }
		reader.Send(lender, router.SendOptions{Early: true}, []byte("send it"))
		const twoHops = 41 * time.Millisecond
		if w.Run(twoHops); !arrived {
			t.Errorf("from a NAT that is %v to one that is %v, it took longer", reader.Home.NAT, lender.Home.NAT)
		}
	}
}
