package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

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
	Damaged  bool      `json:"damaged,omitempty"` // the bucket has lost a part of it, so it is not Complete
	Doubted  bool      `json:"doubted,omitempty"` // it may have, so it is not Complete either
	// Unverified says that it is Complete only by the word of release 0.5, which could miss a whole folder.
	Unverified bool   `json:"unverified,omitempty"`
	Original   string `json:"original,omitempty"` // its ID before it was first tagged
	Tree       string `json:"tree"`
	Pinned     bool   `json:"pinned,omitempty"` // an unfinished restore keeps it from being removed
	// Top is the path, within the backup, of the lowest folder that holds all of it.
	Top string `json:"top"`

	// supplement is the ID of the snapshot with its late files, and isAttached is set on that one.
	supplement                  string
	isAttached, lacksSupplement bool
}

// lastingID names a backup for good. restic's ID changes with each new tag.
func (s Snapshot) lastingID() string {
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Append(nil, s.Tree, s.Time.UnixNano())))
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
	if isAbsent(err) {
		return all, nil
	}
	isPart := func(s Snapshot) bool { return s.isDraft() || s.isAttached }
	for _, folder := range page.Prefixes {
		found, err := s.snapshotsIn(ctx, strings.TrimSuffix(folder, "/"))
		if err != nil {
			all.Failure = "some backups cannot be listed: " + err.Error()
		}
		all.Snapshots = append(all.Snapshots, slices.DeleteFunc(found, isPart)...)
	}
	slices.SortFunc(all.Snapshots, newestFirst)
	return all, err
}

// newestFirst puts the last complete backup before those that were made earlier, whatever their dates say.
func newestFirst(a, b Snapshot) int {
	switch {
	case a.Time.Equal(b.Time): // of one backup's passes, only the last has the tags of a complete one
		return cmp.Compare(len(b.Tags), len(a.Tags))
	case a.has(postdatedTag) == b.has(postdatedTag):
		return b.Time.Compare(a.Time)
	case a.has(postdatedTag):
		return 1
	}
	return -1
}

func (s *Service) ownSnapshots(ctx context.Context) ([]Snapshot, error) {
	return s.snapshotsIn(ctx, s.State().Repository)
}

// snapshotsIn gives the newest first.
func (s *Service) snapshotsIn(ctx context.Context, repository string) (found []Snapshot, _ error) {
	if !hexadecimal.MatchString(repository) {
		return nil, nil
	}
	// restic cannot open a repository whose making was interrupted.
	files, err := s.listStored(ctx, repository+"/snapshots/")
	if len(files) == 0 {
		return nil, err
	}
	doubted, err := s.isDoubted(ctx, repository)
	if err != nil {
		return nil, err
	}
	notes, err := s.notesIn(ctx, repository)
	if err != nil {
		return nil, err
	}
	var unread error
	err = s.look(ctx, repository, func(line []byte) { unread = json.Unmarshal(line, &found) }, "snapshots")
	for i, snapshot := range found {
		found[i].Repository = repository
		found[i].Complete = snapshot.has(completeTag) && !snapshot.has(damagedTag) && !doubted
		found[i].Doubted = doubted && snapshot.has(completeTag)
		found[i].Damaged = snapshot.has(damagedTag)
		found[i].Unverified = found[i].Complete && !snapshot.has(verifiedTag)
		found[i].Top = topOf(snapshot.Folders)
		found[i].Pinned = notes.has(pinNote, snapshot.lastingID())
	}
	attachSupplements(found, notes)
	slices.SortFunc(found, newestFirst)
	return found, errors.Join(err, unread)
}

var errGone = errors.New("that backup is no longer there: `keyroute backup list` has those that are")

// find also knows a backup by the ID that it had before it was tagged.
func (s *Service) find(ctx context.Context, ref Ref) (Snapshot, error) {
	if !hexadecimal.MatchString(ref.Repository) || !hexadecimal.MatchString(ref.ID) {
		return Snapshot{}, errNoBackup
	}
	all, err := s.snapshotsIn(ctx, ref.Repository)
	if err != nil {
		return Snapshot{}, err
	}
	i := slices.IndexFunc(all, func(s Snapshot) bool { return strings.HasPrefix(s.ID, ref.ID) })
	if i < 0 {
		i = slices.IndexFunc(all, func(s Snapshot) bool { return s.Original == ref.ID && !s.isDraft() })
	}
	if i < 0 {
		return Snapshot{}, errGone
	}
	return all[i], nil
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
