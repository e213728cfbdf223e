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
