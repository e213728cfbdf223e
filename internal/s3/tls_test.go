package s3

import (
	"crypto/tls"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/kept"
)

func TestARestoredCertificateDoesNotReplaceTheOneThatClientsKnow(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	must(t, kept.Begin(dir))
	served := func(dir string) string {
		config, err := TLSConfig(dir)
		must(t, err)
		return servedBy(t, config)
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

func servedBy(t *testing.T, config *tls.Config) string {
	pair, err := config.GetCertificate(nil)
	must(t, err)
	return string(pair.Leaf.Raw)
}

func TestARenewedCertificateIsServedWithNoRestart(t *testing.T) {
	server := httptest.NewTLSServer(nil) // only for its certificate
	server.Close()
	renewed := server.TLS.Certificates[0]
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		config, err := TLSConfig(dir)
		must(t, err)
		first := servedBy(t, config)
		cert, key, err := encodePair(renewed)
		must(t, err)

		must(t, os.WriteFile(filepath.Join(dir, CertificateFile), cert, 0o600))
		time.Sleep(time.Minute)
		equal(t, "half a renewal changes nothing", servedBy(t, config) == first, true)
		must(t, os.WriteFile(filepath.Join(dir, keyFile), key, 0o600))
		time.Sleep(time.Minute)
		equal(t, "the new one is served", servedBy(t, config) == string(renewed.Certificate[0]), true)
	})
}
