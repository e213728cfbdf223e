package config

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/kept"
	"keyroute.example/keyroute/internal/knownbug"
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

func accepts(t *testing.T, dir string, wanted ...S3Key) {
	t.Helper()
	for range 2 {
		if keys, err := S3Keys(dir); err != nil || !slices.Equal(keys, wanted) {
			t.Fatalf("the keys are %+v, %v; want %+v", keys, err, wanted)
		}
		must(t, KeepS3Keys(dir))
	}
}

// openKeys returns a function that saves other keys in the file as it is now, as an editor or a restore does.
func openKeys(t *testing.T, dir string) (save func(...S3Key)) {
	files, err := readS3KeyFiles(dir)
	must(t, err)
	return func(keys ...S3Key) {
		files.shown.Keys = keys
		must(t, writeJSON(dir, S3KeysFile, files.shown))
	}
}

func TestARemovedKeyNeverReturnsAndTheRestOfAnEditCounts(t *testing.T) {
	dir, a, b, c := t.TempDir(), NewS3Key("a"), NewS3Key("b"), NewS3Key("c")
	must(t, errors.Join(kept.Begin(dir), SaveS3Keys(dir, []S3Key{a, b})))
	save := openKeys(t, dir)
	save(b)
	accepts(t, dir, b)
	save(a, b) // a restore with today's date
	accepts(t, dir, b)
	save(a, c)
	accepts(t, dir, c)
}

// An editor empties the file, or moves it away, before it writes.
func TestARemovalCountsThoughTheNodeLooksWhileItIsBeingSaved(t *testing.T) {
	dir, leaked, other := t.TempDir(), NewS3Key("leaked"), NewS3Key("other")
	must(t, errors.Join(kept.Begin(dir), SaveS3Keys(dir, []S3Key{leaked, other})))
	files, err := readS3KeyFiles(dir)
	must(t, err)
	files.shown.Keys = []S3Key{other}
	editor, err := os.Create(filepath.Join(dir, S3KeysFile))
	must(t, err)
	accepts(t, dir, leaked, other)
	_, err = editor.Write(encodeJSON(files.shown))
	must(t, errors.Join(err, editor.Close()))
	accepts(t, dir, other)

	must(t, errors.Join(os.Remove(editor.Name()), KeepS3Keys(dir)))
	if files, err := readS3KeyFiles(dir); err != nil || !slices.Equal(files.shown.Keys, []S3Key{other}) {
		t.Errorf("a deleted list comes back as %+v, %v", files.shown, err)
	}
}

func TestARemovalCountsThoughACommandHasSavedTheFileMeanwhile(t *testing.T) {
	dir, a, b, c := t.TempDir(), NewS3Key("a"), NewS3Key("b"), NewS3Key("c")
	must(t, errors.Join(kept.Begin(dir), SaveS3Keys(dir, []S3Key{a, b})))
	save := openKeys(t, dir)
	must(t, SaveS3Keys(dir, []S3Key{b, c}))
	save(a, b) // a restore, which removes nothing
	accepts(t, dir, b, c)
	save(a)
	accepts(t, dir, c)
}

func TestSettingsThatAreRestoredWithTodaysDateDoNotCount(t *testing.T) {
	if knownbug.Open(t, "restored-config", `the name is "first" again`) {
		return
	}
	dir, settings := t.TempDir(), Default()
	path := filepath.Join(dir, File)
	settings.Name = "first"
	must(t, errors.Join(Save(dir, settings), kept.Begin(dir)))
	restore := backUp(t, path)
	_, err := Change(dir, func(c *Config) { c.Name = "second" })
	restore()
	must(t, errors.Join(err, os.Chtimes(path, time.Time{}, time.Now())))
	if c, _ := Load(dir); c.Name != "second" {
		t.Errorf("the name is %q again", c.Name)
	}
}

func TestARestoreThatDeletesLeavesAStoppedNodeItsKeys(t *testing.T) {
	if knownbug.Open(t, "restore-that-deletes", `the later key is gone`) {
		return
	}
	dir, backup, later := t.TempDir(), t.TempDir(), NewS3Key("later")
	must(t, errors.Join(kept.Begin(dir), os.CopyFS(backup, os.DirFS(dir)), SaveS3Keys(dir, []S3Key{later})))
	must(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup)), kept.Begin(dir)))
	if keys, _ := S3Keys(dir); !slices.Contains(keys, later) {
		t.Error("the later key is gone")
	}
}

func TestARestoreKeepsAKeyThatWasAddedByHandBeforeTheUpgrade(t *testing.T) {
	dir, a, b, c := t.TempDir(), NewS3Key("a"), NewS3Key("b"), NewS3Key("c")
	must(t, kept.Begin(dir))
	edited := s3KeyList{Format: format, Edition: "of 0.5", Keys: []S3Key{a, b}}
	must(t, errors.Join(kept.In(dir).Write(S3KeysFile, encodeJSON(edited)), writeJSON(dir, S3KeysFile, edited)))
	restore := openKeys(t, dir)
	must(t, SaveS3Keys(dir, []S3Key{a, b, c}))
	restore(a)
	accepts(t, dir, a, b, c)
}
