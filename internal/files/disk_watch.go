package files

// Two readings of a file can be equal and both be a mix, if it is saved and saved back during each. The system notes the
// time of every save, so a file on disk must also keep its change time.

import (
	"context"
	"os"
	"time"

	"keyroute.example/keyroute/internal/wake"
)

// A second save within a tick of a disk's clock leaves the change time as it is. FAT has the coarsest ticks.
const (
	fineTick   = 20 * time.Millisecond
	coarseTick = 2 * time.Second
)

// fileState is what any save of a file, or any new name for it, alters.
type fileState struct {
	changed int64 // in Unix nanoseconds. Unlike a file's date, no program sets it back.
	names   uint64
}

// watchedFile fails every read once its file has been saved again.
type watchedFile struct {
	file  *os.File
	state fileState
}

// watch waits out the tick of the file's last change, so that the next one shows.
func watch(ctx context.Context, file *os.File) (watchedFile, error) {
	state, err := stateOf(file)
	if err != nil {
		return watchedFile{}, err
	}
	changed, tick := time.Unix(0, state.changed), fineTick
	if changed.Nanosecond() == 0 {
		tick = coarseTick
	}
	if time.Since(changed).Abs() < tick {
		wake.After(ctx, tick)
	}
	return watchedFile{file, state}, ctx.Err()
}

func (w watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := w.file.ReadAt(p, offset)
	now, unknown := stateOf(w.file)
	if unknown != nil {
		return 0, unknown
	}
	if now != w.state {
		return 0, ErrAltered
	}
	return n, err
}
