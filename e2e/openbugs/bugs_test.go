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

func TestListingStaysBrokenAfterFullDisk(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "listing-stays-broken-after-full-disk", `BUG`) {
		return
	}
	play(t, "stress/listing_stays_broken_after_full_disk.py")
}

func TestUsageOmitsOldGuestObjects(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "usage-omits-old-guest-objects", `'guest': 0`) {
		return
	}
	play(t, "upgrade/usage_omits_old_guest_objects.py", "0.4", "0.3")
}

func TestBatchOfOneKeyHangs(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "batch-of-one-key-hangs", `BUG`) {
		return
	}
	play(t, "late-again/batch_of_one_key_hangs.py")
}

func TestBatchFailsLate(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "batch-fails-late", `(?m)^done$`) {
		return
	}
	play(t, "late-again/batch_fails_late.py")
}
