package main

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/launch"
)

func init() {
	register("open", "Open your page: join, and use your files. It starts the node if need be.", &openCmd{})
	register("stop", "Stop this device's node.", &stopCmd{})
}

type openCmd struct {
	dirFlag
	Browser bool `help:"Open the link in a browser, besides printing it." default:"true" negatable:""`
	// AtLogin is off because it changes the user's system. The packages' shortcuts give it (journal/packages.md).
	AtLogin bool `help:"On a device that is not set up yet, also have the node start whenever you log in."`
}

func (*openCmd) Help() string {
	return "A node that this starts goes on running in the background, until `keyroute stop` or the next restart."
}

func (c *openCmd) Run(ctx context.Context) error {
	// Once a device is set up, its member may have chosen otherwise.
	if c.AtLogin && !api.IsSetUp(c.Dir) {
		if err := (autostart.Service{Name: autostart.DefaultName, Dir: c.Dir}).StartAtLogin(); err != nil {
			fmt.Println("It will not start by itself:", err)
		}
	}
	link, err := launch.Page(ctx, c.Dir)
	if err != nil {
		return control.BlameVersion(ctx, c.Dir, err)
	}
	fmt.Printf("This link opens your page. It works once, within an hour, and only on this computer:\n\n  %s\n\n", link)
	if !c.Browser {
		return nil
	}
	if err := launch.Browser(c.Dir, link); err != nil {
		fmt.Printf("No browser could be started (%v), so copy the link into one.\n", err)
		return nil
	}
	fmt.Println("Your browser is opening it.")
	return nil
}

type stopCmd struct{ dirFlag }

func (c *stopCmd) Run(ctx context.Context) error {
	err := launch.Stop(ctx, c.Dir)
	if errors.Is(err, control.ErrNotRunning) {
		fmt.Println("The node is not running.")
		return nil
	}
	if err == nil {
		fmt.Println("The node has stopped.")
	}
	return err
}
