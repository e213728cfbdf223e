package mesh

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"os"
	"strconv"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/portmap"
	"keyroute.example/keyroute/mesh/wire"
)

// Config describes a node. Only Secret is required, so each switch is off unless the caller turns it on. The
// product's defaults, with what each gains and when to change it, are in internal/config/config.go.
type Config struct {
	Secret       identity.Secret
	Listen       string   // UDP "host:port"; empty means any port on every interface
	Peers        []string // "host:port" of nodes to join through, besides the cached ones
	Trust        Trust    // nil makes everyone equal
	Degree       int      // standing links that a host aims for; zero means the default
	Punch        bool     // open direct and relayed paths; without it, data follows the trees
	NoSpray      bool     // open none by trying many ports, which a firewall may take for a scan
	Metered      bool     // spare the line: pass on no bulk data for others, and keep no unused hole open
	PortMapping  bool     // ask the home's router for an open port
	LANDiscovery bool     // look for peers by multicast on the local network
	DialTCP      bool     // reach open ports by TCP while the network blocks UDP
	ServeTCP     bool     // let other nodes do that, on the port of Listen
	UplinkLimit  int64    // bits a second; zero follows the line
	StateDir     string   // where the peer cache is kept; empty keeps none
	// Lasting is a "host:port" that always leads to this host: a fixed address, or a name that follows its address.
	// Admitted nodes remember it, and find the mesh again by it when all other addresses have changed.
	Lasting string
	// Protocol numbers the format of this node's datagrams. The mesh only tells it to peers, whose Path shows it.
	// Zero means 1.
	Protocol uint8
	// Now is the wall clock, which only orders this node's own statements across restarts. Nil means time.Now.
	Now func() time.Time
	Log *slog.Logger
}

// The bounds of the settings.
const (
	MaxDegree   = 96      // as many links to hosts as a node has room for
	LeastUplink = 200_000 // bits a second: the least that the pacer keeps to
)

func (c Config) check() error {
	switch {
	case c.Secret.IsZero():
		return errors.New("a node needs a Secret: make one with identity.Generate")
	case c.Degree < 0 || c.Degree > MaxDegree:
		return fmt.Errorf("the Degree is %d, and must be from 1 to %d, or 0 for the default", c.Degree, MaxDegree)
	case c.UplinkLimit != 0 && c.UplinkLimit < LeastUplink:
		return fmt.Errorf("the uplink's limit is %d bits a second, and must be at least %d, or 0 for none",
			c.UplinkLimit, LeastUplink)
	}
	for _, peer := range c.Peers {
		if _, _, err := splitPeer(peer); err != nil {
			return err
		}
	}
	if c.Lasting != "" && !MayBeLasting(c.Lasting) {
		return fmt.Errorf(`the Lasting address %q is not a short host and a port, such as "me.example:7475"`, c.Lasting)
	}
	if c.StateDir != "" {
		if err := os.MkdirAll(c.StateDir, 0o700); err != nil {
			return fmt.Errorf("the StateDir: %w", err)
		}
	}
	return nil
}

// MayBeLasting reports whether an address has the form that Config.Lasting needs.
func MayBeLasting(address string) bool {
	_, _, err := splitPeer(address)
	encoded := wire.Append(nil, &wire.Locator{Traits: wire.TraitLasting, Lasting: address})
	return err == nil && wire.Parse(encoded, new(wire.Locator)) == nil
}

func splitPeer(peer string) (host string, port uint16, _ error) {
	host, service, err := net.SplitHostPort(peer)
	number, _ := strconv.ParseUint(service, 10, 32)
	if err != nil || host == "" || number == 0 || number > math.MaxUint16 {
		return "", 0, fmt.Errorf(`peer %q is not a host and a port from 1 to 65535, such as "friend.example:7475"`,
			peer)
	}
	return host, uint16(number), nil
}

// Stats is a snapshot of what a node is doing.
type Stats struct {
	Key     identity.Key   `json:"key"`
	Address netip.Addr     `json:"address"`
	Routed  bool           `json:"routed"`           // it has a neighbour and a place in a tree
	NAT     string         `json:"nat"`              // unknown, open, address-restricted, port-restricted or symmetric
	ByTCP   bool           `json:"by_tcp,omitempty"` // its network blocks UDP
	Public  netip.AddrPort `json:"public_endpoint"`  // as peers see it
	Local   netip.AddrPort `json:"local_endpoint"`
	// Mapping is nil if the router has not been asked, and zero if it opens no port.
	Mapping           *portmap.Mapping `json:"port_mapping,omitempty"`
	Links             int              `json:"links"`
	Sessions          int              `json:"sessions"`
	Trees             []TreeStats      `json:"trees"`
	CoordinateChanges uint64           `json:"coordinate_changes"`
	Forwarded         uint64           `json:"forwarded"` // packets routed for others
	// Expelled counts the neighbours unlinked because routes through them lost packets.
	Expelled       uint64            `json:"expelled"`
	RelayedBytes   uint64            `json:"relayed_bytes"`   // bytes relayed for others
	SprayedHoles   uint64            `json:"sprayed_holes"`   // made through this node's symmetric NAT
	SprayedPackets uint64            `json:"sprayed_packets"` // sent for holes, at either end
	StrangerBytes  uint64            `json:"stranger_bytes"`  // bytes sent to or for unadmitted nodes
	Dropped        map[string]uint64 `json:"dropped"`         // by reason; "forged_source" counts forged sources
	// Lasting is Config.Lasting, and LastingLeadsTo is what that last resolved to.
	Lasting        string           `json:"lasting_address,omitempty"`
	LastingLeadsTo []netip.AddrPort `json:"lasting_address_leads_to,omitempty"`
}

// TreeStats is a node's place in one tree.
type TreeStats struct {
	Tree  int          `json:"tree"`
	Root  identity.Key `json:"root"`
	Depth int          `json:"depth"`
}

// Pong is the answer to a ping.
type Pong struct {
	Key  identity.Key  `json:"key"`
	RTT  time.Duration `json:"rtt"`
	Via  PathKind      `json:"via"`
	Hops int           `json:"hops"`
}

// Hop is one step of a traced route.
type Hop struct {
	Key identity.Key  `json:"key"`
	RTT time.Duration `json:"rtt"` // from the tracing node
}

// Ticket is what another node needs in order to reach this one, or its mesh, for the first time.
type Ticket struct {
	Key       identity.Key     `json:"key"`
	Endpoints []netip.AddrPort `json:"endpoints"`         // this node's own
	Peers     []netip.AddrPort `json:"peers"`             // others that anyone can reach, or may be able to
	Lasting   []string         `json:"lasting,omitempty"` // a few hosts' Config.Lasting
}
