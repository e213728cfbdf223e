package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/rpc/simnet"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// sim is a shaped network whose devices run Nodes.
type sim struct {
	*simnet.Network
	t          *testing.T
	nodes      int
	neighbours []*simnode
}

// apart separates things that would happen at one instant, whose order the scheduler would choose.
// That makes a run repeatable.
const apart = 1009 * time.Nanosecond

func simulate(t *testing.T, run func(*sim)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := &sim{Network: simnet.New(1), t: t}
		defer s.Close()
		run(s)
	})
}

func (s *sim) home(changes ...func(*simnet.Home)) *simnet.Home { return simnet.NewHome(changes...) }

// simnode is a device with a Node on it.
type simnode struct {
	*Node
	*simnet.Device
	net *sim
}

// settle gives every device standing neighbours.
func (s *sim) settle() {
	s.neighbours = []*simnode{s.fresh(), s.fresh(), s.fresh(), s.fresh()}
	s.Locked(func() {
		for _, d := range s.neighbours {
			s.Neighbours = append(s.Neighbours, d.Device)
		}
	})
}

func (s *sim) node(h *simnet.Home, gate Gate) *simnode {
	time.Sleep(apart)
	var key identity.Key
	s.Locked(func() {
		key = identity.Key{byte(s.nodes), byte(s.nodes >> 8), 1}
		s.nodes++
	})
	d := &simnode{Device: s.Add(key, h), net: s}
	d.boot(gate)
	return d
}

// boot starts a new life of the device.
func (d *simnode) boot(gate Gate) {
	if d.Node != nil {
		_ = d.Close()
	}
	d.Node = New(Config{Network: d.Boot(), Gate: gate})
	node := d.Node
	d.net.t.Cleanup(func() { _ = node.Close() })
	serveTestMethods(node)
}

func (s *sim) route(a, b *simnode, kind mesh.PathKind, via ...*simnet.Home) {
	s.Route(a.Device, b.Device, kind, via...)
}
