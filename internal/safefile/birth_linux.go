package safefile

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Birth says when the file was made, which a copy of it cannot imitate. It is "" if the file system does not tell.
func Birth(path string) string {
	var info unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &info) != nil || info.Mask&unix.STATX_BTIME == 0 ||
		info.Btime.Sec == 0 {
		return ""
	}
	return fmt.Sprint(info.Btime.Sec, ".", info.Btime.Nsec)
}
