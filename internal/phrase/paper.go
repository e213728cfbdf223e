package phrase

// A lost paper shows only when it is needed, and it is then too late. So each device asks its member for it once a year.

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/safefile"
)

const (
	// CheckedFile, in a node's directory, says when its member last showed that they have their phrase.
	CheckedFile = "paper-checked"
	checkEvery  = 365 * 24 * time.Hour
)

// NoteChecked starts another year.
func NoteChecked(dir string, now time.Time) error {
	return safefile.Write(filepath.Join(dir, CheckedFile), []byte(now.UTC().Format(time.RFC3339)+"\n"), 0o600)
}

// IsCheckDue reports whether a year has passed. The first begins when this is first asked. A date that lies a year ahead
// counts too, as a wrong clock would otherwise end the checks.
func IsCheckDue(dir string, now time.Time) bool {
	text, _ := os.ReadFile(filepath.Join(dir, CheckedFile)) // one that is missing has no date
	checked, err := time.Parse(time.RFC3339, strings.TrimSpace(string(text)))
	if err != nil {
		_ = NoteChecked(dir, now) // or the next question does
		return false
	}
	return now.Sub(checked).Abs() >= checkEvery
}
