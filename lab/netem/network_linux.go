package netem

import (
	"errors"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// routersFor gives 13 threads to 1,000 devices and 2 to 25. Few devices need more each, as their bursts average out less.
// One core is left without a router. In the Go runtime a router may spin until a thread of lower priority has run,
// and if routers do so on every core, it never does.
func routersFor(devices int) int {
	return max(1, min(runtime.NumCPU()-1, int(math.Ceil(math.Sqrt(float64(devices))/2.5))))
}

// Network is a running neighbourhood. It starts unshaped. Methods that name a
// home on another machine do nothing, so every machine can apply every fault.
type Network struct {
	cfg     Config
	epoch   time.Time
	threads []*thread
	owner   []*thread // by home; nil on another machine
	ports   [][]port  // by home and device
	stop    atomic.Bool
	running sync.WaitGroup
}

type port struct {
	ns  *Namespace
	tun int
}

// Start makes this machine's devices and starts their routers. It needs root.
func Start(cfg Config) (*Network, error) {
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	n := &Network{cfg: cfg, epoch: time.Now(), owner: make([]*thread, len(cfg.Homes)), ports: make([][]port, len(cfg.Homes))}
	if err := n.build(); err != nil {
		n.Close()
		return nil, err
	}
	for _, t := range n.threads {
		n.running.Go(t.run)
	}
	return n, nil
}

func (n *Network) build() error {
	devices := 0
	for _, h := range n.cfg.Homes {
		if h.Machine == n.cfg.Machine {
			devices += len(h.Ports)
		}
	}
	routers := n.cfg.Routers
	if routers <= 0 {
		routers = routersFor(devices)
	}
	for range routers {
		t, err := newThread(n)
		if err != nil {
			return err
		}
		n.threads = append(n.threads, t)
	}
	var group errgroup.Group
	group.SetLimit(16)
	dealt := 0
	for i, h := range n.cfg.Homes {
		if h.Machine != n.cfg.Machine {
			continue
		}
		t := n.threads[dealt%routers]
		dealt++
		t.adopt(i)
		n.owner[i], n.ports[i] = t, make([]port, len(h.Ports))
		for d := range h.Ports {
			group.Go(func() error { return n.plug(ID{i, d}) })
		}
	}
	return group.Wait()
}

func (n *Network) plug(id ID) error {
	ns, err := NewNamespace()
	if err != nil {
		return err
	}
	home := n.cfg.Homes[id.Home]
	dhcp := settings{addr: netip.PrefixFrom(n.cfg.LocalAddr(id), 24), mtu: home.MTU}
	if home.NAT == None {
		dhcp.addr = netip.PrefixFrom(dhcp.addr.Addr(), 27)
	}
	if home.IPv6 {
		dhcp.addr6 = Addr6(id)
	}
	if home.PortMapping {
		dhcp.router = toAddr(lanRouter)
	}
	tun, err := ns.addTUN(dhcp)
	n.ports[id.Home][id.Device] = port{ns, tun}
	if err != nil {
		return err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(id.Home), Pad: int32(id.Device)}
	return unix.EpollCtl(n.owner[id.Home].epoll, unix.EPOLL_CTL_ADD, tun, &event)
}

// Close stops the routers and releases the devices.
func (n *Network) Close() {
	if n.stop.Swap(true) {
		return
	}
	n.running.Wait()
	for _, t := range n.threads {
		_ = unix.Close(t.epoll)
	}
	// Removing a TUN waits for the kernel's readers, and the waits can overlap.
	var group errgroup.Group
	group.SetLimit(64)
	for _, p := range slices.Concat(n.ports...) {
		if p.ns != nil {
			group.Go(func() error {
				p.ns.Close()
				return unix.Close(p.tun)
			})
		}
	}
	_ = group.Wait()
}

// Epoch is the instant from which this network's exported frames count time.
func (n *Network) Epoch() time.Time { return n.epoch }

// Routers is the number of router threads.
func (n *Network) Routers() int { return len(n.threads) }

func (n *Network) now() time.Duration { return time.Since(n.epoch) }

// Namespace returns a device's namespace, or nil if it is on another machine.
func (n *Network) Namespace(id ID) *Namespace {
	if n.owner[id.Home] == nil {
		return nil
	}
	return n.ports[id.Home][id.Device].ns
}

func (n *Network) eachRouter(f func(*thread)) {
	for _, t := range n.threads {
		t.mu.Lock()
		f(t)
		t.mu.Unlock()
	}
}

func (n *Network) withHome(index int, f func(*home)) {
	if t := n.owner[index]; t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		f(t.homes[index])
	}
}

// Shape turns rates, queues and loss on or off. NAT, delay and jitter always
// apply: a node that had learnt a round trip of zero would take the real one
// for a standing queue.
func (n *Network) Shape(on bool) { n.eachRouter(func(t *thread) { t.shaped = on }) }

// SetLid makes a device's packets vanish, both ways, while its lid is closed.
func (n *Network) SetLid(id ID, closed bool) {
	n.withHome(id.Home, func(h *home) { h.devices[id.Device].closed = closed })
}

// ResetNAT drops a home's mappings, leases and flows, and gives it a new public IPv4 address.
func (n *Network) ResetNAT(index int) { n.withHome(index, (*home).resetNAT) }

// SetCrossTraffic sends other traffic through a home's uplink; zero ends it.
func (n *Network) SetCrossTraffic(index int, mbit float64) {
	n.withHome(index, func(h *home) { h.setCrossTraffic(n.now(), mbit) })
}

// Partition applies a cut, on top of any others, until heal is called.
func (n *Network) Partition(cut Cut) (heal func()) {
	n.eachRouter(func(t *thread) { t.cuts = append(t.cuts, &cut) })
	return func() {
		n.eachRouter(func(t *thread) { t.cuts = slices.DeleteFunc(t.cuts, func(c *Cut) bool { return c == &cut }) })
	}
}

// Stats returns the totals so far.
func (n *Network) Stats() Stats {
	s := Stats{Devices: map[ID]Traffic{}, Drops: map[string]int64{}}
	n.eachRouter(func(t *thread) {
		t.addStats(&s)
		s.Reads += t.reads
		s.Writes += t.writes
		s.CPU += t.cpu()
	})
	return s
}

// Overflows counts the frames that devices lost because their router was too slow to take them. It visits
// every namespace, so it is slow.
func (n *Network) Overflows() (lost int64, err error) {
	for _, p := range slices.Concat(n.ports...) {
		err = errors.Join(err, p.ns.Do(func() error {
			link, err := netlink.LinkByName(tunName)
			if err == nil {
				lost += int64(link.Attrs().Statistics.TxDropped)
			}
			return err
		}))
	}
	return lost, err
}

// Import takes frames from another machine's Export. Adding shift to a time
// since that machine's Epoch gives the time since this one's. The frames'
// transit is part of their delay, and shows as lateness only if it is longer.
func (n *Network) Import(frames []byte, shift time.Duration) error {
	for len(frames) > 0 {
		var t *train
		if t, frames = importTrain(frames); t == nil {
			return errors.New("malformed frame")
		}
		t.due += shift
		if t.home = n.cfg.destination(t.packet); t.home < 0 || n.owner[t.home] == nil {
			return errors.New("frame for a home that is not on this machine")
		}
		n.owner[t.home].post(t)
	}
	return nil
}
