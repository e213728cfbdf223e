package backup

// restic exits with 1 whoever is at fault. Its complaints tell a fault of this device's disk, and the port tells one of
// the laptops. Only what is neither is put down to the stored files.

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// restic's exit codes.
const (
	failed       = 1
	crashed      = 2
	someUnread   = 3 // the snapshot lacks files that could not be read
	noRepository = 10
	locked       = 11
	noKey        = 12
)

var (
	willRetry = regexp.MustCompile(` returned error, retrying after `)
	// noSpace matches each system's words for a full disk.
	noSpace = regexp.MustCompile(`(?i)no space left on device|disk quota exceeded|not enough space on the disk`)
	// noResources matches a shortage that names no file.
	noResources = regexp.MustCompile(`too many open files|cannot allocate memory|out of memory`)
)

type complaints struct {
	item    string // the first that could not be read or written
	fatal   string
	last    string
	ownDisk error // the last that was about this device
}

// textOf is a complaint without the trace of restic's code that may follow it.
func textOf(line []byte) string {
	m := messageOf(line)
	text, _, _ := strings.Cut(cmp.Or(m.Message, m.Error.Message, string(line)), "\n")
	return strings.TrimSpace(text)
}

// tracing matches a line of such a trace that has come by itself.
var tracing = regexp.MustCompile(`^(\t|(github\.com|golang\.org)/\S+$|(main|runtime)\.\S+$)`)

func (c *complaints) add(line []byte) {
	if tracing.Match(line) {
		return
	}
	c.item = cmp.Or(c.item, messageOf(line).Item)
	c.last = cmp.Or(textOf(line), c.last)
	if fatal, isFatal := strings.CutPrefix(c.last, "Fatal: "); isFatal {
		c.fatal = fatal
	} else if strings.HasPrefix(c.last, "panic: ") {
		c.fatal = c.last
	}
}

// faultOfOwnDisk is nil unless a complaint is about restic's cache, its temporary files or this device's resources.
func (s *Service) faultOfOwnDisk(line []byte) error {
	text := textOf(line)
	switch {
	case strings.Contains(text, s.cache()):
		return diskFault(s.Dir, text)
	case strings.Contains(text, filepath.Join(os.TempDir(), "restic-temp-")):
		return diskFault(os.TempDir(), text)
	case noResources.MatchString(text):
		return fmt.Errorf("this computer cannot give restic what it needs: %s", noResources.FindString(text))
	}
	return nil
}

func diskFault(folder, complaint string) error {
	if noSpace.MatchString(complaint) {
		return fmt.Errorf("this computer's disk is full, at %s", folder)
	}
	return fmt.Errorf("this computer's disk fails, at %s: %s", folder, causeIn(complaint))
}

// causeIn is the end of a complaint, which has the system's own words.
func causeIn(complaint string) string {
	parts := strings.Split(complaint, ": ")
	return parts[len(parts)-1]
}

type resticError struct {
	complaints
	cause error
	// unanswered says that the gateway could not serve something that restic wanted.
	unanswered bool
}

func (e *resticError) Unwrap() error { return e.cause }

// code is restic's exit code, or -1 if it has none.
func (e *resticError) code() int {
	if exit, ok := errors.AsType[*exec.ExitError](e.cause); ok {
		return exit.ExitCode()
	}
	return -1
}

func (e *resticError) Error() string {
	switch {
	case e.code() == locked:
		return "another restic is using these backups, or was when it crashed. A crashed one is passed over after 30 minutes"
	case e.ownDisk != nil:
		return e.ownDisk.Error()
	case e.code() < 0:
		return fmt.Sprintf("restic did not finish, perhaps for lack of memory: %v", e.cause)
	}
	return fmt.Sprintf("restic says: %.300s", cmp.Or(e.fatal, e.last, e.cause.Error()))
}

// hasCrashed reports whether restic has ended by a fault of its own.
func hasCrashed(err error) bool {
	failure, ok := errors.AsType[*resticError](err)
	return ok && failure.ownDisk == nil && failure.code() == crashed
}

// blamesRepository reports whether restic has failed for a reason that does not lie with this device.
func blamesRepository(err error) bool {
	failure, ok := errors.AsType[*resticError](err)
	return ok && failure.ownDisk == nil && slices.Contains([]int{failed, noRepository, noKey}, failure.code())
}
