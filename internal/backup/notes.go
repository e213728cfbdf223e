package backup

import (
	"context"
	"net/http"
	"path"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

// notesFolder, in a repository, has what devices tell each other of its backups. restic does not look there.
// A note is an empty object, whose key goes on with KIND/BACKUP/DEVICE, and for a pin with /RESTORE.
const notesFolder = "notes/"

// The kinds of note.
const (
	pinNote   = "pin"   // a restore of the backup has not finished
	goingNote = "going" // the backup is being removed
	lateNote  = "late"  // the backup has a supplement
	dueNote   = "due"   // when the device's next backup will be overdue
)

type note struct {
	key, kind string
	backup    string // its lastingID
	device    identity.Key
}

type notes []note

func (all notes) has(kind, backup string) bool {
	return slices.ContainsFunc(all, func(n note) bool { return n.kind == kind && n.backup == backup })
}

func (s *Service) noteKey(kind string, about Snapshot) string {
	return path.Join(about.Repository, notesFolder, kind, about.lastingID(), s.Device.String())
}

func (s *Service) putNote(ctx context.Context, key string) error {
	_, err := s.Store.Put(ctx, Bucket, key, nil, object.Body{Reader: http.NoBody})
	return err
}

// notesIn leaves out the pins and removals of revoked devices, which can finish neither.
func (s *Service) notesIn(ctx context.Context, repository string) (all notes, _ error) {
	folder := repository + "/" + notesFolder
	err := s.eachStored(ctx, folder, func(o object.Summary) {
		parts := strings.Split(strings.TrimPrefix(o.Key, folder), "/")
		if len(parts) < 3 {
			return
		}
		var device identity.Key
		isRevoked := device.UnmarshalText([]byte(parts[2])) == nil && s.IsRevoked(device)
		if !isRevoked || parts[0] == lateNote {
			all = append(all, note{key: o.Key, kind: parts[0], backup: parts[1], device: device})
		}
	})
	return all, err
}

// dropNotes deletes those of a kind on one backup, or on all if that is empty.
func (s *Service) dropNotes(ctx context.Context, repository, kind, backup string) error {
	var keys []string
	folder := path.Join(repository, notesFolder, kind, backup) + "/"
	if err := s.eachStored(ctx, folder, func(o object.Summary) { keys = append(keys, o.Key) }); err != nil {
		return err
	}
	for _, key := range keys {
		if err := s.Store.Delete(ctx, Bucket, key); err != nil {
			return err
		}
	}
	return nil
}
