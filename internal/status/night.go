package status

import (
	"fmt"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// One laptop in tirelessShare should stay awake, for buckets to answer all night.
const tirelessShare = 20

// Night says how many laptops stay awake through the night.
type Night struct {
	Answer
	Laptops int `json:"laptops"`
	Wanted  int `json:"wanted"`
}

// countNight is nil until some laptop has run for long enough to know. A home has one seat in a partition, so the
// laptops must also be in enough homes.
func countNight(hosts []roster.Device, heard map[identity.Key]reply) *Night {
	n, known := &Night{}, false
	homes, awake := map[roster.HomeID]bool{}, map[roster.HomeID]bool{}
	for _, host := range hosts {
		work := heard[host.Key].Work
		if homes[host.Home], known = true, known || work.Tireless || work.RanADay; work.Tireless {
			n.Laptops, awake[host.Home] = n.Laptops+1, true
		}
	}
	if !known {
		return nil
	}
	n.Wanted = max((len(hosts)+tirelessShare-1)/tirelessShare, n.Laptops+seat.TirelessHomes(len(homes))-len(awake))
	n.Answer = Answer{Good, fmt.Sprintf("Awake through the night: %d of %d laptops.", n.Laptops, len(hosts))}
	if n.Laptops < n.Wanted {
		n.Level = Notice
		n.Text += fmt.Sprintf(" Buckets may not answer at night or early in the morning. Ask for %d more, in other homes, to be left on mains with `keyroute host --stay-awake`.",
			n.Wanted-n.Laptops)
	}
	return n
}
