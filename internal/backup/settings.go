package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/wake"
)

const maxEveryHours = 31 * 24

var errNoFolders = errors.New("no folder is backed up yet: add one first")

// Settings is what the member has chosen.
type Settings struct {
	Folders    []string `json:"folders"`
	Skipped    []string `json:"skipped"` // files and folders within those, and patterns of names
	EveryHours int      `json:"every_hours"`
}

// Change alters the settings. All its paths are absolute, but for patterns.
type Change struct {
	Add        []string `json:"add,omitempty"`
	Skip       []string `json:"skip,omitempty"`
	Remove     []string `json:"remove,omitempty"` // from either list
	EveryHours *int     `json:"every_hours,omitempty"`
	TakeOver   string   `json:"take_over,omitempty"` // the Repository of an old computer, for the first backup to build on
	Now        bool     `json:"now,omitempty"`       // back up at once, as after any change
}

// Change makes the whole change, or none of it.
func (s *Service) Change(ctx context.Context, c Change) (State, error) {
	if len(c.Add) > 0 || c.Now {
		if err := FindRestic(ctx); err != nil {
			return State{}, err
		}
	}
	if c.TakeOver != "" {
		if err := s.checkTakeOver(ctx, c.TakeOver); err != nil {
			return State{}, err
		}
	}
	for _, folder := range c.Add { // macOS may hold the first look up to ask the member, which must not stop the rest
		_, _ = os.ReadDir(folder)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.state
	if err := next.apply(c); err != nil {
		return State{}, err
	}
	if c.Now && len(next.Folders) == 0 {
		return State{}, errNoFolders
	}
	next.takesOver = cmp.Or(c.TakeOver, next.takesOver)
	next.Asked++
	next.Failure = ""
	// A folder that is added is taken as it is now, whatever disk it was once on.
	next.Disks = slices.DeleteFunc(slices.Clone(next.Disks), func(disk string) bool {
		return slices.ContainsFunc(c.Add, func(folder string) bool {
			return isWithin(followed(folder), []string{disk}) && !isMounted(disk)
		})
	})
	next.Marks = maps.Clone(next.Marks)
	for _, folder := range c.Add {
		delete(next.Marks, nearest(followed(folder), next.Disks))
	}
	if err := s.save(next); err != nil {
		return State{}, err
	}
	s.state = next
	wake.Signal(s.wake)
	return next, nil
}

// PutBack takes the later settings of a device that has gone back in time, and backs up by them. It went back to those
// of before, and what the member has changed since then stays.
func (s *Service) PutBack(later, before Settings) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	merged := func(later, before, here []string) []string {
		return changed(later, changed(here, nil, before), changed(before, nil, here))
	}
	later.Folders = merged(later.Folders, before.Folders, s.state.Folders)
	later.Skipped = merged(later.Skipped, before.Skipped, s.state.Skipped)
	if s.state.EveryHours != before.EveryHours {
		later.EveryHours = s.state.EveryHours
	}
	s.state.Settings = later
	s.state.Asked++
	return s.save(s.state)
}

// apply makes new lists, as a backup may be using the old ones.
func (s *State) apply(c Change) error {
	if c.EveryHours != nil {
		s.EveryHours = *c.EveryHours
	}
	if s.EveryHours < 1 || s.EveryHours > maxEveryHours {
		return fmt.Errorf("backups can be from 1 to %d hours apart", maxEveryHours)
	}
	skippedPaths, _ := splitSkipped(c.Skip)
	for _, entry := range c.Skip {
		if err := checkPattern(entry); err != nil && IsPattern(entry) {
			return err
		}
	}
	for _, path := range skippedPaths {
		if _, err := os.Lstat(path); err != nil && strings.ContainsAny(path, "*?") && !slices.Contains(s.Disks, path) {
			return fmt.Errorf("%w, and no file has that path", noPattern(path))
		}
	}
	for _, path := range slices.Concat(c.Add, skippedPaths) {
		if !filepath.IsAbs(path) {
			return fmt.Errorf("%q is not a whole path", path)
		}
		if _, err := os.Lstat(path); err != nil && !slices.Contains(s.Disks, path) {
			return fmt.Errorf("%s cannot be found: %w%s", path, errors.Unwrap(err), accessAdvice(err, path, reads))
		}
	}
	for _, folder := range c.Add {
		if _, err := os.ReadDir(folder); err != nil {
			return fmt.Errorf("%s is no folder that can be read: %w%s", folder, errors.Unwrap(err),
				accessAdvice(err, folder, reads))
		}
	}
	for _, path := range c.Remove {
		if !slices.Contains(s.Folders, path) && !slices.Contains(s.Skipped, path) {
			return fmt.Errorf("%s is on neither list", path)
		}
	}
	added, skipped := cleaned(c.Add), cleaned(c.Skip)
	s.Folders = changed(s.Folders, added, c.Remove)
	s.Skipped = changed(changed(s.Skipped, nil, added), skipped, c.Remove)
	// Only what is new is refused, so that lists which contradict each other can still be put right.
	return errors.Join(checkApart(added, s.Skipped), checkApart(changed(s.Folders, nil, added), skipped))
}

// checkApart refuses to have a folder both chosen and left out.
func checkApart(folders, skipped []string) error {
	paths, names := splitSkipped(skipped)
	for _, folder := range folders {
		if names.fit(filepath.Base(followed(folder))) {
			return fmt.Errorf("%s cannot be backed up while a pattern leaves its name out: first remove the one that is listed",
				folder)
		}
		for _, path := range paths {
			if isWithin(followed(folder), located(path)) || isWithin(located(folder)[0], located(path)) {
				return fmt.Errorf("%s cannot be backed up while %s is left out: first remove the one that is listed",
					folder, path)
			}
		}
	}
	return nil
}

// covers reports whether a path, which has no link above it, is in a chosen folder.
func (s Settings) covers(path string) bool {
	return slices.ContainsFunc(s.Folders, func(folder string) bool { return isWithin(path, []string{followed(folder)}) })
}

// Outside lists the skipped paths that are in no chosen folder. To stop skipping one does not back it up.
func (s Settings) Outside() []string {
	paths, _ := splitSkipped(s.Skipped)
	return slices.DeleteFunc(paths, func(path string) bool { return s.covers(located(path)[0]) })
}

func cleaned(paths []string) (clean []string) {
	for _, path := range paths {
		if !IsPattern(path) {
			path = filepath.Clean(path)
		}
		clean = append(clean, path)
	}
	return clean
}

func changed(list, added, removed []string) []string {
	list = slices.Concat(list, added)
	slices.Sort(list)
	return slices.DeleteFunc(slices.Compact(list), func(path string) bool { return slices.Contains(removed, path) })
}

// Folder is one on this device's disk. A browser cannot tell a page a folder's path, so the page picks from these.
type Folder struct {
	Path    string   `json:"path"`
	Parent  string   `json:"parent"`
	Folders []string `json:"folders"` // the paths of those in it that are not hidden
}

// Browse lists a folder. An empty path means the home folder.
func Browse(path string) (f Folder, err error) {
	if path == "" {
		path, err = os.UserHomeDir()
		if err != nil {
			return f, err
		}
	}
	f = Folder{Path: filepath.Clean(path), Parent: filepath.Join(path, ".."), Folders: []string{}}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		inner := filepath.Join(path, entry.Name())
		info, err := os.Stat(inner)
		if err == nil && info.IsDir() && !isHidden(inner) {
			f.Folders = append(f.Folders, inner)
		}
	}
	return f, err
}
