package lid

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/godbus/dbus/v5"
)

const (
	// A hook gets the delay that logind allows, 5 s unless the system has set another, less margin to end in.
	// It never gets more than longestGrace, since someone may be waiting to put the laptop in a bag.
	margin       = 250 * time.Millisecond
	longestGrace = 15 * time.Second

	logind      = "org.freedesktop.login1"
	managerPath = "/org/freedesktop/login1"
	manager     = logind + ".Manager"
)

// Watch calls the hooks until ctx ends, and then returns nil. It fails if logind cannot be reached.
func Watch(ctx context.Context, hooks Hooks) error {
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return fmt.Errorf("connecting to the system bus: %w", err)
	}
	defer bus.Close()
	for _, name := range []string{"PrepareForSleep", "PrepareForShutdown"} {
		if err := bus.AddMatchSignal(dbus.WithMatchSender(logind), dbus.WithMatchInterface(manager),
			dbus.WithMatchMember(name)); err != nil {
			return err
		}
	}
	signals := make(chan *dbus.Signal, 8)
	bus.Signal(signals)
	for err == nil {
		if err = delayOnce(ctx, bus, signals, hooks.Closing); err == nil {
			err = await(signals, false) // logind grants no new delay until the laptop is awake again
			hooks.Opened()
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// delayOnce holds delay locks, which are open files, until closing has run.
func delayOnce(ctx context.Context, bus *dbus.Conn, signals <-chan *dbus.Signal, closing func(context.Context)) error {
	// Anyone may delay either, but logind refuses one lock on both to a user who is not at the screen.
	for _, what := range []string{"sleep", "shutdown"} {
		var fd dbus.UnixFD
		if err := bus.Object(logind, managerPath).CallWithContext(ctx, manager+".Inhibit", 0,
			what, "Keyroute", "Handing this laptop's duties to others", "delay").Store(&fd); err != nil {
			return fmt.Errorf("asking logind for notice of %s: %w", what, err)
		}
		defer os.NewFile(uintptr(fd), "inhibitor").Close()
	}
	var allowed uint64
	if err := bus.Object(logind, managerPath).StoreProperty(manager+".InhibitDelayMaxUSec", &allowed); err != nil {
		return fmt.Errorf("asking logind how long it waits: %w", err)
	}
	grace := time.Duration(min(allowed, uint64(longestGrace.Microseconds())))*time.Microsecond - margin
	if err := await(signals, true); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	closing(ctx)
	return nil
}

// await waits for logind to say that sleep is coming, or that it is over.
func await(signals <-chan *dbus.Signal, coming bool) error {
	for signal := range signals {
		if signal.Path == managerPath && len(signal.Body) == 1 && signal.Body[0] == coming {
			return nil
		}
	}
	return errors.New("the system bus closed")
}
