package rescue

// A member may restore a home folder, with the node's directory in it, while a client reads a file of found records.
// They may even restore it from that file. So no name is used for other contents, as in package kept: each device
// has its own names, and a file takes a higher number before and after each action. A restore lands beside it.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"time"

	numbered "keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/scratch"
)

func (s *Service) folder() numbered.Folder { return numbered.At(s.Dir) }

// suffix follows the tag in the names of this device's files.
func (s *Service) suffix() string { return "-" + s.Objects.Device.String()[:8] + ".db" }

// fileNames matches the files of any device.
var fileNames = regexp.MustCompile(`^[0-9a-f]{8}-[0-9a-f]{8}\.db(\.\d+)?$`)

// removeFiles leaves whatever else is in the folder, as it may be the user's.
func (s *Service) removeFiles() error {
	err := scratch.RemoveMatching(s.Dir, fileNames)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// pathToOpen gives the present file with a tag. If there is none it fails with os.ErrNotExist, unless it may be made.
func (s *Service) pathToOpen(tag string, mayMake bool) (string, error) {
	name := tag + s.suffix()
	path := s.folder().Path(name)
	_, err := os.Stat(path)
	if err == nil {
		s.folder().Tidy(name)
		return s.renumber(path), nil // opening writes to it
	}
	if !mayMake {
		return "", err
	}
	// Numbers start from the time, so that a file made after Forget outranks those in backups.
	return filepath.Join(s.Dir, fmt.Sprint(name, ".", time.Now().UnixMicro())), nil
}

// renumber returns the file's new path. If that is refused, as it is on Windows for an open file, it keeps the old.
func (s *Service) renumber(path string) string {
	next := s.folder().After(path)
	if os.Rename(path, next) != nil {
		return path
	}
	return next
}

// replaced reports whether a restore has put a copy of the file in its place.
func (f *file) replaced() bool {
	there, err := os.Stat(f.path)
	return err == nil && !os.SameFile(there, f.opened)
}

// surviveDamage turns the faults of a mapped file that is cut short into an error. A restore that writes a file's own
// contents over it does that for a moment.
func surviveDamage(path string, use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("%s is damaged (%v). If that lasts, `keyroute rescue forget` removes it", path, fault)
		}
	}()
	return use()
}
