package main

import (
	"context"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/console"
)

func init() {
	register("lend", "Lend some of this device's disk, to help on busy evenings.", &lendCmd{})
}

type lendCmd struct {
	dirFlag
	Size []string `arg:"" optional:"" help:"How much, such as 20GB, or \"off\". Without it, the present state is shown."`
}

func (c *lendCmd) Run(ctx context.Context) error {
	given := strings.Join(c.Size, " ") // people type "20 GB" too
	if given == "" {
		return c.atDesk(func(d *console.Desk) error { return d.Lending(ctx) })
	}
	var size console.Size
	if !strings.EqualFold(given, "off") {
		if size.UnmarshalText([]byte(given)) != nil {
			return fmt.Errorf(`%q is neither a size of 1MB or more, such as 20GB, nor "off"`, given)
		}
	}
	return c.atDesk(func(d *console.Desk) error { return d.Lend(ctx, size) })
}
