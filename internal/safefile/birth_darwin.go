package safefile

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// Birth tells the file from a copy of it. Backups restore its time of making, so this is its number, or "" on a file
// system whose numbers may change at each mount.
func Birth(path string) string {
	var info unix.Stat_t
	var system unix.Statfs_t
	if unix.Stat(path, &info) != nil || unix.Statfs(path, &system) != nil ||
		unix.ByteSliceToString(system.Fstypename[:]) != "apfs" {
		return ""
	}
	return strconv.FormatUint(info.Ino, 10)
}
