package main

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/node"
)

type runCmd struct {
	dirFlag
	LogLevel slog.Level `help:"debug, info, warn or error." default:"info" env:"KEYROUTE_LOG_LEVEL"`
}

func init() { register("run", "Run this device's node until interrupted.", &runCmd{}) }

func (c *runCmd) Run(ctx context.Context) error {
	lines := node.NewLogQueue(os.Stderr)
	defer lines.Flush()
	log := slog.New(slog.NewJSONHandler(lines, &slog.HandlerOptions{Level: c.LogLevel}))
	n, err := node.Open(c.Dir, log)
	if err != nil {
		return err
	}
	log.Info("started", "name", n.Config.Name, "address", n.Secret.Key().Address(), "host", n.Host() != nil, "gateway", n.Gateway != nil)
	return errors.Join(n.Run(ctx, control.Serve, node.SaveMemory, node.WatchLid, node.KeepAwake), n.Close())
}
