package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/launch"
	"keyroute.example/keyroute/internal/node"
)

// stopPatience is how long a stop may take. It waits for the disk, which may never answer. To end anyway is no worse
// than a crash.
const stopPatience = time.Minute

var errStopHung = errors.New("the node did not finish stopping within a minute, probably because its disk " +
	"does not answer")

type runCmd struct {
	dirFlag
	LogLevel   slog.Level `help:"debug, info, warn or error." default:"info" env:"KEYROUTE_LOG_LEVEL"`
	AwaitSetup bool       `hidden:"" help:"If the directory holds no node, serve the page until that has made one."`
	Supervised bool       `hidden:"" help:"An earlier release has started this one, and listens to it."`
	OnTrial    bool       `hidden:"" help:"It has yet to decide whether to keep this one."`
}

func init() { register("run", "Run this device's node until interrupted.", &runCmd{}) }

func (c *runCmd) Run(ctx context.Context) error {
	lines := node.NewLogQueue(os.Stderr)
	defer lines.Flush()
	log := slog.New(slog.NewJSONHandler(lines, &slog.HandlerOptions{Level: c.LogLevel}))
	here := func(ctx context.Context) error { return c.runHere(ctx, log) }
	if c.Supervised {
		return launch.Supervised(ctx, c.Dir, here)
	}
	flags := []string{"--log-level", c.LogLevel.String()}
	return launch.Supervisor{Dir: c.Dir, Flags: flags, Log: log, Here: here}.Run(ctx)
}

func (c *runCmd) runHere(ctx context.Context, log *slog.Logger) error {
	for {
		err := c.runOnce(ctx, log)
		if !errors.Is(err, node.ErrReopen) {
			return err
		}
		log.Warn("the node starts again", "reason", err)
	}
}

func (c *runCmd) runOnce(ctx context.Context, log *slog.Logger) error {
	var running atomic.Pointer[node.Node]
	err := limitStop(ctx, func(stopping func()) error {
		n, serve, err := c.open(ctx, log)
		if err != nil {
			return err
		}
		running.Store(n)
		log.Info("started", "name", n.Config.Name, "address", n.Secret.Key().Address(), "host", n.Host() != nil,
			"gateway", n.Gateway != nil)
		watch := func(ctx context.Context, _ *node.Node) error { context.AfterFunc(ctx, stopping); return nil }
		services := []func(context.Context, *node.Node) error{
			watch, serve, node.SaveMemory, node.WatchLid, node.KeepAwake, node.WatchDisks, node.FollowReleases,
			node.RefuseLowLevel, node.FollowOrders,
		}
		if c.Supervised {
			services = append(services, launch.CrashIfHung)
		}
		if c.OnTrial {
			if err := n.Upgrade.BeginTrial(); err != nil {
				return errors.Join(err, n.Close())
			}
			services = append(services, launch.StandTrial)
		}
		return errors.Join(n.Run(ctx, services...), n.Close())
	})
	// An error would have a service manager or a supervisor start the node again.
	if n := running.Load(); err != nil && n != nil && n.IsDismissed() {
		log.Error("the node has stopped as it was told to, but not cleanly", "error", err)
		return nil
	}
	return err
}

// open returns the node, and what serves its control API.
func (c *runCmd) open(
	ctx context.Context, log *slog.Logger,
) (*node.Node, func(context.Context, *node.Node) error, error) {
	open := func() (*node.Node, error) { return node.Open(c.Dir, log) }
	if c.AwaitSetup && api.MayBeSetUp(c.Dir) {
		if err := config.Claim(c.Dir); err != nil {
			return nil, nil, err
		}
		n, server, err := control.AwaitSetUp(ctx, c.Dir, open)
		return n, server.Serve, err
	}
	n, err := open()
	return n, control.Serve, err
}

// limitStop waits for run, but for no more than stopPatience after ctx has ended or run has called stopping.
func limitStop(ctx context.Context, run func(stopping func()) error) error {
	ctx, stopping := context.WithCancel(ctx)
	defer stopping()
	ended := make(chan error, 1)
	go func() { ended <- run(stopping) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(stopPatience):
		return errStopHung
	}
}
