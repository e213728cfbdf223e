package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
)

// Spot is a file or a folder in a backup.
type Spot struct {
	Ref
	Path string `json:"path"`
}

// Entry describes one.
type Entry struct {
	Name     string    `json:"name"`
	Path     string    `json:"path"`
	Type     string    `json:"type"` // such as "dir" or "file"
	Size     int64     `json:"size"`
	Modified time.Time `json:"mtime"`
}

// entriesTo reads the lines of `restic ls`.
func entriesTo(visit func(Entry)) func([]byte) {
	return func(line []byte) {
		var e Entry
		if json.Unmarshal(line, &e) == nil && e.Path != "" {
			visit(e)
		}
	}
}

// walk visits what is at a spot and directly in it, or at any depth with --recursive.
func (s *Service) walk(ctx context.Context, at Spot, visit func(Entry), flags ...string) error {
	if !hexadecimal.MatchString(at.Repository) || !hexadecimal.MatchString(at.ID) {
		return errors.New("that names no backup")
	}
	within := strings.TrimSuffix(inside(at.Path), "/") + "/"
	found := false
	read := entriesTo(func(e Entry) {
		if strings.HasPrefix(e.Path+"/", within) {
			found = true
			visit(e)
		}
	})
	err := s.look(ctx, at.Repository, read, append([]string{"ls", at.ID, inside(at.Path)}, flags...)...)
	switch {
	case err != nil || found:
		return err
	case strings.ContainsRune(at.Path, utf8.RuneError): // which JSON puts for bytes that are not UTF-8
		return fmt.Errorf("the name %s is in an old encoding, so restore the folder above it", at.Path)
	case !path.IsAbs(at.Path) && !driveLetter.MatchString(at.Path):
		return fmt.Errorf("give the whole path that %s had, as `keyroute backup list` shows it", at.Path)
	}
	return fmt.Errorf("that backup has no %s%s", at.Path, s.whereToLook(ctx, at.Ref))
}

// whereToLook is advice for a member who has named a path by a link. It is empty if the backup cannot be read.
func (s *Service) whereToLook(ctx context.Context, ref Ref) string {
	all, _ := s.snapshotsIn(ctx, ref.Repository)
	i := slices.IndexFunc(all, func(snapshot Snapshot) bool { return strings.HasPrefix(snapshot.ID, ref.ID) })
	if i < 0 {
		return ""
	}
	return ". Files are stored under their real paths, with no link in them. This backup has the folders " +
		strings.Join(all[i].Folders, ", ")
}

// Entries lists a folder of a backup, or else the one file.
func (s *Service) Entries(ctx context.Context, at Spot) ([]Entry, error) {
	entries := []Entry{}
	err := s.walk(ctx, at, func(e Entry) {
		if e.Path != inside(at.Path) || e.Type != "dir" {
			entries = append(entries, e)
		}
	})
	return entries, err
}

// Wish asks for a restore.
type Wish struct {
	Spot
	Into string `json:"into,omitempty"` // a folder to make; empty for one in the home folder
}

// Restoration is what a restore brings back, and where it puts that.
type Restoration struct {
	Into  string `json:"into"`
	Files int64  `json:"files"`
	Bytes int64  `json:"bytes"`
}

// Target is the folder that a restore would make now. It is always a new one, so that a restore replaces nothing.
func (w Wish) Target() (string, error) {
	exists := func(path string) bool {
		_, err := os.Lstat(path)
		return err == nil
	}
	if w.Into != "" && (exists(w.Into) || !filepath.IsAbs(w.Into)) {
		return "", fmt.Errorf("a restore replaces nothing, so give the whole path of a new folder, and not %s", w.Into)
	}
	if w.Into != "" {
		return filepath.Clean(w.Into), nil
	}
	home, err := os.UserHomeDir()
	into := filepath.Join(home, "Restored")
	for n := 2; exists(into); n++ {
		into = filepath.Join(home, fmt.Sprint("Restored ", n))
	}
	return into, err
}

// PlanRestore changes nothing.
func (s *Service) PlanRestore(ctx context.Context, w Wish) (plan Restoration, err error) {
	plan.Into, err = w.Target()
	if err != nil {
		return plan, err
	}
	isLink := false
	count := func(e Entry) {
		isLink = isLink || e.Type == "symlink" && e.Path == inside(w.Path)
		if e.Type != "dir" {
			plan.Files++
			plan.Bytes += e.Size
		}
	}
	err = s.walk(ctx, w.Spot, count, "--recursive")
	if err == nil && isLink { // restored, it would show today's files as if they were the backup's
		err = fmt.Errorf("in that backup, %s is only a link%s", w.Path, s.whereToLook(ctx, w.Ref))
	}
	return plan, err
}

// Unfinished is the folder that a restore of the spot fills, until it is whole and takes the name into.
func (from Spot) Unfinished(into string) string {
	return fmt.Sprintf("%s (unfinished %.3x)", into, sha256.Sum256([]byte(from.ID+from.Path)))
}

// Restore gives the new folder its name only once every file has been read back and compared with the backup. The same
// restore goes on in what an earlier one has left.
func (s *Service) Restore(ctx context.Context, from Spot, into string, progress func(percent int64)) error {
	s.restoring.Add(1)
	defer s.restoring.Add(-1)
	unfinished := from.Unfinished(into)
	if _, busy := s.filling.LoadOrStore(unfinished, nil); busy {
		return errRestoring
	}
	defer s.filling.Delete(unfinished)
	s.noteRestore(from, false)
	// The folders above the restored one may have been all that kept other users from it.
	if err := os.MkdirAll(unfinished, 0o700); err != nil {
		return err
	}
	if err := s.refuseEdits(ctx, from, unfinished); err != nil {
		return err
	}
	if err := prepareToResume(unfinished); err != nil {
		return err
	}
	lease := leaseOf(unfinished)
	lease.endIn(leaseAhead)
	above, name := path.Split(inside(from.Path))
	args := []string{"restore", "--json", "--no-lock", "--verify", from.ID + ":" + above, "--target=" + unfinished}
	if name != "" {
		args = append(args, "--include=/"+literal(name))
	}
	follow := func(line []byte) {
		lease.endIn(leaseAhead)
		m := messageOf(line)
		if m.Type == "status" {
			progress(int64(100 * m.Done))
		}
	}
	suspect, closed := s.inventory.suspecter(), 0
	complaint := func(line []byte) {
		if isClosedToCheck(messageOf(line), unfinished) {
			closed++
		} else {
			suspect(line)
		}
	}
	err := s.restic(ctx, call{repository: from.Repository, args: args, line: follow, complaint: complaint})
	lease.endIn(0)
	failure, failed := errors.AsType[*resticError](err)
	if failed && closed > 0 && strings.TrimSpace(failure.fatal) == fmt.Sprintf("There were %d errors", closed) {
		err = nil
	}
	if blamesRepository(err) {
		err = s.restoreHasFailed(from.Repository, err)
	}
	if err == nil {
		_, err = os.Lstat(filepath.Join(unfinished, name)) // restic does not mind a pattern that matches nothing
	}
	if err == nil {
		err = syncTree(unfinished)
	}
	if err != nil {
		return fmt.Errorf("%w. The unfinished restore is in %s", err, unfinished)
	}
	if err := os.Rename(unfinished, into); err != nil {
		return err
	}
	s.noteRestore(from, true)
	return errors.Join(os.Remove(string(leaseOf(into))), safefile.SyncDir(filepath.Dir(into)))
}

// isClosedToCheck reports whether restic says only that a restored file's own mode keeps it from reading that back.
// Such a file is always written whole, in one run. Only the check names a file by its place on the disk.
func isClosedToCheck(m message, top string) bool {
	if !isWithin(m.Item, []string{top}) || m.Error.Message != "open "+m.Item+": permission denied" {
		return false
	}
	info, err := os.Lstat(m.Item)
	return errors.Is(err, fs.ErrPermission) || err == nil && info.Mode()&0o400 == 0
}

// restoreHasFailed has this device's repository examined if the restore was from that, and adds what the member can do.
func (s *Service) restoreHasFailed(repository string, err error) error {
	if repository == s.State().Repository {
		s.doubt("a restore has failed")
		wake.Signal(s.wake)
	}
	if failure, _ := errors.AsType[*resticError](err); failure.item != "" {
		err = fmt.Errorf("%q could not be restored: %w", failure.item, err)
	}
	return fmt.Errorf("%w. If `keyroute history %s` shows that files were deleted there, undo that for each of them",
		err, Bucket)
}

// syncTree makes restored files survive a power cut, which restic does not. It passes over those that their own
// permissions close to it.
func syncTree(top string) error {
	return filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir():
			err = safefile.SyncDir(path)
		case entry.Type().IsRegular():
			err = syncFile(path)
		}
		if errors.Is(err, fs.ErrPermission) {
			return nil
		}
		return err
	})
}

func syncFile(path string) error {
	mode := os.O_RDONLY
	if runtime.GOOS == "windows" { // which flushes only what is open for writing
		mode = os.O_WRONLY
	}
	file, err := os.OpenFile(path, mode, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
