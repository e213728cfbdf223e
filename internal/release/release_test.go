package release_test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/release/releasetest"
)

func zipped(t *testing.T, files map[string]string) release.Bundle {
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	for name, content := range files {
		file, _ := archive.Create(name)
		file.Write([]byte(content))
	}
	archive.Close()
	path := filepath.Join(t.TempDir(), "release (1).zip")
	if err := os.WriteFile(path, data.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	return release.Bundle(path)
}

// Every release must work a hash out as all earlier ones do.
func TestAReleasesHashIsFixedForEver(t *testing.T) {
	piece := strings.Repeat("a", 1<<20)
	m, err := zipped(t, map[string]string{
		"r/keyroute-v1.2.3-windows-386": "w", "r/keyroute-v1.2.3-linux-arm": piece + "b",
		"r/.DS_Store": "x", "__MACOSX/._keyroute-v1.2.3-linux-arm": "x",
	}).Manifest()
	sum := func(text string) [32]byte { return sha256.Sum256([]byte(text)) }
	want := fmt.Sprintf("keyroute v1.2.3\nlinux-arm %x\nlinux-arm %x\nwindows-386 %x\n", sum(piece), sum("b"), sum("w"))
	if err != nil || m.ID().Hash != sum(want) {
		t.Fatalf("got %+v, %v", m, err)
	}
}

func TestWhatIsNoReleaseIsRefused(t *testing.T) {
	cut := zipped(t, map[string]string{"keyroute-v1.2.3-linux-arm": "a"})
	os.Truncate(string(cut), 60)
	for want, bundle := range map[string]release.Bundle{
		"not a valid zip":  cut,
		"has no programs":  zipped(t, map[string]string{"keyroute-v1.2.3-windows-386/keyroute.exe": "a"}),
		"several releases": zipped(t, map[string]string{"keyroute-v1.2.3-a-b": "a", "keyroute-v1.2.4-c-d": "a"}),
		"is empty":         zipped(t, map[string]string{"keyroute-v1.2.3-linux-arm": ""}),
		"not a version":    zipped(t, map[string]string{"keyroute-v1.2.99999-linux-arm": "a"}),
	} {
		if _, err := bundle.Manifest(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAShelfGivesOnlyWhatWasVotedFor(t *testing.T) {
	dir := t.TempDir()
	shelf := release.ShelfOf(dir)
	old := releasetest.Shelve(t, dir, "v1.0.0", []byte("old"))
	id := releasetest.Shelve(t, dir, "v2.0.0", []byte("new"))
	if _, err := shelf.Assemble(release.ID{Version: id.Version, Hash: old.Hash}); err == nil {
		t.Error("an old release passes for a new one")
	}
	other, _ := shelf.Packed(old.Hash, sha256.Sum256([]byte("old")))
	if err := shelf.Put(id.Hash, sha256.Sum256([]byte("new")), other); !errors.Is(err, release.ErrWrongHash) {
		t.Errorf("putting another piece gives %v", err)
	}
	path, _ := shelf.Program(id)
	os.WriteFile(path, []byte("rot"), 0o700)
	if _, err := shelf.Program(id); !errors.Is(err, release.ErrWrongHash) {
		t.Errorf("a rotten program gives %v", err)
	}
	shelf.Prune(id.Version)
	shelf.Assemble(id)
	if program, _ := os.ReadFile(path); string(program) != "new" {
		t.Errorf("the program is put together again as %q", program)
	}
	if _, err := shelf.Manifest(old); err == nil {
		t.Error("the old release is still there")
	}
}

// restore writes a backup's files over a directory's.
func restore(t *testing.T, backup, dir string) {
	err := fs.WalkDir(os.DirFS(backup), ".", func(name string, entry fs.DirEntry, _ error) error {
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(dir, name), 0o700)
		}
		content, _ := os.ReadFile(filepath.Join(backup, name))
		return os.WriteFile(filepath.Join(dir, name), content, 0o700)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestARestoredBackupChangesNeitherProgramNorConsent(t *testing.T) {
	dir, backup, another := t.TempDir(), t.TempDir(), t.TempDir()
	nodestate.Begin(dir)
	nodestate.Begin(another)
	shelf := release.ShelfOf(dir)
	upgrade := func(version string, follow bool) release.ID {
		id := releasetest.Shelve(t, dir, version, []byte(version))
		shelf.SaveConsent(release.Consent{To: id})
		shelf.SaveRecord(release.Record{Current: id})
		shelf.SaveFollowing(follow)
		return id
	}
	upgrade("v1.0.0", true)
	if !shelf.IsFollowing() {
		t.Fatal("it does not follow")
	}
	restore(t, dir, backup)
	for dir, want := range map[string]release.ID{dir: upgrade("v2.0.0", false), another: {}} {
		restore(t, backup, dir)
		shelf := release.ShelfOf(dir)
		if shelf.InUse() != want || shelf.Consent().To != want || shelf.IsFollowing() {
			t.Errorf("a node of %s now runs %s, consents to %s, and follows: %v",
				want.Version, shelf.InUse().Version, shelf.Consent().To.Version, shelf.IsFollowing())
		}
	}
}
