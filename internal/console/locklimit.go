package console

import (
	"context"
	"fmt"

	"keyroute.example/keyroute/internal/api"
)

// LockLimit shows for how long objects can be locked, and raises that unless years is zero.
func (d *Desk) LockLimit(ctx context.Context, years int, ask AskPhrase) error {
	request := api.LockLimitRequest{Years: years}
	return carryOut(ctx, d.terminal, api.RaiseLockLimit, request, talk[api.LockLimitPlan, api.None]{
		plan: func(plan api.LockLimitPlan) {
			say(d.out, "Objects in your buckets can be locked in compliance mode for up to %s.", inYears(plan.From))
			if plan.To > plan.From {
				say(d.out, "This raises that to %s, for good. Whoever can write to your buckets, even a thief,\n"+
					"could then fill your quota for that long. Not even you could delete it.", inYears(plan.To))
			}
		},
		confirm: d.confirmPlan,
		phrase:  ask,
		result: func(plan api.LockLimitPlan, _ api.Done[api.None]) {
			say(d.out, "The limit is now %s.", inYears(plan.To))
		},
	})
}

func inYears(n int) string {
	if n == 1 {
		return "a year"
	}
	return fmt.Sprint(n, " years")
}
