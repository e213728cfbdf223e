package console

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/mesh/identity"
)

// For returns the same desk, working on a group's buckets. With the zero key it works on the member's own.
func (d *Desk) For(group identity.Key) *Desk {
	other := *d
	other.site.Group = group
	return &other
}

// Groups prints the groups, and the proposals in which this member has a part.
func (d *Desk) Groups(ctx context.Context) error {
	all, err := api.ListGroups.At(ctx, d.site, api.None{})
	if err != nil {
		return err
	}
	if len(all.Groups) == 0 {
		say(d.out, "There are no groups. `keyroute group found` proposes one.")
	}
	table := tabwriter.NewWriter(d.out, 0, 0, 2, ' ', 0)
	for i, g := range all.Groups {
		if i == 0 {
			say(table, "GROUP\tQUOTA\tMANAGERS")
		}
		quota := Size(g.Quota).String()
		if g.Expelled {
			quota = "expelled"
		}
		say(table, "%s\t%s\t%s", g.Label, quota, labels(g.Managers))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, p := range all.Proposals {
		say(d.out, "\n%s proposes to %s.\n%s", p.Author, p.Text, awaiting(p))
	}
	return nil
}

func labels(people []api.Person) string {
	var all []string
	for _, p := range people {
		all = append(all, p.Label)
	}
	return strings.Join(all, ", ")
}

// awaiting says what a proposal still lacks.
func awaiting(p api.Proposal) string {
	var who []string
	if len(p.Awaited) > 0 {
		who = append(who, labels(p.Awaited))
	}
	if p.Managers > 0 {
		who = append(who, fmt.Sprintf("%d more of the present managers", p.Managers))
	}
	if len(who) == 0 {
		return "Its managers have signed. Members now vote for it, as for a newcomer: keyroute vouch " + p.ShortID()
	}
	return fmt.Sprintf("It waits for %s to run: keyroute group sign %s", strings.Join(who, ", and "), p.ShortID())
}

// FoundGroup proposes a group.
func (d *Desk) FoundGroup(ctx context.Context, q api.GroupRequest, ask AskPhrase) error {
	return changeGroup(ctx, d, api.FoundGroup, q, d.sayTerm, ask)
}

// ChangeManagers proposes who is to manage a group.
func (d *Desk) ChangeManagers(ctx context.Context, q api.ManagersRequest, ask AskPhrase) error {
	return changeGroup(ctx, d, api.ChangeManagers, q, d.sayTerm, ask)
}

// SignForGroup agrees to either.
func (d *Desk) SignForGroup(ctx context.Context, which string, ask AskPhrase) error {
	return changeGroup(ctx, d, api.SignForGroup, api.Named{Name: which}, d.sayTerm, ask)
}

// RenewGroup changes a group's keys.
func (d *Desk) RenewGroup(ctx context.Context, which string, ask AskPhrase) error {
	sayPlan := func(plan api.RenewalPlan) { say(d.out, "The group %s gets new keys.", plan.Group) }
	return changeGroup(ctx, d, api.RenewGroup, api.Named{Name: which}, sayPlan, ask)
}

func (d *Desk) sayTerm(plan api.TermPlan) {
	say(d.out, "The group %s is to be managed by %s. Each of them can read, share and delete all of its files.",
		plan.Group, labels(plan.Managers))
	if len(plan.Leaving) > 0 {
		say(d.out, "%s will no longer manage it or be its guest, and cannot read what is written afterwards.", labels(plan.Leaving))
	}
	if plan.Forgetter != nil {
		say(d.out, "Until the next change of managers, %s can also ERASE ITS DELETED FILES FOR GOOD, so that no undo brings them back.",
			plan.Forgetter)
	}
}

// changeGroup fails while some bucket may still serve a former manager.
func changeGroup[Request, Plan any](
	ctx context.Context, d *Desk, action api.Action[Request, Plan, api.GroupNews], request Request, sayPlan func(Plan), ask AskPhrase,
) error {
	var exposed string
	result := func(_ Plan, done api.Done[api.GroupNews]) {
		news := done.Result
		exposed = news.Exposed
		d.warnIfUnheard(done.Unheard)
		switch {
		case done.Failure != "":
		case news.Waiting != nil:
			say(d.out, "You have signed. %s", awaiting(*news.Waiting))
		case news.NewKeys:
			d.confirmGroupsSharing(ctx, news.Group)
		default:
			say(d.out, "You have signed, and that is in force.")
		}
	}
	how := talk[Plan, api.GroupNews]{plan: sayPlan, confirm: d.Confirm, phrase: ask, result: result}
	if err := carryOut(ctx, d.terminal, action, request, how); err != nil || exposed == "" {
		return err
	}
	return errors.New(exposed)
}

// confirmGroupsSharing is confirmSharing for groups whose keys have changed.
func (d *Desk) confirmGroupsSharing(ctx context.Context, groups ...api.Person) {
	for _, g := range groups {
		say(d.out, "\nThe group %s has new keys.", g)
		if err := control.BlameVersion(ctx, d.site.Dir, d.For(g.Key).tryConfirmSharing(ctx)); err != nil {
			say(d.out, "\nIts shared buckets take no writes until a manager has confirmed their guests, and that was not finished: %v.\n"+
				"End any access that is wrong, with `keyroute bucket unshare --group %s`. Then run `keyroute group renew %[2]s`.",
				err, g.Key.Short())
		}
	}
}

// GroupQuota votes to give a group so many members' quotas.
func (d *Desk) GroupQuota(ctx context.Context, q api.SharesRequest) error {
	how := voting(d, func(plan api.SharesPlan) {
		say(d.out, "The group may store %s now, and would have %s. A change deletes nothing.", Size(plan.From), Size(plan.To))
	})
	how.confirm = d.Confirm
	return carryOut(ctx, d.terminal, api.SetGroupQuota, q, how)
}
