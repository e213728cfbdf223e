package main

import (
	"context"

	"keyroute.example/keyroute/internal/console"
)

func init() {
	register("retire", "Hand on all that this laptop holds, and say when it is safe to unplug.", &retireCmd{})
}

type retireCmd struct{ dirFlag }

func (*retireCmd) Help() string {
	return "The node must be running, and carries on if you interrupt this command. " +
		"`keyroute host --no-retire` calls it off."
}

func (c *retireCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.Retire(ctx) })
}
