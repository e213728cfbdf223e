//go:build !windows

package clientenv

import (
	"cmp"
	"os"
	"path/filepath"
)

// systemRoots reads the places where Linux's distributions and macOS keep their authorities, or those that OpenSSL's
// variables name instead. Go's own pool cannot be listed.
func systemRoots() (roots [][]byte) {
	files := []string{"/etc/ssl/cert.pem", "/etc/ssl/ca-bundle.pem"}
	if file := os.Getenv("SSL_CERT_FILE"); file != "" {
		files = []string{file}
	}
	for _, folder := range filepath.SplitList(cmp.Or(os.Getenv("SSL_CERT_DIR"), "/etc/ssl/certs:/etc/pki/tls/certs")) {
		entries, _ := os.ReadDir(folder) // each system has only some
		for _, entry := range entries {
			files = append(files, filepath.Join(folder, entry.Name()))
		}
	}
	for _, file := range files {
		roots = append(roots, readCertificates(file)...)
	}
	return roots
}
