package store

import (
	"syscall"

	"golang.org/x/sys/windows"
)

// A scanner or a backup can keep others out of a file for a while.
var passingErrors = []syscall.Errno{
	windows.ERROR_TOO_MANY_OPEN_FILES, windows.ERROR_NOT_ENOUGH_MEMORY, windows.ERROR_OUTOFMEMORY, windows.ERROR_NO_SYSTEM_RESOURCES,
	windows.ERROR_SHARING_VIOLATION, windows.ERROR_LOCK_VIOLATION,
}
