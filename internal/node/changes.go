package node

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/backup"
	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	// meantFile lists the large changes that the member has said they meant.
	meantFile = "meant-changes.json"
	maxMeant  = 256
)

var meantMu sync.Mutex

// massChanges leaves out what would cry wolf: the thumbnails, this device's pruning of its own backups, what the member
// has agreed to on this device's own page, and what they have since said they meant.
func (n *Node) massChanges(ctx context.Context) ([]undo.MassChange, error) {
	changes, err := undo.Watch(ctx, n.Gateway.Objects, n.meantChanges()...)
	isRoutine := func(c undo.MassChange) bool {
		return c.Author == n.AuthorWith(backup.KeyID) || c.Author == n.AuthorWith("") || c.Bucket == files.ThumbnailBucket
	}
	return slices.DeleteFunc(changes, isRoutine), err
}

// AuthorWith is how the history names this device, when it writes with an S3 key or with none.
func (n *Node) AuthorWith(accessKey string) object.Author {
	return object.Author{Member: n.member.Key(), Device: index.TagOf(n.Secret.Key()), AccessKey: accessKey}
}

// meantChanges has none if its file is missing or damaged. The member is then warned again.
func (n *Node) meantChanges() (meant []undo.Meant) {
	data, err := os.ReadFile(filepath.Join(n.Dir, meantFile))
	if err != nil || json.Unmarshal(data, &meant) != nil {
		return nil
	}
	return meant
}

// NoteMeant ends this device's warnings of a large change. Whatever its author does later still counts.
func (n *Node) NoteMeant(change undo.Meant) error {
	meantMu.Lock()
	defer meantMu.Unlock()
	all := append(n.meantChanges(), change)
	data, err := json.Marshal(all[max(len(all)-maxMeant, 0):])
	if err != nil {
		return err
	}
	return safefile.Write(filepath.Join(n.Dir, meantFile), data, 0o600)
}
