package safefile

import (
	"path/filepath"

	"golang.org/x/sys/windows"
)

func renameExclusively(from, to string) error {
	source, err := windows.UTF16PtrFromString(extended(from))
	if err != nil {
		return err
	}
	target, err := windows.UTF16PtrFromString(extended(to))
	if err != nil {
		return err
	}
	return windows.MoveFileEx(source, target, windows.MOVEFILE_WRITE_THROUGH)
}

// extended lifts the limit of 260 characters from a path that begins with a drive.
func extended(path string) string {
	if len(filepath.VolumeName(path)) == len("C:") && filepath.IsAbs(path) {
		return `\\?\` + filepath.Clean(path)
	}
	return path
}
