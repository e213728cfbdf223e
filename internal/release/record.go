package release

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"keyroute.example/keyroute/internal/nodestate"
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
	// Unproved says that the last try is not counted yet, as its failure may have been no fault of the program's.
	Unproved bool `json:"unproved,omitempty"`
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

// ownFolder holds the record and the consent. A restored backup may bring another device's, which would run a program
// that nobody consented to here, or this one's earlier ones, which would take it back. So they are named as package
// kept names files. They are on the shelf so that deleting it brings the installed program back.
func (s Shelf) ownFolder() string {
	return filepath.Join(s.dir, "node-"+nodestate.In(s.nodeDir()).Name())
}

func (s Shelf) nodeDir() string { return filepath.Dir(s.dir) }

// Record is zero if there is none, or if it is damaged. The installed program then runs, and upgrades again.
func (s Shelf) Record() Record { return load[Record](nodestate.At(s.ownFolder()), recordFile) }

// SaveRecord replaces the record.
func (s Shelf) SaveRecord(r Record) error { return s.save(recordFile, r) }

// Consent is the latest that was given, or zero.
func (s Shelf) Consent() Consent { return load[Consent](nodestate.At(s.ownFolder()), consentFile) }

// SaveConsent replaces any earlier consent.
func (s Shelf) SaveConsent(c Consent) error { return s.save(consentFile, c) }

// IsFollowing reports a keeper's consent to every release that the members vote for. The laptop then upgrades with
// nobody at it (journal/upgrades-by-vote.md). It is off at first, because most keepers could then run any code on the
// laptop. Turn it on for a laptop that does nothing else. It is no setting, as a restore brings old settings back.
func (s Shelf) IsFollowing() bool {
	return load[bool](nodestate.In(s.nodeDir()), nodestate.FollowingFile)
}

// SaveFollowing gives or ends that consent.
func (s Shelf) SaveFollowing(on bool) error {
	return nodestate.In(s.nodeDir()).Write(nodestate.FollowingFile, strconv.AppendBool(nil, on))
}

func load[T any](folder nodestate.Folder, name string) T {
	var value, zero T
	text, err := folder.Read(name)
	if err != nil || json.Unmarshal(text, &value) != nil {
		return zero
	}
	return value
}

func (s Shelf) save(name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	folder := s.ownFolder()
	if err := s.makeFolder(folder); err != nil {
		return err
	}
	return nodestate.At(folder).Write(name, text)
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
