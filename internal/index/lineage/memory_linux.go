package lineage

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Memory returns a directory that lasts until the next reboot and that no other user can change, or "" if there is none.
func Memory() string {
	dir := fmt.Sprint("/dev/shm/keyroute-", os.Geteuid())
	_ = os.Mkdir(dir, 0o700) // it may be there already, and is checked either way
	var info unix.Stat_t
	var system unix.Statfs_t
	if unix.Lstat(dir, &info) != nil || info.Mode != unix.S_IFDIR|0o700 || int64(info.Uid) != int64(os.Geteuid()) ||
		unix.Statfs(dir, &system) != nil || system.Type != unix.TMPFS_MAGIC {
		return ""
	}
	return dir
}
