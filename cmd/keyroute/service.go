package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/demo"
	"keyroute.example/keyroute/internal/gateway/port"
	"keyroute.example/keyroute/internal/launch"
)

type serviceCmd struct {
	Install    serviceInstallCmd   `cmd:"" help:"Start the node now, and after every restart."`
	Uninstall  serviceUninstallCmd `cmd:"" help:"Stop the node, and start it no more. Its data stays."`
	AllowAwake allowAwakeCmd       `cmd:"" help:"With sudo: let a node keep this Linux laptop awake."`
	Serve      serviceRunCmd       `cmd:"" name:"run" hidden:"" help:"What Windows starts."`
	Hold       serviceHoldCmd      `cmd:"" hidden:"" help:"Keep the S3 port from other users while the node is stopped."`
}

func init() { register("service", "Keep this device's node running across reboots.", &serviceCmd{}) }

type serviceFlags struct {
	dirFlag
	Name string `help:"The service's name, if this machine runs several nodes." default:"keyroute"`
}

func (f serviceFlags) service() autostart.Service { return autostart.Service{Name: f.Name, Dir: f.Dir} }

type serviceInstallCmd struct{ serviceFlags }

func (c *serviceInstallCmd) Run(ctx context.Context) error {
	if demo.UnderGoRun() {
		return errors.New("`go run` deletes its program afterwards: install keyroute first, and run that")
	}
	settings, err := config.Load(c.Dir)
	if err != nil {
		return err
	}
	if _, err := control.Self.At(ctx, c.site(), control.None{}); err == nil {
		return fmt.Errorf("a node is already running in %s: stop it, or `keyroute service uninstall` if it "+
			"is a service", c.Dir)
	}
	service := c.service()
	service.S3 = settings.S3 != ""
	note, err := service.Install(ctx)
	if err == nil {
		fmt.Println("The node is starting, and will start by itself from now on. Leave this program where it is.", note)
	}
	return err
}

type serviceUninstallCmd struct{ serviceFlags }

func (c *serviceUninstallCmd) Run(ctx context.Context) error {
	err := c.service().Uninstall(ctx)
	if err != nil {
		return err
	}
	err = launch.Stop(ctx, c.Dir) // `keyroute open` may have started it
	if err != nil && !errors.Is(err, control.ErrNotRunning) {
		return err
	}
	fmt.Println("The node has stopped, and will not start by itself. Its data is still in", c.Dir)
	return nil
}

type serviceHoldCmd struct{ dirFlag }

func (c *serviceHoldCmd) Run(ctx context.Context) error {
	port.Hold(ctx, c.Dir, func(address string, err error) {
		if err != nil {
			fmt.Fprintf(os.Stderr, "Cannot hold %s yet: %v\n", address, err)
		} else {
			fmt.Printf("The S3 address is %q.\n", address)
		}
	})
	return autostart.Interrupted()
}

type serviceRunCmd struct{ serviceFlags }

func (c *serviceRunCmd) Run(ctx context.Context) error {
	// A Windows service has no standard error.
	log, err := os.OpenFile(filepath.Join(c.Dir, "service.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	os.Stderr = log
	return c.service().Run(ctx, (&runCmd{dirFlag: c.dirFlag}).Run)
}
