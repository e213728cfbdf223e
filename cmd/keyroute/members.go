package main

import (
	"context"
	"os"

	"golang.org/x/term"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/console"
	"keyroute.example/keyroute/internal/control"
)

func init() {
	register("members", "List the members and the open motions.", &membersCmd{})
	register("vouch", "Vote to admit newcomers, to readmit a member, or for an open motion.", &vouchCmd{})
	register("home", "Admit, hand over or close a home.", &homeCmd{})
	register("expel", "Vote to expel a member, with their devices and home.", &expelCmd{})
	register("withdraw", "Take back your vote or objection on a motion that is not settled.", &withdrawCmd{})
	register("object", "Object to a motion, so that the laptops do not settle it.", &objectCmd{})
	register("leave", "Leave the cooperative.", &leaveCmd{})
	register("settle", "Vote to make recent decisions final.", &settleCmd{})
	register("device", "List, add and revoke your devices.", &deviceCmd{})
	register("host", "Show or change what this donated laptop gives.", &hostCmd{})
}

func (f dirFlag) desk() *console.Desk { return console.NewDesk(f.Dir, os.Stdout).For(f.group) }

// atDesk runs act, and explains a failure that comes of an upgrade without a restart.
func (f dirFlag) atDesk(act func(*console.Desk) error) error {
	return control.BlameVersion(context.Background(), f.Dir, act(f.desk()))
}

// gravely is embedded by commands that ask first when they run on a terminal.
type gravely struct {
	dirFlag
	Yes bool `help:"Do not ask first." short:"y"`
}

func (g gravely) atDesk(ctx context.Context, act func(*console.Desk) error) error {
	return g.dirFlag.atDesk(func(d *console.Desk) error {
		switch {
		case g.Yes:
		case term.IsTerminal(int(os.Stdin.Fd())):
			d.Confirm = func() error { return confirm(ctx) }
		default:
			d.Unattended = true
		}
		return act(d)
	})
}

type membersCmd struct{ dirFlag }

func (c *membersCmd) Run() error { return c.atDesk((*console.Desk).Members) }

type vouchCmd struct {
	gravely
	codeArg
}

func (*vouchCmd) Help() string {
	return "Give up to 256 newcomers' requests, the IDs of open motions from `keyroute members`, or the name of a " +
		"former member. Vouch only for someone you know, after checking with them that the request is theirs."
}

func (c *vouchCmd) Run(ctx context.Context) error {
	text, err := c.text(ctx, "the newcomer's request")
	if err != nil {
		return err
	}
	return c.atDesk(ctx, func(d *console.Desk) error { return d.Vouch(ctx, text) })
}

type homeCmd struct {
	Add      homeAddCmd      `cmd:"" help:"Vote to admit a member's home. Do so only if no other home shares its building or its line."`
	Mandate  homeMandateCmd  `cmd:"" help:"Vote to let volunteers admit a number of homes, for a time."`
	Deputy   homeDeputyCmd   `cmd:"" help:"Name a member who hears of your laptops, and may retire or revoke them."`
	Handover homeHandoverCmd `cmd:"" help:"Propose that another member keeps your home and its laptops."`
	Close    homeCloseCmd    `cmd:"" help:"Take your home out of the cooperative, once its laptops have retired."`
}

type homeAddCmd struct {
	dirFlag
	Keeper string `arg:"" help:"The name or key of the member who lives there."`
}

func (c *homeAddCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.AddHome(ctx, c.Keeper) })
}

type homeHandoverCmd struct {
	dirFlag
	Heir string `arg:"" help:"The name or key of the member who is to keep it."`
}

func (c *homeHandoverCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.HandOver(ctx, c.Heir) })
}

type homeCloseCmd struct {
	gravely
	phraseFlag
}

func (c *homeCloseCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.CloseHome(ctx, c.asker(ctx)) })
}

type leaveCmd homeCloseCmd

func (c *leaveCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.Leave(ctx, c.asker(ctx)) })
}

type withdrawCmd struct {
	dirFlag
	Motions []string `arg:"" help:"The motion's ID from 'keyroute members', or the name of the member whom it is about."`
}

func (c *withdrawCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.Withdraw(ctx, c.Motions) })
}

type objectCmd withdrawCmd

func (c *objectCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.Object(ctx, c.Motions) })
}

type expelCmd struct {
	gravely
	Member string `arg:"" help:"The member's name or key."`
}

func (c *expelCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.Expel(ctx, c.Member) })
}

type settleCmd struct {
	gravely
	Also []string `help:"Also make final this motion, which has not passed." placeholder:"MOTION"`
	Drop []string `help:"Make this motion void, even if it has passed." placeholder:"MOTION"`
}

func (c *settleCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.Settle(ctx, c.Also, c.Drop) })
}

type deviceCmd struct {
	List   deviceListCmd   `cmd:"" default:"withargs" help:"List your devices."`
	Add    deviceAddCmd    `cmd:"" help:"Take donated laptops into your home, by their codes or offers. For another device of your own, run 'keyroute recover' on it."`
	Retire deviceRetireCmd `cmd:"" help:"Have a laptop that you keep or tend hand on all that it holds."`
	Revoke deviceRevokeCmd `cmd:"" help:"Shut a lost or retired device out for ever."`
	Rekey  deviceRekeyCmd  `cmd:"" help:"Change your keys, and give the new ones to all your devices that are not revoked."`
}

type deviceListCmd struct{ dirFlag }

func (c *deviceListCmd) Run() error { return c.atDesk((*console.Desk).Devices) }

type deviceAddCmd struct {
	dirFlag
	codeArg
	phraseFlag
}

func (c *deviceAddCmd) Run(ctx context.Context) error {
	text, err := c.text(ctx, "each laptop's code or offer")
	if err != nil {
		return err
	}
	return c.atDesk(func(d *console.Desk) error { return d.AddLaptops(ctx, text, c.asker(ctx)) })
}

type deviceRekeyCmd homeCloseCmd

func (c *deviceRekeyCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.Rekey(ctx, c.asker(ctx)) })
}

type deviceRevokeCmd struct {
	gravely
	phraseFlag
	Device string `arg:"" help:"The device's name or key."`
}

func (c *deviceRevokeCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.Revoke(ctx, c.Device, c.asker(ctx)) })
}

type hostCmd struct {
	dirFlag
	Disk       *console.Size `help:"The disk space to give, such as 300GB." placeholder:"SIZE"`
	Uplink     *float64      `help:"The most of the uplink to use, in Mbit/s. 0 is whatever the household leaves free." placeholder:"MBIT"`
	Retire     *bool         `negatable:"" help:"Take nothing new, and hand on what it holds."`
	MonthlyCap *float64      `help:"The GB that this home may send in a month before others take over its copying. 0 is no cap." placeholder:"GB"`
	Away       *int          `help:"Say that this home's laptops will be off for so many days, at most 35." placeholder:"DAYS"`
	// StayAwake sets config.SleepNever, which says what it gains, why it is off and when to turn it on.
	StayAwake *bool `negatable:"" help:"On mains, keep running with the lid shut, where the system allows."`
}

func (c *hostCmd) Run(ctx context.Context) error {
	err := c.atDesk(func(d *console.Desk) error {
		return d.Host(ctx, api.HostChange{
			Capacity: (*int64)(c.Disk), UplinkMbit: c.Uplink, Retiring: c.Retire, StayAwake: c.StayAwake,
			MonthlyCapGB: c.MonthlyCap, AwayDays: c.Away,
		})
	})
	if err != nil || c.StayAwake == nil || !*c.StayAwake {
		return err
	}
	return getLeaveToStayAwake(ctx)
}
