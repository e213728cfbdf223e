package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/kept"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	// RestoredFile has the settings that a restore has brought back, and that the node has not taken over.
	RestoredFile = File + ".restored"
	// acceptedSuffix ends the name of the kept note on the last version of a file that the node has accepted.
	acceptedSuffix = "-accepted"
)

// version is a file that people may edit, as it was at one time.
type version struct {
	Text     []byte    `json:"text"`
	Modified time.Time `json:"modified"`
}

// readVersion takes the date last, so that an edit which is under way never looks old.
func readVersion(dir, name string) (v version, _ error) {
	file, err := os.Open(filepath.Join(dir, name))
	if err != nil {
		return v, err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err != nil {
		return v, err
	}
	info, err := file.Stat()
	if err != nil {
		return v, err
	}
	return version{text, info.ModTime()}, nil
}

// acceptedVersion is zero if there is none, or if the note is damaged. The file itself then counts.
func acceptedVersion(dir, name string) (v version, _ error) {
	note, err := kept.In(dir).Read(name + acceptedSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return v, err
	}
	if json.Unmarshal(note, &v) != nil {
		return version{}, nil
	}
	return v, nil
}

// isRestored tells a restore from an edit. An edit gives a file today's date, and a restore its old one. Dates prove
// nothing once the clock has been set back before the accepted one.
func (v version) isRestored(accepted version) bool {
	isOlder := v.Modified.Before(accepted.Modified) && !accepted.Modified.After(time.Now())
	return isOlder && !bytes.Equal(v.Text, accepted.Text)
}

// accept notes a version, unless the node has no folder of its own yet.
func (v version) accept(dir, name string) error {
	accepted, err := acceptedVersion(dir, name)
	own := kept.In(dir)
	if err != nil || !own.Begun() || bytes.Equal(v.Text, accepted.Text) {
		return err
	}
	return own.Write(name+acceptedSuffix, encodeJSON(v))
}

// settingsText is config.json, or the accepted version if that file has come from a backup.
func settingsText(dir string) ([]byte, error) {
	shown, err := readVersion(dir, File)
	if err != nil {
		return nil, err
	}
	accepted, err := acceptedVersion(dir, File)
	if shown.isRestored(accepted) {
		return accepted.Text, nil
	}
	return shown.Text, err
}

// AcceptSettings makes the present config.json the one that no restore takes back. The caller holds one of the
// directory's locks.
//
// A running node does not call it on seeing a change: some restores give a file its old date only hours after they
// have written it.
func AcceptSettings(dir string) error {
	shown, err := readVersion(dir, File)
	if err != nil {
		return err
	}
	accepted, err := acceptedVersion(dir, File)
	if err != nil || shown.isRestored(accepted) {
		return err
	}
	return shown.accept(dir, File)
}

// KeepSettings undoes a restore of config.json, so that the next edit starts from the settings that count.
func KeepSettings(dir string) error {
	look := func() (shown, accepted version, err error) {
		if shown, err = readVersion(dir, File); err == nil {
			accepted, err = acceptedVersion(dir, File)
		}
		return shown, accepted, err
	}
	shown, accepted, err := look()
	if err != nil || !shown.Modified.Before(accepted.Modified) || bytes.Equal(shown.Text, accepted.Text) {
		return err
	}
	return Edit(dir, func() error {
		shown, accepted, err := look()
		if err != nil {
			return err
		}
		if !shown.isRestored(accepted) { // an edit after the clock was set back, which would later pass for a restore
			return shown.accept(dir, File)
		}
		if err := safefile.Write(filepath.Join(dir, RestoredFile), shown.Text, 0o600); err != nil {
			return err
		}
		return writeText(dir, File, accepted.Text)
	})
}
