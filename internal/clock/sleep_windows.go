package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

var queryUnbiasedInterruptTime = windows.NewLazySystemDLL("kernel32.dll").NewProc("QueryUnbiasedInterruptTime")

// countedSleep is how much sleep the monotonic clock has counted, which on Windows is all since the boot.
// It is right to one tick of the system's timer, about 16 ms.
func countedSleep() time.Duration {
	// The call writes the time awake in units of 100 ns. It fails only for a nil pointer.
	awake := new(uint64)
	_, _, _ = queryUnbiasedInterruptTime.Call(uintptr(unsafe.Pointer(awake)))
	return windows.DurationSinceBoot() - time.Duration(*awake)*100
}
