package backup

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/windows"
)

// isMountRoot reports whether a folder is the top of a drive.
func isMountRoot(folder string) bool {
	_, err := os.Stat(folder)
	return err == nil && folder == filepath.Dir(folder)
}

func volumeAt(_ context.Context, folder string) volume {
	var serial uint32
	top, err := windows.UTF16PtrFromString(filepath.Clean(folder + `\.`))
	if err != nil || windows.GetVolumeInformation(top, nil, 0, &serial, nil, nil, nil, 0) != nil {
		return volume{}
	}
	return volume{Serial: fmt.Sprintf("%08X", serial)}
}

// hasOtherNames is false here, where a listing does not count hard links. A second name is then restored as a copy.
func hasOtherNames(fs.FileInfo) bool { return false }

func hasHoles(info fs.FileInfo) bool { return flagsOf(info)&windows.FILE_ATTRIBUTE_SPARSE_FILE != 0 }

// hasHiddenFlag is true of the junctions My Music, My Pictures and My Videos in Documents.
func hasHiddenFlag(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && flagsOf(info)&windows.FILE_ATTRIBUTE_HIDDEN != 0
}

func setHiddenFlag(path string) {
	if name, err := windows.UTF16PtrFromString(path); err == nil {
		_ = windows.SetFileAttributes(name, windows.FILE_ATTRIBUTE_HIDDEN) // the folder works without it
	}
}

func flagsOf(info fs.FileInfo) uint32 {
	if data, ok := info.Sys().(*syscall.Win32FileAttributeData); ok {
		return data.FileAttributes
	}
	return 0
}
