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

	"keyroute.example/keyroute/internal/safefile"
)

// The files in a node's directory. Clients are given the certificate to trust. A member may replace both.
const (
	CertificateFile = "s3-cert.pem"
	keyFile         = "s3-key.pem"
)

// certificateLife is long because nothing would be there to renew it, and only this device trusts it.
const certificateLife = 20 * 365 * 24 * time.Hour

// TLSConfig loads the certificate in a node's directory, first making one for loopback if there is none.
func TLSConfig(dir string) (*tls.Config, error) {
	certPath, keyPath := filepath.Join(dir, CertificateFile), filepath.Join(dir, keyFile)
	if _, err := os.Stat(certPath); errors.Is(err, fs.ErrNotExist) {
		if err := makeCertificate(certPath, keyPath); err != nil {
			return nil, fmt.Errorf("making the S3 endpoint's certificate: %w", err)
		}
	}
	return LoadCertificate(dir)
}

// LoadCertificate is TLSConfig for a certificate that must be there already.
func LoadCertificate(dir string) (*tls.Config, error) {
	certPath := filepath.Join(dir, CertificateFile)
	pair, err := tls.LoadX509KeyPair(certPath, filepath.Join(dir, keyFile))
	if err != nil {
		return nil, fmt.Errorf("loading %s (delete it to have a new one made): %w", certPath, err)
	}
	return &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12}, nil
}

// makeCertificate makes a self-signed certificate that is no authority: trusting it vouches for no other name.
func makeCertificate(certPath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Keyroute gateway"},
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
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	// The key comes first, so that a certificate is never found without it.
	if err := safefile.Write(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600); err != nil {
		return err
	}
	return safefile.Write(certPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o600)
}
