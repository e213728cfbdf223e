// Package releasetest makes releases for tests.
package releasetest

import (
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/release"
)

// Bundle makes a release of a program for this system, and of a few bytes for another.
func Bundle(t testing.TB, version string, program []byte) release.Bundle {
	dir := t.TempDir()
	for system, content := range map[string][]byte{release.System: program, "plan9-386": []byte(version)} {
		if err := os.WriteFile(filepath.Join(dir, "keyroute-"+version+"-"+system), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return release.Bundle(dir)
}

// Shelve puts such a release in a node's directory, ready to run.
func Shelve(t testing.TB, dir, version string, program []byte) release.ID {
	bundle, shelf := Bundle(t, version, program), release.ShelfOf(dir)
	m, err := bundle.Manifest()
	if err == nil {
		err = shelf.Import(bundle, m.ID())
	}
	if err == nil {
		_, err = shelf.Assemble(m.ID())
	}
	if err != nil {
		t.Fatal(err)
	}
	return m.ID()
}
