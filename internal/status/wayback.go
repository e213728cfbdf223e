package status

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"keyroute.example/keyroute/mesh/identity"
)

// waysBack names the laptops that have lasting addresses.
func waysBack(names, addresses map[identity.Key]string) (ways []string) {
	for key, address := range addresses {
		ways = append(ways, names[key]+" at "+Printable(address))
	}
	slices.Sort(ways)
	return ways
}

// wayBack says whether this device could find the cooperative again if every home got a new address at once.
func wayBack(self Self) Answer {
	const shown = 3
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
		ways := strings.Join(self.WaysBack[:min(len(self.WaysBack), shown)], " or ")
		return Answer{Good, "If every home gets a new address at once, devices find each other again through " + ways +
			"."}
	case !online || !self.Admitted:
		return Answer{Good, "None is needed yet."}
	}
	return Answer{Notice, "No laptop is known to have a fixed address or a name. " +
		"If every home gets a new address at once, as after a provider's outage, each will have to run " +
		"`keyroute connect`. To prevent that, one keeper forwards a UDP port to a laptop, gets a fixed address or a " +
		"dynamic DNS name, and puts `\"lasting_address\": \"NAME:PORT\"` in its config.json. " +
		"All devices then learn it by themselves."}
}
