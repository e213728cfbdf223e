package scratch

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"

	"keyroute.example/keyroute/internal/safefile"
)

// created matches the names that Create gives.
var created = regexp.MustCompile(`^keyroute-\d+\.tmp$`)

// Create makes a temporary file in a folder that exists. If a crash leaves it there, Clear deletes it.
func Create(dir string) (*os.File, error) { return os.CreateTemp(dir, "keyroute-*.tmp") }

// Clear deletes the files that Create has made in a folder. All else there may be the user's, and stays.
func Clear(dir string) error { return RemoveMatching(dir, created) }

// RemoveMatching deletes those plain files of a folder whose names match.
func RemoveMatching(dir string, names *regexp.Regexp) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Type().IsRegular() && names.MatchString(entry.Name()) {
			err = errors.Join(err, safefile.Remove(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}
