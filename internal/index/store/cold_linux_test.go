package store

import (
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"keyroute.example/keyroute/internal/index/record"
)

// uncached counts the file's pages that are not in the page cache.
func uncached(t *testing.T, file *os.File) (pages int) {
	info, err := file.Stat()
	if err != nil {
		t.Fatal(err)
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(mapped)
	resident := make([]byte, (len(mapped)-1)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&resident[0])))
	if errno != 0 {
		t.Fatal(errno)
	}
	for _, flags := range resident {
		if flags&1 == 0 {
			pages++
		}
	}
	return pages
}

func TestAStartReadsTheWholeFileIntoTheCache(t *testing.T) {
	config := Config{Dir: t.TempDir(), Reserve: 32 << 20}
	s := open(t, config)
	for n := range byte(10) { // each adds to the reserve, which no inspection reads
		if err := merge(s, item(1, record.Name{1, n}, 1)); err != nil {
			t.Fatal(err)
		}
	}
	s.Close()
	file, err := os.Open(filepath.Join(config.Dir, FileName))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	file.Sync()
	unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	before := uncached(t, file)
	if before == 0 {
		t.Skip("this file system keeps its files in memory")
	}
	defer open(t, config).Close()
	if after := uncached(t, file); after > before/10 {
		t.Errorf("%d pages were cold before the start, and %d after it", before, after)
	}
}
