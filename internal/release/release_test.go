package release_test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
