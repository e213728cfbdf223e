package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// unmap loses nothing, because the mapping is shared and read-only.
func unmap(pages []byte) { _ = unix.Madvise(pages, unix.MADV_DONTNEED) }

// readExactly turns read-ahead off. It would cache the file in large folios, which a fault maps whole.
func readExactly(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) }
