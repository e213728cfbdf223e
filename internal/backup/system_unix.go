//go:build unix

package backup

import (
	"io/fs"
	"syscall"
)

// hasOtherNames reports whether a file has hard links.
func hasOtherNames(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink > 1
}

// hasHoles reports whether a file takes less room than its size.
func hasHoles(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Blocks*512 < info.Size()
}

// Here a dot hides a name, and no flag is needed.
func hasHiddenFlag(string) bool { return false }
func setHiddenFlag(string)      {}
