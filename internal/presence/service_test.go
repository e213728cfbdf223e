package presence_test

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

type node struct {
	*presence.Service
	key   identity.Key
	links atomic.Pointer[[]mesh.Link]
	lost  func(identity.Key)

	notified atomic.Int32
}

type counting struct {
	rpc.Endpoint
	notified *atomic.Int32
}

func (c counting) Notify(to identity.Key, m rpc.Method, body []byte) {
	c.notified.Add(1)
	c.Endpoint.Notify(to, m, body)
}

func (n *node) Links() []mesh.Link                 { return *n.links.Load() }
func (n *node) OnLinkLost(lost func(identity.Key)) { n.lost = lost }

// ring runs a test on 30 hosts, each linked to the two before and after it.
func ring(t *testing.T, test func(*rpctest.Network, []*node)) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.New()
		defer network.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		nodes := make([]*node, 30)
		var devices []roster.Device
		for i := range nodes {
			nodes[i] = &node{key: identity.FromSeed([32]byte{byte(i)}).Key()}
			devices = append(devices, roster.Device{Key: nodes[i].key, Home: rostertest.Home(i + 1), Weight: 1})
		}
		source := rostertest.New(devices...)
		for i, n := range nodes {
			var links []mesh.Link
			n.links.Store(&links)
			for _, step := range []int{1, 2, len(nodes) - 1, len(nodes) - 2} {
				links = append(links, mesh.Link{Key: nodes[(i+step)%len(nodes)].key})
			}
			endpoint := network.Add(n.key, roster.Gate(source))
			n.Service = presence.New(presence.Config{Endpoint: counting{endpoint, &n.notified}, Neighbours: n, Roster: source})
			go func() { _ = n.Run(ctx) }()
		}
		test(network, nodes)
	})
}

func expect(t *testing.T, nodes []*node, host *node, asleep bool) {
	t.Helper()
	for i, n := range nodes {
		if n != host && n.Asleep(host.key) != asleep {
			t.Fatalf("node %d: asleep is not %v", i, asleep)
		}
	}
}

func TestSleepAndWakingReachEveryone(t *testing.T) {
	ring(t, func(network *rpctest.Network, nodes []*node) {
		network.Isolate(nodes[0].key)
		nodes[1].lost(nodes[0].key)
		time.Sleep(time.Second)
		expect(t, nodes, nodes[0], true)
		network.Rejoin(nodes[0].key)
		time.Sleep(20 * time.Second)
		expect(t, nodes, nodes[0], false)
	})
}

// Each notice is handled by a goroutine of its own. A watcher that was told of a sleep last would go on believing it.
func TestAWatcherIsToldOfChangesInTheirOrder(t *testing.T) {
	ring(t, func(_ *rpctest.Network, nodes []*node) {
		n := nodes[0]
		var toldAsleep, returned atomic.Bool
		n.Watch(func(_ identity.Key, asleep bool) {
			if asleep {
				go func() { n.Return(); returned.Store(true) }()
				for i := 0; i < 10_000 && !returned.Load(); i++ { // the later change gets its chance to overtake
					runtime.Gosched()
				}
			}
			toldAsleep.Store(asleep)
		})
		n.Leave()
		synctest.Wait()
		if n.Asleep(n.key) || toldAsleep.Load() {
			t.Errorf("asleep: %v, but the watcher was last told %v", n.Asleep(n.key), toldAsleep.Load())
		}
	})
}

func TestALostLinkAloneAccusesNobody(t *testing.T) {
	ring(t, func(network *rpctest.Network, nodes []*node) {
		nodes[0].lost(nodes[1].key)
		time.Sleep(time.Second)
		expect(t, nodes, nodes[1], false)
		network.Isolate(nodes[0].key)
		nodes[0].lost(nodes[1].key)
		time.Sleep(time.Second)
		expect(t, nodes, nodes[1], false)
	})
}

// The mesh reports no lost link in a node's first seconds, or while all its neighbours are quiet.
func TestASleepThatTheMeshDidNotReportIsFound(t *testing.T) {
	ring(t, func(network *rpctest.Network, nodes []*node) {
		time.Sleep(2 * time.Second)
		sleeper, awake := nodes[0], nodes[15]
		network.Isolate(sleeper.key)
		for _, n := range nodes {
			left := slices.DeleteFunc(slices.Clone(n.Links()), func(l mesh.Link) bool { return l.Key == sleeper.key || l.Key == awake.key })
			n.links.Store(&left)
		}
		time.Sleep(25 * time.Second)
		expect(t, nodes[1:15], sleeper, true)
		expect(t, nodes, awake, false)
	})
}

func TestAHostAnnouncesItsOwnSleep(t *testing.T) {
	ring(t, func(_ *rpctest.Network, nodes []*node) {
		nodes[0].Leave()
		time.Sleep(time.Second)
		expect(t, nodes, nodes[0], true)
		nodes[0].Return()
		time.Sleep(time.Second)
		expect(t, nodes, nodes[0], false)
	})
}

func TestAFloodOfNewsGoesInFewPackets(t *testing.T) {
	ring(t, func(_ *rpctest.Network, nodes []*node) {
		const turns = 200
		for i := range turns {
			n := nodes[i%len(nodes)]
			n.Leave()
			time.Sleep(25 * time.Millisecond)
			n.Return()
		}
		time.Sleep(5 * time.Second)
		for i, n := range nodes {
			expect(t, nodes, n, false)
			if sent := n.notified.Load(); sent > turns*3/4 {
				t.Errorf("node %d sent %d packets for %d notices", i, sent, 2*turns)
			}
		}
	})
}

func TestAHostThatWasGivenUpIsToldAndAnswers(t *testing.T) {
	ring(t, func(network *rpctest.Network, nodes []*node) {
		time.Sleep(2 * time.Second)
		for i := 0; i < len(nodes); i += 5 {
			network.Partition([]identity.Key{nodes[i].key}, []identity.Key{nodes[i+1].key})
			nodes[i+1].lost(nodes[i].key)
		}
		time.Sleep(2 * time.Second)
		for _, n := range nodes {
			expect(t, nodes, n, false)
		}
	})
}

// pair runs a test that can start a host, which is number 0, and a member's device.
func pair(t *testing.T, test func(start func(int) (*node, context.CancelFunc))) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.New()
		defer network.Close()
		keys := []identity.Key{identity.FromSeed([32]byte{1}).Key(), identity.FromSeed([32]byte{2}).Key()}
		source := rostertest.New(roster.Device{Key: keys[0], Home: rostertest.Home(1), Weight: 1}, roster.Device{Key: keys[1]})
		start := func(i int) (*node, context.CancelFunc) {
			ctx, cancel := context.WithCancel(t.Context())
			n := &node{key: keys[i]}
			n.links.Store(&[]mesh.Link{{Key: keys[1-i]}})
			endpoint := counting{network.Add(n.key, roster.Gate(source)), &n.notified}
			n.Service = presence.New(presence.Config{Endpoint: endpoint, Neighbours: n, Roster: source})
			go func() { _ = n.Run(ctx) }()
			return n, cancel
		}
		test(start)
	})
}

func TestADeviceIsSeldomWokenByAStreamOfNews(t *testing.T) {
	pair(t, func(start func(int) (*node, context.CancelFunc)) {
		device, stopDevice := start(1)
		stopDevice() // it still hears, but no longer asks
		host, stopHost := start(0)
		defer stopHost()
		for range 30 {
			host.Return()
			time.Sleep(time.Second)
			host.Leave()
			time.Sleep(time.Second)
		}
		time.Sleep(5 * time.Second)
		expect(t, []*node{device}, host, true)
		if sent := host.notified.Load(); sent > 23 {
			t.Errorf("59 notices in a minute took %d packets", sent)
		}
	})
}

func TestADeviceFollowsHostsThatHaveAllRestarted(t *testing.T) {
	pair(t, func(start func(int) (*node, context.CancelFunc)) {
		device, stopDevice := start(1)
		defer stopDevice()
		host, stopHost := start(0)
		for range 5 {
			host.Leave()
			host.Return()
		}
		time.Sleep(time.Minute)
		stopHost()
		host, stopHost = start(0)
		defer stopHost()
		time.Sleep(time.Minute)
		host.Leave()
		time.Sleep(time.Second)
		expect(t, []*node{device}, host, true)
	})
}

func TestASummonsReachesEveryoneAndThoseWhoWereAway(t *testing.T) {
	ring(t, func(network *rpctest.Network, nodes []*node) {
		const partition = 7
		heard := make([]atomic.Pointer[identity.Key], len(nodes))
		listen := func(i int) {
			nodes[i].WatchSummons(func(p uint16, by identity.Key) {
				if p == partition {
					heard[i].Store(&by)
				}
			})
			nodes[i].Watch(func(key identity.Key, _ bool) { t.Errorf("the summons is taken for news of %v", key) })
		}
		expectFrom := func(first int, by *node) {
			t.Helper()
			for i := first; i < len(nodes); i++ {
				if got := heard[i].Load(); got == nil || *got != by.key {
					t.Fatalf("node %d has heard %v", i, got)
				}
			}
		}
		for i := 1; i < len(nodes); i++ {
			listen(i)
		}
		network.Isolate(nodes[1].key)
		nodes[5].Summon(partition)
		time.Sleep(time.Second)
		expectFrom(2, nodes[5])
		nodes[20].Summon(partition)
		time.Sleep(time.Second)
		network.Rejoin(nodes[1].key)
		time.Sleep(20 * time.Second)
		listen(0)
		expectFrom(0, nodes[20])
	})
}
