package backup

import (
	"io/fs"
	"time"
)

// hasOtherNames is false here, where a listing does not count hard links. The check that ends a restore still holds.
func hasOtherNames(fs.FileInfo) bool { return false }

// touched is when a file was last written. A listing here does not tell when it was moved.
func touched(_ string, info fs.FileInfo) time.Time { return info.ModTime() }
