package mesh_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

func listen(t *testing.T, cfg mesh.Config) *mesh.Node {
	t.Helper()
	if cfg.Listen == "" {
		cfg.Listen = "127.0.0.1:0"
	}
	n, err := mesh.Listen(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// line starts nodes that each know only the one before.
func line(t *testing.T, count int) []*mesh.Node {
	var nodes []*mesh.Node
	for i := range count {
		cfg := mesh.Config{Secret: identity.Generate(), Degree: 1}
		if i > 0 {
			cfg.Peers = []string{nodes[i-1].Stats().Local.String()}
		}
		nodes = append(nodes, listen(t, cfg))
	}
	return nodes
}

func TestPingAndTraceByAddressAcrossSeveralHops(t *testing.T) {
	t.Parallel()
	nodes, ctx := line(t, 6), patient(t)
	first, last := nodes[0], nodes[len(nodes)-1]
	key, err := first.Resolve(ctx, last.Self().Address())
	if err != nil || key != last.Self() {
		t.Fatalf("resolved %s, %v", key.Short(), err)
	}
	pong, err := first.Ping(ctx, key)
	if err != nil || pong.Via != mesh.Routed || pong.Hops < 2 {
		t.Fatalf("ping: %+v, %v", pong, err)
	}
	hops, err := first.Trace(ctx, key)
	if err != nil || len(hops) < 2 || hops[len(hops)-1].Key != key {
		t.Fatalf("trace: %+v, %v", hops, err)
	}
}

func TestRestartRejoinsFromThePeerCache(t *testing.T) {
	t.Parallel()
	old, ctx := listen(t, mesh.Config{Secret: identity.Generate()}), patient(t)
	cfg := mesh.Config{Secret: identity.Generate(), StateDir: t.TempDir()}
	for _, dial := range []bool{true, false} {
		n := listen(t, cfg)
		if dial {
			n.Dial(old.Ticket().Endpoints...)
		}
		for len(n.Links()) == 0 && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if _, err := n.Ping(ctx, old.Self()); err != nil {
			t.Fatal(err)
		}
		if err := n.Close(); err != nil {
			t.Fatal(err)
		}
		if err := n.Send(old.Self(), mesh.SendOptions{}, nil); !errors.Is(err, mesh.ErrClosed) {
			t.Fatalf("sending after Close: %v", err)
		}
	}
}

func TestDatagramsOverIPv6(t *testing.T) {
	t.Parallel()
	a, err := mesh.Listen(mesh.Config{Secret: identity.Generate(), Listen: "[::1]:0"})
	if err != nil {
		t.Skip("no IPv6 loopback:", err)
	}
	defer a.Close()
	b := listen(t, mesh.Config{Secret: identity.Generate(), Listen: "[::1]:0", Peers: []string{a.Stats().Local.String()}})
	got := make(chan string, 100)
	a.Handle(func(d mesh.Datagram) { a.Send(d.From, mesh.SendOptions{}, d.Payload) })
	b.Handle(func(d mesh.Datagram) { got <- string(d.Payload) })
	ctx := patient(t)
	if _, err := b.Ping(ctx, a.Self()); err != nil {
		t.Fatal(err)
	}
	b.Send(a.Self(), mesh.SendOptions{}, []byte("echo"))
	select {
	case text := <-got:
		if text != "echo" {
			t.Fatal(text)
		}
	case <-ctx.Done():
		t.Fatal("no echo")
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*mesh.Config){
		"Secret":         func(c *mesh.Config) { c.Secret = identity.Secret{} },
		"Degree is -1":   func(c *mesh.Config) { c.Degree = -1 },
		"Degree is 1000": func(c *mesh.Config) { c.Degree = 1000 },
		"is -5 bits":     func(c *mesh.Config) { c.UplinkLimit = -5 },
		"is 20 bits":     func(c *mesh.Config) { c.UplinkLimit = 20 },
		`"127.0.0.1"`:    func(c *mesh.Config) { c.Peers = []string{"127.0.0.1"} },
		`:70000"`:        func(c *mesh.Config) { c.Peers = []string{"127.0.0.1:70000"} },
		`"127.0.0.1:0"`:  func(c *mesh.Config) { c.Peers = []string{"127.0.0.1:0"} },
		`":7400"`:        func(c *mesh.Config) { c.Peers = []string{":7400"} },
		"StateDir":       func(c *mesh.Config) { c.StateDir = file },
		"listen address": func(c *mesh.Config) { c.Listen = "7400" },
	} {
		cfg := mesh.Config{Secret: identity.Generate(), Listen: "127.0.0.1:0"}
		spoil(&cfg)
		if n, err := mesh.Listen(cfg); err == nil {
			n.Close()
			t.Errorf("%s: accepted", want)
		} else if !strings.Contains(err.Error(), want) {
			t.Errorf("%q does not say %s", err, want)
		}
	}
}

func TestAHandlerMayCloseItsNode(t *testing.T) {
	t.Parallel()
	nodes, ctx, closed := line(t, 2), patient(t), make(chan error, 1)
	nodes[0].Handle(func(mesh.Datagram) { closed <- nodes[0].Close() })
	if err := nodes[1].Ready(ctx); err != nil {
		t.Fatal(err)
	}
	nodes[1].Send(nodes[0].Self(), mesh.SendOptions{}, []byte("stop"))
	select {
	case err := <-closed:
		if err != nil || !errors.Is(nodes[0].Ready(ctx), mesh.ErrClosed) {
			t.Error(err)
		}
	case <-ctx.Done():
		t.Fatal("Close hangs")
	}
}

func TestANodeAloneIsNotReady(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if err := line(t, 1)[0].Ready(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

// Open ports are the last contacts to be forgotten, and the first that a ticket names.
func TestARestartRemembersWhichContactsAreOpen(t *testing.T) {
	t.Parallel()
	dir, open := t.TempDir(), netip.MustParseAddrPort("127.0.0.1:9")
	known := []netip.AddrPort{open}
	for i := range byte(200) {
		known = append(known, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, i}), 9))
	}
	cache, _ := json.Marshal(map[string]any{"format": 1, "endpoints": known, "open": known[:1]})
	must(t, os.WriteFile(filepath.Join(dir, "peers.json"), cache, 0o600))
	for run := range 2 {
		n := listen(t, mesh.Config{Secret: identity.Generate(), StateDir: dir})
		if ways := n.Ticket().Peers; !slices.Contains(ways, open) {
			t.Errorf("run %d: its ticket names %v", run, ways)
		}
		must(t, n.Close())
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
