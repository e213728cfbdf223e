package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"keyroute.example/keyroute/internal/object"
)

// maxRepositories is more than the devices that a member has ever had.
const maxRepositories = 1000

// Ref names a backup.
type Ref struct {
	Repository string `json:"repository"`
	ID         string `json:"id"`
}

var hexadecimal = regexp.MustCompile(`^[0-9a-f]{8,64}$`)

// Snapshot is one backup of one device. restic prints the same fields.
type Snapshot struct {
	Ref
	Time     time.Time `json:"time"`
	Device   string    `json:"hostname"`
	Folders  []string  `json:"paths"`
	Tags     []string  `json:"tags,omitempty"`
	Complete bool      `json:"complete"`
	// Top is the path, within the backup, of the lowest folder that holds all of it.
	Top string `json:"top"`
}

// Catalogue is the backups of all the member's devices, the newest first.
type Catalogue struct {
	Snapshots []Snapshot `json:"snapshots"`
	Failure   string     `json:"failure,omitempty"` // why there may be more
}

// List reads every device's repository. One that cannot be read does not hide the others.
func (s *Service) List(ctx context.Context) (Catalogue, error) {
	all := Catalogue{Snapshots: []Snapshot{}}
	page, err := s.Store.List(ctx, Bucket, object.Query{Delimiter: "/", Max: maxRepositories})
	if errors.Is(err, object.ErrNoBucket) && !errors.Is(err, object.ErrUnavailable) {
		return all, nil
	}
	for _, folder := range page.Prefixes {
		found, err := s.snapshotsIn(ctx, strings.TrimSuffix(folder, "/"))
		if err != nil {
			all.Failure = "some backups cannot be listed: " + err.Error()
		}
		all.Snapshots = append(all.Snapshots, found...)
	}
	slices.SortFunc(all.Snapshots, func(a, b Snapshot) int { return b.Time.Compare(a.Time) })
	return all, err
}

func (s *Service) snapshotsIn(ctx context.Context, repository string) (found []Snapshot, _ error) {
	if !hexadecimal.MatchString(repository) {
		return nil, nil
	}
	var unread error
	err := s.look(ctx, repository, func(line []byte) { unread = json.Unmarshal(line, &found) }, "snapshots")
	for i, snapshot := range found {
		found[i].Repository = repository
		found[i].Complete = slices.Contains(snapshot.Tags, completeTag)
		found[i].Top = topOf(snapshot.Folders)
	}
	return found, errors.Join(err, unread)
}

var driveLetter = regexp.MustCompile(`^([A-Za-z]):\\`)

// inside is a device's path as restic has it in a backup. That device may have had another system than this one.
func inside(native string) string {
	if driveLetter.MatchString(native) {
		native = strings.ReplaceAll(driveLetter.ReplaceAllString(native, "$1/"), `\`, "/")
	}
	return path.Join("/", native)
}

func topOf(folders []string) string {
	top := "/"
	for i, folder := range folders {
		if i == 0 {
			top = inside(folder)
		}
		for top != "/" && !strings.HasPrefix(inside(folder)+"/", top+"/") {
			top = path.Dir(top)
		}
	}
	return top
}

// Spot is a file or a folder in a backup.
type Spot struct {
	Ref
	Path string `json:"path"`
}

// Entry describes one.
type Entry struct {
	Name string `json:"name"`
	Path string `json:"path"`
	Type string `json:"type"` // such as "dir" or "file"
	Size int64  `json:"size"`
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
	return fmt.Errorf("that backup has no %s", at.Path)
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
	count := func(e Entry) {
		if e.Type != "dir" {
			plan.Files++
			plan.Bytes += e.Size
		}
	}
	err = s.walk(ctx, w.Spot, count, "--recursive")
	return plan, err
}

// Restore gives the new folder its name only once it is whole. The same restore goes on in what an earlier one has left.
func (s *Service) Restore(ctx context.Context, from Spot, into string, progress func(percent int64)) error {
	s.restoring.Add(1)
	defer s.restoring.Add(-1)
	unfinished := fmt.Sprintf("%s (unfinished %.3x)", into, sha256.Sum256([]byte(from.ID+from.Path)))
	// The folders above the restored one may have been all that kept other users from it.
	if err := os.MkdirAll(unfinished, 0o700); err != nil {
		return err
	}
	above, name := path.Split(inside(from.Path))
	args := []string{"restore", "--json", "--no-lock", from.ID + ":" + above, "--target=" + unfinished}
	if name != "" {
		args = append(args, "--include=/"+literal(name))
	}
	follow := func(line []byte) {
		m := messageOf(line)
		if m.Type == "status" {
			progress(int64(100 * m.Done))
		}
	}
	err := s.restic(ctx, call{repository: from.Repository, args: args, line: follow})
	if err == nil {
		_, err = os.Lstat(filepath.Join(unfinished, name)) // restic does not mind a pattern that matches nothing
	}
	if err != nil {
		return fmt.Errorf("%w. What has been restored is in %s: do the same again to go on", err, unfinished)
	}
	return os.Rename(unfinished, into)
}
