// Package backup has restic back up a device's folders on a schedule, and restore them.
//
// Each device has a repository of its own, in one of the member's buckets. So no two wait for each other's locks, and
// a new, empty laptop can never prune the backups of the one that was lost.
package backup

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Bucket holds the repositories.
	Bucket = "keyroute-backups"
	// KeyID names restic's S3 key, which is made anew for each run of the node and stored nowhere.
	KeyID = "keyroute-backup"

	stateFile   = "backup.json"
	cacheFolder = "backup-cache"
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
}

// Service is one device's backups, and its view of those of the member's other devices.
type Service struct {
	Config
	Key config.S3Key

	wake      chan struct{}
	restoring atomic.Int32

	mu    sync.Mutex
	state State
}

// State is what is backed up, and how that has gone.
type State struct {
	Settings
	Record
	Activity
}

// Record is how one device's backups have gone.
type Record struct {
	Repository string    `json:"repository"`       // its folder in the Bucket
	Stored     time.Time `json:"stored,omitzero"`  // when the last backup began that was stored, even in part
	Good       time.Time `json:"good,omitzero"`    // and the last that was complete
	Flaw       string    `json:"flaw,omitempty"`   // what the one at Stored lacks
	Checked    time.Time `json:"checked,omitzero"` // when a sample was last read back
	Pruned     time.Time `json:"pruned,omitzero"`
	Failure    string    `json:"failure,omitempty"` // of the last try
	// Unfinished says that a backup has begun since Stored, and has failed or not yet ended.
	Unfinished bool `json:"unfinished,omitempty"`
	// Asked counts the requests for a backup at once, and Answered those for which one has been stored.
	Asked    int `json:"asked,omitempty"`
	Answered int `json:"answered,omitempty"`
}

// Activity is what the node is doing now. It is not stored.
type Activity struct {
	Doing   string `json:"doing,omitempty"`
	Percent int    `json:"percent,omitempty"`
	Waiting bool   `json:"waiting,omitempty"` // for laptops that have refused
	Tried   int    `json:"tried,omitempty"`   // is Asked as it was when the last try began that has ended
}

// New reads the device's settings.
func New(c Config) *Service {
	s := &Service{Config: c, wake: make(chan struct{}, 1)}
	s.Key = config.S3Key{ID: KeyID, Secret: rand.Text(), Bucket: Bucket}
	text, err := os.ReadFile(filepath.Join(c.Dir, stateFile))
	if err == nil {
		err = config.DecodeJSON(text, &s.state)
	}
	own := c.Device.String()[:16]
	if s.state.Repository != own { // a restored home folder has brought another device's file
		s.state.Record = Record{Repository: own}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.state.Settings = Settings{}
		s.state.Failure = fmt.Sprintf("%s cannot be read, so choose your folders again: %v", stateFile, err)
	}
	if s.state.EveryHours < 1 {
		s.state.EveryHours = 24
	}
	return s
}

// State says how things stand.
func (s *Service) State() State {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state
}

// note changes what is not stored.
func (s *Service) note(change func(*Activity)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.state.Activity)
}

// record changes the Record. Backups must go on when the disk is full, so a failure to store it is only logged.
func (s *Service) record(change func(*Record)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.state.Record)
	if err := s.save(s.state); err != nil {
		s.Log.Warn("could not note how the backup has gone", "error", err)
	}
}

func (s *Service) save(state State) error {
	state.Activity = Activity{}
	text, err := json.MarshalIndent(state, "", "  ")
	if err != nil {
		return err
	}
	return safefile.Write(filepath.Join(s.Dir, stateFile), text, 0o600)
}

// Password opens all of a member's repositories. It follows from their phrase, so there is nothing else to remember.
// A revoked device knows it too, but cannot read what is stored in the bucket after its revocation.
func Password(member identity.Secret) string {
	seed := member.Seed()
	key, _ := hkdf.Key(sha256.New, seed[:], nil, "keyroute backup password v1", 32) // fails only for a longer key
	return hex.EncodeToString(key)
}
