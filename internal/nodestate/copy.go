package nodestate

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"keyroute.example/keyroute/internal/safefile"
)

const (
	// CopyFile is in the directory of a node that may have lost decisions, until its owner deletes it.
	CopyFile = "copied.txt"
	// FollowingFile has a keeper's consent to every release. That may have been ended since a copy was made, so a start
	// from one ends it.
	FollowingFile = "following"
)

// ErrCopy means that a node may have lost decisions. Nothing in it tells a directory that was moved from one that a
// restore has put in the place of a later one.
var ErrCopy = errors.New("this node may have started from an old copy of its directory, or from another device's")

const copyAdvice = "It refuses S3 keys and phones, makes no backup and narrows its settings, as you may have changed " +
	"those since. Check `keyroute key list`, `keyroute device list`, `keyroute backup`, config.json " +
	"and the phones on your page, and then run `keyroute accept keys`, or delete"

const followAdvice = "A laptop follows no release until you run `keyroute upgrade follow` again."

// CheckOriginal returns ErrCopy, with advice, until the owner has accepted the copy that the node has started from.
func CheckOriginal(dir string) error {
	path := filepath.Join(dir, CopyFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	own := In(dir)
	if err := errors.Join(err, own.err); err != nil {
		return err
	}
	if !strings.Contains(string(text), own.copyMark()) { // a restore has brought back the file about an earlier copy
		return nil
	}
	return fmt.Errorf("%w. %s %s", ErrCopy, copyAdvice, path)
}

// AcceptCopy is the owner's word.
func AcceptCopy(dir string) error { return safefile.Remove(filepath.Join(dir, CopyFile)) }

// Doubt leaves the CopyFile.
func Doubt(dir string) error { return In(dir).doubt(dir) }

func (f Folder) doubt(dir string) error {
	text := fmt.Sprintf("Note that %v. %s this file.\n%s\n%s\n", ErrCopy, copyAdvice, followAdvice, f.copyMark())
	return safefile.Write(filepath.Join(dir, CopyFile), []byte(text), 0o600)
}

func (f Folder) copyMark() string { return "(copy " + safefile.Birth(f.path) + ")" }

// isOriginal reports whether the folder is the one that the node last ran in.
func (f Folder) isOriginal() (bool, error) {
	noted, err := f.Read(birthFile)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && string(noted) == safefile.Birth(f.path), err
}

func (f Folder) noteBirth() error {
	if original, err := f.isOriginal(); original || err != nil {
		return err
	}
	return f.Write(birthFile, []byte(safefile.Birth(f.path)))
}

// adopt makes the folder of the node in dir its original, and leaves the CopyFile if it was not.
func (f Folder) adopt(dir string) error {
	if original, err := f.isAsLeft(); original || err != nil {
		return err
	}
	if err := f.doubt(dir); err != nil {
		return err
	}
	// This is no Write, whose new seal would make the folder pass for the original while the consent still stood.
	if path, err := f.Find(FollowingFile); err != nil {
		return err
	} else if err := safefile.Write(f.After(path), []byte("false"), 0o600); err != nil {
		return err
	}
	return errors.Join(f.noteBirth(), f.reseal())
}

// isAsLeft reports whether neither the folder nor what is in it has been replaced by a copy.
func (f Folder) isAsLeft() (bool, error) {
	if original, err := f.isOriginal(); !original {
		return false, err
	}
	originals, copies, err := f.countSeals()
	return originals > 0 || copies == 0, err
}
