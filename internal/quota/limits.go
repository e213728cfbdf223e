// Package quota decides whether a host takes a member's block. Each decision is a pure function of the host's Limits
// and the member's Usage. Measuring that usage is left to the caller, which is told what a decision needs.
package quota

import (
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// PolledHosts is the most hosts that a poll asks all of. Among more, one home's part is a few percent of a quota at
	// most, and only the hosts that have reported some of the member's bytes are asked.
	PolledHosts = 64
	// overdraftShare limits, as a share of a host's disk, how far a member may exceed its part of the
	// quota there. One object lives on one volume, so a large one must be able to overdraw.
	overdraftShare = 100
	// ownGain is how many times its part a member's own volumes must need of a host, for that to be allowed.
	ownGain = 4
)

// Limits is what a host's disk may be used for, under one roster and one set of verdicts.
type Limits struct {
	Self   roster.Device // has a zero weight if the host takes no new blocks
	Gone   placement.Gone
	Homes  int     // that are not gone
	Writes float64 // bytes on the disk at which new blocks are refused, so that the rest is left for repair

	view     roster.View
	share    float64      // of a member's blocks, that this host must be ready to take
	stretch  float64      // times its part that a member may have here, while its whole quota is not used up
	night    float64      // its share among the hosts that are awake, if it is night
	repaired float64      // what Writes will be once a loss has been repaired
	average  int64        // of the hosts' weights
	member   identity.Key // see For
	lapsed   int64        // see WithLapsed
}

// LimitsOf works out a host's limits by day, for a disk that has all the room that it offers.
func LimitsOf(view roster.View, self roster.Device, gone placement.Gone) Limits {
	hosts, all := view.Hosts(), layout.Of(view)
	l := Limits{
		Self:    self,
		Gone:    gone,
		view:    view,
		share:   all.Share(self.Weight),
		stretch: stretch(view),
		average: all.Weight() / int64(max(len(hosts), 1)),
	}
	if len(gone) > 0 {
		hosts = without(hosts, self, func(host identity.Key) bool { return gone[host] })
		l.share = max(l.share, layout.New(hosts).Share(self.Weight))
	}
	l.Homes = len(roster.HomeWeights(hosts))
	l.Writes = writable(hosts, self)
	// Two homes go on taking writes while the third is gone, and small ones that are left beside them must not make
	// that worse. So a verdict that would halve the limit leaves it as it was, with no room kept for a further loss.
	if len(gone) > 0 {
		before := writable(view.Hosts(), self)
		if 2*l.Writes < before {
			l.Writes = before
			l.Homes = min(l.Homes, layout.Copies)
		}
	}
	l.repaired = l.Writes
	return l
}

// without leaves out some hosts, but never self.
func without(hosts []roster.Device, self roster.Device, absent func(identity.Key) bool) []roster.Device {
	return slices.DeleteFunc(slices.Clone(hosts), func(host roster.Device) bool {
		return host.Key != self.Key && absent(host.Key)
	})
}

// stretch is how many times their parts the other homes must take, if a member's data misses the heaviest.
func stretch(view roster.View) float64 {
	homes := roster.HomeWeights(view.Hosts())
	if len(homes) <= layout.Copies || len(view.Hosts()) > PolledHosts {
		return 1
	}
	return layout.Copies / (layout.Copies - layout.Of(view).Share(homes[len(homes)-1]))
}

// WithSleepers allows for hosts that sleep. While half the homes or more do, those awake share all new blocks.
func (l Limits) WithSleepers(asleep func(identity.Key) bool) Limits {
	awake := layout.New(without(l.view.Hosts(), l.Self, asleep))
	if 2*awake.Homes() <= layout.Of(l.view).Homes() {
		l.night = awake.Share(l.Self.Weight)
	}
	return l
}

// WhileRepairing keeps the room that a host needs for what some lost laptops had. It has so many bytes to fetch.
func (l Limits) WhileRepairing(lacking int64, lost []roster.Device) Limits {
	if l.Self.Weight > 0 && lacking > l.Margin() && len(lost) > 0 {
		l.Writes = min(l.Writes, writableBefore(l.view, l.Self, lost))
	}
	return l
}

// Under takes quotas and owners from a later roster, which has the same hosts.
func (l Limits) Under(view roster.View) Limits {
	l.view = view
	return l
}

// For gives the limits of one member, as a group may have several quotas.
func (l Limits) For(member identity.Key) Limits {
	l.member = member
	return l
}

// OnDisk fits the limits to a real disk, on which the host can have so many bytes, whatever it offers.
func (l Limits) OnDisk(bytes int64) Limits {
	l.Writes = min(l.Writes, writableShare*float64(bytes))
	l.repaired = min(l.repaired, writableShare*float64(bytes))
	return l
}

// Night reports whether half the homes or more sleep.
func (l Limits) Night() bool { return l.night > 0 }

// Margin is a share of the disk that is small enough to be spared for one member or one upload.
func (l Limits) Margin() int64 { return l.Self.Capacity / overdraftShare }

func (l Limits) quota() float64 { return float64(l.view.QuotaOf(l.member)) }

// Part is how much of its quota a member may upload to this host.
func (l Limits) Part() float64 { return l.share * l.quota() }

// stretched is the most that a member whose data has missed a home may have here.
func (l Limits) stretched() float64 { return min(l.stretch*l.share, 1) * l.quota() }

// own is the member's allowance on a host of its own groups or volumes, where it replaces Part. It is zero among few
// hosts, where a backup has few holders anyway.
func (l Limits) own(member identity.Key) float64 {
	return l.ownOf(placement.OwnAllowances(l.view, member))
}

// everOwn also allows for what the member stored in its own volumes before uploads were striped.
func (l Limits) everOwn(member identity.Key) float64 {
	return max(l.own(member), l.ownOf(placement.VolumeAllowances(l.view, member)))
}

// ownGain is one for own groups. They have so many hosts that each needs little more than its part, and a member has
// few other groups to turn to. Among few hosts, a poll allows that anyway.
func (l Limits) ownGain() float64 {
	if placement.Stripes(l.view) && len(l.view.Hosts()) > PolledHosts {
		return 1
	}
	return ownGain
}

func (l Limits) ownOf(allowances map[identity.Key]int64) float64 {
	own := float64(allowances[l.Self.Key])
	if own > l.ownGain()*l.Part() {
		return own
	}
	return 0
}

func (l Limits) overdraft() float64 { return min(l.quota()-l.Part(), float64(l.Margin())) }

// WriteLine is the fill, as a share of Writes, at which a host refuses an upload of a size. A lock gets a little more,
// so that a backup can be restored from a full cooperative.
func WriteLine(total int64) float64 {
	if total <= lockSize {
		return 1 + 1.0/overdraftShare
	}
	return 1
}
