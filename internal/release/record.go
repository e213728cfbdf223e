package release

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"keyroute.example/keyroute/internal/safefile"
)

const (
	recordFile  = "record.json"
	consentFile = "consent.json"
	// trialFile is locked while the record's next program serves on trial. A power cut leaves no lock behind.
	trialFile = "trial.lock"
)

// Record says which program a node runs.
//
// Every start runs Current, and only a trial that has passed changes that. So a power cut at any step of an upgrade
// leaves a program that has worked.
type Record struct {
	Current ID `json:"current,omitzero"` // zero for the program that was installed

	Next    ID            `json:"next,omitzero"`     // the latest release that was to be tried
	Trial   time.Duration `json:"trial,omitempty"`   // for how long it must work
	Tries   int           `json:"tries,omitempty"`   // that have begun
	Failure string        `json:"failure,omitempty"` // what became of the last
}

// TriesOf counts how often a release has been tried.
func (r Record) TriesOf(id ID) int {
	if r.Next != id {
		return 0
	}
	return r.Tries
}

// Consent is the owner's word that their device may fetch and run one release.
type Consent struct {
	To     ID   `json:"to"`
	Tries  int  `json:"tries,omitempty"`  // that had failed when it was given
	Anyway bool `json:"anyway,omitempty"` // a laptop need not wait for its turn
}

// Record is zero if there is none, or if it is damaged. The installed program then runs, and upgrades again.
func (s Shelf) Record() Record { return load[Record](filepath.Join(s.dir, recordFile)) }

// SaveRecord replaces the record.
func (s Shelf) SaveRecord(r Record) error { return save(filepath.Join(s.dir, recordFile), r) }

// Consent is the latest that was given, or zero.
func (s Shelf) Consent() Consent { return load[Consent](filepath.Join(s.dir, consentFile)) }

// SaveConsent replaces any earlier consent.
func (s Shelf) SaveConsent(c Consent) error {
	if err := s.makeFolder(c.To.Hash); err != nil {
		return err
	}
	return save(filepath.Join(s.dir, consentFile), c)
}

func load[T any](path string) T {
	var value, zero T
	text, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(text, &value) != nil {
		return zero
	}
	return value
}

func save(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return safefile.Write(path, text, 0o600)
}

// TrialLock is held by whoever watches a trial, from when the new program first works.
func (s Shelf) TrialLock() *flock.Flock { return flock.New(filepath.Join(s.dir, trialFile)) }

// InUse is the release that the node runs, or would run if it were started. It changes nothing on the disk.
func (s Shelf) InUse() ID {
	lock := flock.New(filepath.Join(s.dir, trialFile), flock.SetFlag(os.O_RDONLY))
	free, err := lock.TryRLock()
	_ = lock.Close()
	record := s.Record() // after the lock, which a trial that passes gives up last
	if err == nil && !free && record.Next != (ID{}) {
		return record.Next
	}
	return record.Current
}
