package main

import (
	"context"
	"os"

	"keyroute.example/keyroute/lab/drill"
)

func init() {
	register("drill", "Do harm to a preloaded, idle cooperative, and measure its repair.", &drillCmd{})
}

type drillCmd struct {
	Cooperative cooperativeFlags `embed:""`

	Drill string `arg:"" enum:"loss,household,return,second,naps,scrub,retire,grow,collect,full,crowd,tight,restore,album,habits" help:"One of ${enum}."`
}

func (c *drillCmd) Run(ctx context.Context) error {
	w, opts, err := c.Cooperative.load()
	if err != nil {
		return err
	}
	return drill.Run(ctx, c.Drill, w, opts, os.Stdout)
}
