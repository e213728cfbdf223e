package s3

import (
	"crypto/tls"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/nodestate"
)

func TestARestoredCertificateDoesNotReplaceTheOneThatClientsKnow(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	must(t, nodestate.Begin(dir))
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

func TestTheNodesCertificateHasTheNamesThatClientsUse(t *testing.T) {
	dir := t.TempDir()
	must(t, nodestate.Begin(dir))
	served := func(hosts ...string) string {
		config, err := TLSConfig(dir, hosts...)
		must(t, err)
		return servedBy(t, config)
	}
	equal(t, "loopback needs no new one", served(), served("127.0.0.1", "localhost"))
	hosts := []string{"NAS.home.arpa", "my_nas", "192.0.2.7", "2001:db8::7"}
	named := served(hosts...)
	shown, err := loadShown(dir)
	must(t, err)
	equal(t, "clients are given the new one", string(shown.Leaf.Raw), named)
	for _, host := range hosts {
		must(t, shown.Leaf.VerifyHostname(host))
	}
	equal(t, "it stays", served(hosts...), named)
}

func TestALinkToAMissingCertificateIsNotReplaced(t *testing.T) {
	dir := t.TempDir()
	link := filepath.Join(dir, CertificateFile)
	must(t, os.Symlink(filepath.Join(dir, "unmounted", "fullchain.pem"), link))
	_, err := TLSConfig(dir)
	equal(t, "the gateway refuses to start", err != nil, true)
	_, err = os.Readlink(link)
	must(t, err)
}
