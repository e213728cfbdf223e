// Package nodestate stores a node's identity, keys and roster where a restored backup cannot replace them.
//
// A node's directory is usually in a home folder, so a backup of that folder holds an older copy of it, or another
// device's. A restore writes files under the names that they had. So no name here is ever used for other contents:
// each node has a folder of its own, and each change gives a file a higher number. Whatever a restore brings back
// lands beside the present files, and is ignored.
package nodestate

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/safefile"
)

const (
	// Name is the folder in a node's directory that holds each node's own.
	Name = "kept"
	// birthFile says how the file system knew a node's folder. That differs for a folder that a restore has made.
	birthFile = "birth"
	// unfinished starts the name of a folder that is still being filled.
	unfinished = "."
)

// Folder is where one node's files are.
type Folder struct {
	path string
	// plain is set until Begin has been called. The path is then the node's directory, and names have no numbers.
	plain bool
	// sealed is set for a node's own folder.
	sealed bool
	// err is why it is not known which folder is the node's. Every read and write then fails with it.
	err error
}

// In finds the folder of the node that lives in dir.
//
// If there are several, it is the one that was not made by a restore. The file system may be unable to tell, or the
// whole directory may have been moved to another disk. Then it is the latest, as backups go from old laptops to new
// ones.
func In(dir string) Folder {
	unknown := Folder{path: filepath.Join(dir, Name, unfinished+"unknown")}
	entries, err := os.ReadDir(filepath.Join(dir, Name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // before Begin it does not exist
		unknown.err = err
		return unknown
	}
	var folders []Folder
	for _, entry := range slices.Backward(entries) {
		if entry.IsDir() && !strings.HasPrefix(entry.Name(), unfinished) {
			folders = append(folders, Folder{path: filepath.Join(dir, Name, entry.Name()), sealed: true})
		}
	}
	if len(folders) == 0 {
		return Folder{path: dir, plain: true}
	}
	if len(folders) == 1 {
		return folders[0]
	}
	for _, folder := range folders {
		original, err := folder.isOriginal()
		if original {
			return folder
		}
		unknown.err = errors.Join(unknown.err, err)
	}
	if unknown.err != nil {
		return unknown
	}
	return folders[0]
}

// At is any other folder whose files are numbered in the same way.
func At(path string) Folder { return Folder{path: path} }

// Begin gives the node in dir its folder, with a copy of those of the named files that it has. From then on the
// files in dir itself are not read. It is called at each start, so that a folder which has moved is known again.
// The caller holds the directory's lock.
func Begin(dir string, names ...string) error {
	if own := In(dir); !own.plain {
		return own.adopt(dir)
	}
	parent := filepath.Join(dir, Name)
	name := time.Now().UTC().Format("20060102T150405.000-") + rand.Text()[:8]
	draft := Folder{path: filepath.Join(parent, unfinished+name)}
	if err := os.MkdirAll(draft.path, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(draft.path)
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(dir, name))
		if err == nil {
			err = draft.Write(name, data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := draft.noteBirth(); err != nil {
		return err
	}
	if err := safefile.Rename(draft.path, filepath.Join(parent, name)); err != nil {
		return err
	}
	return errors.Join(safefile.SyncDir(parent), safefile.SyncDir(dir))
}

// Begun reports whether the files are safe from a restore.
func (f Folder) Begun() bool { return !f.plain }

// Name differs between nodes, and is empty before Begin. An installed program finds a node's later programs by it, so
// In must go on choosing the same folder in every release.
func (f Folder) Name() string {
	if f.plain {
		return ""
	}
	return filepath.Base(f.path)
}

// numbers gives the highest number of each file.
func (f Folder) numbers() (map[string]int64, error) {
	if f.err != nil || f.plain {
		return nil, f.err
	}
	entries, err := os.ReadDir(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	highest := map[string]int64{}
	for _, entry := range entries {
		name, number := split(entry.Name())
		if number > highest[name] {
			highest[name] = number
		}
	}
	return highest, nil
}

// Names lists the files, without their numbers.
func (f Folder) Names() ([]string, error) {
	entries, err := os.ReadDir(f.path)
	var names []string
	for _, entry := range entries {
		name, _ := split(entry.Name())
		names = append(names, name)
	}
	return slices.Compact(names), err
}

// split gives the number zero for a file that has none.
func split(file string) (name string, number int64) {
	digits := filepath.Ext(file)
	number, _ = strconv.ParseInt(strings.TrimPrefix(digits, "."), 10, 64)
	return strings.TrimSuffix(file, digits), number
}

func (f Folder) numbered(name string, number int64) string {
	if f.plain {
		return filepath.Join(f.path, name)
	}
	return filepath.Join(f.path, fmt.Sprint(name, ".", number))
}

// Find says where a file's present contents are, if it has any.
func (f Folder) Find(name string) (string, error) {
	numbers, err := f.numbers()
	return f.numbered(name, numbers[name]), err
}

// Path is Find for a message. If the folder cannot be listed, it names a file that does not exist.
func (f Folder) Path(name string) string {
	path, _ := f.Find(name)
	return path
}

// After is where the contents belong that follow those that Find gave. Once they are there, call Tidy. Its number is
// higher even if a restore has deleted that file meanwhile, or an earlier backup would outrank the new contents.
func (f Folder) After(path string) string {
	if f.plain {
		return path
	}
	name, number := split(filepath.Base(path))
	numbers, _ := f.numbers() // without them, the number that Find gave is the highest
	return f.numbered(name, max(number, numbers[name])+1)
}

// Tidy deletes a file's earlier contents. Those that stay do no harm.
func (f Folder) Tidy(name string) {
	if f.plain {
		return
	}
	_, present := split(filepath.Base(f.Path(name)))
	entries, _ := os.ReadDir(f.path)
	for _, entry := range entries {
		if other, number := split(entry.Name()); other == name && number < present {
			_ = safefile.Remove(filepath.Join(f.path, entry.Name()))
		}
	}
}

// Read returns a file's present contents.
func (f Folder) Read(name string) ([]byte, error) {
	data, err := f.readOnce(name)
	if errors.Is(err, fs.ErrNotExist) { // another process may have written the next just now
		return f.readOnce(name)
	}
	return data, err
}

func (f Folder) readOnce(name string) ([]byte, error) {
	path, err := f.Find(name)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// Strays returns the contents of a file that restores have brought: this node's earlier ones, and those of other nodes.
func (f Folder) Strays(name string) (earlier, others [][]byte) {
	if !f.sealed {
		return nil, nil
	}
	present, parent := f.Path(name), filepath.Dir(f.path)
	folders, _ := os.ReadDir(parent) // what cannot be read can show nothing
	for _, folder := range folders {
		folder := filepath.Join(parent, folder.Name())
		entries, _ := os.ReadDir(folder)
		for _, entry := range entries {
			path := filepath.Join(folder, entry.Name())
			if other, _ := split(entry.Name()); other != name || path == present {
				continue
			}
			if data, err := os.ReadFile(path); err == nil && folder == f.path {
				earlier = append(earlier, data)
			} else if err == nil {
				others = append(others, data)
			}
		}
	}
	return earlier, others
}

// Write replaces a file's contents durably. Only its owner can read them. One process at a time may write each file.
func (f Folder) Write(name string, data []byte) error {
	path, err := f.Find(name)
	if err != nil {
		return err
	}
	if f.sealed {
		if err := f.reseal(); err != nil {
			return err
		}
	}
	if err := safefile.Write(f.After(path), data, 0o600); err != nil {
		return err
	}
	f.Tidy(name)
	return nil
}
