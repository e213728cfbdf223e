package main

import (
	"context"

	"keyroute.example/keyroute/internal/membership"
)

func init() {
	register("rescue", "Restart parts of the index whose laptops are gone for good.", &rescueCmd{})
}

type rescueCmd struct {
	dirFlag
	Code []string `arg:"" optional:"" help:"The plan that another member has signed, or a file that holds it. Left out, a new plan is made."`
	Sign bool     `help:"Agree to the losses that are listed. The last signature needed carries the plan out, which takes about two minutes."`

	WithoutRemoved bool `help:"Go ahead although removed laptops run another version of Keyroute. What only they hold is lost."`
}

func (*rescueCmd) Help() string {
	return "Without --sign this only shows what is stuck and what a rescue may lose. " +
		"Laptops that sleep look the same as laptops that are gone, so ask their keepers first."
}

func (c *rescueCmd) Run(ctx context.Context) (err error) {
	var text string
	if len(c.Code) > 0 {
		if text, err = (codeArg{Code: c.Code}).text(ctx, "the plan"); err != nil {
			return err
		}
		text += " " // an empty file is a bad plan, not a request for a new one
	}
	return c.atDesk(func(d *membership.Desk) error { return d.Rescue(ctx, text, c.Sign, c.WithoutRemoved) })
}
