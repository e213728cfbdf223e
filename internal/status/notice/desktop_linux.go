package notice

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/godbus/dbus/v5"

	"keyroute.example/keyroute/internal/status"
)

const (
	notifications     = "org.freedesktop.Notifications"
	notificationsPath = "/org/freedesktop/Notifications"
	// untilDismissed is the timeout of a notice that waits for somebody who is away from the screen.
	untilDismissed = int32(0)
)

var escapeMarkup = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

func showOnDesktop(ctx context.Context, need status.Need) error {
	bus, err := dbus.SessionBusPrivateNoAutoStartup(dbus.WithContext(ctx))
	if err != nil {
		return fmt.Errorf("nobody is logged in to a desktop as the node's user: %w", err)
	}
	defer bus.Close()
	if err := bus.Auth(nil); err != nil {
		return err
	}
	if err := bus.Hello(); err != nil {
		return err
	}
	desktop := bus.Object(notifications, notificationsPath)
	var can []string
	if err := desktop.CallWithContext(ctx, notifications+".GetCapabilities", 0).Store(&can); err != nil {
		return err
	}
	body := need.Text
	if slices.Contains(can, "body-markup") { // a title is always plain text
		body = escapeMarkup.Replace(body)
	}
	const replacesNone, noIcon = uint32(0), ""
	noActions, noHints := []string{}, map[string]dbus.Variant{}
	return desktop.CallWithContext(ctx, notifications+".Notify", 0,
		"Keyroute", replacesNone, noIcon, need.Title, body, noActions, noHints, untilDismissed).Err
}
