//go:build unix

package safefile

import "golang.org/x/sys/unix"

// FreeSpace is how many bytes may still be written to the file system that holds dir.
func FreeSpace(dir string) (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	return int64(disk.Bavail) * int64(disk.Bsize), err //nolint:unconvert // the types differ between systems
}

// SameDisk reports whether two directories are on one file system. It takes them to be if it cannot tell.
func SameDisk(a, b string) bool {
	var first, second unix.Stat_t
	return unix.Stat(a, &first) != nil || unix.Stat(b, &second) != nil || first.Dev == second.Dev
}
