// Package backup has restic back up a device's folders on a schedule, and restore them.
//
// Each device has a repository of its own, in one of the member's buckets. So no two wait for each other's locks, and
// a new, empty laptop can never prune the backups of the one that was lost.
package backup

import (
	"context"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Bucket holds the repositories.
	Bucket = "keyroute-backups"
	// KeyID names restic's S3 key, which is made anew for each run of the node and stored nowhere.
	KeyID = "keyroute-backup"

	cacheFolder = "backup-cache"
	// repositoryDigits of a device's key name its folder in the Bucket.
	repositoryDigits = 16
)

// Config is what a Service is built from.
type Config struct {
	Dir    string // the node's
	Name   string // the device's
	Device identity.Key
	Member identity.Secret
	Store  object.Store
	S3     http.Handler // which must know the Service's Key
	Now    func() time.Time
	Log    *slog.Logger
	// CheckChoices fails while the folders may be those of an earlier choice. It may be nil.
	CheckChoices func() error
	// LaptopsTime is the time by the clocks of the Bucket's seats. It measures how long an undo is possible.
	LaptopsTime func(context.Context) (time.Time, error)
	// IsRevoked reports whether a device is known to have been shut out.
	IsRevoked func(identity.Key) bool
	// IsRetired reports that no admitted device has a key that begins with a repository's name.
	IsRetired func(repository string) bool
	// History says who has deleted a file.
	History interface {
		LastDeletion(ctx context.Context, bucket, key string) (undo.Deletion, error)
	}
}

// Service is one device's backups, and its view of those of the member's other devices.
type Service struct {
	Config
	Key config.S3Key

	wake chan struct{}
	// cacheFailed keeps restic from using its cache until the next backup begins.
	cacheFailed atomic.Bool
	// batchBytes is about how much of a restore is handed over at once.
	batchBytes int64
	filling    sync.Map // the folders of the restores that are under way
	inventory  *inventory
	// pinning keeps a spent pin from being deleted just as a new restore stores it again.
	pinning sync.Mutex

	// working is held by whoever changes the repository or compares it with the inventory. It guards the times.
	working                  sync.Mutex
	glanced, watched, sought time.Time
	notedDue                 *string // the key of the note that the bucket is known to have; empty for none

	mu            sync.Mutex
	state         State
	savedAddendum []byte
}

// New reads the device's settings.
func New(c Config) *Service {
	s := &Service{Config: c, wake: make(chan struct{}, 1), batchBytes: 1 << 30}
	s.Key = config.S3Key{ID: KeyID, Secret: rand.Text(), Bucket: Bucket}
	s.inventory = loadInventory(filepath.Join(c.Dir, inventoryFile))
	s.load()
	return s
}

// Password opens all of a member's repositories. It follows from their phrase, so there is nothing else to remember.
// A revoked device knows it too, but cannot read what is stored in the bucket after its revocation.
func Password(member identity.Secret) string {
	seed := member.Seed()
	key, _ := hkdf.Key(sha256.New, seed[:], nil, "keyroute backup password v1", 32) // fails only for a longer key
	return hex.EncodeToString(key)
}
