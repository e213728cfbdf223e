package backup

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/safefile"
)

// syncWidth is how many files are synced at once. They then share the disk's flushes, which are most of a small file's time.
const syncWidth = 32

// rightsNeeded are those without which the owner cannot read a file back, or move and delete what is in a folder.
func rightsNeeded(info fs.FileInfo) fs.FileMode {
	switch {
	case info.IsDir():
		return 0o700
	case info.Mode().IsRegular():
		return 0o400
	}
	return 0
}

// open gives the owner those rights, and reports whether it had to. On what is another user's, it changes nothing.
func open(path string, info fs.FileInfo) bool {
	needed := rightsNeeded(info)
	return info.Mode()&needed != needed && os.Chmod(path, info.Mode()|needed) == nil
}

// openUp opens all that is in a folder, until closeAgain is called. A file may have been read through its group.
func openUp(top string) (closeAgain func(), err error) {
	var undo []func()
	err = filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return ignoreClosedAndGone(err)
		}
		info, err := entry.Info()
		if err == nil && open(path, info) {
			undo = append(undo, func() { _ = os.Chmod(path, info.Mode()) }) // it may have been deleted
		}
		return ignoreClosedAndGone(err)
	})
	return func() {
		for _, step := range slices.Backward(undo) {
			step()
		}
	}, err
}

// ignoreClosedAndGone is for a folder in which the member may be at work.
func ignoreClosedAndGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

func removeTree(top string) error {
	if _, err := openUp(top); err != nil {
		return err
	}
	return os.RemoveAll(top)
}

// prepareStaging lets restic go on in what an interrupted run has left. It would fill the holes of a file that is there
// already, so such a file starts again.
func prepareStaging(top string) error {
	if err := os.MkdirAll(top, 0o700); err != nil {
		return err
	}
	if _, err := openUp(top); err != nil {
		return err
	}
	return filepath.Walk(top, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && hasHoles(info) {
			return os.Remove(path)
		}
		return err
	})
}

// findRight counts as found what a folder has as the backup does, going by restic's comparison. It takes the names from
// the disk, as that may have made one file of two whose names differ only in case.
func findRight(top string, root *item, deleteWrong bool) error {
	finder := rightFinder{deleteWrong: deleteWrong, linked: map[likeness][]fs.FileInfo{}}
	if err := finder.search(top, root); err != nil {
		return err
	}
	for _, name := range finder.further {
		isSame := func(right fs.FileInfo) bool { return os.SameFile(right, name.info) }
		if slices.ContainsFunc(finder.linked[likenessOf(name.info)], isSame) {
			name.item.found++
		} else if err := finder.wrong(name.path); err != nil {
			return err
		}
	}
	return nil
}

type rightFinder struct {
	deleteWrong bool
	// restic compares a file only under its first name. linked are the right files that have others, and further are
	// the names that may be those.
	linked  map[likeness][]fs.FileInfo
	further []furtherName
}

type furtherName struct {
	path string
	info fs.FileInfo
	item *item
}

func (f *rightFinder) search(folder string, in *item) error {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return ignoreClosedAndGone(err)
	}
	for _, entry := range entries {
		path, it := filepath.Join(folder, entry.Name()), in.children[asListed(entry.Name())]
		info, err := entry.Info()
		switch {
		case err != nil:
			err = ignoreClosedAndGone(err)
		case it == nil, it.isLeaf() && it.isUnlisted, !it.counts() && !info.IsDir(),
			it.unequal > 0 && !(it.isShared() && info.IsDir()):
			err = f.wrong(path)
		case !info.Mode().IsRegular():
			it.found++
			if info.IsDir() {
				err = f.search(path, it)
			}
		case it.equal == 0:
			f.further = append(f.further, furtherName{path, info, it})
		default:
			it.found++
			if hasOtherNames(info) {
				f.linked[likenessOf(info)] = append(f.linked[likenessOf(info)], info)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *rightFinder) wrong(path string) error {
	if !f.deleteWrong {
		return nil
	}
	return os.RemoveAll(path)
}

// handOver moves what is in one folder into another, and replaces nothing. What it must leave no longer counts as found.
func handOver(from, to string, in *item) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		source, target := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		if err := handOverOne(source, target, info, in.children[asListed(entry.Name())]); err != nil {
			return err
		}
	}
	return safefile.SyncDir(to)
}

func handOverOne(from, to string, info fs.FileInfo, it *item) error {
	wasClosed := info.IsDir() && open(from, info) // a folder that cannot be written cannot be moved
	err := safefile.RenameNew(from, to)
	if err == nil && wasClosed {
		return os.Chmod(to, info.Mode())
	}
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	there, err := os.Lstat(to)
	switch {
	case err != nil:
		return err
	case info.IsDir() && there.IsDir():
		if open(to, there) {
			defer os.Chmod(to, there.Mode()) //nolint:errcheck // it has just been changed the other way
		}
		err := handOver(from, to, it)
		_ = os.Chtimes(to, time.Now(), info.ModTime()) // which may be the member's own folder
		return err
	case info.Mode().Type() != there.Mode().Type() || info.Mode().IsRegular() && !haveSameContents(from, to):
		it.why = whyInTheWay
		it.each(func(left *item) { left.found = 0 })
	}
	return nil
}

func haveSameContents(a, b string) bool {
	first, err := sumOfFile(a)
	second, other := sumOfFile(b)
	return err == nil && other == nil && first == second
}

func sumOfFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, file)
	return string(sum.Sum(nil)), err
}

// syncTree makes restored files survive a power cut, which restic does not. On Windows it passes over those that are
// only to be read.
func syncTree(top string) error {
	var syncs errgroup.Group
	syncs.SetLimit(syncWidth)
	err := filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir():
			syncs.Go(func() error { return ignoreClosed(safefile.SyncDir(path)) })
		case entry.Type().IsRegular():
			syncs.Go(func() error { return ignoreClosed(syncFile(path)) })
		}
		return ignoreClosed(err)
	})
	return cmp.Or(syncs.Wait(), err)
}

func ignoreClosed(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

func syncFile(path string) error {
	mode := os.O_RDONLY
	if runtime.GOOS == "windows" { // which flushes only what is open for writing
		mode = os.O_WRONLY
	}
	file, err := os.OpenFile(path, mode, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
