package kept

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
	large  []string
	files  map[string]remembered
}

type remembered struct {
	number int64
	data   []byte
}

// Remember starts a Memory. It leaves out the large files, which their owners must write again.
func (f Folder) Remember(large ...string) *Memory {
	return &Memory{folder: f, large: large, files: map[string]remembered{}}
}

// Mend takes in what has been written since its last call, and writes again what has been deleted.
func (m *Memory) Mend() error {
	f := m.folder
	if f.plain {
		return nil
	}
	err := os.MkdirAll(f.path, 0o700)
	if err != nil {
		return err
	}
	present := f.numbers()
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
	return errors.Join(err, f.noteBirth())
}
