package s3

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/kept"
	"keyroute.example/keyroute/internal/safefile"
)

// The files in a node's directory. Clients are given the certificate to trust. A member may replace both.
const (
	CertificateFile = "s3-cert.pem"
	keyFile         = "s3-key.pem"
)

// certificateLife is long because nothing would be there to renew it, and only this device trusts it.
const certificateLife = 20 * 365 * 24 * time.Hour

// madeName marks a certificate that a node has made, and keptPair is the node's own copy of that with its key.
const madeName, keptPair = "Keyroute gateway", "s3-pair.pem"

// TLSConfig loads the certificate in a node's directory, first making one for loopback if there is none. If a restored
// backup has replaced one that the node made, it puts that back, since clients know it.
func TLSConfig(dir string) (*tls.Config, error) {
	certPath, keyPath := filepath.Join(dir, CertificateFile), filepath.Join(dir, keyFile)
	_, err := os.Stat(certPath)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		if err := makeCertificate(certPath, keyPath); err != nil {
			return nil, fmt.Errorf("making the S3 endpoint's certificate: %w", err)
		}
	}
	shown, err := loadShown(dir)
	own, ownErr := loadKept(dir)
	switch {
	case err != nil:
		return nil, err
	case !isMade(shown):
	case isNew || ownErr != nil:
		_ = keep(dir, shown) // it serves all the same
	case !shown.Leaf.Equal(own.Leaf):
		shown = own
		_ = savePair(certPath, keyPath, own) // `keyroute settings` finds it all the same
	}
	return &tls.Config{Certificates: []tls.Certificate{shown}, MinVersion: tls.VersionTLS12}, nil
}

// LoadCertificate returns the certificate that TLSConfig would serve, which must be there already.
func LoadCertificate(dir string) (tls.Certificate, error) {
	shown, err := loadShown(dir)
	if own, ownErr := loadKept(dir); err == nil && ownErr == nil && isMade(shown) {
		return own, nil
	}
	return shown, err
}

func isMade(pair tls.Certificate) bool { return pair.Leaf.Subject.CommonName == madeName }

func loadShown(dir string) (tls.Certificate, error) {
	certPath := filepath.Join(dir, CertificateFile)
	pair, err := tls.LoadX509KeyPair(certPath, filepath.Join(dir, keyFile))
	if err != nil {
		return pair, fmt.Errorf("loading %s (delete it to have a new one made): %w", certPath, err)
	}
	return pair, nil
}

func loadKept(dir string) (tls.Certificate, error) {
	both, err := kept.In(dir).Read(keptPair)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(both, both)
}

func keep(dir string, pair tls.Certificate) error {
	cert, key, err := encodePair(pair)
	if err != nil {
		return err
	}
	return kept.In(dir).Write(keptPair, append(cert, key...))
}

func encodePair(pair tls.Certificate) (cert, key []byte, err error) {
	secret, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	cert = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})
	key = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})
	return cert, key, err
}

// savePair writes the key first, so that a certificate is never found without it.
func savePair(certPath, keyPath string, pair tls.Certificate) error {
	cert, key, err := encodePair(pair)
	if err != nil {
		return err
	}
	if err := safefile.Write(keyPath, key, 0o600); err != nil {
		return err
	}
	return safefile.Write(certPath, cert, 0o600)
}

// makeCertificate makes a self-signed certificate that is no authority: trusting it vouches for no other name.
func makeCertificate(certPath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: madeName},
		NotBefore:             time.Now().Add(-24 * time.Hour),
		NotAfter:              time.Now().Add(certificateLife),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		BasicConstraintsValid: true,
		DNSNames:              []string{"localhost"},
		IPAddresses:           []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	return savePair(certPath, keyPath, tls.Certificate{Certificate: [][]byte{cert}, PrivateKey: key})
}
