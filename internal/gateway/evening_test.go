package gateway

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/host"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/simnet"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// street is whole hosts and gateways on shaped lines and a virtual clock. Only the mesh and the roster are made up.
type street struct {
	*testing.T
	net       *simnet.Network
	roster    *rostertest.Source
	running   sync.WaitGroup
	laptops   []*simnet.Device
	members   []*simnet.Device // that run the gateways
	hosts     []*host.Host
	gateways  []*object.Gateway
	collector *index.Client // a host's
}

// start runs a device until ctx ends.
func (s *street) start(ctx context.Context, secret identity.Secret, member *identity.Secret, device *simnet.Device) {
	network, log := device.Boot(), slog.New(slog.DiscardHandler)
	node := rpc.New(rpc.Config{Network: network, Gate: roster.Gate(s.roster)})
	s.Cleanup(func() { _ = node.Close() })
	awake := presence.New(presence.Config{Endpoint: node, Neighbours: network, Roster: s.roster})
	awake.Watch(node.Health().Hint)
	s.running.Go(func() { _ = awake.Run(ctx) })
	client := index.NewClient(index.Config{Endpoint: node, Roster: s.roster, Presence: awake, Member: member})
	if member != nil {
		blocks, _ := newBlocks(Config{Settings: config.Default(), Secret: secret, Endpoint: node, Roster: s.roster, Presence: awake, Log: log})
		s.gateways = append(s.gateways, object.New(object.Config{Member: *member, Device: secret.Key(), Index: client, Blocks: blocks}))
		return
	}
	h, err := host.Open(host.Config{
		Dir: s.TempDir(), Settings: config.Default(), Secret: secret, Endpoint: node, Roster: s.roster, Presence: awake,
		Collector: client, Namer: client, Log: log,
	})
	fixture.Must(s, err)
	s.collector = client
	s.hosts = append(s.hosts, h)
	s.running.Go(func() { _ = h.Run(ctx) })
}

// open starts homes of one or two laptops, and gateways of one member. Most laptops need a relay to one gateway.
func (s *street) open(ctx context.Context, homes, laptops, gateways int) {
	member := fixture.SecretOf("member")
	var lines []*simnet.Home
	for range homes + gateways {
		lines = append(lines, simnet.NewHome(func(h *simnet.Home) { h.Up.Loss, h.Down.Loss = 0.002, 0.002 }))
	}
	var admitted []roster.Device
	var devices []*simnet.Device
	for i := range laptops + gateways {
		d, line := roster.Device{Key: fixture.SecretOf(i).Key(), Member: member.Key()}, homes+i-laptops
		if i < laptops {
			line = i % homes
			d.Home, d.Capacity, d.Weight = rostertest.Home(line), 1<<30, 300e9
		}
		admitted, devices = append(admitted, d), append(devices, s.net.Add(d.Key, lines[line]))
	}
	s.roster, s.laptops, s.members = rostertest.New(admitted...), devices[:laptops], devices[laptops:]
	s.net.Neighbours, s.net.FirstContact = devices[:4], 50*time.Millisecond
	for i, laptop := range s.laptops[4:] {
		s.net.Route(laptop, devices[laptops+i%gateways], mesh.Relayed, lines[homes+(i+1)%gateways])
	}
	for i, device := range devices {
		if i < laptops {
			s.start(ctx, fixture.SecretOf(i), nil, device)
		} else {
			s.start(ctx, fixture.SecretOf(i), &member, device)
		}
	}
	time.Sleep(10 * time.Second)
}

// inStreet runs a test in a street whose member has a bucket called photos.
func inStreet(t *testing.T, homes, laptops, gateways int, test func(context.Context, *street)) {
	synctest.Test(t, func(t *testing.T) {
		s := &street{T: t, net: simnet.New(1)}
		ctx, stop := context.WithCancel(t.Context())
		t.Cleanup(func() { time.Sleep(time.Minute); s.net.Close() })
		defer func() { stop(); s.running.Wait() }()
		s.open(ctx, homes, laptops, gateways)
		fixture.Must(t, s.gateways[0].CreateBucket(ctx, "photos"))
		test(ctx, s)
	})
}

func TestAnEveningOnShapedLines(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates whole hosts for a minute")
	}
	inStreet(t, 10, 14, 4, func(ctx context.Context, s *street) {
		t := s.T
		for _, i := range []int{4, 9} {
			time.AfterFunc(time.Duration(i)*time.Second, func() { s.net.Locked(func() { s.laptops[i].Asleep = true }) })
		}

		// Each photo is saved through one gateway, and at once fetched through the others.
		var mu sync.Mutex
		times := map[string][]time.Duration{}
		timed := func(op string, do func() error) {
			start := time.Now()
			if err := do(); err != nil {
				t.Errorf("%s: %v", op, err)
			}
			mu.Lock()
			defer mu.Unlock()
			times[op] = append(times[op], time.Since(start))
		}
		var requests sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 1))
		for n := range 50 {
			key, data := fmt.Sprint("photo", n), fixture.RandomBytes(n, 100_000+random.IntN(100_000))
			requests.Go(func() {
				timed("put", func() error {
					_, err := s.gateways[n%4].Put(ctx, "photos", key, nil, object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))})
					return err
				})
				for other := 1; other < 4; other++ {
					timed("get", func() error { return fetch(ctx, s.gateways[(n+other)%4], key, data) })
				}
			})
			time.Sleep(time.Duration(random.ExpFloat64() * float64(250*time.Millisecond)))
		}
		requests.Wait()
		for op, limits := range map[string][2]time.Duration{"put": {450 * time.Millisecond, 2 * time.Second}, "get": {200 * time.Millisecond, time.Second}} {
			all := slices.Sorted(slices.Values(times[op]))
			median, slowest := all[len(all)/2], all[len(all)-1]
			if t.Logf("%s: median %v, slowest %v", op, median, slowest); median > limits[0] || slowest > limits[1] {
				t.Errorf("the limits are %v", limits)
			}
		}
	})
}

func fetch(ctx context.Context, g *object.Gateway, key string, want []byte) error {
	o, err := g.Open(ctx, "photos", key, func(o object.Object) (offset, length int64) { return 0, o.Size })
	if err != nil {
		return err
	}
	var got bytes.Buffer
	if err = o.WriteRange(ctx, &got, 0, o.Size); err == nil && !bytes.Equal(got.Bytes(), want) {
		err = fmt.Errorf("%s has the wrong bytes", key)
	}
	return err
}
