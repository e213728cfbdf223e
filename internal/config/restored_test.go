package config

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/kept"
	"keyroute.example/keyroute/internal/safefile"
)

// backUp returns a function that puts a file back as it is now, with last week's date.
func backUp(t *testing.T, path string) (restore func()) {
	text, err := os.ReadFile(path)
	must(t, err)
	return func() {
		must(t, os.WriteFile(path, text, 0o600))
		must(t, os.Chtimes(path, time.Time{}, time.Now().AddDate(0, 0, -7)))
	}
}

func editByHand(t *testing.T, path, from, to string) {
	text, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path, bytes.Replace(text, []byte(from), []byte(to), 1), 0o600)))
}

func TestAnEditOfTheSettingsCountsAndARestoreDoesNot(t *testing.T) {
	dir, settings := t.TempDir(), Default()
	path := filepath.Join(dir, File)
	isNamed := func(name string) {
		t.Helper()
		if c, err := Load(dir); c.Name != name {
			t.Fatalf("the name is %q, %v; want %q", c.Name, err, name)
		}
	}
	settings.Name = "first"
	must(t, errors.Join(Save(dir, settings), kept.Begin(dir)))
	restore := backUp(t, path)
	_, err := Change(dir, func(c *Config) { c.Name = "second" })
	must(t, err)
	restore()
	isNamed("second")

	must(t, errors.Join(AcceptSettings(dir), KeepSettings(dir)))
	if aside, err := os.ReadFile(filepath.Join(dir, RestoredFile)); !bytes.Contains(aside, []byte("first")) {
		t.Errorf("the restored settings are %q, %v", aside, err)
	}
	editByHand(t, path, "second", "third")
	must(t, KeepSettings(dir))
	isNamed("third")

	t.Log("the clock was an hour ahead at the last start")
	must(t, errors.Join(os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour)), AcceptSettings(dir)))
	editByHand(t, path, "third", "fourth")
	must(t, KeepSettings(dir))
	isNamed("fourth")
	restore()
	isNamed("fourth")
}

func TestAKeyThatWasRemovedByHandIsNotRestored(t *testing.T) {
	dir, leaked := t.TempDir(), NewS3Key("leaked")
	path := filepath.Join(dir, S3KeysFile)
	must(t, errors.Join(kept.Begin(dir), SaveS3Keys(dir, []S3Key{leaked})))
	restore := backUp(t, path)
	editByHand(t, path, leaked.ID, "another")
	must(t, KeepS3Keys(dir))
	restore()
	for range 2 {
		if _, err := S3KeyLookup(dir, nil)(leaked.ID); !errors.Is(err, ErrNoKey) {
			t.Errorf("the removed key gives %v", err)
		}
		must(t, KeepS3Keys(dir))
	}
}

func TestANodeThatStartsFromACopyRefusesItsKeysUntilItsOwnerAgrees(t *testing.T) {
	dir, copied, key := t.TempDir(), t.TempDir(), NewS3Key("leaked")
	if safefile.Birth(dir) == "" {
		t.Skip("this file system does not tell a folder from its copy")
	}
	must(t, errors.Join(kept.Begin(dir), SaveS3Keys(dir, []S3Key{key})))
	time.Sleep(20 * time.Millisecond) // the times of files are coarse
	must(t, errors.Join(os.CopyFS(copied, os.DirFS(dir)), kept.Begin(copied), kept.Begin(copied)))
	lookup := S3KeyLookup(copied, nil)
	if _, err := lookup(key.ID); err == nil || errors.Is(err, ErrNoKey) {
		t.Fatalf("in the copy, the key gives %v", err)
	}
	t.Log("the owner deletes the file, and a restore takes it to the original")
	must(t, errors.Join(os.Rename(filepath.Join(copied, "copied.txt"), filepath.Join(dir, "copied.txt")), kept.Begin(dir)))
	for _, lookup := range []func(string) (S3Key, error){lookup, S3KeyLookup(dir, nil)} {
		_, err := lookup(key.ID)
		must(t, err)
	}
}
