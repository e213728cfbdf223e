package status

import (
	"fmt"

	"keyroute.example/keyroute/mesh/identity"
)

// One laptop in tirelessShare, and at least leastTireless, must stay awake for buckets to answer all night.
const tirelessShare, leastTireless = 20, 2

// Night says how many laptops stay awake through the night.
type Night struct {
	Answer
	Laptops int `json:"laptops"`
	Wanted  int `json:"wanted"`
}

// countNight is nil until some laptop has run for long enough to know.
func countNight(laptops int, heard map[identity.Key]reply) *Night {
	n, known := &Night{Wanted: max((laptops+tirelessShare-1)/tirelessShare, leastTireless)}, false
	for _, host := range heard {
		if known = known || host.Work.Tireless || host.Work.RanADay; host.Work.Tireless {
			n.Laptops++
		}
	}
	if !known {
		return nil
	}
	n.Answer = Answer{Good, fmt.Sprintf("Awake through the night: %d of %d laptops.", n.Laptops, laptops)}
	if n.Laptops < n.Wanted {
		n.Level = Notice
		n.Text += fmt.Sprintf(" Buckets may not answer at night or early in the morning. Ask for %d more to be left on mains, with `keyroute host --stay-awake`.",
			n.Wanted-n.Laptops)
	}
	return n
}
