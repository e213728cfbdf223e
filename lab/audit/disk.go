package audit

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
)

const (
	// Content is probed for at this interval, which finds any run of plaintext 31 bytes longer.
	probeStride = 1024
	scanBuffer  = 256 * probeStride
)

// scan searches every file under dir for plaintext. It also sums the copies, each of which is the tail of
// its file, and drops those that the host listed but does not have.
func (h *Host) scan(ctx context.Context, dir string, content load.Content) error {
	dir = filepath.Clean(dir) + string(filepath.Separator) // it may be a link to an emulated disk
	// A node that was started with a relative directory lists relative paths, so match by file name.
	byName := map[string]*Copy{}
	for i := range h.Copies {
		byName[filepath.Base(h.Copies[i].Path)] = &h.Copies[i]
	}
	buffer := make([]byte, scanBuffer)
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		var leak string
		switch {
		case err != nil:
		case strings.Contains(entry.Name(), workload.Marker) || strings.Contains(entry.Name(), hex.EncodeToString([]byte(workload.Marker))):
			leak = "is named after a bucket or key"
		case entry.Type().IsRegular():
			leak, err = scanFile(path, byName[entry.Name()], content, buffer)
		}
		if leak != "" {
			h.Leaks = append(h.Leaks, strings.TrimPrefix(path, dir)+" "+leak)
		}
		if errors.Is(err, fs.ErrNotExist) && path != dir { // the host is running
			err = nil
		}
		return errors.Join(err, ctx.Err())
	})
	h.Copies = slices.DeleteFunc(h.Copies, func(c Copy) bool { return c.Path != "" && c.Sum == 0 })
	return err
}

func scanFile(path string, held *Copy, content load.Content, buffer []byte) (leak string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	tail := info.Size()
	if held != nil {
		tail -= held.Size
	}
	var sum uint32
	// Successive reads overlap by a stride, so that nothing hides across their boundary.
	for offset, summed := int64(0), max(tail, 0); err == nil; offset += scanBuffer - probeStride {
		var n int
		n, err = file.ReadAt(buffer, offset)
		if leak == "" {
			leak = findLeak(buffer[:n], offset, content)
		}
		if end := offset + int64(n); held != nil && end > summed {
			sum, summed = crc32.Update(sum, crc32.IEEETable, buffer[summed-offset:n]), end
		}
	}
	if !errors.Is(err, io.EOF) {
		return leak, err
	}
	if held != nil && tail >= 0 {
		held.Sum = max(sum, 1)
	}
	return leak, nil
}

func findLeak(data []byte, offset int64, content load.Content) string {
	if i := bytes.Index(data, []byte(workload.Marker)); i >= 0 {
		return fmt.Sprintf("has a name or metadata at byte %d", offset+int64(i))
	}
	for i := 0; i < len(data); i += probeStride {
		if version, _, found := content.Find(data[i:]); found {
			return fmt.Sprintf("has content of version %d at byte %d", version, offset+int64(i))
		}
	}
	return ""
}
