package mesh

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

// listed makes each of its keys a host in a home of its own.
type listed []identity.Key

func (l listed) Hosts() []identity.Key { return l }
func (l listed) Revision() uint64      { return 1 }
func (l listed) Standing(key identity.Key) Standing {
	host := slices.Contains(l, key)
	return Standing{Admitted: host, Host: host, Home: [16]byte(key[:])}
}

// wayToNeighbour starts a host with a lasting address, and a node that has learnt that from it.
func wayToNeighbour(t *testing.T, isRight, hasRoster bool) (n, host *Node, way WayBack) {
	start := func(cfg Config) *Node {
		node, err := Listen(cfg)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { node.Close() })
		return node
	}
	named, other := identity.Generate(), identity.Generate()
	trust := listed{named.Key(), other.Key()}
	first := start(Config{Secret: named, Listen: "127.0.78.1:0"}) // no other test takes ports at that address
	first.Close()
	cfg := Config{Secret: named, Trust: trust, Listen: first.Stats().Local.String(), Lasting: "127.0.78.3:9"}
	if isRight {
		cfg.Lasting = cfg.Listen
	}
	host = start(cfg)
	if !hasRoster {
		trust = nil
	}
	n = start(Config{Secret: other, Trust: trust, Listen: "127.0.78.2:0", Peers: []string{cfg.Listen}})
	for began := time.Now(); len(n.LastingAddresses()) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the address was never learnt")
		}
	}
	n.stop() // from here on only the test tries the address
	n.running.Wait()
	return n, host, WayBack{named.Key(), cfg.Lasting}
}

func TestAHostLooksALostNeighboursNameUpUntilItAnswers(t *testing.T) {
	n, host, way := wayToNeighbour(t, true, true)
	for try := 0; n.WaysBack()[way] != LastingAnswers && try < 20; try++ {
		n.tryWayBack(t.Context(), way)
	}
	if len(n.dueWaysBack(false)) > 0 {
		t.Fatalf("a sound address is still due, as %v", n.WaysBack())
	}
	host.Close()
	n.doubtWayBack(way.Host)
	for range 2 {
		if !slices.Contains(n.dueWaysBack(false), way) {
			t.Fatal("the address of a lost host is not due")
		}
		n.tryWayBack(t.Context(), way)
	}
}

func TestALastingAddressWithAWrongPortIsSilent(t *testing.T) {
	n, _, way := wayToNeighbour(t, false, true)
	if n.tryWayBack(t.Context(), way); n.WaysBack()[way] != LastingSilent {
		t.Errorf("the ways back are %v", n.WaysBack())
	}
}

func TestANodeWithNoRosterLearnsALastingAddressAndPassesItOn(t *testing.T) {
	n, _, way := wayToNeighbour(t, true, false)
	if got := n.Ticket().Lasting; !slices.Equal(got, []string{way.Address}) {
		t.Errorf("its ticket has %q", got)
	}
}
