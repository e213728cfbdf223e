package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// Spot is a file or a folder in a backup.
type Spot struct {
	Ref
	Path string `json:"path"`
}

// Entry describes one.
type Entry struct {
	Name     string    `json:"name"`
	Path     string    `json:"path"`
	Type     string    `json:"type"` // such as "dir" or "file"
	Size     int64     `json:"size"`
	Modified time.Time `json:"mtime"`
	Inode    uint64    `json:"inode,omitempty"`
}

// entriesTo reads the lines of `restic ls`.
func entriesTo(visit func(Entry)) func([]byte) {
	return func(line []byte) {
		var e Entry
		if json.Unmarshal(line, &e) == nil && e.Path != "" {
			visit(e)
		}
	}
}

var errNoBackup = errors.New("that names no backup")

// walk visits what is at a spot and directly in it, or at any depth with --recursive. That includes the late files.
func (s *Service) walk(ctx context.Context, at Spot, visit func(Entry), flags ...string) error {
	if !hexadecimal.MatchString(at.Repository) || !hexadecimal.MatchString(at.ID) {
		return errNoBackup
	}
	supplement, err := s.supplementOf(ctx, at.Ref)
	if err != nil {
		return err
	}
	found, late := false, map[string]Entry{}
	if supplement != "" {
		note := func(e Entry) { late[e.Path] = e }
		if err := s.walkOne(ctx, Spot{Ref{at.Repository, supplement}, at.Path}, note, flags...); err != nil {
			return err
		}
	}
	err = s.walkOne(ctx, at, func(e Entry) {
		found = true
		if later, has := late[e.Path]; !has || later.Type == "dir" {
			delete(late, e.Path)
			visit(e)
		}
	}, flags...)
	for _, path := range slices.Sorted(maps.Keys(late)) {
		found = true
		visit(late[path])
	}
	switch {
	case err != nil || found:
		return err
	case strings.ContainsRune(at.Path, utf8.RuneError): // which JSON puts for bytes that are not UTF-8
		return fmt.Errorf("the name %s is in an old encoding, so restore the folder above it", at.Path)
	case !path.IsAbs(at.Path) && !driveLetter.MatchString(at.Path):
		return fmt.Errorf("give the whole path that %s had, as `keyroute backup list` shows it", at.Path)
	}
	return fmt.Errorf("that backup has no %s%s", at.Path, s.whereToLook(ctx, at.Ref))
}

// walkOne is walk for one of restic's snapshots.
func (s *Service) walkOne(ctx context.Context, at Spot, visit func(Entry), flags ...string) error {
	within := strings.TrimSuffix(inside(at.Path), "/") + "/"
	read := entriesTo(func(e Entry) {
		if strings.HasPrefix(e.Path+"/", within) {
			visit(e)
		}
	})
	return s.look(ctx, at.Repository, read, append([]string{"ls", at.ID, inside(at.Path)}, flags...)...)
}

// whereToLook is advice for a member who has named a path by a link. It is empty if the backup cannot be read.
func (s *Service) whereToLook(ctx context.Context, ref Ref) string {
	snapshot, err := s.find(ctx, ref)
	if err != nil {
		return ""
	}
	return ". Files are stored under their real paths, with no link in them. This backup has the folders " +
		strings.Join(snapshot.Folders, ", ")
}

// Entries lists a folder of a backup, or else the one file.
func (s *Service) Entries(ctx context.Context, at Spot) ([]Entry, error) {
	entries := []Entry{}
	err := s.walk(ctx, at, func(e Entry) {
		if e.Path != inside(at.Path) || e.Type != "dir" {
			entries = append(entries, e)
		}
	})
	return entries, err
}
