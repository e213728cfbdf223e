package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	// keptFile has the whole State, where a restored home folder cannot replace it.
	keptFile = "backup-state.json"
	// shownFile has the Settings and the Record, in the node's directory. Release 0.5 reads and writes only this one,
	// refuses any other field in it, and runs again if an upgrade is taken back.
	shownFile = "backup.json"
	// addendumFile has the addendum. Release 0.6 would refuse that in the keptFile, and so forget its Findings.
	addendumFile = "backup-addendum.json"
)

// State is what is backed up, and how that has gone.
type State struct {
	Settings
	Record
	Findings
	Activity
	// spent are the keys of the pins of finished restores, until they have been deleted.
	spent []string
	// owed are those of unfinished restores, while the bucket has no room for them.
	owed []string
	// takesOver is the repository that the first backup is to build on, if any.
	takesOver string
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
	// Unfinished says that a backup has begun since Stored, and has failed or not yet ended, or that
	// the one at Stored must be made again.
	Unfinished bool `json:"unfinished,omitempty"`
	// Asked counts the requests for a backup at once, and Answered those for which one has been stored.
	Asked    int `json:"asked,omitempty"`
	Answered int `json:"answered,omitempty"`
}

// Findings is what earlier steps have seen, and later ones must not forget.
type Findings struct {
	Disks []string          `json:"disks,omitempty"` // where disks with files were mounted, in the chosen folders
	Marks map[string]DiskID `json:"marks,omitempty"` // of those disks
	Begun time.Time         `json:"begun,omitzero"`  // when the first backup was first tried
	// Doubt says why the stored backups may not be restorable. Only an examination that passes ends it.
	Doubt string `json:"doubt,omitempty"`
	// Damaged counts the backups that need something which the bucket has lost. The last was found at DamagedSince.
	Damaged      int       `json:"damaged,omitempty"`
	DamagedSince time.Time `json:"damaged_since,omitzero"`
	// Vanished are the keys of backups that something else has deleted or overwritten. The last was found at VanishedSince.
	Vanished      []string  `json:"vanished,omitempty"`
	VanishedSince time.Time `json:"vanished_since,omitzero"`
	// LossFound is when the last of either was found, by the laptops' clocks. Any clock may be wrong, so the wait for an
	// undo must have ended by those too.
	LossFound time.Time `json:"loss_found,omitzero"`
	// Restores are those that release 0.6 has left unfinished, which have no pins, and when each was last begun.
	Restores map[string]time.Time `json:"restores,omitempty"`
	// Reread says that something has been lost, which the next backup may store again.
	Reread bool `json:"reread,omitempty"`
}

// addendum is the rest of what is stored. Fields may be added to it.
type addendum struct {
	Volumes   map[string]volume `json:"volumes,omitempty"` // of the Marks
	Spent     []string          `json:"spent,omitempty"`
	Owed      []string          `json:"owed,omitempty"`
	TakesOver string            `json:"takes_over,omitempty"`
}

func (s State) addendum() addendum {
	a := addendum{Volumes: map[string]volume{}, Spent: s.spent, Owed: s.owed, TakesOver: s.takesOver}
	for disk, mark := range s.Marks {
		a.Volumes[disk] = mark.volume
	}
	return a
}

// takeAddendum takes the text of an addendum. Without one, disks are known by their files until the next backup.
func (s *State) takeAddendum(text []byte) {
	var a addendum
	_ = json.Unmarshal(text, &a)
	s.spent, s.owed = a.Spent, a.Owed
	s.takesOver = a.TakesOver
	for disk, mark := range s.Marks {
		mark.volume = a.Volumes[disk]
		s.Marks[disk] = mark
	}
}

// forgetBackups is for a device whose repository is not there. It makes a backup due.
func (s *State) forgetBackups() {
	s.Good, s.Checked, s.Pruned = time.Time{}, time.Time{}, time.Time{}
	s.Flaw, s.Unfinished = "", true
	s.Findings = Findings{Disks: s.Disks, Marks: s.Marks, Begun: s.Begun}
}

// Activity is what the node is doing now. It is not stored.
type Activity struct {
	Doing   string `json:"doing,omitempty"`
	Percent int    `json:"percent,omitempty"`
	Waiting bool   `json:"waiting,omitempty"` // for laptops that have refused
	Tried   int    `json:"tried,omitempty"`   // is Asked as it was when the last try began that has ended
}

// load reads the state. Each change of the settings raises Asked, so a shown file with a lower count has come from a
// backup, as has one of another device.
func (s *Service) load() {
	own := s.Device.String()[:repositoryDigits]
	state, keptErr := decodeState(nodestate.In(s.Dir).Read(keptFile))
	shown, shownErr := decodeState(os.ReadFile(filepath.Join(s.Dir, shownFile)))
	isKept := state.Repository == own
	if !isKept || shown.Repository == own && shown.Asked >= state.Asked {
		state.Settings, state.Record = shown.Settings, shown.Record
	}
	if state.Repository != own {
		state = State{Settings: state.Settings, Record: Record{Repository: own}}
	}
	if err := errors.Join(keptErr, shownErr); err != nil && len(state.Folders) == 0 {
		state.Failure = fmt.Sprintf("%s cannot be read, so choose your folders again: %v", shownFile, err)
	}
	if state.EveryHours < 1 {
		state.EveryHours = 24
	}
	s.savedAddendum, _ = nodestate.In(s.Dir).Read(addendumFile)
	state.takeAddendum(s.savedAddendum)
	s.state = state
	if len(state.Folders)+len(shown.Folders) > 0 {
		s.update(func(*State) {}) // so that both files agree
	}
}

// decodeState gives the zero State for a file that is missing or cannot be read.
func decodeState(text []byte, err error) (state State, _ error) {
	if err == nil {
		err = config.DecodeJSON(text, &state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return State{}, err
	}
	return state, nil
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

// update changes what is stored. Backups must go on when the disk is full, so a failure to store it is only logged.
func (s *Service) update(change func(*State)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.state)
	if err := s.save(s.state); err != nil {
		s.Log.Warn("could not note how the backup has gone", "error", err)
	}
}

func (s *Service) save(state State) error {
	state.Activity = Activity{}
	whole, err := json.MarshalIndent(state, "", "  ")
	if err != nil {
		return err
	}
	if more, _ := json.Marshal(state.addendum()); !bytes.Equal(more, s.savedAddendum) { // strings always encode
		if err := nodestate.In(s.Dir).Write(addendumFile, more); err != nil {
			return err
		}
		s.savedAddendum = more
	}
	if err := nodestate.In(s.Dir).Write(keptFile, whole); err != nil {
		return err
	}
	state.Findings = Findings{}
	shown, _ := json.MarshalIndent(state, "", "  ") // a part of what has just been encoded
	if err := safefile.Write(filepath.Join(s.Dir, shownFile), shown, 0o600); err != nil {
		s.Log.Warn("could not write "+shownFile, "error", err) // the change is made all the same
	}
	return nil
}
