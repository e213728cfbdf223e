package files

// A browser hides a folder's symbolic links from the page, and some of its names. So the node reads the folders that
// are added, and names whatever it does not store.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"keyroute.example/keyroute/internal/config"
)

const (
	// findWait and findDepth bound the search for a dropped folder.
	findWait  = time.Second
	findDepth = 4
	// maxSettings is far beyond the size of any node's settings.
	maxSettings = 1 << 20
)

// DiskFolder is one folder on this device's disk, without what its subfolders hold.
type DiskFolder struct {
	Name    string      `json:"name"`
	Entries []DiskEntry `json:"entries"`
}

// DiskEntry is a file, a folder, or something that cannot be stored.
type DiskEntry struct {
	Name     string `json:"name"`
	Path     string `json:"path"`
	Size     int64  `json:"size"`
	IsFolder bool   `json:"is_folder,omitempty"`
	Unfit    string `json:"unfit,omitempty"` // why it cannot be stored
}

// ListDisk lists a folder that the member has chosen. The way to it may have symbolic links, but its entries' paths have none.
func (s *Service) ListDisk(ctx context.Context, path string) (DiskFolder, error) {
	if !filepath.IsAbs(path) {
		return DiskFolder{}, errRelative
	}
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return DiskFolder{}, err
	}
	folder, err := s.ListSubfolder(ctx, resolved)
	folder.Name = filepath.Base(filepath.Clean(path))
	return folder, err
}

// ListSubfolder takes the path of a DiskEntry. It follows no link.
func (s *Service) ListSubfolder(_ context.Context, path string) (DiskFolder, error) {
	path = filepath.Clean(path)
	root, err := s.openFolder(path)
	if err != nil {
		return DiskFolder{}, err
	}
	defer root.Close()
	if filepath.Dir(path) == path {
		return DiskFolder{}, fmt.Errorf("%w: choose a folder, and not a whole disk", ErrBadRequest)
	}
	if home, err := os.UserHomeDir(); err == nil && isSameFolder(path, home) { // where the chooser opens
		return DiskFolder{}, fmt.Errorf("%w: choose a folder inside your home folder. Backup takes all of it", ErrBadRequest)
	}
	entries, err := fs.ReadDir(root.FS(), ".")
	if err != nil {
		return DiskFolder{}, err
	}
	folder := DiskFolder{Name: filepath.Base(path), Entries: []DiskEntry{}}
	for _, entry := range entries {
		folder.Entries = append(folder.Entries, describeEntry(path, entry))
	}
	return folder, nil
}

// isNodes reads only a regular file, as a pipe of that name would hold it up for ever.
func isNodes(folder string) bool {
	settings, err := os.Stat(filepath.Join(folder, config.File))
	return err == nil && settings.Mode().IsRegular() && settings.Size() < maxSettings && config.IsOurs(folder)
}

func isSameFolder(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}

func describeEntry(folder string, entry fs.DirEntry) DiskEntry {
	e := DiskEntry{Name: entry.Name(), Path: filepath.Join(folder, entry.Name())}
	info, err := entry.Info()
	switch {
	case !utf8.ValidString(e.Name):
		e.Name, e.Unfit = strings.Trim(strconv.Quote(e.Name), `"`), "its name is not in UTF-8. Rename it"
	case err != nil:
		e.Unfit = err.Error()
	case info.Mode()&fs.ModeSymlink != 0:
		e.Unfit = errSymlink.Error()
	case info.IsDir():
		e.IsFolder = true
	case info.Mode().IsRegular():
		e.Size = info.Size()
	default:
		e.Unfit = errNoFile.Error()
	}
	return e
}

// FindFolder looks under a folder for the one that has a name, as a browser tells no more of a dropped folder. It
// returns nothing unless it finds just one. The member must still agree, since the search is not complete.
func FindFolder(ctx context.Context, under, name string) string {
	ctx, cancel := context.WithTimeout(ctx, findWait)
	defer cancel()
	var found []string
	level := []string{under}
	for range findDepth {
		var next []string
		for i := 0; i < len(level) && ctx.Err() == nil; i++ {
			entries, _ := os.ReadDir(level[i]) // what cannot be read cannot be added either
			for _, entry := range entries {
				path := filepath.Join(level[i], entry.Name())
				if entry.IsDir() && entry.Name() == name {
					found = append(found, path)
				}
				if entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
					next = append(next, path)
				}
			}
		}
		level = next
	}
	if len(found) != 1 {
		return ""
	}
	return found[0]
}

// StoreFromDisk is Store for a file on this device. It fills in the upload's body, and tells progress how much is sent.
func (s *Service) StoreFromDisk(ctx context.Context, u Upload, path string, progress func(bytes int64)) (File, error) {
	file, err := s.OpenOnDisk(path)
	if err != nil {
		return File{}, err
	}
	defer file.Close()
	stop := context.AfterFunc(ctx, func() { file.Close() }) // the first reading of a film takes minutes
	defer stop()
	watched, err := watch(ctx, file)
	if err != nil {
		return File{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return File{}, err
	}
	u.Date = info.ModTime()
	digest := newDigest()
	u.Size, err = io.Copy(digest, file)
	if err != nil {
		return File{}, err
	}
	u.Digest = digest.sum()
	u.Body = &metered{Reader: io.NewSectionReader(watched, 0, u.Size), progress: progress}
	stored, err := s.Store(ctx, u)
	if errors.Is(err, io.ErrUnexpectedEOF) { // it has shrunk
		return File{}, ErrAltered
	}
	return stored, err
}

type metered struct {
	io.Reader
	read     int64
	progress func(bytes int64)
}

func (m *metered) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	m.read += int64(n)
	m.progress(m.read)
	return n, err
}
