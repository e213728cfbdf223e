package main

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/console"
)

type homeMandateCmd struct {
	gravely
	Volunteers []string `arg:"" optional:"" help:"Senior members, by name or key. Usually each home takes the votes of six."`
	Homes      int      `help:"How many homes they may admit." placeholder:"N"`
	Weeks      int      `help:"For how long, from when this is settled." placeholder:"N"`
	End        bool     `help:"Vote to end the present mandate instead."`
}

func (c *homeMandateCmd) Run(ctx context.Context) error {
	if c.End == (len(c.Volunteers) > 0) {
		return errors.New("either name the volunteers, with --homes and --weeks, or give --end")
	}
	request := api.MandateRequest{Volunteers: c.Volunteers, Homes: c.Homes, Weeks: c.Weeks}
	return c.atDesk(ctx, func(d *console.Desk) error { return d.GiveMandate(ctx, request) })
}

type homeDeputyCmd struct {
	dirFlag
	phraseFlag
	Member string `arg:"" optional:"" help:"Their name or key."`
	None   bool   `help:"Do without a deputy."`
}

func (c *homeDeputyCmd) Run(ctx context.Context) error {
	if c.None == (c.Member != "") {
		return errors.New("either name a member, or give --none")
	}
	return c.atDesk(func(d *console.Desk) error { return d.NameDeputy(ctx, c.Member, c.asker(ctx)) })
}

type deviceRetireCmd struct {
	dirFlag
	phraseFlag
	Laptop string `arg:"" help:"The laptop's name or key."`
	Off    bool   `help:"Call its retirement off."`
}

func (c *deviceRetireCmd) Run(ctx context.Context) error {
	request := api.OrderRequest{Name: c.Laptop, Off: c.Off}
	return c.atDesk(func(d *console.Desk) error { return d.RetireLaptop(ctx, request, c.asker(ctx)) })
}
