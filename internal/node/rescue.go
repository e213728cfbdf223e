package node

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// NewcomerFile is in the directory of a new member's first device, until that has been admitted and has settled in.
const NewcomerFile = "newcomer"

// RecoveredFile is in that of a device which was set up from the phrase, until it has compared rosters with enough homes.
// A new manager's device has one in the group's directory.
const RecoveredFile = "recovered"

const (
	newcomerPoll  = time.Second
	newcomerRetry = 15 * time.Second
	// After newcomerTries the node leaves it to the member, whom `keyroute status` tells.
	newcomerTries = 40
)

// Survey asks every laptop which partitions are stuck.
func (n *Node) Survey(ctx context.Context) (stuck.Overview, error) {
	return stuck.Look(ctx, n.RPC, n.Roster)
}

// rescues lists the device's own service, and those of its groups. A group has none while the device's own is in doubt.
func (n *Node) rescues() []*rescue.Service {
	if n.manager != nil {
		return n.manager.rescues()
	}
	all := []*rescue.Service{n.Gateway.Rescue}
	if n.Gateway.Rescue.Doubt().Waits {
		return all
	}
	for _, g := range n.Roster.State().ManagedBy(n.member.Key()) {
		if group, err := n.Group(g.Key); err == nil { // one that cannot be opened serves nothing
			all = append(all, group.Gateway.Rescue)
		}
	}
	return all
}

// Doubt is as in rescue.Service, for the member's own buckets and their groups' together. The node must have a gateway.
func (n *Node) Doubt() (all rescue.Doubt) {
	for _, s := range n.rescues() {
		doubt := s.Doubt()
		all.Waits = all.Waits || doubt.Waits
		all.Restores += doubt.Restores
	}
	return all
}

// Proceed ends that doubt, by the member's word.
func (n *Node) Proceed() {
	n.rescues()[0].Proceed() // which lets the groups open
	for _, s := range n.rescues() {
		s.Proceed()
	}
}

func (n *Node) wantsWord() bool { return slices.ContainsFunc(n.rescues(), (*rescue.Service).WantsWord) }

// signer is a rescue.Signer.
type signer struct{ *Node }

func (s signer) Leave(successor roster.Hash) error {
	if s.manager == nil {
		s.noteDeparture(successor)
	}
	return s.sign(statement.NewLeft, successor)
}

func (s signer) Restored(successor roster.Hash) error {
	return s.sign(statement.NewRestored, successor)
}

func (s signer) sign(about func(roster.Hash, identity.Secret, identity.Key, roster.Hash) statement.Statement,
	successor roster.Hash) error {
	state := s.Roster.State()
	member, _ := state.Owner(s.Secret.Key())
	return s.Roster.Add(about(state.Cooperative(), s.Secret, member, successor))
}

// followRestores runs on a device that serves no S3 too, as a restore waits for each of the member's.
func (n *Node) followRestores(ctx context.Context) error {
	rescue.Follow(ctx, n.Roster, n.Secret.Key(), signer{n}, n.warnOfUnheardRestore)
	return nil
}

func (n *Node) warnOfUnheardRestore(err error) {
	n.Log.Warn("could not record that this device has heard of a restore, which waits for that", "error", err)
}

// settleIn moves a newcomer's names off the partitions that were lost before they came. That is an ordinary restore.
// It runs unasked only while nothing of the member's is found, so it can hide nothing.
func (n *Node) settleIn(ctx context.Context) error {
	path := filepath.Join(n.Dir, NewcomerFile)
	if _, err := os.Stat(path); err != nil {
		return nil
	}
	for wait, tries := time.Duration(0), 0; wake.After(ctx, wait); {
		if _, admitted := n.Roster.Current().Device(n.Secret.Key()); !admitted || !n.Roster.CaughtUp() {
			wait = newcomerPoll
			continue
		}
		err := n.Gateway.Rescue.SettleIn(ctx)
		tries++
		if err == nil || tries >= newcomerTries {
			err = os.Remove(path)
		}
		if err == nil || tries >= newcomerTries {
			break
		}
		n.Log.Debug("could not move this new member to the index's successors", "error", err)
		wait = newcomerRetry
	}
	return nil
}
