package quota

import (
	"fmt"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// An upload goes on while one of its three holders has some overdraft left, so copies get copyOverdrafts.
	copyOverdrafts = 4
	// Placement is uneven, so copies get a margin beyond what is due: as much again, but no more than one
	// marginShare of the disk that this leaves to other members.
	marginShare = 8
	// oldQuotaShare is the most of a disk that is due to a member for a quota that no longer holds. It covers
	// five homes that have become three.
	oldQuotaShare = 0.9
)

// errPastCopies is an ErrFull, on which senders turn to the next host.
var errPastCopies = fmt.Errorf("%w: the block's writer is past its quota", block.ErrFull)

// WithLapsed allows for a quota that has been in force, and that the roster has forgotten.
func (l Limits) WithLapsed(quota int64) Limits {
	l.lapsed = quota
	return l
}

// WithFull allows for hosts that have no room, whose share of a member's blocks falls to the others.
func (l Limits) WithFull(full func(identity.Key) bool) Limits {
	roomy := without(l.view.Hosts(), l.Self, func(host identity.Key) bool { return l.Gone[host] || full(host) })
	l.share = max(l.share, layout.New(roomy).Share(l.Self.Weight))
	return l
}

// Copy decides on a block that another host passes on. It refuses more of a member than honest uploads and their
// repair could have brought to this host.
func (l Limits) Copy(member identity.Key, u Usage) Decision {
	l = l.For(member)
	if u.Taken < l.Part() {
		return Decision{}
	}
	limit := max(l.copies(member)+l.everOwn(member), l.night*l.quota()+l.overdraft())
	if u.Taken < limit {
		return Decision{}
	}
	if u.Count == nil {
		return Decision{Need: NeedCount{Enough: u.Taken - limit}}
	}
	// Kept blocks are repaired like live ones, so they get as much again.
	here := l.split(u, l.Part())
	taken := u.Taken - min(here.Kept, (KeptQuotas-1)*limit)
	if taken < l.repaired {
		taken -= here.garbage
	}
	if taken < limit {
		return Decision{}
	}
	return Decision{Refusal: errPastCopies}
}

// copies is how many of a member's live bytes this host takes through copies. It allows for the member's largest
// quota, because quotas shrink as others join, and older blocks must still be repaired.
func (l Limits) copies(member identity.Key) float64 {
	capacity := float64(l.Self.Capacity)
	peak := max(l.view.PeakQuota(member), l.lapsed)
	due := max(l.Part(), min(l.share*float64(peak), oldQuotaShare*capacity))
	margin := min(due, max(0, capacity-due)/marginShare)
	// A small host may hold a copy of a large object that a larger one took.
	overdraft := float64(max(l.Self.Capacity, l.average) / overdraftShare)
	return max(due+margin+copyOverdrafts*overdraft, l.stretched()+overdraft)
}
