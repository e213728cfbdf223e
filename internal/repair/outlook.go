package repair

import (
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// outlook is the roster and the verdicts at one moment.
type outlook struct {
	view    roster.View
	gone    map[identity.Key]bool
	rosters uint64 // the service's counts, read before the rest
	changes uint64
}

func (s *Service) outlook() outlook {
	o := outlook{rosters: s.rosters.Load(), changes: s.changes.Load()}
	o.view, o.gone = s.cfg.Roster.Current(), s.court.Gone()
	return o
}

// ranking is up to n of a volume's hosts that are not gone, best first, in distinct homes.
func (o outlook) ranking(v block.Volume, n int) (hosts []identity.Key) {
	for _, d := range placement.Ranking(o.view, uint16(v), o.gone, n) {
		hosts = append(hosts, d.Key)
	}
	return hosts
}

// succession is all of a volume's hosts that are not gone, best first. Some share a home.
func (o outlook) succession(v block.Volume) (hosts []identity.Key) {
	for _, d := range placement.Succession(o.view, uint16(v), o.gone) {
		hosts = append(hosts, d.Key)
	}
	return hosts
}

// displaced is the hosts that would hold a volume but for habits.
func (o outlook) displaced(v block.Volume) (hosts []identity.Key) {
	for _, d := range placement.Displaced(o.view, uint16(v)) {
		hosts = append(hosts, d.Key)
	}
	return hosts
}

func (o outlook) home(host identity.Key) roster.HomeID {
	d, _ := o.view.Device(host)
	return d.Home
}

// oneEach keeps the first host of each home.
func (o outlook) oneEach(hosts []identity.Key) (kept []identity.Key) {
	for _, host := range hosts {
		if !o.inHomeOf(host, kept) {
			kept = append(kept, host)
		}
	}
	return kept
}

func (o outlook) homes(hosts []identity.Key) int { return len(o.oneEach(hosts)) }

// inHomeOf reports whether a host shares a home with any of the others.
func (o outlook) inHomeOf(host identity.Key, others []identity.Key) bool {
	home := o.home(host)
	return slices.ContainsFunc(others, func(other identity.Key) bool { return o.home(other) == home })
}

// displace reports whether copies on some hosts that outrank a host make its own needless.
func (o outlook) displace(above []identity.Key, host identity.Key) bool {
	return o.inHomeOf(host, above) || o.homes(above) >= placement.Copies
}

func (o outlook) holds(v block.Volume, host identity.Key) bool {
	return slices.Contains(o.ranking(v, placement.Copies), host)
}

// lostAHolder reports whether one of the hosts that writers use for a volume is gone.
func (o outlook) lostAHolder(v block.Volume) bool {
	return len(o.gone) > 0 && slices.ContainsFunc(placement.Holders(o.view, uint16(v), nil), func(d roster.Device) bool { return o.gone[d.Key] })
}

// removed reports whether a laptop is no longer admitted. It may still answer, but can make no calls.
func (o outlook) removed(laptop identity.Key) bool {
	_, admitted := o.view.Device(laptop)
	return !admitted
}
