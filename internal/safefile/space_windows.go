package safefile

import "golang.org/x/sys/windows"

// FreeSpace is how many bytes may still be written to the file system that holds dir.
func FreeSpace(dir string) (int64, error) {
	path, err := windows.UTF16PtrFromString(dir)
	if err != nil {
		return 0, err
	}
	var free uint64
	err = windows.GetDiskFreeSpaceEx(path, &free, nil, nil)
	return int64(free), err
}

// SameDisk reports whether two directories are on one file system. It takes them to be if it cannot tell.
func SameDisk(a, b string) bool {
	first, second := volumeOf(a), volumeOf(b)
	return first == "" || second == "" || first == second
}

// volumeOf is the mount point of a directory's volume, or empty.
func volumeOf(dir string) string {
	path, err := windows.UTF16PtrFromString(dir)
	volume := make([]uint16, windows.MAX_LONG_PATH)
	if err != nil || windows.GetVolumePathName(path, &volume[0], uint32(len(volume))) != nil {
		return ""
	}
	return windows.UTF16ToString(volume)
}
