package backup

import "golang.org/x/sys/unix"

// isMountRoot also knows a folder that is mounted from elsewhere on the same disk.
func isMountRoot(folder string) bool {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, folder, 0, 0, &stat)
	return err == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
