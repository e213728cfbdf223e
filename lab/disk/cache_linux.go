package disk

import (
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Forget drops the disk's files from the page cache, but for those under the directory kept, and those that were
// written after a time. The directories and the files' attributes stay cached.
func (d *Disk) Forget(kept string, written time.Time) {
	d.mounted.Lock()
	defer d.mounted.Unlock()
	files := os.DirFS(d.dir)
	_ = fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case path == kept:
			return fs.SkipDir
		case err == nil && entry.Type().IsRegular(): // files come and go meanwhile
			forget(d.dir+"/"+path, written)
		}
		return nil
	})
}

func forget(path string, written time.Time) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	var info unix.Stat_t
	if unix.Fstat(fd, &info) == nil && time.Unix(info.Mtim.Unix()).Before(written) {
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) // it fails only for a pipe
	}
}
