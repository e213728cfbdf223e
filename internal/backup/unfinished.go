package backup

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"time"

	"keyroute.example/keyroute/internal/safefile"
)

const (
	// workFolder, in the folder of an unfinished restore, is the only place where restic writes.
	workFolder   = ".keyroute-restore"
	manifestFile = "manifest.json"
	// defaultName is that of a restore's folder if the member gives none. A number follows it once it is taken.
	defaultName = "Restored"
)

var (
	unfinishedSuffix = regexp.MustCompile(` \(unfinished [0-9a-f]{6}\)$`)
	defaultNames     = regexp.MustCompile(`^` + defaultName + `( \d+)?$`)
)

// manifest says what an unfinished restore is of. It lies in that folder, and so follows it to another disk.
type manifest struct {
	Backup string    `json:"backup"` // its lastingID
	Time   time.Time `json:"time"`
	Path   string    `json:"path"`
	IsAll  bool      `json:"all,omitempty"`
	Called string    `json:"called,omitempty"` // as in the Wish
	Pin    string    `json:"pin,omitempty"`    // its key

	folder string
}

func readManifest(folder string) (m manifest, ok bool) {
	text, err := os.ReadFile(filepath.Join(folder, workFolder, manifestFile))
	ok = err == nil && json.Unmarshal(text, &m) == nil
	m.folder = folder
	return m, ok
}

func (m manifest) write() error {
	work := filepath.Join(m.folder, workFolder)
	// The folders above the restored one may have been all that kept other users from it.
	if err := os.MkdirAll(work, 0o700); err != nil {
		return fmt.Errorf("%w%s", err, accessAdvice(err, filepath.Dir(m.folder), writes))
	}
	setHiddenFlag(work)
	text, _ := json.Marshal(m) // its time has come as JSON
	return safefile.Write(filepath.Join(work, manifestFile), text, 0o600)
}

// Wish asks for a restore.
type Wish struct {
	Spot
	// Into is a folder to make, or that of an unfinished restore. It is empty for one in the home folder.
	Into string `json:"into,omitempty"`
	// Called is "latest" or a day, if the member has named the backup by that. Those may mean another by now.
	Called string `json:"called,omitempty"`
}

// Target is the name that a restore's folder would get now. It is always a new one, so that a restore replaces nothing.
func (w Wish) Target() (string, error) {
	exists := func(path string) bool {
		_, err := os.Lstat(path)
		return err == nil
	}
	if w.Into == "" {
		if serviceAccount() != "" {
			return "", errors.New("the service has no home folder that you can open, so name a new folder: " +
				"`keyroute backup restore ID --into FOLDER`")
		}
		home, err := os.UserHomeDir()
		into := filepath.Join(home, defaultName)
		for n := 2; exists(into); n++ {
			into = filepath.Join(home, fmt.Sprint(defaultName, " ", n))
		}
		return into, err
	}
	into := filepath.Clean(w.Into)
	if _, isUnfinished := readManifest(into); isUnfinished && filepath.IsAbs(into) {
		if !unfinishedSuffix.MatchString(into) { // it has been renamed, and keeps that name
			return into, nil
		}
		into = unfinishedSuffix.ReplaceAllString(into, "")
	}
	if exists(into) || !filepath.IsAbs(into) {
		return "", fmt.Errorf("a restore replaces nothing, so give the whole path of a new folder, and not %s", into)
	}
	return into, nil
}

// begun finds the unfinished restores that an earlier run of the same command may have left.
func (w Wish) begun(into string) (found []manifest) {
	if m, ok := readManifest(filepath.Clean(w.Into)); ok && w.Into != "" {
		return []manifest{m}
	}
	above := filepath.Dir(into)
	entries, _ := os.ReadDir(above) // it may have yet to be made
	for _, entry := range entries {
		name := unfinishedSuffix.ReplaceAllString(entry.Name(), "")
		if name != filepath.Base(into) && (w.Into != "" || !defaultNames.MatchString(name)) {
			continue
		}
		if m, ok := readManifest(filepath.Join(above, entry.Name())); ok {
			found = append(found, m)
		}
	}
	return found
}

// manifestFor gives that of the unfinished restore that the wish goes on with, or else a new one.
func (w Wish) manifestFor(backup Snapshot, into string) (manifest, error) {
	wished := manifest{Backup: backup.lastingID(), Time: backup.Time, Path: inside(w.Path), Called: w.Called}
	wished.IsAll = wished.Path == backup.Top
	wished.folder = fmt.Sprintf("%s (unfinished %.3x)", into, sha256.Sum256([]byte(wished.Backup+wished.Path)))
	chosen := wished
	for _, m := range w.begun(into) {
		isSamePart := m.Path == wished.Path || m.IsAll && wished.IsAll
		day := m.Time.Local().Format(time.DateOnly)
		mayBeMeant := w.Called == "latest" || w.Called == day || w.Called != "" && w.Called == m.Called
		switch {
		case m.Backup == wished.Backup && m.Path == wished.Path:
			chosen = m
		case m.folder == filepath.Clean(w.Into), isSamePart && mayBeMeant:
			// The member may want to go on with that one, or may have given it up long ago.
			return m, fmt.Errorf("a restore of %s from the backup of %s is unfinished in %s. So give an ID from "+
				"`keyroute backup list`: that backup's to go on with it, or %.8s and a new folder for the one of %s",
				m.Path, minuteOf(m.Time), m.folder, backup.ID, minuteOf(backup.Time))
		}
	}
	if path.Base(wished.Path) == workFolder {
		return wished, fmt.Errorf("%s has only the half-written files of an earlier restore", w.Path)
	}
	return chosen, nil
}

func minuteOf(t time.Time) string { return t.Local().Format("2006-01-02 15:04") }
