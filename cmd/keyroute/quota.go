package main

import (
	"context"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/console"
)

func init() {
	register("quota", "Vote to change what each member may store.", &quotaCmd{})
}

type quotaCmd struct {
	gravely
	Size quotaArg `arg:"" help:"Such as 200GB, or auto to follow the cooperative's size."`
}

func (*quotaCmd) Help() string {
	return "It takes effect once the keepers of most homes have voted for it. `keyroute usage` shows the present quota."
}

func (c *quotaCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.Quota(ctx, api.QuotaRequest(c.Size)) })
}

type quotaArg api.QuotaRequest

func (q *quotaArg) UnmarshalText(text []byte) error {
	if string(text) == "auto" {
		q.Automatic = true
		return nil
	}
	return (*console.Size)(&q.Bytes).UnmarshalText(text)
}
