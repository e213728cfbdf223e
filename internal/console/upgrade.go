package console

import (
	"context"
	"strings"

	"keyroute.example/keyroute/internal/api"
)

// Upgrades prints the votes on releases, and how this device stands.
func (d *Desk) Upgrades(ctx context.Context) error {
	list, err := api.ListUpgrades.At(ctx, d.site, api.None{})
	if err != nil {
		return err
	}
	say(d.out, "This device runs %s.", list.Running)
	if list.OnTrial {
		say(d.out, "That is on trial for a few minutes. If it fails, the old program comes back by itself.")
	}
	if list.Follows {
		say(d.out, "It follows the members' vote.")
	}
	if len(list.Releases) == 0 {
		say(d.out, "No member has proposed a later release.")
	}
	for _, votes := range list.Releases {
		d.sayReleaseVotes(votes)
	}
	if list.Due {
		say(d.out, "%s", list.Advice)
	}
	if list.Agreed && list.Stopped {
		say(d.out, "Its node is not running, so start that.")
	}
	return nil
}

func (d *Desk) sayReleaseVotes(v api.ReleaseVotes) {
	say(d.out, "%s, with the hash %s", v.Version, v.Hash)
	switch {
	case len(v.Voters) == 0:
		say(d.out, "  has no votes.")
		return
	case v.Carried:
		say(d.out, "  is carried.")
	case v.Homes < v.Needed:
		say(d.out, "  has the keepers of %d of the %d homes that it needs.", v.Homes, v.Needed)
	default:
		say(d.out, "  needs the votes of more senior members.")
	}
	say(d.out, "  For it: %s.", strings.Join(v.Voters, ", "))
}

// VoteOnRelease votes for a release, or takes that back.
func (d *Desk) VoteOnRelease(ctx context.Context, request api.ReleaseRequest) error {
	return carryOut(ctx, d.terminal, api.VoteOnRelease, request, talk[api.ReleasePlan, api.ReleaseVotes]{
		plan: func(plan api.ReleasePlan) {
			switch {
			case plan.Withdraw && plan.Already:
				say(d.out, "You have not voted for that release.")
			case plan.Withdraw:
				say(d.out, "This takes back your vote for %s. Devices that have it keep it.", plan.Release.Version)
			case plan.Already && request.File == "":
				say(d.out, "You have voted for that release already.")
			default:
				say(d.out, "This votes for %s, with the hash %s", plan.Release.Version, plan.Release.Hash)
				say(d.out, "Laptops that follow the vote will run it. So vote only if you have rebuilt it, "+
					"or have its hash from somebody whom you trust.")
			}
			if plan.Systems != nil {
				say(d.out, "It has programs for %s.", strings.Join(plan.Systems, ", "))
			}
		},
		confirm: d.confirm,
		result: func(_ api.ReleasePlan, done api.Done[api.ReleaseVotes]) {
			d.sayReleaseVotes(done.Result)
			d.warnIfUnheard(done.Unheard)
			if request.File != "" {
				say(d.out, "Once it is carried, keep this device on for an hour, as laptops fetch it from here.")
			}
		},
	})
}

// Install consents to the chosen release.
func (d *Desk) Install(ctx context.Context, request api.InstallRequest) error {
	return carryOut(ctx, d.terminal, api.Install, request, talk[api.InstallPlan, api.None]{
		plan: func(plan api.InstallPlan) {
			if !plan.To.Version.After(plan.From) {
				say(d.out, "This device runs %s, and the members have chosen no later release.", plan.From)
				return
			}
			say(d.out, "This takes this device from %s to %s, with the hash %s",
				plan.From, plan.To.Version, plan.To.Hash)
			if plan.Laptop && !plan.Anyway {
				say(d.out, "Its node restarts when the other laptops can do without it.")
			} else {
				say(d.out, "Its node restarts soon after it has fetched that. A long transfer may break off.")
			}
		},
		confirm: d.confirmPlan,
		result: func(api.InstallPlan, api.Done[api.None]) {
			say(d.out, "The node does the rest while it runs, and goes back if the new program fails. "+
				"`keyroute upgrade` shows how far it is.")
		},
	})
}

// FollowVotes gives or ends a keeper's consent to every release that is chosen.
func (d *Desk) FollowVotes(ctx context.Context, follow bool) error {
	how := talk[api.Following, api.None]{result: func(api.Following, api.Done[api.None]) {
		if follow {
			say(d.out, "This laptop follows the vote.")
		} else {
			say(d.out, "This laptop now waits for `keyroute upgrade install` before each release.")
		}
	}}
	if follow {
		how.plan = func(api.Following) {
			say(d.out, "This laptop will run every release that the keepers of most homes vote for, "+
				"without asking you.")
		}
		how.confirm = d.confirm
	}
	return carryOut(ctx, d.terminal, api.FollowVotes, api.Following{Follow: follow}, how)
}
