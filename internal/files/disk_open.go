package files

// Somebody else may be able to write in a folder that is being added, and the bucket may be shared with them. A link could
// then have any file of the member's stored. A path can change between its check and its use, so each step is opened from
// the one before, and must be what was checked.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

var (
	errRelative = fmt.Errorf("%w: give the whole path", ErrBadRequest)
	errSecret   = fmt.Errorf("%w: it is part of Keyroute's own folder, which holds your keys", ErrBadRequest)
	errSymlink  = errors.New("it is a symbolic link. Add what it leads to by itself")
	errHardLink = errors.New("it has hard links, so it may be a file from elsewhere. Add it by itself")
	errNoFile   = errors.New("it is neither a file nor a folder")
)

// openFolder follows no link. It refuses whatever lies in a node's directory, which may also be another node's, or a copy.
func (s *Service) openFolder(path string) (*os.Root, error) {
	if !filepath.IsAbs(path) {
		return nil, errRelative
	}
	if filepath.Dir(path) == path {
		return os.OpenRoot(path)
	}
	parent, err := s.openFolder(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	name := filepath.Base(path)
	seen, err := parent.Lstat(name)
	switch {
	case err != nil:
		return nil, err
	case seen.Mode()&fs.ModeSymlink != 0:
		return nil, fmt.Errorf("%w: %s has become a symbolic link", ErrBadRequest, path)
	case !seen.IsDir():
		return nil, fmt.Errorf("%w: %s is not a folder", ErrBadRequest, path)
	}
	if own, err := os.Stat(s.Dir); err == nil && os.SameFile(seen, own) || isNodes(path) {
		return nil, errSecret
	}
	folder, err := parent.OpenRoot(name)
	if err != nil {
		return nil, err
	}
	if opened, err := folder.Stat("."); err != nil || !os.SameFile(seen, opened) {
		folder.Close()
		return nil, ErrAltered
	}
	return folder, nil
}

// OpenOnDisk takes the path of a DiskEntry. It opens only a regular file that has no other name.
func (s *Service) OpenOnDisk(path string) (*os.File, error) {
	path = filepath.Clean(path)
	folder, err := s.openFolder(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	name := filepath.Base(path)
	seen, err := folder.Lstat(name)
	if err != nil {
		return nil, err
	}
	if !seen.Mode().IsRegular() {
		return nil, errNoFile
	}
	// It may have become a pipe since, which would keep a blocking open waiting for ever.
	file, err := folder.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if err := checkOpened(file, seen); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func checkOpened(file *os.File, seen fs.FileInfo) error {
	if opened, err := file.Stat(); err != nil || !os.SameFile(seen, opened) {
		return ErrAltered
	}
	state, err := stateOf(file)
	if err == nil && state.names > 1 {
		return errHardLink
	}
	return err
}
