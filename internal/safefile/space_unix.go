//go:build unix

package safefile

import "golang.org/x/sys/unix"

// FreeSpace is how many bytes may still be written to the file system that holds dir.
func FreeSpace(dir string) (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	return int64(disk.Bavail) * int64(disk.Bsize), err //nolint:unconvert // the types differ between systems
}
