package backup

import (
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/adrg/xdg"
)

// UsualFolders lists the user's Documents, Pictures and Desktop, wherever the system has them and in whatever language.
// It leaves out those with no file, as a backup of one would not be complete.
func UsualFolders() []string {
	folders := []string{}
	for _, folder := range []string{xdg.UserDirs.Documents, xdg.UserDirs.Pictures, xdg.UserDirs.Desktop} {
		// A desktop names the home folder itself for one that has been deleted.
		if followed(folder) != followed(xdg.Home) && !slices.Contains(folders, folder) && hasFile(followed(folder)) {
			folders = append(folders, folder)
		}
	}
	return folders
}

func hasFile(folder string) (found bool) {
	_ = filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, err error) error { // this returns no other error
		if err == nil && entry.Type().IsRegular() {
			found = true
			return fs.SkipAll
		}
		return nil
	})
	return found
}
