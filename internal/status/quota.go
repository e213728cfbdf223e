package status

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/object/usage"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/pace"
)

// quotaNotice is the percentage of the quota from which a member is warned.
const quotaNotice = 80

// addMeasured allows for old versions, unfinished uploads, kept objects and shared blocks, which no listing shows.
func (c *census) addMeasured(ctx context.Context, depth Depth) {
	if c.cfg.Measure == nil {
		return
	}
	effort := usage.Exact
	if depth != Everything {
		effort = usage.Sample
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, sampleWait/4) // the check of the copies matters more
		defer cancel()
	}
	m, err := c.cfg.Measure(ctx, effort)
	c.Kept = m.Total.Kept
	c.Unlisted = m.Total.Versions + m.Total.Unfinished
	if err != nil || m.Unread > 0 { // a listing charges each copy of an object in full
		c.Used += c.Unlisted
		c.Estimated = true
		return
	}
	c.Used = m.Total.Charged
	c.Unlisted = min(c.Unlisted, c.Used)
	c.Estimated = c.Estimated || m.Total.Estimated
}

// addUnlisted adds what the laptops hold of this member beyond the objects that were listed. Their figure is too high
// while blocks move. So it counts only if it is far higher, or the member can no longer list a bucket.
func (c *census) addUnlisted(ctx context.Context) {
	beyond := c.Used + c.Used/2
	if c.shutOut {
		beyond = c.Used
	}
	if c.held(ctx, false).Live <= beyond { // which costs the laptops nothing
		return
	}
	held := c.held(ctx, true)
	c.Kept = held.Kept
	if held.Live > beyond {
		c.Unlisted += held.Live - c.Used
		c.Used = held.Live
	}
}

// held is the member's bytes on the laptops that are awake, for each of a block's three copies. Unless they are
// sorted, all count as live.
func (c *census) held(ctx context.Context, sorted bool) block.Holding {
	var live, kept atomic.Int64
	awake := slices.DeleteFunc(slices.Clone(c.view.Hosts()), func(host roster.Device) bool {
		return !c.laptops[host.Key].Awake
	})
	askEach(awake, func(host roster.Device) {
		ctx, cancel := context.WithTimeout(ctx, 2*vitalsWait)
		defer cancel()
		// No answer counts as zero.
		taken, _ := block.TakenMethod.Call(ctx, c.cfg.Endpoint, rpc.Call{To: host.Key, Class: pace.Index}, sorted)
		live.Add(min(max(taken.Live, 0), host.Capacity))
		kept.Add(min(max(taken.Kept, 0), host.Capacity))
	})
	return block.Holding{Live: live.Load() / roster.Copies, Kept: kept.Load() / roster.Copies}
}

// room compares the member's use with the quota.
func (d *Data) room() Answer {
	percent := int64(100 * float64(d.Used) / float64(max(d.Quota, 1)))
	text := fmt.Sprintf("You use %s of %s (%d%%).", size(d.Used), size(d.Quota), percent)
	if d.Estimated {
		text += " That is an estimate: `keyroute usage --all` counts every object."
	}
	if d.Unlisted > d.Quota/100 {
		text += fmt.Sprintf(" No listing shows %s of that: it is in old versions or unfinished uploads, "+
			"was deleted lately, or lies in a bucket that is no longer shared with you, where only the owner can "+
			"delete it. `keyroute usage` says more.", size(d.Unlisted))
	}
	const remedy = " Deleting objects makes room within a minute."
	if d.Kept > d.Quota/100 {
		text += fmt.Sprintf(" Another %s of deleted and overwritten objects is kept, so that it can be brought back.",
			size(d.Kept))
	}
	const keptRemedy = " Deleting does not help. Wait until they are 30 days old, " +
		"or run `keyroute history forget BUCKET`."
	withKept := int64(100 * float64(d.Used+d.Kept) / float64(max(quota.KeptQuotas*d.Quota, 1)))
	switch {
	case withKept >= 100 && d.Kept >= d.Quota:
		return Answer{Trouble, text + " Those have used up their room, so uploads are refused." + keptRemedy}
	case percent >= quotaNotice && d.Estimated:
		return Answer{Notice, text + " Your quota seems to be full, or nearly." + remedy}
	case percent >= 100:
		return Answer{Trouble, text + " Your quota is full, so uploads are refused." + remedy}
	case percent >= quotaNotice:
		return Answer{Notice, text + " Your quota is nearly full." + remedy}
	case withKept >= quotaNotice:
		return Answer{Notice, text + " Those have nearly used up their room." + keptRemedy}
	}
	return Answer{Good, text}
}
