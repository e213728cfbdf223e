package lid

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/godbus/dbus/v5"
)

const (
	holdReason  = "Others in the cooperative read from this laptop"
	busPatience = 5 * time.Second
	gnomeIdle   = 4 // GNOME's flag against automatic suspend
)

// locks are what each hold adds. The lock on the lid stops only logind, and a desktop may act on the lid in its place.
var locks = map[Hold][]string{Idle: {"idle"}, Always: {"handle-lid-switch", "sleep"}}

// powerSupplies is a variable for tests.
var powerSupplies = "/sys/class/power_supply"

// onMains is false only if the laptop's own battery is running down. A mouse's has the scope "Device".
func onMains(context.Context) bool {
	supplies, _ := filepath.Glob(filepath.Join(powerSupplies, "*")) // the pattern is well formed
	for _, supply := range supplies {
		read := func(name string) string {
			value, _ := os.ReadFile(filepath.Join(supply, name)) // not every supply has every file
			return strings.TrimSpace(string(value))
		}
		if read("type") == "Battery" && read("scope") != "Device" && read("status") == "Discharging" {
			return false
		}
	}
	return true
}

// take asks logind, and the desktops, which have idle timers of their own.
func take(ctx context.Context, wanted Hold) (got Hold, release func(), err error) {
	var held []io.Closer
	release = func() {
		for _, hold := range held {
			_ = hold.Close() // nothing is written to it
		}
	}
	ctx, cancel := context.WithTimeout(ctx, busPatience)
	defer cancel()
	if session, err := dbus.SessionBusPrivateNoAutoStartup(); err == nil {
		held = append(held, session) // its holds end with the connection
		if session.Auth(nil) == nil && session.Hello() == nil {
			// At most one of the two is there.
			session.Object("org.gnome.SessionManager", "/org/gnome/SessionManager").
				CallWithContext(ctx, "org.gnome.SessionManager.Inhibit", dbus.FlagNoAutoStart, "Keyroute", uint32(0),
					holdReason, uint32(gnomeIdle))
			session.Object("org.freedesktop.PowerManagement", "/org/freedesktop/PowerManagement/Inhibit").
				CallWithContext(ctx, "org.freedesktop.PowerManagement.Inhibit.Inhibit", dbus.FlagNoAutoStart,
					"Keyroute", holdReason)
		}
	}
	bus, err := dbus.ConnectSystemBus()
	if err != nil {
		return None, release, fmt.Errorf("connecting to the system bus: %w", err)
	}
	defer bus.Close()
	for ; got < wanted; got++ {
		for _, what := range locks[got+1] {
			var fd dbus.UnixFD
			err := bus.Object(logind, managerPath).
				CallWithContext(ctx, manager+".Inhibit", 0, what, "Keyroute", holdReason, "block").Store(&fd)
			if err != nil {
				return got, release, fmt.Errorf("logind does not block %s (%w): run `keyroute host --stay-awake`",
					what, err)
			}
			held = append(held, os.NewFile(uintptr(fd), "inhibitor"))
		}
	}
	return got, release, nil
}
