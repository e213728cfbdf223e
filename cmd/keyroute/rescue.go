package main

import (
	"context"

	"keyroute.example/keyroute/internal/membership"
)

func init() {
	register("rescue", "See what is stuck after laptops are lost, and get your buckets back.", &rescueCmd{})
}

type rescueCmd struct {
	Check  rescueCheckCmd  `cmd:"" default:"withargs" help:"Say what is stuck, and which step helps. This is the default."`
	Read   rescueReadCmd   `cmd:"" help:"Show what any laptop still has of your buckets, as read-only buckets."`
	Forget rescueForgetCmd `cmd:"" help:"Remove those read-only buckets from this device."`
}

type rescueCheckCmd struct {
	dirFlag
	Code []string `arg:"" optional:"" help:"The plan that another member has signed, or a file that holds it. Left out, a new plan is made."`
	Sign bool     `help:"Agree to the losses that are listed. The last signature needed carries the plan out, which takes about two minutes."`

	WithoutRemoved bool `help:"Go ahead although removed laptops run another version of Keyroute. What only they hold is lost."`
}

func (*rescueCheckCmd) Help() string {
	return "Without --sign this only shows what is stuck and what a rescue may lose. " +
		"Laptops that sleep look the same as laptops that are gone, so ask their keepers first."
}

func (c *rescueCheckCmd) Run(ctx context.Context) (err error) {
	var text string
	if len(c.Code) > 0 {
		if text, err = (codeArg{Code: c.Code}).text(ctx, "the plan"); err != nil {
			return err
		}
		text += " " // an empty file is a bad plan, not a request for a new one
	}
	return c.atDesk(func(d *membership.Desk) error { return d.Rescue(ctx, text, c.Sign, c.WithoutRemoved) })
}
