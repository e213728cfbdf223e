package console

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/api"
)

// retireReport spaces the lines of progress.
const retireReport = 30 * time.Second

// Host changes and prints what this laptop gives.
func (d *Desk) Host(ctx context.Context, change api.HostChange) error {
	return carryOut(ctx, d.terminal, api.ChangeHost, change, d.hosting())
}

func (d *Desk) hosting() talk[api.HostPlan, api.Hosting] {
	return talk[api.HostPlan, api.Hosting]{result: func(plan api.HostPlan, done api.Done[api.Hosting]) {
		if plan.Change.UplinkMbit != nil {
			say(d.out, "The uplink limit applies from the node's next start.")
		}
		d.sayHosting(done.Result)
	}}
}

func (d *Desk) sayHosting(h api.Hosting) {
	uplink := "whatever uplink the household leaves free"
	if h.UplinkMbit > 0 {
		uplink = fmt.Sprintf("up to %g Mbit/s", h.UplinkMbit)
	}
	say(d.out, "%s gives %s and %s.", h.Laptop.Name, Size(h.Laptop.Capacity), uplink)
	if h.Held > h.Laptop.Capacity {
		say(d.out, "It holds %s now, so it takes nothing new. It deletes nothing to fit: "+
			"it gets down to that size only as other laptops take its blocks over.", Size(h.Held))
	}
	if h.MonthlyCap > 0 {
		say(d.out, "Once its home has sent %s in a month, it copies only what no other home can send.", Size(h.MonthlyCap))
	}
	if !h.AwayUntil.IsZero() {
		say(d.out, "Its home may be away until %s.", h.AwayUntil.Local().Format(time.DateOnly))
	}
	if h.StayAwake {
		say(d.out, "On mains it stays awake with its lid shut, if the system allows that: the node's log says. "+
			"Keep its vents free.")
	}
	if h.Retiring {
		say(d.out, "It is retiring: it takes nothing new. Leave it running until `keyroute retire` says that it is "+
			"safe to unplug.")
	}
}

// Retire makes this laptop hand on all that it holds, and returns once it is safe to unplug. The running node does the
// work, so it goes on if Retire is interrupted.
func (d *Desk) Retire(ctx context.Context) error {
	if err := carryOut(ctx, d.terminal, api.Retire, api.None{}, d.hosting()); err != nil {
		return err
	}
	seldom := rate.Sometimes{Interval: retireReport}
	for {
		done, err := api.FollowRetirement.At(ctx, d.site, api.None{})
		if err != nil {
			return err
		}
		if done.Result.Safe || done.Failure != "" {
			return report(d.terminal, done, func() { d.sayRetirementEnded(done) })
		}
		seldom.Do(func() { d.sayWhatIsLeft(done.Result) })
	}
}

func (d *Desk) sayWhatIsLeft(r api.Retirement) {
	switch {
	case r.Blocks == 0:
		say(d.out, "Every block has been handed on, but %s.", r.Seats)
	case r.Blocks <= int64(r.Contested):
		say(d.out, "Blocks still to hand on: %d. A revoked device gave other laptops different bytes under "+
			"their names, "+
			"and this waits until three other homes can take this laptop's. "+
			"Wake or add a home, revoke a laptop that has the false bytes, or revoke this laptop and leave it running.", r.Blocks)
	default:
		say(d.out, "Blocks still to hand on: %d (%s). This waits for any new holder that is asleep.",
			r.Blocks, Size(r.Bytes))
	}
}

func (d *Desk) sayRetirementEnded(done api.Done[api.Retirement]) {
	r := done.Result
	if r.CalledOff != nil {
		d.sayHosting(*r.CalledOff)
	}
	if done.Failure != "" {
		return
	}
	if r.Damaged > 0 {
		say(d.out, "Damaged blocks that it could not hand on: %d. Their other holders replace them, "+
			"if they have good copies.",
			r.Damaged)
	}
	if r.Untold != "" {
		say(d.out, "Could not tell its keeper that it has finished, so `keyroute home close` will refuse: %s", r.Untold)
	}
	d.warnIfUnheard(done.Unheard)
	say(d.out, "It is safe to unplug this laptop. Afterwards, run `keyroute device revoke %s` on a device of your own.",
		r.Laptop.Short())
}
