package console

import (
	"context"

	"keyroute.example/keyroute/internal/api"
)

// Quota votes to change what each member may store.
func (d *Desk) Quota(ctx context.Context, request api.QuotaRequest) error {
	how := voting(d, func(plan api.QuotaPlan) {
		say(d.out, "Each member may store %s now. If all stored the same, what the laptops offer would hold %s each.",
			Size(plan.From), Size(plan.Share))
		if request.Bytes > plan.Share {
			say(d.out, "With %s each, the disks can fill before anybody's quota does.", Size(request.Bytes))
		}
		say(d.out, "A change deletes nothing. Whoever has more than the new quota cannot upload until they have less.")
	})
	how.confirm = d.Confirm
	return carryOut(ctx, d.terminal, api.SetQuota, request, how)
}
