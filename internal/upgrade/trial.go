package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/wake"
)

// inspectWait allows for a virus scanner on a slow laptop.
const inspectWait = time.Minute

// diskCannot begins a failure for which the release is not to blame.
const diskCannot = "the node's disk cannot"

// inspect has a release's program say its version. So one that cannot run at all costs no restart, and an old one
// cannot be passed off as new.
func (s *Service) inspect(ctx context.Context, id release.ID) error {
	program, err := s.shelf.Assemble(id)
	if errors.As(err, new(*fs.PathError)) {
		return fmt.Errorf("%s store it (%w)", diskCannot, err)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, inspectWait)
	defer cancel()
	// That directory holds no node, so the program answers for itself.
	command := exec.CommandContext(ctx, program, "version", "--dir", filepath.Dir(program))
	command.WaitDelay = time.Second
	name, err := command.Output()
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%s run programs (%w)", diskCannot, err)
	}
	if err != nil {
		return fmt.Errorf("its program does not run here (%w)", err)
	}
	if !strings.HasPrefix(string(name), "keyroute "+id.Version.String()+" ") {
		return fmt.Errorf("its program calls itself %.60q", strings.TrimSpace(string(name)))
	}
	return nil
}

// errLevelTooLow ends a trial in a cooperative whose laptops may still run 0.5.
var errLevelTooLow = errors.New("this release works only beside 0.6, so it waits until the cooperative has level 3. " +
	"That comes a week or two after its laptops run 0.6. Then run `keyroute upgrade install`")

// BeginTrial notes that this program may yet be taken back. Other laptops do not count on it meanwhile.
// It fails if the program must not run.
func (s *Service) BeginTrial() error {
	state := s.Roster.State()
	if state.Known() && state.Level() < level.Checks {
		return errLevelTooLow
	}
	s.onTrial.Store(true)
	// A program of 0.6 records no way back to itself.
	record := s.shelf.Record()
	if s.shelf.Fallback().From == record.Next || state.ComingLevel() > level.Checks {
		return nil
	}
	way := release.Fallback{From: record.Next, Supports: level.Checks}
	if _, err := s.shelf.Program(record.Current); err == nil {
		way.To = record.Current
	}
	return s.shelf.SaveFallback(way)
}

// EndTrial notes that this program has been kept.
func (s *Service) EndTrial() { s.onTrial.Store(false) }

// IsOnTrial reports whether a trial has begun and not ended.
func (s *Service) IsOnTrial() bool { return s.onTrial.Load() }

// mostAsked bounds the laptops that Well tries. Without a network each takes askWait, and a check that outlasts ten minutes
// counts as a hang.
const mostAsked = 30

// Well is what a program must go on passing during its trial. Above all it must be able to fetch the next release.
func (s *Service) Well(ctx context.Context) error {
	if laptop := s.Laptop(); laptop != nil {
		if err := laptop.Fault(); err != nil {
			return fmt.Errorf("its disk does not work (%w)", err)
		}
		laptop.Answer() // which hangs if the index or repair does
	}
	sources := s.sources()
	for _, source := range sources[:min(len(sources), mostAsked)] {
		if s.pieces.reaches(ctx, source) {
			return nil
		}
	}
	return errors.New("it reaches no other laptop")
}

// judgeUnproved decides on a trial in which the new program ran, but was not well. That is so while all other laptops
// sleep, and also if its own networking is broken. So this program takes the same checks for as long, and the try counts
// only if it passes them.
func (s *Service) judgeUnproved(ctx context.Context) {
	record := s.shelf.Record()
	if !record.Unproved {
		return
	}
	s.last.Store(new(s.Standing()))
	for began := clock.Now(); began.Awake() < s.Trial; {
		if s.hearVote(ctx) == nil && s.Well(ctx) == nil {
			s.Log.Error("the new release has failed where this one works",
				"version", record.Next.Version, "error", record.Failure)
			record.Tries++
			break
		}
		if !wake.After(ctx, consentPoll) {
			return
		}
	}
	record.Unproved = false
	_ = s.shelf.SaveRecord(record) // if that fails, no other try can begin either
}
