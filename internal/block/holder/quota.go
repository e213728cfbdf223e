package holder

import (
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// overdraftShare limits, as a share of a host's disk, how far a member may exceed its part of the
	// quota there. One object lives on one volume, so a large one must be able to overdraw.
	overdraftShare = 100
	// An upload goes on while one of its three holders has some overdraft left, so copies get copyOverdrafts.
	copyOverdrafts = 4
	// Placement is uneven, so copies get a margin beyond what is due: as much again, but no more than one
	// marginShare of the disk that this leaves to other members.
	marginShare = 8
	// oldQuotaShare is the most of a disk that is due to a member for a quota that no longer holds. A member can
	// make that one larger by offering disks and withdrawing them. It covers five homes that have become three.
	oldQuotaShare = 0.9
)

// quotaPart is the part of its quota that a member may upload to a host.
func quotaPart(view roster.View, host roster.Device) float64 {
	return float64(view.Quota()) * layout.Of(view).Share(host.Weight)
}

// accepts says why this host takes no block of a size from a member, if so. The member's part of the
// quota here is in proportion to this host's weight. An upload may start while any of that is left.
func (s *Server) accepts(view roster.View, member identity.Key, size int, starting bool) error {
	self, ok := view.Device(s.cfg.Secret.Key())
	if !ok || self.Weight == 0 {
		return block.ErrRetiring
	}
	free, taken := s.cfg.Store.Room(member)
	if free < store.Footprint(size) {
		return block.ErrFull
	}
	quota, part := float64(view.Quota()), quotaPart(view, self)
	overdraft := min(quota-part, float64(self.Capacity/overdraftShare))
	if starting && float64(taken) >= part || float64(taken+int64(size)) > part+overdraft {
		return block.ErrQuota
	}
	return nil
}

// SetGone sets how to learn which hosts are gone for good, so that their copies fall to the others.
func (s *Server) SetGone(f func() map[identity.Key]bool) { s.gone.Store(&f) }

// acceptsCopy refuses more of a member than honest uploads and their repair could have brought to this host.
// The refusal is ErrFull, on which senders turn to the next host.
func (s *Server) acceptsCopy(view roster.View, self roster.Device, member identity.Key, b block.Block) error {
	_, taken := s.cfg.Store.Room(member)
	if float64(taken) < quotaPart(view, self) || s.cfg.Store.Has(b.Ref, 0) {
		return nil
	}
	var gone map[identity.Key]bool
	if f := s.gone.Load(); f != nil {
		gone = (*f)()
	}
	if float64(taken) < copyLimit(view, self, member, gone) {
		return nil
	}
	return fmt.Errorf("%w: the block's writer is past its quota", block.ErrFull)
}

// copyLimit is how much of a member a host takes through copies. It allows for the member's largest quota,
// because quotas shrink as others join, and older blocks must still be repaired.
func copyLimit(view roster.View, self roster.Device, member identity.Key, gone map[identity.Key]bool) float64 {
	all := layout.Of(view)
	share, capacity := all.Share(self.Weight), float64(self.Capacity)
	if len(gone) > 0 {
		living := slices.DeleteFunc(slices.Clone(view.Hosts()), func(host roster.Device) bool { return gone[host.Key] })
		share = max(share, layout.New(living).Share(self.Weight))
	}
	due := max(share*float64(view.Quota()), min(share*float64(view.PeakQuota(member)), oldQuotaShare*capacity))
	// A small host may hold a copy of a large object that a larger one took.
	overdraft := max(self.Capacity, all.Weight()/int64(len(view.Hosts()))) / overdraftShare
	return due + min(due, max(0, capacity-due)/marginShare) + float64(copyOverdrafts*overdraft)
}
