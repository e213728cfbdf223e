package backup

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A folder that has a file with this name and beginning is a cache, and is left out.
const (
	cacheTag       = "CACHEDIR.TAG"
	cacheSignature = "Signature: 8a477f597d28d172789f06886806bc55"
)

// followed is where a path leads. One that leads nowhere stays as it is.
func followed(path string) string {
	absolute, _ := filepath.Abs(path)
	real, _ := filepath.EvalSymlinks(absolute)
	return cmp.Or(real, absolute)
}

// located follows the links above each path, but not the path itself. To skip a link leaves out only that link: what
// it leads to may be in a chosen folder.
func located(paths ...string) (real []string) {
	for _, path := range paths {
		path = filepath.Clean(path)
		real = append(real, filepath.Join(followed(filepath.Dir(path)), filepath.Base(path)))
	}
	return real
}

// nearest is the lowest of the folders that holds a path or is that path. It is empty if none does.
func nearest(path string, folders []string) (found string) {
	for _, folder := range folders {
		below, err := filepath.Rel(folder, path)
		if err == nil && filepath.IsLocal(below) && len(folder) > len(found) {
			found = folder
		}
	}
	return found
}

func isWithin(path string, folders []string) bool { return nearest(path, folders) != "" }

func isDotted(name string) bool { return strings.HasPrefix(name, ".") }

func isHidden(path string) bool { return isDotted(filepath.Base(path)) || hasHiddenFlag(path) }

func isCache(folder string) bool {
	path := filepath.Join(folder, cacheTag)
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // opening a pipe would never end
		return false
	}
	tag, err := os.Open(path)
	if err != nil {
		return false
	}
	defer tag.Close()
	beginning, _ := io.ReadAll(io.LimitReader(tag, int64(len(cacheSignature))))
	return string(beginning) == cacheSignature
}

// isRepository reports whether a folder holds a device's backups, in a mount or a mirror of their bucket. To store
// those would add all the earlier backups to each new one.
func isRepository(folder string) bool {
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(folder, name))
		return err == nil
	}
	name, above := filepath.Base(folder), filepath.Dir(folder)
	return len(name) == repositoryDigits && hexadecimal.MatchString(name) && has("config") && has("keys") &&
		(filepath.Base(above) == Bucket || isMounted(above))
}

func isInCache(path string) bool {
	above := filepath.Dir(path)
	return above != path && (isCache(above) || isInCache(above))
}

// arguments tell restic to store what the survey has found.
func (v *survey) arguments() (args []string) {
	if slices.ContainsFunc(v.folders, isInCache) {
		// restic's own rule for caches would drop the chosen folder. Of its patterns the last that fits counts, and
		// a path sorts before those below it.
		for _, path := range slices.Sorted(slices.Values(slices.Concat(v.caches, v.folders))) {
			if slices.Contains(v.folders, path) {
				args = append(args, "--exclude=!"+literal(path))
			} else {
				args = append(args, "--exclude="+literal(path))
			}
		}
	} else {
		args = append(args, "--exclude-caches")
	}
	for _, path := range v.skipped {
		args = append(args, "--exclude="+literal(path))
	}
	for _, folder := range v.folders {
		args = append(args, v.skippedNames.below(folder)...)
	}
	return append(args, v.folders...)
}

// linkOutwards finds a link to something that is neither backed up nor skipped, as Pictures is once it has been moved
// to a second disk. It looks like any folder or file, so its owner believes it safe. Links that are hidden or lie
// deeper are mostly those of programs, and would keep every backup from being complete.
func (v *survey) linkOutwards() string {
	for _, folder := range v.folders {
		entries, _ := os.ReadDir(folder) // the walk has reported a folder that cannot be read
		for _, entry := range entries {
			link := filepath.Join(folder, entry.Name())
			target := targetOf(link)
			isSkipped := isWithin(link, v.skipped) || isWithin(target, v.skipped) || v.skippedNames.fit(entry.Name())
			if target == "" || isHidden(link) || isSkipped {
				continue
			}
			if len(nearest(target, v.folders)) <= len(nearest(target, v.caches)) {
				return link
			}
		}
	}
	return ""
}

// targetOf is where a link leads, even if that is on a disk which is unplugged. It is empty for a link to a device,
// and for what is no link.
func targetOf(link string) string {
	target, err := os.Readlink(link)
	if err != nil {
		return ""
	}
	info, err := os.Stat(link)
	switch {
	case err == nil && (info.IsDir() || info.Mode().IsRegular()):
		return followed(link)
	case err == nil:
		return ""
	case filepath.IsAbs(target):
		return located(target)[0]
	}
	return filepath.Join(filepath.Dir(link), target)
}
