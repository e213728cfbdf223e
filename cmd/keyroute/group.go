package main

import (
	"context"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/console"
)

func init() {
	register("group", "Keep buckets with several managers, so that they outlive any one.", &groupCmd{})
}

type groupCmd struct {
	List     groupListCmd     `cmd:"" default:"withargs" help:"List the groups, and the proposals that concern you."`
	Found    groupFoundCmd    `cmd:"" help:"Propose a group, which you manage with two or more others."`
	Managers groupManagersCmd `cmd:"" help:"Propose to add or remove managers."`
	Sign     groupSignCmd     `cmd:"" help:"Agree to a proposal."`
	Renew    groupRenewCmd    `cmd:"" help:"Give a group new keys, and confirm its guests."`
	Quota    groupQuotaCmd    `cmd:"" help:"Vote to change what a group may store."`
}

func (*groupCmd) Help() string {
	return "A manager works on the group's buckets by adding --group NAME to `bucket`, `history`, `undo`, `usage`, `status`, `rescue` or `key add`."
}

type groupListCmd struct{ dirFlag }

func (c *groupListCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.Groups(ctx) })
}

type groupFoundCmd struct {
	gravely
	phraseFlag
	Name     string   `arg:"" help:"The group's name."`
	Managers []string `arg:"" help:"The other managers, by name or key."`
}

func (*groupFoundCmd) Help() string {
	return "Each manager then runs `keyroute group sign`, and members vote for the group as for a newcomer."
}

func (c *groupFoundCmd) Run(ctx context.Context) error {
	request := api.GroupRequest{Name: c.Name, Managers: c.Managers}
	return c.atDesk(ctx, func(d *console.Desk) error { return d.FoundGroup(ctx, request, c.asker(ctx)) })
}

type groupManagersCmd struct {
	gravely
	phraseFlag
	Name        string   `arg:"" help:"The group's name or key."`
	Add         []string `help:"A new manager. Give it once for each." placeholder:"MEMBER" sep:"none"`
	Remove      []string `help:"A manager who is to go. Give it once for each." placeholder:"MEMBER" sep:"none"`
	LetMeForget bool     `help:"Let you run 'keyroute history forget' for the group, until the next change."`
}

func (*groupManagersCmd) Help() string {
	return "It takes effect once most of the present managers and each new one have run `keyroute group sign`."
}

func (c *groupManagersCmd) Run(ctx context.Context) error {
	request := api.ManagersRequest{Group: c.Name, Add: c.Add, Remove: c.Remove, Forget: c.LetMeForget}
	return c.atDesk(ctx, func(d *console.Desk) error { return d.ChangeManagers(ctx, request, c.asker(ctx)) })
}

type groupSignCmd struct {
	gravely
	phraseFlag
	Proposal string `arg:"" help:"The proposal's ID, or its group's name."`
}

func (c *groupSignCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.SignForGroup(ctx, c.Proposal, c.asker(ctx)) })
}

type groupRenewCmd struct {
	gravely
	phraseFlag
	Name string `arg:"" help:"The group's name or key."`
}

func (c *groupRenewCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.RenewGroup(ctx, c.Name, c.asker(ctx)) })
}

type groupQuotaCmd struct {
	gravely
	Name   string `arg:"" help:"The group's name or key."`
	Quotas int64  `arg:"" help:"How many members' quotas it is to have, up to 20."`
}

func (*groupQuotaCmd) Help() string {
	return "It takes the keepers of most homes. For up to five quotas, twice as many senior members as admit a newcomer will do."
}

func (c *groupQuotaCmd) Run(ctx context.Context) error {
	request := api.SharesRequest{Group: c.Name, Shares: c.Quotas}
	return c.atDesk(ctx, func(d *console.Desk) error { return d.GroupQuota(ctx, request) })
}

// groupFlag is embedded by every command that can work on a group's buckets. Its AfterApply, below, finds the group.
type groupFlag struct {
	Group string `help:"Work on the buckets of a group that you manage." placeholder:"NAME"`
}

// actFor has the command's calls name the group, if one was given.
func (f *dirFlag) actFor(ctx context.Context, g groupFlag) error {
	if g.Group == "" {
		return nil
	}
	found, err := api.FindGroup.At(ctx, f.site(), api.Named{Name: g.Group})
	f.group = found.Key
	return err
}

// again is what a printed command needs, to work on the same buckets.
func (f dirFlag) again() string {
	if f.group.IsZero() {
		return ""
	}
	return " --group " + f.group.Short()
}

func (c *bucketAccessCmd) AfterApply(ctx context.Context) error  { return c.actFor(ctx, c.groupFlag) }
func (c *historyShowCmd) AfterApply(ctx context.Context) error   { return c.actFor(ctx, c.groupFlag) }
func (c *historyForgetCmd) AfterApply(ctx context.Context) error { return c.actFor(ctx, c.groupFlag) }
func (c *statusCmd) AfterApply(ctx context.Context) error        { return c.actFor(ctx, c.groupFlag) }
func (c *undoCmd) AfterApply(ctx context.Context) error          { return c.actFor(ctx, c.groupFlag) }
func (c *usageCmd) AfterApply(ctx context.Context) error         { return c.actFor(ctx, c.groupFlag) }
func (c *keyAddCmd) AfterApply(ctx context.Context) error        { return c.actFor(ctx, c.groupFlag) }
func (c *rescueCheckCmd) AfterApply(ctx context.Context) error   { return c.actFor(ctx, c.groupFlag) }
func (c *rescueReadCmd) AfterApply(ctx context.Context) error    { return c.actFor(ctx, c.groupFlag) }
func (c *rescueRestoreCmd) AfterApply(ctx context.Context) error { return c.actFor(ctx, c.groupFlag) }
func (c *rescueLackingCmd) AfterApply(ctx context.Context) error { return c.actFor(ctx, c.groupFlag) }
func (c *rescueForgetCmd) AfterApply(ctx context.Context) error  { return c.actFor(ctx, c.groupFlag) }
