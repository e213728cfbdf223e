package backup

// A file that is deleted and written anew under another name can be away whenever restic looks. So after a backup's
// last pass, the survey sets aside each file that the pass may have missed, the moment that it sees it. These late
// files go into a second snapshot, the supplement, under their true paths. Listings and restores show the two as one.

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	// lateFolder is not in restic's cache, as restic would leave that out.
	lateFolder = "backup-late"
	// supplementPrefix begins a supplement's tag, which ends with the lastingID of its backup.
	supplementPrefix = "late-"
)

var errNoRoomAside = errors.New("the node's disk has too little room")

// lateFiles are held in a folder of the node's.
type lateFiles struct {
	folder string
	caught map[string]likeness // by their true paths
}

func (s *Service) newLateFiles() *lateFiles {
	late := &lateFiles{folder: filepath.Join(followed(s.Dir), lateFolder), caught: map[string]likeness{}}
	late.drop() // what a crash has left
	return late
}

func (l *lateFiles) drop() { _ = os.RemoveAll(l.folder) } // the next backup tries again

// catch gives a file a second name, or else copies it. It gives fs.ErrNotExist if the file has gone.
func (l *lateFiles) catch(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if like, has := l.caught[path]; has && like == likenessOf(info) {
		return nil
	}
	aside, next := filepath.Join(l.folder, filepath.FromSlash(inside(path))), l.folder+".next"
	if err := errors.Join(os.MkdirAll(filepath.Dir(aside), 0o700), os.RemoveAll(next)); err != nil {
		return err
	}
	defer os.Remove(next)
	switch {
	case info.Mode().Type() == fs.ModeSymlink:
		err = copyLink(path, next)
	case !info.Mode().IsRegular():
		err = fs.ErrNotExist
	case os.Link(path, next) != nil:
		err = copyFile(path, next, info)
	}
	if err != nil {
		return err
	}
	l.caught[path] = likenessOf(info)
	return os.Rename(next, aside)
}

func copyLink(from, to string) error {
	target, err := os.Readlink(from)
	if err != nil {
		return err
	}
	return os.Symlink(target, to)
}

// copyFile leaves the member's other programs half of the disk's free room.
func copyFile(from, to string, info fs.FileInfo) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	if free, err := safefile.FreeSpace(filepath.Dir(to)); err == nil && info.Size() > free/2 {
		return errNoRoomAside
	}
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm()|0o400)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close(), os.Chtimes(to, time.Now(), info.ModTime()))
}

// storeSupplement notes in the survey what it lacks.
func (s *Service) storeSupplement(ctx context.Context, late *lateFiles, id string, from *survey) error {
	if len(late.caught) == 0 {
		return nil
	}
	backup, err := s.find(ctx, Ref{s.State().Repository, id})
	if err != nil {
		return err
	}
	if err := s.putNote(ctx, s.noteKey(lateNote, backup)); err != nil {
		return err
	}
	tops, err := os.ReadDir(late.folder)
	if err != nil {
		return err
	}
	args := []string{"--tag=" + supplementPrefix + backup.lastingID(), "--"}
	for _, top := range tops { // restic stores a relative path as if it began at the root
		args = append(args, top.Name())
	}
	supplement, err := s.snapshot(ctx, from, backup.Time, late.folder, args)
	if err != nil {
		return err
	}
	stored, err := s.filesIn(ctx, supplement)
	if err != nil {
		return err
	}
	for path := range late.caught {
		if _, has := stored[hashOf(inside(path))]; !has {
			from.lacks("it lacks %s, which has changed meanwhile", path)
		}
	}
	return nil
}

// attachSupplements takes all the snapshots of a repository. A supplement whose backup has gone stands by itself.
func attachSupplements(all []Snapshot, notes notes) {
	for i := range all {
		backup := &all[i]
		if len(backup.Folders) > 0 && strings.Contains(inside(backup.Folders[0]), "/"+lateFolder+"/") {
			backup.Top = "/"
		}
		if !notes.has(lateNote, backup.lastingID()) {
			continue
		}
		tag := supplementPrefix + backup.lastingID()
		j := slices.IndexFunc(all, func(other Snapshot) bool { return other.has(tag) })
		if j >= 0 {
			backup.supplement, all[j].isAttached = all[j].ID, true
		}
		backup.lacksSupplement = j < 0
		backup.Complete = backup.Complete && j >= 0 && !all[j].Damaged
	}
}

// lacksLateFiles reports whether a backup's supplement has gone or is damaged.
func lacksLateFiles(backup Snapshot, all []Snapshot, isDamaged func(Snapshot) bool) bool {
	isSpoilt := func(other Snapshot) bool {
		return backup.supplement != "" && other.ID == backup.supplement && isDamaged(other)
	}
	return backup.lacksSupplement || slices.ContainsFunc(all, isSpoilt)
}

// supplementOf is empty for a backup that has none. It looks first, as each run of restic takes half a second.
func (s *Service) supplementOf(ctx context.Context, ref Ref) (id string, _ error) {
	some, err := s.Store.List(ctx, Bucket, object.Query{Prefix: ref.Repository + "/" + notesFolder + lateNote + "/", Max: 1})
	if err != nil && !isAbsent(err) {
		return "", err
	}
	if len(some.Objects) == 0 {
		return "", nil
	}
	backup, err := s.find(ctx, ref)
	return backup.supplement, err
}
