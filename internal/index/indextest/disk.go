package indextest

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/store"
)

// Disk copies the original index's file and logs into an archive. Call it while the host is stopped, or after synctest.Wait.
func (h *Host) Disk() []byte {
	names := []string{store.FileName}
	logs, _ := os.ReadDir(filepath.Join(h.Dir, store.LogsName)) // there are none at first
	for _, log := range logs {
		names = append(names, filepath.Join(store.LogsName, log.Name()))
	}
	var disk bytes.Buffer
	archive := tar.NewWriter(&disk)
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(h.Dir, name))
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		h.must(err)
		h.must(archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(data))}))
		_, err = archive.Write(data)
		h.must(err)
	}
	h.must(archive.Flush())
	return disk.Bytes()
}

// Restore ends the host's process and replaces its disk with a copy, or with an empty one if that is nil.
// The copy is an image, which leaves no sign on the file.
func (h *Host) Restore(disk []byte) {
	h.Crash()
	h.must(os.RemoveAll(filepath.Join(h.Dir, store.LogsName)))
	if disk == nil {
		h.must(os.RemoveAll(filepath.Join(h.Dir, store.FileName)))
	}
	h.WriteOver(disk)
	h.must(lineage.Rewind(h.Dir))
}

// WriteOver is Restore from a backup, which writes its files and leaves the rest of the disk as it is.
func (h *Host) WriteOver(disk []byte) {
	h.Crash()
	for archive := tar.NewReader(bytes.NewReader(disk)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		h.must(err)
		data, err := io.ReadAll(archive)
		h.must(err)
		path := filepath.Join(h.Dir, header.Name) //nolint:gosec // Disk has named it
		h.must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)))
	}
}

func (h *Host) must(err error) {
	if err != nil {
		h.c.t.Fatal(err)
	}
}
