package mesh

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	cacheFile   = "peers.json"
	cacheFormat = 1
	// touchInterval is how often interfaces, peers' names and the cache are brought up to date.
	touchInterval = 10 * time.Second
	ticketPeers   = 10
)

type peerCache struct {
	Format    int                               `json:"format"`
	Endpoints []netip.AddrPort                  `json:"endpoints"`
	Open      []netip.AddrPort                  `json:"open,omitempty"` // those of them that anyone can reach
	Spares    map[netip.AddrPort]netip.AddrPort `json:"ipv6,omitempty"` // the same nodes' other endpoints
	NAT       nat.Result                        `json:"nat"`
	Mapped    uint16                            `json:"mapped_port,omitempty"` // that the home's router forwarded
	Uplink    int                               `json:"uplink_mbit,omitempty"` // as last measured
	Lasting   map[identity.Key]string           `json:"lasting,omitempty"`     // hosts' fixed addresses and names
}

// Ticket says how to reach this node and its mesh.
func (n *Node) Ticket() Ticket {
	t := Ticket{Key: n.key, Lasting: n.lastingForTicket()}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.router.Status().Locator
	public := []netip.AddrPort{l.Public}
	if n.mapping != nil { // no neighbour may have confirmed it yet
		public = append(public, n.mapping.Outside)
	}
	for _, e := range slices.Concat(public, l.Local, []netip.AddrPort{n.conn.LocalAddr()}) {
		if nat.Dialable(e) && !slices.Contains(t.Endpoints, e) {
			t.Endpoints = append(t.Endpoints, e)
		}
	}
	ways := n.router.WaysIn()
	t.Peers = ways[:min(len(ways), ticketPeers)]
	return t
}

// Dial tries the endpoints for a few minutes, and links to whoever answers. Two nodes behind NAT that
// dial each other's tickets in that time meet.
func (n *Node) Dial(endpoints ...netip.AddrPort) {
	n.do(func(now time.Duration) { n.router.Dial(now, endpoints...) })
}

// surroundings changes when the device joins another network, wakes, or loses or regains its line.
type surroundings struct {
	local     string
	public    netip.Addr
	routed    bool
	suspended time.Duration
}

// keepInTouch does the slow work that needs the operating system.
func (n *Node) keepInTouch(ctx context.Context) {
	var saved peerCache
	var was surroundings
	warn := rate.Sometimes{Interval: time.Hour}
	for {
		peers, local := n.resolve(ctx, n.cfg.Peers), localEndpoints(n.conn.LocalAddr())
		n.do(func(now time.Duration) {
			n.router.SetLocal(local)
			n.router.AddContacts(true, peers...)
			s := n.router.Status()
			is := surroundings{fmt.Sprint(local), s.Locator.Public.Addr(), s.Routed, n.clock.suspended}
			if was.local != "" && is.local != was.local {
				n.router.Unsettle(now)
			}
			if was.local != "" && is != was {
				select {
				case n.moved <- struct{}{}:
				default:
				}
			}
			was = is
		})
		if !pause(ctx, touchInterval) {
			return
		}
		if cache := n.cache(); !reflect.DeepEqual(cache, saved) {
			if err := n.saveCache(cache); err == nil {
				saved = cache
			} else {
				warn.Do(func() { n.cfg.Log.Warn("cannot save the peer cache", "error", err) })
			}
		}
	}
}

func (n *Node) resolve(ctx context.Context, peers []string) []netip.AddrPort {
	endpoints, err := Resolve(ctx, peers)
	if err != nil && ctx.Err() == nil {
		n.unresolved.Do(func() { n.cfg.Log.Warn("cannot resolve a peer", "error", err) })
	}
	return endpoints
}

// Resolve looks up each "host:port". It returns the endpoints that it found, even if it failed for some.
func Resolve(ctx context.Context, peers []string) (endpoints []netip.AddrPort, failures error) {
	for _, peer := range peers {
		var addrs []netip.Addr
		host, port, err := splitPeer(peer)
		if err == nil {
			addrs, err = net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		}
		failures = errors.Join(failures, err)
		for _, addr := range addrs {
			endpoints = append(endpoints, netip.AddrPortFrom(addr.Unmap(), port))
		}
	}
	return endpoints, failures
}

// localEndpoints lists where a socket can be reached on this machine's interfaces. A locator holds only the
// first few, so those are an IPv4 address and the IPv6 address in use.
func localEndpoints(bound netip.AddrPort) (endpoints []netip.AddrPort) {
	if !bound.Addr().IsUnspecified() {
		return []netip.AddrPort{bound}
	}
	addrs, _ := net.InterfaceAddrs() // without them, the node is reached by its public endpoint alone
	for _, a := range addrs {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			endpoints = append(endpoints, netip.AddrPortFrom(prefix.Addr(), bound.Port()))
		}
	}
	slices.SortStableFunc(endpoints, func(a, b netip.AddrPort) int { return a.Addr().BitLen() - b.Addr().BitLen() })
	if slices.ContainsFunc(endpoints, func(e netip.AddrPort) bool { return e.Addr().Is6() && !nat.Private(e) }) {
		if i := slices.Index(endpoints, netip.AddrPortFrom(source6(), bound.Port())); i >= 0 {
			source := endpoints[i]
			place := min(i, slices.IndexFunc(endpoints, func(e netip.AddrPort) bool { return e.Addr().Is6() }), 1)
			endpoints = slices.Insert(slices.Delete(endpoints, i, i+1), place, source)
		}
	}
	return endpoints
}

// source6 is the IPv6 address that packets leave from. Laptops have several, and the home's firewall lets answers
// in only to this one. Connecting a UDP socket sends nothing.
func source6() netip.Addr {
	conn, err := net.Dial("udp6", "[2001:db8:ffff::]:9")
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
}

func (n *Node) cache() peerCache {
	lasting := n.LastingAddresses()
	n.mu.Lock()
	defer n.mu.Unlock()
	open, others := n.router.Contacts()
	l := n.router.Status().Locator
	cache := peerCache{
		Format: cacheFormat, Endpoints: slices.Concat(open, others), Open: open,
		NAT: nat.Result{Public: l.Public, Kind: l.NAT, Remaps: l.Traits&wire.TraitRemaps != 0},
	}
	cache.Spares, cache.Uplink = n.router.Spares(), int(math.Round(n.pacer.Rate()*8e-6))
	cache.Lasting = lasting
	if n.mapping != nil {
		cache.Mapped = n.mapping.Outside.Port()
	}
	slices.SortFunc(cache.Endpoints, netip.AddrPort.Compare)
	slices.SortFunc(cache.Open, netip.AddrPort.Compare)
	return cache
}

func (n *Node) loadCache() (cache peerCache) {
	if n.cfg.StateDir == "" {
		return cache
	}
	data, err := os.ReadFile(filepath.Join(n.cfg.StateDir, cacheFile))
	if err == nil {
		err = json.Unmarshal(data, &cache)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.cfg.Log.Warn("ignoring the peer cache", "error", err)
	}
	if err != nil || cache.Format != cacheFormat {
		return peerCache{}
	}
	useless := func(e netip.AddrPort) bool { return !nat.Dialable(e) }
	cache.Endpoints, cache.Open = slices.DeleteFunc(cache.Endpoints, useless), slices.DeleteFunc(cache.Open, useless)
	return cache
}

func (n *Node) saveCache(cache peerCache) error {
	if n.cfg.StateDir == "" || len(cache.Endpoints) == 0 {
		return nil
	}
	data, err := json.Marshal(cache)
	if err != nil {
		return err
	}
	// It may be the only record of where the mesh is, so the new file is on disk before it replaces the old.
	path := filepath.Join(n.cfg.StateDir, cacheFile)
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
