//go:build unix

package backup

import (
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// hasOtherNames reports whether a file has hard links.
func hasOtherNames(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink > 1
}

// touched is when a file was last written, or moved to where it is.
func touched(path string, info fs.FileInfo) time.Time {
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil {
		return info.ModTime()
	}
	return time.Unix(stat.Ctim.Unix())
}
