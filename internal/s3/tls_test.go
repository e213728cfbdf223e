package s3

import (
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/kept"
)

func TestARestoredCertificateDoesNotReplaceTheOneThatClientsKnow(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	must(t, kept.Begin(dir))
	served := func(dir string) string {
		config, err := TLSConfig(dir)
		must(t, err)
		return string(config.Certificates[0].Leaf.Raw)
	}
	known, _ := served(dir), served(other)
	for _, name := range []string{CertificateFile, keyFile} { // so that half a restore is tried too
		data, err := os.ReadFile(filepath.Join(other, name))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		given, err := LoadCertificate(dir)
		must(t, err)
		equal(t, "clients are given the known one", string(given.Leaf.Raw) == known, true)
	}
	equal(t, "the next start serves it", served(dir) == known, true)
	shown, err := loadShown(dir)
	must(t, err)
	equal(t, "and has put it back", string(shown.Leaf.Raw) == known, true)

	must(t, os.Remove(filepath.Join(dir, CertificateFile)))
	fresh := served(dir)
	equal(t, "deleting it makes a new one, which stays", fresh != known && fresh == served(dir), true)
}
