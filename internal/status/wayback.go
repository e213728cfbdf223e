package status

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// noteWaysBack names the laptops that have lasting addresses.
func (s *Self) noteWaysBack(names map[identity.Key]string, ways map[mesh.WayBack]mesh.LastingState) {
	for way, state := range ways {
		list := &s.UntriedWaysBack
		switch state {
		case mesh.LastingAnswers:
			list = &s.WaysBack
		case mesh.LastingSilent:
			list = &s.SilentWaysBack
		}
		*list = append(*list, cmp.Or(names[way.Host], "a laptop")+" at "+Printable(way.Address))
		slices.Sort(*list)
	}
}

func someWays(ways []string) string {
	const shown = 3
	return strings.Join(ways[:min(len(ways), shown)], " or ")
}

// wayBack says whether this device could find the cooperative again if every home got a new address at once.
func wayBack(self Self) Answer {
	own, leadsTo, seen := self.Mesh.Lasting, self.Mesh.LastingLeadsTo, self.Mesh.Public.Addr()
	online := seen.IsGlobalUnicast() && !seen.IsPrivate()
	leadsHere := slices.ContainsFunc(leadsTo, func(e netip.AddrPort) bool { return e.Addr() == seen })
	switch {
	case own != "" && self.Admitted && self.Disk == nil:
		return Answer{Notice, "This device has a `lasting_address`, but others remember only those of donated laptops."}
	case own != "" && online && !leadsHere:
		return Answer{Notice, fmt.Sprintf("This laptop's `lasting_address`, %s, does not lead to %s, "+
			"where others see it. Correct it in config.json, or have the name brought up to date.", own, seen)}
	case len(self.WaysBack) > 0:
		return Answer{Good, "If every home gets a new address at once, devices find each other again through " +
			someWays(self.WaysBack) + "."}
	case len(self.SilentWaysBack) > 0:
		return Answer{Notice, "No answer has come from " + someWays(self.SilentWaysBack) + ". " +
			"Unless that laptop is asleep, its keeper should check its `lasting_address`, and that the router forwards " +
			"that UDP port. Until then, devices lose each other if every home gets a new address at once."}
	case len(self.UntriedWaysBack) > 0:
		return Answer{Good, "Devices are to find each other again through " + someWays(self.UntriedWaysBack) + ". " +
			"This one has not been able to try that: `keyroute doctor` in another home tells whether it works."}
	case !online || !self.Admitted:
		return Answer{Good, "None is needed yet."}
	}
	return Answer{Notice, "No laptop is known to have a fixed address or a name. " +
		"If every home gets a new address at once, as after a provider's outage, each will have to run " +
		"`keyroute connect`. To prevent that, one keeper forwards a UDP port to a laptop, gets a fixed address or a " +
		"dynamic DNS name, and puts `\"lasting_address\": \"NAME:PORT\"` in its config.json. " +
		"All devices then learn it by themselves."}
}
