package status

import (
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/rpc"
)

// noteProtocols marks the laptops that the survey found to speak another protocol.
func (s *Service) noteProtocols(homes []Home) {
	for _, home := range homes {
		for i := range home.Laptops {
			home.Laptops[i].Protocol = s.cfg.Endpoint.Health().Of(home.Laptops[i].Key).Protocol
		}
	}
}

// Versions names the laptops that speak another protocol than this device, and says who must upgrade.
func (r Report) Versions() Answer {
	var advice []string
	if older := names(r.Homes, func(l Laptop) bool { return l.Protocol != 0 && l.Protocol < rpc.Protocol }); older != "" {
		advice = append(advice, "These laptops run an older Keyroute, and exchange no data with this device: "+older+". Upgrade them.")
	}
	if newer := names(r.Homes, func(l Laptop) bool { return l.Protocol > rpc.Protocol }); newer != "" {
		advice = append(advice, "These laptops run a newer Keyroute, and exchange no data with this device: "+newer+". Upgrade this device.")
	}
	// A newcomer has no roster, and so knows no laptop's name.
	if len(advice) == 0 && !r.Self.Admitted && slices.ContainsFunc(r.Self.Peers, func(p Peer) bool { return p.Protocol != rpc.Protocol }) {
		advice = append(advice, "Some neighbours run another version of Keyroute, and exchange no data with this device. Upgrade the older ones.")
	}
	if len(advice) == 0 {
		return Answer{Good, "Every laptop that answered speaks this device's protocol."}
	}
	return Answer{Trouble, strings.Join(advice, " ") + " Nothing is lost meanwhile."}
}
