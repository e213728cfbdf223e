package lid

import (
	"context"
	"errors"
	"unsafe"

	"golang.org/x/sys/windows"
)

var kernel = windows.NewLazySystemDLL("kernel32.dll")

const (
	simpleReason   = 1 // POWER_REQUEST_CONTEXT_SIMPLE_STRING
	systemRequired = 1 // PowerRequestSystemRequired
)

func onMains(context.Context) bool {
	var status struct { // SYSTEM_POWER_STATUS
		mains byte
		_     [3]byte
		_     [2]uint32
	}
	ok, _, _ := kernel.NewProc("GetSystemPowerStatus").Call(uintptr(unsafe.Pointer(&status)))
	return ok == 0 || status.mains != 0
}

// take makes a power request, which ends when its handle is closed.
func take(_ context.Context, wanted Hold) (got Hold, release func(), err error) {
	reason := struct { // REASON_CONTEXT
		version, flags uint32
		text           *uint16
		_              [3]uintptr
	}{flags: simpleReason, text: windows.StringToUTF16Ptr("Others in the Keyroute cooperative read from this laptop")}
	request, _, err := kernel.NewProc("PowerCreateRequest").Call(uintptr(unsafe.Pointer(&reason)))
	if windows.Handle(request) == windows.InvalidHandle {
		return None, func() {}, err
	}
	release = func() { _ = windows.CloseHandle(windows.Handle(request)) }
	if ok, _, err := kernel.NewProc("PowerSetRequest").Call(request, systemRequired); ok == 0 {
		return None, release, err
	}
	if wanted == Always {
		return Idle, release,
			errors.New(`Windows lets no program override the lid: set "When I close the lid" to "Do nothing" when plugged in`) //nolint:staticcheck // a name
	}
	return Idle, release, nil
}
