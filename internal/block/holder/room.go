package holder

import (
	"math"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// writableShare is the part of the cooperative's space that writes may fill. The rest covers uneven placement,
	// and the third copies of blocks whose other two holders still had room.
	writableShare = 0.85
	// limitsLife is how long a host's limits are used before they follow the verdicts again.
	limitsLife = time.Second
)

// limits is what a host's disk may be used for, under one roster and one set of verdicts.
type limits struct {
	self     roster.Device
	share    float64 // of a member's blocks, that this host must be ready to take
	stretch  float64 // times its part that a member may have here, while its whole quota is not used up
	night    float64 // its share among the hosts that are awake, if it is night
	writes   float64 // bytes on the disk at which new blocks are refused, so that the rest is left for repair
	repaired float64 // what writes will be once a loss has been repaired
	average  int64   // of the hosts' weights
	homes    int     // that are not gone
	gone     placement.Gone
}

func limitsOf(view roster.View, self roster.Device, gone map[identity.Key]bool) limits {
	hosts, all := view.Hosts(), layout.Of(view)
	l := limits{self: self, share: all.Share(self.Weight), stretch: stretch(view), average: all.Weight() / int64(max(len(hosts), 1))}
	if len(gone) > 0 {
		hosts = slices.DeleteFunc(slices.Clone(hosts), func(host roster.Device) bool { return gone[host.Key] && host.Key != self.Key })
		l.share = max(l.share, layout.New(hosts).Share(self.Weight))
	}
	l.homes, l.gone, l.writes = len(roster.HomeWeights(hosts)), gone, writable(hosts, self)
	// Two homes go on taking writes while the third is gone, and small ones that are left beside them must not make that worse.
	// So a verdict that would halve the limit leaves it as it was, with no room kept for a further loss.
	if len(gone) > 0 {
		if before := writable(view.Hosts(), self); 2*l.writes < before {
			l.writes, l.homes = before, min(l.homes, layout.Copies)
		}
	}
	l.repaired = l.writes
	return l
}

// writable is the bytes on a host's disk at which writes must stop, for the largest home to be repaired.
func writable(hosts []roster.Device, self roster.Device) float64 {
	if self.Weight == 0 {
		return 0
	}
	var space float64
	for stage := range roster.Stages(hosts) {
		space = max(space, repairable(stage))
	}
	homes, weights, offers := roster.HomeWeights(hosts), map[roster.HomeID]int64{}, map[roster.HomeID]int64{}
	for _, host := range hosts {
		if host.Weight > 0 {
			weights[host.Home], offers[host.Home] = weights[host.Home]+host.Weight, offers[host.Home]+host.Capacity
		}
	}
	due := space * expectedShare(homes, weights[self.Home])
	if space > repairable(hosts) {
		due = min(due*relief(space, homes, weights, offers), space)
	}
	return writableShare * min(due*float64(self.Weight)/float64(weights[self.Home]), float64(self.Capacity))
}

// repairable is the bytes of objects that some hosts can take, and still repair their largest home.
func repairable(hosts []roster.Device) float64 {
	homes, space := roster.HomeWeights(hosts), float64(roster.RepairableSpace(hosts))
	if len(homes) > layout.Copies {
		// Rankings give a light home more than its weight's share, so it is the first to fill up in a repair.
		space = min(space, float64(homes[0])/expectedShare(homes[:len(homes)-1], homes[0]))
	}
	return space
}

// relief is how many times their shares of a space the other homes must take, as some have no room for theirs.
func relief(space float64, homes []int64, weights, offers map[roster.HomeID]int64) float64 {
	shares := map[roster.HomeID]float64{}
	for home, weight := range weights {
		shares[home] = expectedShare(homes, weight)
	}
	for factor := 1.0; ; factor *= 1.01 {
		var held float64
		for home, share := range shares {
			held += min(factor*share, 1, float64(offers[home])/space)
		}
		if held >= layout.Copies || factor > float64(len(weights)) {
			return factor
		}
	}
}

// writableBefore is writable as it was before some homes were lost. A loss can raise the limit, as when four homes
// become three, and writes must not get to that room before repair has.
func writableBefore(view roster.View, self roster.Device, lost []roster.Device) float64 {
	hosts := slices.Clone(view.Hosts())
	for _, host := range lost {
		if !slices.ContainsFunc(view.Hosts(), func(d roster.Device) bool { return d.Home == host.Home }) {
			host.Retiring = false
			hosts = append(hosts, host)
		}
	}
	roster.Weigh(hosts)
	return writable(hosts, hosts[slices.IndexFunc(hosts, func(host roster.Device) bool { return host.Key == self.Key })])
}

// expectedShare is the part of all blocks that rankings give to a home of some weight. layout.Share errs upwards
// for heavy homes. Here that would let the two heaviest go on taking writes after the others had stopped.
func expectedShare(homes []int64, weight int64) float64 {
	if len(homes) <= layout.Copies {
		return 1
	}
	// A ranking is a race. A home holds about the volumes in which it has finished by the time that three usually have.
	finished := func(by float64, weights ...int64) (sum float64) {
		for _, w := range weights {
			sum -= math.Expm1(-float64(w) * by)
		}
		return sum
	}
	var total float64
	for _, w := range homes {
		total += float64(w)
	}
	by := layout.Copies / total
	for finished(by, homes...) < layout.Copies {
		by *= 1.01
	}
	return finished(by, weight)
}

// limitsCache saves a pass over the roster for each block.
type limitsCache struct {
	mu        sync.Mutex
	outlook   Outlook
	placement roster.Hash
	at        time.Time
	limits    limits
}

// Outlook is what repair knows of other hosts.
type Outlook interface {
	// Gone is the hosts that are gone for good, so that their copies fall to the others.
	Gone() placement.Gone
	// Lost lists the laptops that were lost, or whose disks were, so lately that repair may not be over.
	Lost() []roster.Device
	// Lacking is the bytes that this host has yet to fetch.
	Lacking() int64
}

// SetOutlook sets whom to ask. Until then no host counts as lost.
func (s *Server) SetOutlook(o Outlook) {
	s.cached.mu.Lock()
	defer s.cached.mu.Unlock()
	s.cached.outlook = o
}

// lostElsewhere reports whether another home than this one has lately lost a laptop.
func (s *Server) lostElsewhere(home roster.HomeID) bool {
	s.cached.mu.Lock()
	o := s.cached.outlook
	s.cached.mu.Unlock()
	return o != nil && slices.ContainsFunc(o.Lost(), func(host roster.Device) bool { return host.Home != home })
}

// limits has a zero weight if this host takes no new blocks.
func (s *Server) limits(view roster.View) limits {
	c := &s.cached
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.placement != view.Placement() || time.Since(c.at) > limitsLife {
		var gone map[identity.Key]bool
		if c.outlook != nil {
			gone = c.outlook.Gone()
		}
		self, _ := view.Device(s.cfg.Secret.Key())
		c.limits, c.placement, c.at = limitsOf(view, self, gone), view.Placement(), time.Now()
		c.limits.night = s.nightShare(view, self)
		if c.outlook != nil && self.Weight > 0 && c.outlook.Lacking() > self.Capacity/overdraftShare {
			if lost := c.outlook.Lost(); len(lost) > 0 {
				c.limits.writes = min(c.limits.writes, writableBefore(view, self, lost))
			}
		}
	}
	return c.limits.on(s.cfg.Store.Disk())
}

// on fits the limits to a real disk, which may have less room than the host offers.
func (l limits) on(disk int64) limits {
	l.writes = min(l.writes, writableShare*float64(disk))
	l.repaired = min(l.repaired, writableShare*float64(disk))
	return l
}
