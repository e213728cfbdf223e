//go:build !windows

package clock

import "time"

// countedSleep is how much sleep the monotonic clock has counted. Here it stops in a sleep.
func countedSleep() time.Duration { return 0 }
