//go:build unix

package store

import "golang.org/x/sys/unix"

// unmap loses nothing, because the mapping is shared and read-only.
func unmap(pages []byte) { _ = unix.Madvise(pages, unix.MADV_DONTNEED) }

func prefetch(pages []byte) { _ = unix.Madvise(pages, unix.MADV_WILLNEED) }
