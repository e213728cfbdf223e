package lineage

// A backup that is written over an index file leaves no sign on it that every system keeps. But a restore writes only the names
// that the backup has. So an empty file lies beside the index, and is renamed after each commit to say how far that has got.
//
// A restore that leaves other files alone leaves this one too, and it then names a commit that the index lacks. One that deletes
// them makes it anew under its old name, which safefile.Birth shows. Only an image of the whole disk gets past both.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/safefile"
)

// tidemarkName takes a run and its last commit.
const tidemarkName = "reached-%016x-%d"

// Tidemark is that file. A nil one marks nothing. It is not safe for concurrent use.
type Tidemark struct {
	path   string
	others []string // which restores have left
}

// FindTidemark returns the one in dir that has the given Birth. It makes one if there is none, and is nil if that fails.
// It also returns the positions that all of those in dir name.
func FindTidemark(dir, birth string) (_ *Tidemark, found []Position) {
	t := &Tidemark{}
	entries, _ := os.ReadDir(dir) // then the index cannot be opened either
	for _, entry := range entries {
		var at Position
		if _, err := fmt.Sscanf(entry.Name(), tidemarkName, &at.Boot, &at.Commit); err != nil {
			continue
		}
		found = append(found, at)
		if path := filepath.Join(dir, entry.Name()); t.path == "" && safefile.Birth(path) == birth {
			t.path = path
		} else {
			t.others = append(t.others, path)
		}
	}
	if t.path != "" {
		return t, found
	}
	t.path = filepath.Join(dir, fmt.Sprintf(tidemarkName, 0, 0))
	t.others = slices.DeleteFunc(t.others, func(path string) bool { return path == t.path })
	if safefile.Write(t.path, nil, 0o600) != nil { // a full disk must not stop the index
		return nil, found
	}
	return t, found
}

// Birth tells the file from a copy of it, or is "".
func (t *Tidemark) Birth() string {
	if t == nil {
		return ""
	}
	return safefile.Birth(t.path)
}

// Move follows a commit that is on the disk. It syncs nothing, as a mark that is too low only shows less.
func (t *Tidemark) Move(to Position) {
	if t == nil {
		return
	}
	for _, other := range t.others {
		_ = os.Remove(other) // or the next run suspects its file again
	}
	t.others = nil
	if path := filepath.Join(filepath.Dir(t.path), fmt.Sprintf(tidemarkName, to.Boot, to.Commit)); os.Rename(t.path, path) == nil {
		t.path = path
	}
}

// Beyond reports whether a file that these runs have used, and which has got to a commit, has yet to reach the position.
func (p Position) Beyond(boots []seat.Boot, commit uint64) bool {
	if p.Boot == boots[len(boots)-1] {
		return p.Commit > commit
	}
	return p.Boot != 0 && !slices.Contains(boots, p.Boot)
}

// Rewind does to a directory's tidemark what an earlier image of the disk would.
func Rewind(dir string) (err error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "reached-*")) // the pattern is sound
	for _, path := range paths {
		err = errors.Join(err, os.Rename(path, filepath.Join(dir, fmt.Sprintf(tidemarkName, 0, 0))))
	}
	return err
}
