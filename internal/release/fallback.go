package release

// A program can pass its trial and fail later. If it keeps crashing, the one before it runs again. That is safe only
// while nothing has been stored in a format that the earlier one lacks, so the way back is recorded before an upgrade,
// and is ended by the new program when it hears of a higher level.
//
// These files are not part of the Record, which an installed program of 0.5 or 0.6 writes without what it does not know.

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/nodestate"
)

const (
	fallbackFile  = "fallback.json"
	probationFile = "probation.json"

	// A program is taken back once it has crashed crashLimit times within crashMemory.
	crashLimit, crashMemory = 3, 24 * time.Hour
	// LaptopTries is how often a laptop tries a release for one consent. A member's device tries once.
	LaptopTries = 3
)

// Fallback is the way back from one release.
type Fallback struct {
	From     ID          `json:"from,omitzero"`
	To       ID          `json:"to,omitzero"` // zero for the installed program
	Supports level.Level `json:"supports,omitempty"`
}

// Fallback is zero if there is no way back.
func (s Shelf) Fallback() Fallback { return load[Fallback](nodestate.At(s.ownFolder()), fallbackFile) }

// SaveFallback replaces any earlier one.
func (s Shelf) SaveFallback(f Fallback) error { return s.save(fallbackFile, f) }

// NoteLevel ends the way back to a program that lacks a level. It must be called before that level's formats are used.
func (s Shelf) NoteLevel(coming level.Level) error {
	if f := s.Fallback(); f == (Fallback{}) || coming <= f.Supports {
		return nil
	}
	return s.SaveFallback(Fallback{})
}

// Probation is how a release has fared since its trial.
type Probation struct {
	Of      Version       `json:"of"`
	Ran     time.Duration `json:"ran,omitempty"` // awake and well, since it last crashed
	Crashes []time.Time   `json:"crashes,omitempty"`
}

// Probation is that of one version, of which nothing is known at first.
func (s Shelf) Probation(of Version) Probation {
	if p := load[Probation](nodestate.At(s.ownFolder()), probationFile); p.Of == of {
		return p
	}
	return Probation{Of: of}
}

// SaveProbation replaces any earlier one.
func (s Shelf) SaveProbation(p Probation) error { return s.save(probationFile, p) }

// CrashReport is the path of a file for the last words of a version's program.
func (s Shelf) CrashReport(of Version) string {
	return filepath.Join(s.ownFolder(), "crash-"+of.String()+".txt")
}

// NoteCrash counts a crash of the current program. If that is one too many and there is a way back, it makes the
// earlier program current, and the release counts as having failed here.
func (s Shelf) NoteCrash(at time.Time, cause string) (takenBack bool, _ error) {
	current := s.Record().Current
	if current == (ID{}) {
		return false, nil
	}
	isOld := func(crash time.Time) bool { return at.Sub(crash).Abs() > crashMemory }
	crashes := append(slices.DeleteFunc(s.Probation(current.Version).Crashes, isOld), at)
	crashes = crashes[max(0, len(crashes)-crashLimit):]
	way := s.Fallback()
	if len(crashes) < crashLimit || way.From != current || !s.canRun(way.To) {
		return false, s.SaveProbation(Probation{Of: current.Version, Crashes: crashes})
	}
	failed := Record{
		Current: way.To, Next: current, Tries: s.Consent().Tries + LaptopTries,
		Failure: fmt.Sprintf("it crashed %d times after its trial, the last time as %s", crashLimit, cause),
	}
	err := s.SaveRecord(failed)
	return err == nil, errors.Join(err, s.SaveProbation(Probation{Of: current.Version}))
}

func (s Shelf) canRun(id ID) bool {
	if id == (ID{}) {
		return true
	}
	_, err := s.Program(id)
	return err == nil
}
