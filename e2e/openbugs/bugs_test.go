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

func TestNarrowPathStopsDownloads(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "narrow-path-stops-downloads", `the download`) {
		return
	}
	play(t, "network/narrow_path_stops_downloads.py")
}

func TestRelayedCallsPassUplinkLimit(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "relayed-calls-pass-uplink-limit", `limit 1 Mbit/s; sent`) {
		return
	}
	play(t, "network/relayed_calls_pass_uplink_limit.py")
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

func TestNewLaptopCalledTooOld(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "new-laptop-called-too-old", `too old: True`) {
		return
	}
	play(t, "upgrade/new_laptop_called_too_old.py", "0.4")
}

func TestSecondNewcomerNotFinal(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "second-newcomer-not-final", `'bob': 'new'`) {
		return
	}
	play(t, "upgrade/second_newcomer_not_final.py")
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
