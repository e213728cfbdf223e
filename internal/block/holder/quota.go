package holder

import (
	"context"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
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
	// oldQuotaShare is the most of a disk that is due to a member for a quota that no longer holds. It covers
	// five homes that have become three.
	oldQuotaShare = 0.9
	// churnShare is how much of the room that others leave a member may fill with live and deleted bytes together.
	// No host refuses a third copy for that, so once those have taken one litterMargin times as far, the block's other holders refuse it.
	churnShare, litterMargin = 0.6, 1.25
	// ownGain is how many times its part a member's own volumes must need of a host, for that to be allowed.
	ownGain = 4
)

// part is how much of its quota a member may upload to this host.
func (l limits) part(view roster.View) float64 { return l.share * float64(view.Quota()) }

// stretched is the most that leeway can make of that part.
func (l limits) stretched(view roster.View) float64 {
	return min(l.stretch*l.share, 1) * float64(view.Quota())
}

// own is the member's allowance on a host of its own volumes, where it replaces part. It is zero among few
// hosts, where a backup has few holders anyway.
func (l limits) own(view roster.View, member identity.Key) float64 {
	if own := float64(placement.OwnAllowances(view, member)[l.self.Key]); own > ownGain*l.part(view) {
		return own
	}
	return 0
}

func (l limits) overdraft(view roster.View) float64 {
	return min(float64(view.Quota())-l.part(view), float64(l.self.Capacity/overdraftShare))
}

// forgiven is the most of a member's deleted bytes that do not count. Without a bound, a member who writes and
// deletes could fill the disks with garbage.
func (l limits) forgiven(part float64, room store.Room) float64 {
	others := float64(room.Used - room.Taken)
	return max(part, float64(l.self.Capacity/garbageShare), churnShare*(l.writes-others)-l.stretch*part)
}

// writeLine is the fill at which a host refuses an upload of a size. A lock gets a little more, so that a backup
// can be restored from a full cooperative.
func writeLine(total int64) float64 {
	if total <= lockSize {
		return 1 + 1.0/overdraftShare
	}
	return 1
}

// copies is how much of a member this host takes through copies. It allows for the member's largest quota,
// because quotas shrink as others join, and older blocks must still be repaired.
func (l limits) copies(view roster.View, member identity.Key) float64 {
	capacity := float64(l.self.Capacity)
	due := max(l.part(view), min(l.share*float64(view.PeakQuota(member)), oldQuotaShare*capacity))
	// A small host may hold a copy of a large object that a larger one took.
	overdraft := max(l.self.Capacity, l.average) / overdraftShare
	return max(due+min(due, max(0, capacity-due)/marginShare)+float64(copyOverdrafts*overdraft), l.stretched(view)+float64(overdraft))
}

// room says why this host takes no block of a size, whoever wrote it. Otherwise it returns how its space is used.
func (s *Server) room(l limits, member identity.Key, size int, fresh bool) (store.Room, error) {
	if l.self.Weight == 0 {
		return store.Room{}, block.ErrRetiring
	} else if s.cfg.Store.Health().Fault() != nil {
		return store.Room{}, store.ErrSick
	}
	space := s.cfg.Store.Room(member)
	if need := store.Footprint(size); fresh && (space.Free < need || float64(space.Used+need) > l.writes*writeLine(int64(size))) {
		return space, block.ErrFull
	}
	return space, nil
}

// accepts says why this host takes no block from a member, if so. The block has size bytes and belongs to an
// upload of total. A size of zero only asks whether the upload may start. others are to have the block too.
//
// An upload may start while any of the member's part is left, and may then overdraw.
func (s *Server) accepts(ctx context.Context, view roster.View, member identity.Key, total int64, size int, others []identity.Key) error {
	l := s.limits(view)
	room, err := s.room(l, member, int(min(max(total, 0), block.MaxSize)), true)
	if err != nil {
		return err
	}
	taken, part, least, coming := float64(room.Taken), l.part(view), 0.0, float64(size)
	if size == 0 {
		coming = float64(max(total, 0))
	}
	if taken+coming >= part/pollSteps/2 {
		part = max(part, l.own(view, member))
		if since, over := s.pastTotal(ctx, view, member, taken, coming, part); over {
			least = part + since // as if its part here had run out just then
		}
	}
	beyond := l.overdraft(view) - float64(size)
	if size == 0 || total <= block.MaxSize {
		beyond = min(beyond, 0)
	}
	live, deleted := taken, 0.0
	if taken >= part+beyond {
		deleted = s.released.of(ctx, member, taken-part-beyond)
		live -= min(deleted, l.forgiven(part, room))
	}
	if live < part+beyond {
		if since, over := s.pastMost(ctx, view, member, live); over {
			least = max(least, part+since)
		}
	} else if most := max(l.stretched(view), l.night*float64(view.Quota())); least == 0 && most > part {
		part = max(part, min(most, s.leeway(ctx, view, member, live).bytes))
	}
	littered := false
	if least == 0 && len(others) > 0 && deleted > l.forgiven(part, room)/2 { // so a liar stops only a member who has deleted much
		if littered = slices.ContainsFunc(s.leeway(ctx, view, member, live).littered, func(host identity.Key) bool { return slices.Contains(others, host) }); littered {
			least = part
		}
	}
	if live = max(live, least); live < part+beyond || s.grace.allows(member, total, size, part, live-l.overdraft(view)) {
		return nil
	}
	if (least == 0 || littered) && taken-deleted < part+beyond {
		return block.ErrUncollected
	}
	return block.ErrQuota
}

// acceptsCopy refuses more of a member than honest uploads and their repair could have brought to this host.
// The refusal is ErrFull, on which senders turn to the next host. A fresh copy is one that its writer waits for.
func (s *Server) acceptsCopy(ctx context.Context, view roster.View, member identity.Key, size int, fresh bool) error {
	l := s.limits(view)
	room, err := s.room(l, member, size, fresh)
	taken := float64(room.Taken)
	if err != nil || taken < l.part(view) {
		return err
	}
	limit := max(l.copies(view, member)+l.own(view, member), l.night*float64(view.Quota())+l.overdraft(view))
	if taken < limit || taken < l.repaired && taken-s.released.of(ctx, member, taken-limit) < limit {
		return nil
	}
	return fmt.Errorf("%w: the block's writer is past its quota", block.ErrFull)
}
