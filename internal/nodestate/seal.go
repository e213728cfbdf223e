package nodestate

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"keyroute.example/keyroute/internal/safefile"
)

// sealPrefix starts the name of a seal: a folder in the node's own that notes its birth, and that each write makes anew.
// A restore of the node's earlier directory can keep the node's folder and replace all that is in it. That deletes the
// present seal, and brings back only a copy of an earlier one.
const sealPrefix = "seal-"

func (f Folder) seals() (paths []string, _ error) {
	entries, err := os.ReadDir(f.path)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), sealPrefix) {
			paths = append(paths, filepath.Join(f.path, entry.Name()))
		}
	}
	return paths, err
}

// countSeals finds none in a folder of release 0.5.
func (f Folder) countSeals() (originals, copies int, _ error) {
	seals, err := f.seals()
	for _, seal := range seals {
		switch noted, err := os.ReadFile(filepath.Join(seal, birthFile)); {
		case errors.Is(err, fs.ErrNotExist): // it is being made or removed
		case err != nil:
			return 0, 0, err
		case string(noted) == safefile.Birth(seal):
			originals++
		default:
			copies++
		}
	}
	return originals, copies, err
}

// reseal removes only the seals that were there before its own, so two writers at once leave at least one.
func (f Folder) reseal() error {
	earlier, err := f.seals()
	if err != nil {
		return err
	}
	seal := filepath.Join(f.path, sealPrefix+rand.Text()[:8])
	if err := os.Mkdir(seal, 0o700); err != nil {
		return err
	}
	err = safefile.Write(filepath.Join(seal, birthFile), []byte(safefile.Birth(seal)), 0o600)
	if errors.Is(err, fs.ErrNotExist) { // a later writer has made its own, and removed this one
		return nil
	}
	if err := errors.Join(err, safefile.SyncDir(f.path)); err != nil {
		return errors.Join(err, os.RemoveAll(seal))
	}
	for _, path := range earlier {
		_ = os.RemoveAll(path) // the next write tries again
	}
	return nil
}
