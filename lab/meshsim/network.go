// Package meshsim runs the mesh's real routing code, cryptography included, on a virtual clock and
// an imaginary network of homes. The same seed gives the same run. Lines have delay and NAT, but no
// rate limit and no queue: the lab is the place for those.
package meshsim

import (
	"bytes"
	"cmp"
	"container/heap"
	"math/rand/v2"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// Start is the time at which a network begins.
	Start = time.Hour
	// Uplink is each home's line in bytes a second, which budgets are shares of.
	Uplink = 20e6 / 8

	port       = 7400
	lanDelay   = 300 * time.Microsecond
	ipOverhead = 28
)

// Program is what runs on a device: a router, or an attacker.
type Program interface {
	Receive(now time.Duration, from netip.AddrPort, packet []byte)
	Tick(now time.Duration)
	Deadline() time.Duration
}

// Network is the homes, their devices and the clock.
type Network struct {
	Random *rand.Rand
	// Blocked, if set, says which packets vanish.
	Blocked func(from, to *Device) bool
	// Loss is the share of packets between homes that vanish at random.
	Loss float64
	// Tap, if set, sees each packet as it is sent.
	Tap func(from *Device, to netip.AddrPort, class pace.Class, packet []byte)

	now       time.Duration
	events    events
	order     uint64
	homes     []*Home
	byAddress map[netip.Addr]*Home
	addresses uint32
}

// Home is a line, its NAT and the devices behind it.
type Home struct {
	NAT       nat.Kind
	Remaps    bool          // a packet that comes unasked makes the NAT use another port towards its sender
	Delay     time.Duration // one way, to the middle of the network
	Timeout   time.Duration // of an idle mapping
	MTU       int           // zero means 1,500
	InwardMTU int           // zero means the same
	NarrowTo  map[*Home]int // the MTU of the way to a home, if that is less than either line's
	Devices   []*Device
	// Sent is the bytes that have left by the uplink.
	Sent [pace.Classes]int

	address netip.Addr
	natTable
}

// Device is a socket in a home.
type Device struct {
	Home    *Home
	Local   netip.AddrPort
	Program Program
	Packets [pace.Classes]int // sent

	network *Network
	frozen  bool
	armed   time.Duration
	sprays  map[netip.AddrPort]*spray
}

// NewNetwork makes an empty network.
func NewNetwork(seed uint64) *Network {
	return &Network{Random: rand.New(rand.NewPCG(seed, 0)), now: Start, byAddress: map[netip.Addr]*Home{}}
}

// Now is the virtual time.
func (n *Network) Now() time.Duration { return n.now }

// Between draws a duration.
func (n *Network) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(n.Random.Int64N(int64(most-least)+1))
}

// AddHome adds a home. Two homes are 10 to 20 ms apart, one way.
func (n *Network) AddHome(kind nat.Kind) *Home {
	h := &Home{NAT: kind, Delay: n.Between(5*time.Millisecond, 10*time.Millisecond), Timeout: n.Between(30*time.Second, 180*time.Second)}
	n.homes = append(n.homes, h)
	n.Renumber(h)
	return h
}

// Renumber gives a home a new public address and empties its NAT.
func (n *Network) Renumber(h *Home) {
	delete(n.byAddress, h.address)
	n.addresses++
	h.address = netip.AddrFrom4([4]byte{198, 18 + byte(n.addresses>>16), byte(n.addresses >> 8), byte(n.addresses)})
	h.natTable = newNATTable()
	n.byAddress[h.address] = h
}

// AddDevice adds a device, which does nothing until it is given a program to Run.
func (n *Network) AddDevice(h *Home) *Device {
	i := len(h.Devices)
	local := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, byte(1 + i>>8), byte(i)}), uint16(port+i))
	d := &Device{Home: h, Local: local, network: n, sprays: map[netip.AddrPort]*spray{}}
	h.Devices = append(h.Devices, d)
	return d
}

// Public is the device's endpoint if its home forwards ports.
func (d *Device) Public() netip.AddrPort { return netip.AddrPortFrom(d.Home.address, d.Local.Port()) }

// Run starts a program on the device, in place of any other.
func (d *Device) Run(p Program) {
	d.Program = p
	d.Wake()
}

// Freeze stops the device without notice. Packets for it vanish.
func (d *Device) Freeze() { d.frozen = true }

// Frozen reports whether it is stopped.
func (d *Device) Frozen() bool { return d.frozen }

// Wake lets a frozen device go on.
func (d *Device) Wake() {
	d.frozen, d.armed = false, 0
	d.Rearm()
}

// Rearm must follow any call to the program from outside the network.
func (d *Device) Rearm() {
	if at := max(d.Program.Deadline(), d.network.now); d.armed == 0 || at < d.armed {
		d.armed = at
		d.network.push(event{at: at, device: d})
	}
}

// Transmit sends a packet from the device.
func (d *Device) Transmit(to netip.AddrPort, class pace.Class, packet []byte) {
	d.transmitFrom(d.socketFor(to), to, class, packet)
}

func (d *Device) transmitFrom(s socket, to netip.AddrPort, class pace.Class, packet []byte) {
	n := d.network
	d.Packets[class]++
	if n.Tap != nil {
		n.Tap(d, to, class, packet)
	}
	e := event{at: n.now + lanDelay, sender: d, from: d.Local, to: to, home: d.Home}
	if !nat.Private(to) {
		d.Home.Sent[class] += len(packet) + ipOverhead
		e.from, e.home = d.Home.outbound(n, s, to), n.byAddress[to.Addr()]
		if e.home == nil || e.home == d.Home || len(packet)+ipOverhead > min(cmp.Or(d.Home.NarrowTo[e.home], d.Home.MTU, 1500), cmp.Or(e.home.InwardMTU, e.home.MTU, 1500)) || n.Loss > 0 && n.Random.Float64() < n.Loss {
			return
		}
		e.at = n.now + d.Home.Delay + e.home.Delay
	}
	e.packet = bytes.Clone(packet)
	n.push(e)
}

// After calls f once d has passed.
func (n *Network) After(d time.Duration, f func()) { n.push(event{at: n.now + d, call: f}) }

// Run lets time pass.
func (n *Network) Run(d time.Duration) {
	end := n.now + d
	for len(n.events) > 0 && n.events[0].at <= end {
		e := heap.Pop(&n.events).(*event)
		n.now = e.at
		switch {
		case e.call != nil:
			e.call()
		case e.device == nil:
			n.arrive(e)
		case e.device.armed == e.at && !e.device.frozen:
			e.device.armed = 0
			e.device.Program.Tick(n.now)
			e.device.Rearm()
		}
	}
	n.now = end
}

func (n *Network) arrive(e *event) {
	s := e.home.inbound(n.now, e.from, e.to)
	d := s.device
	if d == nil || d.frozen || d.Program == nil || n.Blocked != nil && n.Blocked(e.sender, d) || !s.hears(e.from) {
		return
	}
	d.Program.Receive(n.now, e.from, e.packet)
	d.Rearm()
}

// event is a call, a device's tick or a packet's arrival at a home.
type event struct {
	at    time.Duration
	order uint64

	call   func()
	device *Device

	sender   *Device
	home     *Home
	from, to netip.AddrPort
	packet   []byte
}

func (n *Network) push(e event) {
	n.order++
	e.order = n.order
	heap.Push(&n.events, &e)
}

type events []*event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(x any)   { *q = append(*q, x.(*event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *events) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return e
}
