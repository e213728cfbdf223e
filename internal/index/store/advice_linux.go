package store

import (
	"bytes"
	"os"
	"strconv"
	"sync"
	"unsafe"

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
	// This read cannot block, and an ordinary system call would wake the runtime's monitor thread.
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, file.Fd(), uintptr(unsafe.Pointer(&text)), uintptr(len(text)), 0, 0, 0) //nolint:gosec // the kernel's layout
	if errno != 0 {
		return 0, false
	}
	fields := bytes.Fields(text[:n])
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
