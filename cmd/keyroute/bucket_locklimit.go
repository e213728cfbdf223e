package main

import (
	"context"

	"keyroute.example/keyroute/internal/console"
)

type bucketLockLimitCmd struct {
	gravely
	phraseFlag
	Years int `arg:"" optional:"" help:"The new limit. Without it, the present one is shown."`
}

func (c *bucketLockLimitCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.LockLimit(ctx, c.Years, c.asker(ctx)) })
}
