package main

import (
	"context"

	"keyroute.example/keyroute/internal/console"
	"keyroute.example/keyroute/internal/object/rescue"
)

type rescueReadCmd struct {
	dirFlag
	groupFlag
	Bucket      string `arg:"" optional:"" help:"One of your buckets. Left out, all of them."`
	WithDoubted bool   `help:"Also count what is set apart, as it may be forged or deleted long ago."`
}

func (*rescueReadCmd) Help() string {
	return "This changes nothing in the cooperative, and needs nobody's vote. One laptop with a copy is enough. " +
		"Each run adds to what earlier ones found, so the laptops need not be on together."
}

func (c *rescueReadCmd) Run(ctx context.Context) error {
	request := rescue.ReadRequest{Bucket: bucketName(c.Bucket), WithDoubted: c.WithDoubted}
	return c.atDesk(func(d *console.Desk) error { return d.ReadFound(ctx, request) })
}

type rescueForgetCmd struct {
	dirFlag
	groupFlag
}

func (c *rescueForgetCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.ForgetFound(ctx) })
}
