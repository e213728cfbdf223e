package node

// For each group that its member manages, a device runs a second Node. That has the group's keys and a delegate's, and its own
// index client, gateway and status. It shares all else with the device's own.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// ErrNoManager refuses to act for a group.
var ErrNoManager = fmt.Errorf("%w: you do not manage that group", object.ErrDenied)

// groupRetry is how soon a group's node is opened again, if it could not be or has failed.
const groupRetry = time.Minute

// officeFile, in a group's directory, names the last office for which the device has been made to compare rosters.
const officeFile = "office"

// groups is the nodes with which a device acts for groups.
type groups struct {
	mu      sync.Mutex
	running map[identity.Key]*groupNode
}

type groupNode struct {
	*Node
	ring  *era.GroupRing
	ended chan struct{}
}

func (g *groupNode) end() {
	g.stop()
	<-g.ended
}

// Group returns the node that acts for a group. It opens that if the member has only just become a manager.
func (n *Node) Group(key identity.Key) (*Node, error) {
	if n.manager != nil {
		return n.manager.Group(key)
	}
	if n.Gateway == nil {
		return nil, ErrNoManager
	}
	if err := n.Gateway.Rescue.AwaitCompared(); err != nil {
		return nil, err
	}
	n.groups.mu.Lock()
	defer n.groups.mu.Unlock()
	g, err := n.followOffice(key)
	if err != nil {
		return nil, err
	}
	return g.Node, nil
}

// followOffice starts or ends a group's node, so that it is that of the member's present office.
func (n *Node) followOffice(key identity.Key) (*groupNode, error) {
	office, g := n.Roster.State().Office(key, n.member.Key()), n.groups.running[key]
	if g != nil && g.office == office && g.stopped.Err() == nil {
		return g, nil
	}
	if g != nil {
		g.end()
		delete(n.groups.running, key)
	}
	if office.IsZero() {
		return nil, ErrNoManager
	}
	if err := n.stopped.Err(); err != nil {
		return nil, err
	}
	g, err := n.openGroup(key, office)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", object.ErrUnavailable, err)
	}
	n.groups.running[key] = g
	go func() {
		defer close(g.ended)
		defer g.stop()
		if err := runParts(g.stopped, g.Gateway.RunStore, g.renewShared, g.keepMarks, g.answerSummons); err != nil {
			n.Log.Error("this device has stopped acting for a group, and will try again", "error", err)
		}
	}()
	return g, nil
}

func (n *Node) openGroup(key, office identity.Key) (*groupNode, error) {
	ring, err := n.eras.OpenGroup(key)
	if err != nil {
		return nil, err
	}
	member, err := ring.Secret(0)
	if err != nil {
		return nil, err
	}
	g := n.delegateIn(office)
	g.Dir, g.member, g.eras = era.GroupDir(n.Dir, key), &member, n.eras
	if err := g.markIfNewManager(n.member.Key()); err != nil {
		return nil, err
	}
	g.stopped, g.stop = context.WithCancel(n.stopped)
	g.openIndex()
	cfg := g.gatewayConfig()
	cfg.Eras = ring
	g.Gateway = n.Gateway.OpenGroup(cfg)
	g.Status = status.New(g.statusOfBuckets(func() (string, bool) { return "", false }))
	return &groupNode{Node: g, ring: ring, ended: make(chan struct{})}, nil
}

// markIfNewManager has a group's node compare rosters once in each office, as a recovered device does. A restore cannot wait for
// a manager whose term has come into force among the lost laptops. Every side knows those who have managed from the founding on.
func (n *Node) markIfNewManager(manager identity.Key) error {
	state := n.Roster.State()
	group, _ := state.Group(n.member.Key())
	if !slices.ContainsFunc(state.TermsUpTo(group.TermID), func(m *statement.Motion) bool { return !m.Term.Lists(manager) }) {
		return nil
	}
	path := filepath.Join(n.Dir, officeFile)
	if marked, _ := os.ReadFile(path); string(marked) == n.office.String() { // if it cannot be read, the node compares again
		return nil
	}
	if err := safefile.Write(filepath.Join(n.Dir, RecoveredFile), nil, 0o600); err != nil {
		return err
	}
	return safefile.Write(path, []byte(n.office.String()), 0o600)
}

// delegateIn has what a group's node shares with the device's own, and the key of the device's delegate.
func (n *Node) delegateIn(office identity.Key) *Node {
	secret := n.Secret.Derive(office[:])
	return &Node{
		Config: n.Config, Secret: secret, Log: n.Log, Metrics: prometheus.NewRegistry(), Roster: n.Roster, Mesh: n.Mesh,
		RPC: n.RPC, Presence: n.Presence, Upgrade: n.Upgrade, gossip: n.gossip,
		endpoint: n.RPC.As(secret.Key()), manager: n, office: office,
	}
}

// actForGroups keeps a node running for each group, since guests and laptops call a group's devices unasked. It also stores
// each new era as it arrives.
func (n *Node) actForGroups(ctx context.Context) error {
	defer func() {
		n.stop() // another part may have failed, and no group's node must start after this
		n.groups.mu.Lock()
		defer n.groups.mu.Unlock()
		for _, g := range n.groups.running {
			g.end()
		}
	}()
	changed := make(chan struct{}, 1)
	n.Roster.Watch(func(roster.View) { wake.Signal(changed) })
	select {
	case <-n.Gateway.Rescue.Compared():
	case <-ctx.Done():
	}
	for ; ctx.Err() == nil; wake.AfterOr(ctx, groupRetry, changed) {
		if err := n.followOffices(); err != nil && ctx.Err() == nil {
			n.Log.Warn("this device cannot act for a group", "error", err)
		}
	}
	return nil
}

func (n *Node) followOffices() (failures error) {
	n.groups.mu.Lock()
	defer n.groups.mu.Unlock()
	keys := slices.Collect(maps.Keys(n.groups.running))
	for _, g := range n.Roster.State().ManagedBy(n.member.Key()) {
		keys = append(keys, g.Key)
	}
	for _, key := range keys {
		g, err := n.followOffice(key)
		if err == nil {
			err = g.ring.Update()
		}
		if !errors.Is(err, ErrNoManager) && !errors.Is(err, era.ErrLackingOfGroup) { // which the notices tell of
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// followGroupsRestores is followRestores for the device's delegates. They too are waited for if the device serves no S3.
func (n *Node) followGroupsRestores(ctx context.Context) error {
	changed := make(chan struct{}, 1)
	n.Roster.Watch(func(roster.View) { wake.Signal(changed) })
	for ; ctx.Err() == nil; wake.AfterOr(ctx, groupRetry, changed) {
		s := n.Roster.State()
		self, admitted := s.Device(n.Secret.Key())
		if !admitted || self.IsHost() {
			continue
		}
		for _, g := range s.ManagedBy(self.Member) {
			if len(s.Left(g.Key)) > 0 {
				delegate := n.delegateIn(s.Office(g.Key, self.Member))
				rescue.FollowOnce(n.Roster, delegate.Secret.Key(), signer{delegate}, n.warnOfUnheardRestore)
			}
		}
	}
	return nil
}

// storesOf gives the buckets that an S3 key for a group opens.
func (n *Node) storesOf(key config.S3Key) (object.Stores, error) {
	g, err := n.Group(key.Group)
	if err != nil {
		return nil, err
	}
	return g.Gateway.Rescue, nil
}

// statusOf gives a group's status, and says whether the device holds its present key.
func (n *Node) statusOf(group identity.Key) (*status.Service, error) {
	g, err := n.Group(group)
	if err != nil {
		return nil, err
	}
	present, _ := n.Roster.State().Era(group)
	_, err = g.Gateway.Objects.Eras.Secret(present)
	return g.Status, err
}

// ownDir is the directory of the device's own node.
func (n *Node) ownDir() string {
	if n.manager != nil {
		return n.manager.Dir
	}
	return n.Dir
}
