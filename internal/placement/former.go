package placement

import (
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
)

// Former is the part of Search that probably held a volume under an earlier roster: every laptop of the homes near the
// top, and of those that were at the top before younger homes came. Homes that are leaving displace none.
func Former(view roster.View, volume uint16) []roster.Device {
	var ahead []int // the seniority of each home so far
	likely := map[roster.HomeID]bool{}
	return slices.DeleteFunc(Search(view, volume), func(host roster.Device) bool {
		if _, seen := likely[host.Home]; !seen {
			elders := 0
			for _, seniority := range ahead {
				if seniority <= host.Seniority {
					elders++
				}
			}
			likely[host.Home] = elders < Copies || len(ahead) < Copies+Spares
			if layout.Of(view).HomeWeight(host.Home) > 0 {
				ahead = append(ahead, host.Seniority)
			}
		}
		return !likely[host.Home]
	})
}
