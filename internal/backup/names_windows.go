package backup

import "io/fs"

// hasOtherNames is false here, where a listing does not count hard links. The check that ends a restore still holds.
func hasOtherNames(fs.FileInfo) bool { return false }
