//go:build linux

package openbugs

import (
	"testing"

	"keyroute.example/keyroute/internal/knownbug"
)

func TestIdleOpenLaptopSendsMore(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "idle-open-laptop-sends-more", `the busiest idle laptop sends`) {
		return
	}
	play(t, "network/idle_open_laptop_sends_more.py")
}

func TestAbandonedUploadsHoldTheLine(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "abandoned-uploads-hold-the-line", `BUG`) {
		return
	}
	play(t, "stress/abandoned_uploads_hold_the_line.py")
}

func TestOldGatewayHoldsFail(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "old-gateway-holds-fail", `the devices of 0.5 got \['503`) {
		return
	}
	play(t, "upgrade/old_gateway_holds_fail.py", "0.5")
}
