package safefile

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"
)

// Birth tells the file from a copy of it. Backups restore its time of making, so this is its number, or "" on a file
// system whose numbers may change.
func Birth(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	var info windows.ByHandleFileInformation
	var system [windows.MAX_PATH + 1]uint16
	handle := windows.Handle(file.Fd())
	if windows.GetFileInformationByHandle(handle, &info) != nil ||
		windows.GetVolumeInformationByHandle(handle, nil, 0, nil, nil, nil, &system[0], uint32(len(system))) != nil ||
		windows.UTF16ToString(system[:]) != "NTFS" {
		return ""
	}
	return fmt.Sprint(info.FileIndexHigh, ".", info.FileIndexLow)
}
