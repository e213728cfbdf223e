package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/node"
)

// stopPatience is how long a stop may take. It waits for the disk, which may never answer. To end anyway is no worse than a crash.
const stopPatience = time.Minute

var errStopHung = errors.New("the node did not finish stopping within a minute, probably because its disk does not answer")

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
	return limitStop(func(stopping func()) error {
		watch := func(ctx context.Context, _ *node.Node) error { context.AfterFunc(ctx, stopping); return nil }
		return errors.Join(n.Run(ctx, watch, control.Serve, node.SaveMemory, node.WatchLid, node.KeepAwake), n.Close())
	})
}

// limitStop waits for run, but for no more than stopPatience after that has called stopping, which it may do once.
func limitStop(run func(stopping func()) error) error {
	ended := make(chan error, 2)
	go func() { ended <- run(func() { time.AfterFunc(stopPatience, func() { ended <- errStopHung }) }) }()
	return <-ended
}
