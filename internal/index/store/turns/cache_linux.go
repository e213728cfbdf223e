package turns

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
	"syscall"
)

// readCached fills p if that takes no read of the disk.
func readCached(file io.ReaderAt, p []byte, at int64) (whole bool) {
	control(file, func(fd int) {
		// On recent kernels a read that may not wait still starts the disk. Those can be asked first, and earlier ones fail here.
		var cached unix.Cachestat_t
		span := unix.CachestatRange{Off: uint64(at), Len: uint64(len(p))}                                           //nolint:gosec // not negative
		if unix.Cachestat(uint(fd), &span, &cached, 0) == nil && cached.Cache*uint64(os.Getpagesize()) < span.Len { //nolint:gosec // likewise
			return
		}
		n, err := unix.Preadv2(fd, [][]byte{p}, at, unix.RWF_NOWAIT)
		whole = err == nil && n == len(p)
	})
	return whole
}

// Evict drops part of a file from the system's cache, so that it does not push out what is needed more.
func Evict(file *os.File, at, length int64) {
	control(file, func(fd int) { _ = unix.Fadvise(fd, at, length, unix.FADV_DONTNEED) }) // it is only advice
}

// NoReadAhead has the system read only what is asked for through this handle.
func NoReadAhead(file *os.File) {
	control(file, func(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) }) // likewise
}

// control does nothing unless the file is one of the system's, and open.
func control(file any, do func(fd int)) {
	if conn, is := file.(syscall.Conn); is {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { do(int(fd)) }) //nolint:gosec // a descriptor
		}
	}
}
