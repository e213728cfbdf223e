package backup

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// restic leaves out a folder that has a file with this name and beginning.
const (
	cacheTag       = "CACHEDIR.TAG"
	cacheSignature = "Signature: 8a477f597d28d172789f06886806bc55"
)

// sources is what one backup reads.
type sources struct {
	folders, skipped []string
	flaw             string
}

// sourcesOf follows a folder that is a link, of which restic would store only the link. It also notices one that is
// gone or empty, as that of an unplugged disk is. restic would call such a backup a success.
func sourcesOf(folders, skipped []string) (from sources) {
	for _, path := range skipped {
		absolute, _ := filepath.Abs(path)
		real, err := filepath.EvalSymlinks(absolute)
		if err == nil {
			from.skipped = append(from.skipped, real)
		}
	}
	for _, folder := range folders {
		real, err := filepath.EvalSymlinks(folder)
		switch {
		case err != nil:
			from.flaw = "the folder " + folder + " is not there"
		case isWithin(real, from.skipped):
			from.flaw = "the folder " + folder + " is in one that is left out"
		case !hasFile(real, from.skipped):
			from.flaw = "the folder " + folder + " has no files that can be backed up"
		default:
			from.folders = append(from.folders, real)
		}
	}
	link := from.linkOutwards()
	if link != "" && from.flaw == "" {
		from.flaw = link + " is only a link to a folder elsewhere: add it too, or leave it out"
	}
	return from
}

// linkOutwards finds a link to a folder that is neither backed up nor left out, as Pictures is once it has been moved
// to a second disk. It looks like any folder, so its owner believes it safe. Links that are hidden or lie deeper are
// mostly those of programs, and would keep every backup from being complete.
func (from sources) linkOutwards() string {
	decided := slices.Concat(from.folders, from.skipped)
	for _, folder := range from.folders {
		shown, _ := Browse(folder) // restic reports a folder that cannot be read
		for _, inner := range shown.Folders {
			real, err := filepath.EvalSymlinks(inner)
			if err == nil && !isWithin(real, decided) {
				return inner
			}
		}
	}
	return ""
}

func isWithin(path string, folders []string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool {
		below, err := filepath.Rel(folder, path)
		return err == nil && filepath.IsLocal(below)
	})
}

func hasFile(folder string, skipped []string) (found bool) {
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		isSkipped := isWithin(path, skipped)
		switch {
		case err != nil:
			return nil
		case entry.IsDir() && (isSkipped || isCache(path)):
			return fs.SkipDir
		case !isSkipped && entry.Type().IsRegular():
			found = true
			return fs.SkipAll
		}
		return nil
	})
	return found
}

func isCache(folder string) bool {
	tag, err := os.Open(filepath.Join(folder, cacheTag))
	if err != nil {
		return false
	}
	defer tag.Close()
	beginning, _ := io.ReadAll(io.LimitReader(tag, int64(len(cacheSignature))))
	return string(beginning) == cacheSignature
}
