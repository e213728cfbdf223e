// Package node joins the parts of one running device: the mesh, the roster, and a host, a gateway or both.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/gateway"
	"keyroute.example/keyroute/internal/host"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/object/offers"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/gossip"
	"keyroute.example/keyroute/internal/roster/habit"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/internal/traffic"
	"keyroute.example/keyroute/internal/upgrade"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// Node is one device.
type Node struct {
	Dir      string
	Config   config.Config
	Secret   identity.Secret
	Log      *slog.Logger
	Metrics  *prometheus.Registry
	Roster   *ledger.Store
	Mesh     *mesh.Node
	RPC      *rpc.Node
	Presence *presence.Service
	Index    *index.Client
	Status   *status.Service
	Upgrade  *upgrade.Service
	Gateway  *gateway.Gateway // nil unless the device serves S3
	Plans    consent.Shelf    // that have been shown, and not yet confirmed

	member       *identity.Secret // nil unless the device serves S3
	eras         *era.Keyring     // likewise
	endpoint     rpc.Endpoint     // RPC, or a delegate of it
	files        *nodestate.Memory
	mended       bool // the roster was damaged at the start
	stopped      context.Context
	stop         context.CancelFunc
	host         atomic.Pointer[host.Host]
	begun        atomic.Bool // Run has been called
	habits       *habit.Tracker
	traffic      *traffic.Meter
	monthlyCap   atomic.Int64          // see keepOutlook
	growth       atomic.Pointer[int64] // as in status.Work
	diskIsWorn   atomic.Bool           // see WatchDisks
	hasHandedOff atomic.Bool           // see FollowOrders
	gossip       *gossip.Service
	closers      []func() error

	choices    choiceKeeper
	isNarrowed bool // see narrowIfCopy
	dismissed  atomic.Bool

	groups groups
	// In a group's node, manager is the device's own, and office is its member's.
	manager *Node
	office  identity.Key
}

// Open reads a node's directory and opens its sockets. The caller must Close it.
func Open(dir string, log *slog.Logger) (*Node, error) {
	n := &Node{Dir: dir, Log: log, Metrics: prometheus.NewRegistry()}
	n.choices.init()
	n.groups.running = map[identity.Key]*groupNode{}
	n.stopped, n.stop = context.WithCancel(context.Background())
	for _, step := range []func() error{n.load, n.connect, n.openGateway, n.openTraffic, n.openHost, n.openUpgrade, n.openStatus} {
		if err := step(); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	n.registerMetrics()
	return n, nil
}

// Host is nil until the roster makes this device a host.
func (n *Node) Host() *host.Host { return n.host.Load() }

// Now is the corrected wall clock. It dates objects and writes, ends locks, and checks S3 signatures.
func (n *Node) Now() time.Time { return time.Now().Add(time.Duration(n.Config.ClockOffset)) }

// Handover lets others take this host's duties over before its lid closes. Resume follows it.
func (n *Node) Handover(ctx context.Context) error {
	if n.Host() == nil {
		return nil
	}
	n.Presence.Leave()
	n.Mesh.Leave()
	roots, cancel := context.WithTimeout(ctx, successorWait)
	defer cancel()
	return errors.Join(n.Host().Index.Handover(ctx), n.Mesh.AwaitSuccessor(roots))
}

// Resume tells the others that this host is awake again.
func (n *Node) Resume() {
	n.Mesh.Return()
	n.Presence.Return()
}

// Stop makes Run return.
func (n *Node) Stop() { n.stop() }

// Dismiss is Stop on the owner's command.
func (n *Node) Dismiss() {
	n.dismissed.Store(true)
	n.stop()
}

// IsDismissed reports whether the owner wants the node to stay stopped.
func (n *Node) IsDismissed() bool { return n.dismissed.Load() }

// Run serves, along with any further services, until ctx ends, Stop is called or a part fails.
func (n *Node) Run(ctx context.Context, services ...func(context.Context, *Node) error) error {
	n.begun.Store(true)
	defer context.AfterFunc(ctx, n.stop)()
	parts := []func(context.Context) error{
		n.gossip.Run, n.runClerk, n.keepEras, n.renewShared, n.noteHeardRevocations, n.Presence.Run, n.runHost, n.mendFiles,
	}
	parts = append(parts, n.followRestores, n.followGroupsRestores, n.tellMember, n.keepOutlook, n.traffic.Run)
	if n.Gateway != nil {
		parts = append(parts, n.settleIn, n.keepChoices, n.reopenForCopy, n.runGateway, n.keepMarks, n.answerSummons, n.repeatRiders, n.actForGroups)
		parts = append(parts, n.watchOwnDevices)
	}
	for _, serve := range services {
		parts = append(parts, func(ctx context.Context) error { return serve(ctx, n) })
	}
	return runParts(n.stopped, parts...)
}

// runParts returns the first failure. A cancellation is one too, unless the node was stopped: a service
// manager starts no node again that has ended well.
func runParts(stopped context.Context, parts ...func(context.Context) error) error {
	group, ctx := errgroup.WithContext(stopped)
	for _, run := range parts {
		group.Go(func() error { return run(ctx) })
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) || stopped.Err() == nil {
		return err
	}
	return nil
}

// Close releases the sockets and the directory.
func (n *Node) Close() (err error) {
	for i := len(n.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, n.closers[i]())
	}
	return err
}

func (n *Node) load() (err error) {
	if n.Config, err = config.Load(n.Dir); err != nil {
		return err
	}
	release, err := config.Occupy(n.Dir)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, release)
	if n.Secret, err = config.DeviceSecret(n.Dir); err != nil {
		return err
	}
	n.keepFiles()
	n.narrowIfCopy()
	if n.Config.NeverRestored {
		n.Log.Warn(config.NeverRestoredIsGone)
	}
	if n.Config.S3 != "" {
		member, err := config.MemberSecret(n.Dir)
		if err != nil {
			return fmt.Errorf("serving S3 takes a member's keys: %w", err)
		}
		n.member = &member
	}
	return n.openRoster()
}

func (n *Node) connect() (err error) {
	n.Mesh, err = mesh.Listen(mesh.Config{
		Secret:       n.Secret,
		Listen:       n.Config.Listen,
		Peers:        n.Config.Peers,
		Lasting:      n.Config.LastingAddress,
		Trust:        roster.Trust(n.Roster),
		Degree:       n.Config.Degree,
		Punch:        n.Config.Punch,
		NoSpray:      n.Config.NoSpray,
		Metered:      n.Config.Metered,
		PortMapping:  n.Config.PortMapping,
		LANDiscovery: n.Config.LANDiscovery,
		DialTCP:      true,
		ServeTCP:     n.member == nil,
		UplinkLimit:  int64(n.Config.UplinkMbit * 1e6),
		Protocol:     rpc.Protocol,
		StateDir:     n.Dir,
		Now:          n.Now,
		Log:          n.Log,
	})
	if _, ok := errors.AsType[*net.OpError](err); ok {
		return fmt.Errorf(`joining the mesh: %w: if another node or program has that port, change "listen" in this node's config.json`, err)
	} else if err != nil {
		return fmt.Errorf("joining the mesh: %w", err)
	}
	n.RPC = rpc.New(rpc.Config{
		Network: n.Mesh, Gate: roster.Gate(n.Roster), Delegates: roster.Delegates(n.Roster), Log: n.Log, Metrics: n.Metrics,
	})
	n.endpoint = n.RPC
	n.closers = append(n.closers, n.Mesh.Close, n.RPC.Close)
	n.followLevel()
	offers.Hold(n.RPC, n.Roster)
	n.gossip = gossip.New(gossip.Config{Store: n.Roster, Endpoint: n.RPC, Network: n.Mesh, Log: n.Log})
	n.Presence = presence.New(presence.Config{Endpoint: n.RPC, Neighbours: n.Mesh, Roster: n.Roster})
	n.Presence.Watch(n.RPC.Health().Hint)
	n.Presence.Watch(n.Mesh.Hint)
	n.openIndex()
	return nil
}

func (n *Node) openIndex() {
	n.Index = index.NewClient(index.Config{
		Endpoint: n.endpoint, Roster: n.Roster, Presence: n.Presence, Summons: n.Presence, Member: n.member, Device: &n.Secret,
		Now: n.Now, Metrics: n.Metrics,
	})
	if n.member != nil {
		n.Index.RecallRescues(filepath.Join(n.Dir, "rescues.cbor"))
		n.recallMarks()
	}
}

func (n *Node) openGateway() (err error) {
	if n.member == nil {
		return nil
	}
	n.Gateway, err = gateway.Open(n.gatewayConfig())
	return err
}

func (n *Node) gatewayConfig() gateway.Config {
	return gateway.Config{
		Dir: n.Dir, Settings: n.Config.AsServed(), Secret: n.Secret, Member: *n.member, Eras: n.eras, Endpoint: n.endpoint,
		Roster: n.Roster, Presence: n.Presence, Successor: func(id roster.Hash) index.Index { return n.Index.For(id) },
		Inform: n.gossip.Inform, RecoveredFile: filepath.Join(n.Dir, RecoveredFile),
		Signer: signer{n}, Contested: func() bool { return n.Mesh.Pacer().Contested(time.Now()) },
		Index: n.Index, ShutOut: n.whyRefused, AwaitKeys: n.awaitS3Keys, Now: n.Now, Log: n.Log, Metrics: n.Metrics,
		Groups: n.storesOf,
	}
}

// mayBeTakenBack is true until Run, as a trial begins only after the stores are open.
func (n *Node) mayBeTakenBack() bool { return !n.begun.Load() || n.Upgrade.IsOnTrial() }

// openHost opens the host's stores if the roster says that this device is one.
func (n *Node) openHost() error {
	if _, laptop := roster.Laptop(n.Roster.Current(), n.Secret.Key()); !laptop {
		return nil
	}
	h, err := host.Open(host.Config{
		Dir: n.Dir, Settings: n.Config, Secret: n.Secret, Endpoint: n.RPC, Roster: n.Roster, Presence: n.Presence,
		Summons: n.Presence, Collector: n.Index, Namer: n.Index, Capped: n.traffic.Capped,
		OnTrial: n.mayBeTakenBack, Now: n.Now, Log: n.Log, Metrics: n.Metrics,
	})
	n.host.Store(h)
	return err
}

// runHost waits for the device to be admitted as a host, which may happen while it runs, or never.
func (n *Node) runHost(ctx context.Context) error {
	changed := make(chan struct{}, 1)
	changed <- struct{}{}
	n.Roster.Watch(func(roster.View) {
		select {
		case changed <- struct{}{}:
		default:
		}
	})
	for n.Host() == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
		if err := n.openHost(); err != nil {
			return err
		}
	}
	return n.Host().Run(ctx)
}
