package store

import (
	"bytes"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

var statm = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/self/statm") })

// mappedBytes is the part of the process's resident memory that belongs to files.
func mappedBytes() (_ int64, known bool) {
	var text [128]byte
	file, err := statm()
	if err != nil {
		return 0, false
	}
	n, _ := unix.Pread(int(file.Fd()), text[:], 0)
	fields := bytes.Fields(text[:max(n, 0)])
	if len(fields) < 3 {
		return 0, false
	}
	pages, err := strconv.ParseInt(string(fields[2]), 10, 64)
	return pages * int64(os.Getpagesize()), err == nil
}

// unmap loses nothing, because the mapping is shared and read-only.
func unmap(pages []byte) { _ = unix.Madvise(pages, unix.MADV_DONTNEED) }

// readExactly turns read-ahead off. It would cache the file in large folios, which a fault maps whole.
func readExactly(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) }
