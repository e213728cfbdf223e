package console

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/control"
)

// Share grants access to a bucket, and prints the code that guests accept it with.
func (d *Desk) Share(ctx context.Context, request api.ShareRequest) error {
	return carryOut(ctx, d.terminal, api.Share, request, talk[api.SharePlan, string]{result: d.sayShared})
}

func (d *Desk) sayShared(plan api.SharePlan, code api.Done[string]) {
	if plan.All {
		say(d.out, "Every member may now %s %s, later newcomers too. Pass this code round, "+
			"for `keyroute bucket accept`. "+
			"It holds the bucket's key, so keep it within the cooperative.\n\n%s",
			rights(plan.Access), plan.Bucket, code.Result)
		return
	}
	guests := []string{fmt.Sprint(plan.Member)}
	if len(plan.Many) > 0 {
		guests = nil
	}
	for _, guest := range plan.Many {
		guests = append(guests, fmt.Sprint(guest))
	}
	say(d.out, "%s may now %s %s. It appears on their page. "+
		"For `keyroute bucket accept`, send them this code. "+
		"It is of no use to anyone else.\n\n%s",
		english.WordSeries(guests, "and"), rights(plan.Access), plan.Bucket, code.Result)
}

// Unshare ends a member's access, or everyone's.
func (d *Desk) Unshare(ctx context.Context, request api.ShareRequest) error {
	err := carryOut(ctx, d.terminal, api.Unshare, request, talk[api.SharePlan, api.None]{result: d.sayUnshared})
	if err != nil || !request.All {
		return err
	}
	return d.Access(ctx, request.Bucket)
}

func (d *Desk) sayUnshared(plan api.SharePlan, _ api.Done[api.None]) {
	switch {
	case plan.All:
		say(d.out, "%s is no longer shared with everyone, and its code is void. "+
			"Members may have kept what they had read.",
			plan.Bucket)
	case plan.StillAll:
		say(d.out, "%s has no grant of their own now, but %s is still shared with everyone.", plan.Member, plan.Bucket)
	default:
		say(d.out, "%s can no longer use %s, but may have kept what they had read.", plan.Member, plan.Bucket)
	}
}

// Access prints who else may use a bucket.
func (d *Desk) Access(ctx context.Context, bucket string) error {
	list, err := api.ListAccess.At(ctx, d.site, control.BucketName{Bucket: bucket})
	if err == nil && len(list) == 0 {
		say(d.out, "%s is shared with nobody.", bucket)
	}
	for _, access := range list {
		who := access.Member.Label
		if access.All {
			who = "Every member who has its code"
		}
		say(d.out, "%s may %s it.", who, rights(access))
	}
	return err
}

// Accept adds the bucket that a code offers to this member's buckets.
func (d *Desk) Accept(ctx context.Context, text string) error {
	return carryOut(ctx, d.terminal, api.Accept, api.Pasted{Text: text}, talk[api.AcceptPlan, string]{
		result: func(plan api.AcceptPlan, name api.Done[string]) {
			say(d.out, "The bucket of %s is now on all your devices as\n\n%s", plan.Owner, name.Result)
		},
	})
}

func rights(access api.Access) string {
	if access.Write {
		return "read and write"
	}
	return "read"
}
