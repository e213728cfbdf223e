package clientenv

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/safefile"
)

// Trusting returns a Gateway's Trust, for a chain of certificates in DER. It keeps its files in folder. Each is
// named by its contents, so no shell's file is changed by another shell's settings, or by a restored backup.
func Trusting(folder string, chain [][]byte) func(files []string) (string, error) {
	return func(files []string) (string, error) {
		certificates := slices.Clone(chain)
		if len(files) == 0 {
			certificates = append(certificates, systemRoots()...)
		}
		for _, file := range files {
			certificates = append(certificates, readCertificates(file)...)
		}
		slices.SortFunc(certificates, bytes.Compare)
		var bundle []byte
		for _, der := range slices.CompactFunc(certificates, bytes.Equal) {
			bundle = append(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
		}
		sum := sha256.Sum256(bundle)
		path := filepath.Join(folder, fmt.Sprintf("%x.pem", sum[:8]))
		if there, _ := os.ReadFile(path); bytes.Equal(there, bundle) {
			return path, nil
		}
		if err := os.MkdirAll(folder, 0o700); err != nil {
			return "", err
		}
		return path, safefile.Write(path, bundle, 0o600)
	}
}

// readCertificates finds none in a file that cannot be read, which no client could have trusted either.
func readCertificates(path string) (certificates [][]byte) {
	rest, _ := os.ReadFile(path)
	for {
		var block *pem.Block
		block, rest = pem.Decode(rest)
		if block == nil {
			return certificates
		}
		if block.Type == "CERTIFICATE" {
			certificates = append(certificates, block.Bytes)
		}
	}
}
