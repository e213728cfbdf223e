package router

import (
	"net/netip"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

// dualHome is a node with both families, behind a router that lets in only what answers a packet of the last 30 s.
type dualHome struct {
	benchNode
	six       netip.AddrPort
	forwarded bool // its IPv4 port
	sentTo    map[netip.AddrPort]time.Duration
}

// dualStack is a host with a forwarded port and one without, which are linked over IPv4.
type dualStack struct {
	*testing.T
	bench
	homes [2]*dualHome
	cut   bool
}

func newDualStack(t *testing.T) *dualStack {
	d := &dualStack{T: t, bench: bench{now: time.Hour}}
	for i, addrs := range [][2]string{{"198.18.1.1:7400", "[2001:db8:1::1]:7400"}, {"198.18.2.1:7400", "[2001:db8:2::1]:7400"}} {
		d.homes[i] = &dualHome{
			benchNode: benchNode{bench: &d.bench, addr: netip.MustParseAddrPort(addrs[0])},
			six:       netip.MustParseAddrPort(addrs[1]), forwarded: i == 0, sentTo: map[netip.AddrPort]time.Duration{},
		}
		d.start(i)
	}
	d.homes[1].AddContacts(true, d.homes[0].addr)
	d.run(time.Minute)
	d.linked("at first", d.homes[0].addr)
	return d
}

// start gives a home a new router, with what its old one would have saved.
func (d *dualStack) start(i int) {
	h := d.homes[i]
	r, err := New(d.now, Config{Secret: identity.FromSeed([32]byte{byte(i)}), Seed: [32]byte{byte(i), byte(d.now / time.Minute)}, Punch: true}, h)
	if err != nil {
		d.Fatal(err)
	}
	if h.Router != nil {
		open, others := h.Contacts()
		r.AddContacts(false, append(open, others...)...)
		r.SetSpares(h.Spares())
	}
	h.Router = r
	r.SetLocal([]netip.AddrPort{netip.MustParseAddrPort("192.168.1.10:7400"), h.six})
}

// run delivers IPv6 at once, and IPv4 a step later.
func (d *dualStack) run(span time.Duration) {
	var slow []sent
	for end := d.now + span; d.now < end; d.now += 50 * time.Millisecond {
		due := slow
		slow = nil
		for _, h := range d.homes {
			h.Tick(d.now)
		}
		for len(d.wire)+len(due) > 0 {
			if len(d.wire) == 0 {
				d.arrive(due[0])
				due = due[1:]
				continue
			}
			s, from := d.wire[0], d.homes[0]
			if d.wire = d.wire[1:]; s.from != from.addr {
				from = d.homes[1]
			}
			if from.sentTo[s.to] = d.now; s.to.Addr().Is4() {
				slow = append(slow, s)
			} else {
				d.arrive(sent{from.six, s.to, s.packet})
			}
		}
	}
}

func (d *dualStack) arrive(s sent) {
	if d.cut {
		return
	}
	for _, h := range d.homes {
		if s.to == h.addr && h.forwarded || (s.to == h.addr || s.to == h.six) && d.now-h.sentTo[s.from] < 30*time.Second {
			h.Receive(d.now, s.from, s.packet)
		}
	}
}

// linked checks where the second home reaches the first.
func (d *dualStack) linked(when string, want netip.AddrPort) {
	d.Helper()
	if links := d.homes[1].table.Links; len(links) != 1 || !links[0].Link.Usable() || links[0].Addr != want {
		d.Fatalf("%s there is no link to %v", when, want)
	}
}

func TestARenumberedHostIsFoundByIPv6(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		d := newDualStack(t)
		open := d.homes[0]
		open.addr = netip.MustParseAddrPort("203.0.113.9:7400")
		if restarted {
			d.start(0)
		}
		d.run(90 * time.Second)
		d.linked("after the change", open.six)
	}
}

// Public relays follow IPv4, and IPv6 answers first here.
func TestALinkReturnsToIPv4IfThatWorks(t *testing.T) {
	d := newDualStack(t)
	for range 3 {
		d.cut = true
		d.run(2 * time.Minute)
		d.cut = false
		d.run(time.Minute)
		d.linked("after an outage", d.homes[0].addr)
	}
}
