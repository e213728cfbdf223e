package nodestate

import (
	"errors"
	"os"
	"slices"

	"keyroute.example/keyroute/internal/safefile"
)

// Memory is a running node's copy of its folder. Some restores also delete whatever their backup lacks, as
// `rclone sync` does, and the node then writes its files again.
type Memory struct {
	folder Folder
	// original is unset for a copy that Begin could not adopt. That must not come to pass for the original.
	original bool
	large    []string
	files    map[string]remembered
}

type remembered struct {
	number int64
	data   []byte
}

// Remember starts a Memory. It leaves out the large files, which their owners must write again.
func (f Folder) Remember(large ...string) *Memory {
	original, _ := f.isAsLeft() // Begin has reported the error
	return &Memory{folder: f, original: original, large: large, files: map[string]remembered{}}
}

// Mend takes in what has been written since its last call, and writes again what has been deleted.
func (m *Memory) Mend() error {
	f := m.folder
	if f.plain || f.err != nil {
		return f.err
	}
	err := os.MkdirAll(f.path, 0o700)
	if err != nil {
		return err
	}
	present, err := f.numbers()
	if err != nil {
		return err
	}
	for name, number := range present {
		if number <= m.files[name].number || slices.Contains(m.large, name) {
			continue
		}
		if data, err := os.ReadFile(f.numbered(name, number)); err == nil { // otherwise the next call finds out
			m.files[name] = remembered{number, data}
		}
	}
	for name, file := range m.files {
		if present[name] < file.number {
			err = errors.Join(err, safefile.Write(f.numbered(name, file.number), file.data, 0o600))
		}
	}
	if !m.original {
		return err
	}
	if originals, _, unread := f.countSeals(); originals == 0 && unread == nil {
		err = errors.Join(err, f.reseal())
	}
	return errors.Join(err, f.noteBirth())
}
