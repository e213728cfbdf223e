package main

import (
	"context"

	"keyroute.example/keyroute/internal/console"
)

func init() {
	register("rescue", "See what is stuck after laptops are lost, and get your buckets back.", &rescueCmd{})
}

type rescueCmd struct {
	Check     rescueCheckCmd     `cmd:"" default:"withargs" help:"Say what is stuck, and which step helps. This is the default."`
	Read      rescueReadCmd      `cmd:"" help:"Show what any laptop still has of your buckets, as read-only buckets."`
	Successor rescueSuccessorCmd `cmd:"" help:"Vote to start afresh beside the buckets whose laptops are gone for good."`
	Restore   rescueRestoreCmd   `cmd:"" help:"Bring your buckets back in that successor, under the same names."`
	Lacking   rescueLackingCmd   `cmd:"" help:"List objects that a laptop has and your buckets lack, or copy them back."`
	LetGo     rescueLetGoCmd     `cmd:"" help:"Give up your buckets as they were before a restore, to free their space."`
	Proceed   rescueProceedCmd   `cmd:"" help:"Have a new device use your buckets, although it has reached few laptops."`
	Forget    rescueForgetCmd    `cmd:"" help:"Remove the read-only buckets from this device."`
}

type rescueCheckCmd struct {
	dirFlag
	groupFlag
}

func (*rescueCheckCmd) Help() string {
	return "Laptops that sleep look the same as laptops that are gone, so ask their keepers first."
}

func (c *rescueCheckCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.Rescue(ctx) })
}
