package status

import (
	"context"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/placement"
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
	// Readable is the share of the member's checked objects that those laptops hold whole. It is absent if none was
	// checked.
	Readable *float64 `json:"readable,omitempty"`
}

// countNight is nil until some laptop has run for long enough to know. A home has one seat in a partition, so the
// laptops must also be in enough homes.
func countNight(view roster.View, heard map[identity.Key]reply) *Night {
	hosts := view.Hosts()
	n, known := &Night{}, false
	homes, awake := map[roster.HomeID]bool{}, map[roster.HomeID]bool{}
	for _, host := range hosts {
		homes[host.Home] = true
		known = known || heard[host.Key].Work.RanADay
		if staysAwake(view, host) {
			n.Laptops++
			awake[host.Home] = true
		}
	}
	if !known && n.Laptops == 0 {
		return nil
	}
	n.Wanted = max((len(hosts)+tirelessShare-1)/tirelessShare, n.Laptops+seat.TirelessHomes(len(homes))-len(awake))
	n.Answer = Answer{Good, fmt.Sprintf("Awake through the night: %d of %d laptops.", n.Laptops, len(hosts))}
	if n.Laptops < n.Wanted {
		n.Level = Notice
		n.Text += fmt.Sprintf(" Buckets may not answer at night or early in the morning. "+
			"Ask for %d more, in other homes, to be left on mains with `keyroute host --stay-awake`.",
			n.Wanted-n.Laptops)
	}
	return n
}

func staysAwake(view roster.View, host roster.Device) bool {
	return view.Habit(host.Key) > roster.Sleeps
}

// findNightly asks the spare hosts that stay awake for the blocks that no such holder has.
func (c *census) findNightly(ctx context.Context, blocks []*copies) {
	blocks = slices.DeleteFunc(slices.Clone(blocks), func(b *copies) bool { return b.nightly })
	c.ask(ctx, blocks, func(v uint16) []roster.Device {
		hosts := placement.Ranking(c.view, v, nil, placement.Copies+placement.Spares)
		return slices.DeleteFunc(hosts, func(host roster.Device) bool { return !staysAwake(c.view, host) })
	})
}

// noteData adds how much of a member's data will be readable tonight.
func (n *Night) noteData(view roster.View, d *Data) {
	if n == nil || d.Checked == 0 {
		return
	}
	n.Readable = new(float64(d.Nightly) / float64(d.Checked))
	if d.Nightly == d.Checked {
		n.Text += " They hold all of your objects that were checked."
		return
	}
	n.Text += fmt.Sprintf(" About %d%% of your objects will be readable tonight while the other laptops sleep.",
		100*d.Nightly/d.Checked)
	if more := (len(view.Hosts())+2)/3 - n.Laptops; more > 0 {
		n.Text += fmt.Sprintf(" For all of them, about %d more would have to stay on.", more)
	} else {
		n.Text += " The rest move to those laptops once they have stayed on for a week."
	}
}
