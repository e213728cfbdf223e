package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"
)

// lease is a file whose date says until when restic may have written in the folder of an unfinished restore. Whatever
// has a later date there is the member's work.
type lease string

// leaseAhead covers what restic writes between its last report and a crash.
const leaseAhead = time.Minute

// leaseOf is in the folder itself, so that it follows a disk to another path.
func leaseOf(unfinished string) lease { return lease(filepath.Join(unfinished, ".keyroute-restoring")) }

// endIn moves the lease's end. If that fails, the lease ends too early, which at worst makes the next run refuse.
func (l lease) endIn(d time.Duration) {
	_ = os.WriteFile(string(l), nil, 0o600)
	_ = os.Chtimes(string(l), time.Time{}, time.Now().Add(d))
}

// refuseEdits fails if restic would replace a file that has been changed since its last run in a folder.
func (s *Service) refuseEdits(ctx context.Context, from Spot, unfinished string) error {
	ended, err := os.Stat(string(leaseOf(unfinished)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A file in a folder that was moved here keeps its times. But restic has touched none before its own folder was made.
	began := time.Unix(0, birthOf(unfinished))
	isRestics := func(at time.Time) bool { return !at.Before(began) && !at.After(ended.ModTime()) }
	foreign := map[pathHash]map[string]time.Time{} // names that are not UTF-8 can look alike in restic's listing
	_ = filepath.Walk(unfinished, func(file string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && !isRestics(touched(file, info)) {
			if foreign[hashOf(file)] == nil {
				foreign[hashOf(file)] = map[string]time.Time{}
			}
			foreign[hashOf(file)][file] = info.ModTime()
		}
		return nil // what is closed to the node is closed to the member too
	})
	if len(foreign) == 0 {
		return nil
	}
	above, _ := path.Split(inside(from.Path))
	var edited []string
	look := func(e Entry) {
		alike := foreign[hashOf(filepath.Join(unfinished, strings.TrimPrefix(e.Path, above)))]
		for file, date := range alike {
			if !date.Equal(e.Modified) {
				edited = append(edited, file)
				delete(alike, file)
			}
		}
	}
	if err := s.walk(ctx, from, look, "--recursive"); err != nil || len(edited) == 0 {
		return err
	}
	return fmt.Errorf("going on would replace files that have been changed since this restore stopped, %d in all. "+
		"First move them out of its folder: %q", len(edited), edited[:min(len(edited), 20)])
}

// prepareToResume lets restic go on in what it has left. Even after a failure it gives folders their permissions, and
// files their other names. It cannot write in such a folder. And it replaces a file that has several names by an empty
// one, in which it then writes only the parts that the old one lacked. So those files are restored from the start.
// So are those that cannot be read back, and pipes and devices, which restic 0.16 does not replace.
func prepareToResume(top string) error {
	return filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		switch info, err := entry.Info(); {
		case err != nil:
			return err
		case info.IsDir() && info.Mode()&0o700 != 0o700:
			return os.Chmod(path, info.Mode()|0o700)
		case info.Mode().IsRegular() && (hasOtherNames(info) || info.Mode()&0o400 == 0),
			info.Mode()&(fs.ModeNamedPipe|fs.ModeDevice) != 0:
			return os.Remove(path)
		}
		return nil
	})
}

// resumeWithin is how long no backup is removed after a restore that has not finished.
const resumeWithin = 30 * 24 * time.Hour

// noteRestore notes that a restore has begun, or has finished.
func (s *Service) noteRestore(from Spot, finished bool) {
	if from.Repository != s.State().Repository {
		return
	}
	s.update(func(state *State) {
		restores := map[string]time.Time{from.ID + from.Path: s.now()}
		for spot, begun := range state.Restores {
			if spot != from.ID+from.Path && mayResume(begun, s.now()) {
				restores[spot] = begun
			}
		}
		if finished {
			delete(restores, from.ID+from.Path)
		}
		state.Restores = restores
	})
}

// mayResume holds too if the clock has gone back, as after the power cut that ended the restore.
func mayResume(begun, now time.Time) bool { return now.Sub(begun) < resumeWithin }

// awaitsRestore reports whether the member may yet run a restore again, whose backup must then stay.
func (s State) awaitsRestore(now time.Time) bool {
	for _, begun := range s.Restores {
		if mayResume(begun, now) {
			return true
		}
	}
	return false
}
