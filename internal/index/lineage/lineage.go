// Package lineage lets a node that restarts show that its index file has not gone back in time.
//
// Nothing on a disk can show that, as it would go back with the rest. So each run keeps a note of its last commit in
// the system's memory, which outlasts the process and is in no backup. A reboot erases the note, and then nothing is shown.
package lineage

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/seat"
)

// A note is the number of the last commit, in commitSize bytes, and then a header.
const commitSize = 8

type header struct {
	_       struct{} `cbor:",toarray"`
	Dir     string
	Boot    seat.Boot
	Earlier seat.Lineage
}

// Position is how far a file has got.
type Position struct {
	Boot   seat.Boot // of the last run that used it
	Commit uint64
}

// Note is one run's. A nil Note keeps nothing. It is not safe for concurrent use.
type Note struct{ file *os.File }

// Begin starts the note of the run that has just taken the file in dir from one position to the next, and holds its
// lock. It returns the earlier runs of which the file is shown to have lost nothing, trimmed to those that are needed. memory may be empty.
func Begin(memory, dir string, found, now Position, needed func(seat.Boot) bool) (*Note, seat.Lineage) {
	dir, err := filepath.Abs(dir)
	if memory == "" || err != nil {
		return nil, nil
	}
	prune(memory)
	next := header{Dir: dir, Boot: now.Boot}
	if last, commit, ok := read(path(memory, dir)); ok && last.Boot == found.Boot && reaches(found.Commit, commit) {
		next.Earlier = last.Earlier.After(last.Boot).Trim(needed)
	}
	if Erase(memory, dir) != nil { // it would vouch for the file as it is now, whatever this run adds
		return nil, nil
	}
	file, err := os.OpenFile(path(memory, dir), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, next.Earlier
	}
	n := &Note{file}
	if _, err := file.Write(append(binary.BigEndian.AppendUint64(nil, now.Commit), codec.Marshal(next)...)); err != nil {
		n.Withdraw()
	}
	return n, next.Earlier
}

// Behind reports whether the note shows that the file in dir has lost a commit, and whether it shows either. boots are the
// runs that have used the file, of which there is one at least, and commit is its last.
func Behind(memory, dir string, boots []seat.Boot, commit uint64) (behind, noted bool) {
	dir, err := filepath.Abs(dir)
	if memory == "" || err != nil {
		return false, false
	}
	last, written, ok := read(path(memory, dir))
	if last.Boot == boots[len(boots)-1] {
		return !reaches(commit, written), ok
	}
	behind = ok && !slices.Contains(boots, last.Boot) // otherwise a later run has kept no note
	return behind, behind
}

func reaches(found, noted uint64) bool { return noted <= found }

// Commit must be called before anyone hears of a commit.
func (n *Note) Commit(number uint64) {
	n.putBack()
	if n != nil && n.file != nil {
		if _, err := n.file.WriteAt(binary.BigEndian.AppendUint64(nil, number), 0); err != nil {
			n.Withdraw()
		}
	}
}

// putBack writes the note again if something has only deleted it, as logind does when its user logs out. The open file
// still has every commit. One that was erased or withdrawn is empty too, and stays away.
func (n *Note) putBack() {
	if n == nil || n.file == nil {
		return
	}
	name := n.file.Name()
	if _, err := os.Lstat(name); !errors.Is(err, os.ErrNotExist) {
		return
	}
	data, err := io.ReadAll(io.NewSectionReader(n.file, 0, math.MaxInt64))
	if err != nil || len(data) <= commitSize || Memory() != filepath.Dir(name) {
		return
	}
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return
	}
	_ = n.file.Close()
	n.file = file
	if _, err := file.Write(data); err != nil {
		n.Withdraw()
	}
}

// Withdraw leaves the next run nothing to show.
func (n *Note) Withdraw() {
	if n != nil && n.file != nil {
		_, _ = n.file.Truncate(0), os.Remove(n.file.Name()) // either will do
		n.Close()
	}
}

// Close leaves the note for the next run.
func (n *Note) Close() {
	n.putBack()
	if n != nil && n.file != nil {
		_ = n.file.Close() // there is no disk behind it
		n.file = nil
	}
}

// Erase does to a directory's note what a reboot would.
func Erase(memory, dir string) error {
	_ = os.Truncate(path(memory, dir), 0) // see putBack. There may be none.
	if err := os.Remove(path(memory, dir)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// Reboot is Erase for a host's directory of indexes, and for those of the successors inside it.
func Reboot(memory, dir string) error {
	err := Erase(memory, dir)
	entries, _ := os.ReadDir(dir) // a host that has never run has none
	for _, entry := range entries {
		if entry.IsDir() {
			err = errors.Join(err, Erase(memory, filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

func path(memory, dir string) string {
	name := sha256.Sum256([]byte(dir))
	return filepath.Join(memory, hex.EncodeToString(name[:16]))
}

func read(path string) (h header, commit uint64, ok bool) {
	data, err := os.ReadFile(path)
	if err != nil || len(data) < commitSize || codec.Unmarshal(data[commitSize:], &h) != nil {
		return header{}, 0, false
	}
	return h, binary.BigEndian.Uint64(data), true
}

// prune removes the notes of directories that are gone.
func prune(memory string) {
	notes, _ := os.ReadDir(memory) // then none is pruned
	for _, note := range notes {
		if h, _, ok := read(filepath.Join(memory, note.Name())); ok {
			if _, err := os.Stat(h.Dir); errors.Is(err, os.ErrNotExist) {
				_ = Erase(memory, h.Dir)
			}
		}
	}
}
