package files

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// basicInfo is FILE_BASIC_INFO.
type basicInfo struct {
	_, _, _ int64
	changed windows.Filetime
	_, _    uint32
}

func stateOf(file *os.File) (fileState, error) {
	handle := windows.Handle(file.Fd())
	var info windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(handle, &info); err != nil {
		return fileState{}, err
	}
	var basic basicInfo
	err := windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic)))
	if basic.changed == (windows.Filetime{}) { // FAT has no change time
		basic.changed = info.LastWriteTime
	}
	return fileState{changed: basic.changed.Nanoseconds(), names: uint64(info.NumberOfLinks)}, err
}
