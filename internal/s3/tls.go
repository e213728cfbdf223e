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
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/safefile"
)

// The files in a node's directory. Clients are given the certificate to trust. A member may replace both.
const (
	CertificateFile = "s3-cert.pem"
	keyFile         = "s3-key.pem"
)

// certificateLife is long because nothing would be there to renew it, and only this device trusts it.
const certificateLife = 20 * 365 * 24 * time.Hour

// renewalCheck is how soon a new connection gets a certificate that has been replaced.
const renewalCheck = 10 * time.Second

// madeName marks a certificate that a node has made, and keptPair is the node's own copy of that with its key.
const madeName, keptPair = "Keyroute gateway", "s3-pair.pem"

// TLSConfig loads the certificate in a node's directory, first making one for loopback and the hosts if there is none.
// If a restored backup has replaced one that the node made, it puts that back, since clients know it.
func TLSConfig(dir string, hosts ...string) (*tls.Config, error) {
	certPath, keyPath := filepath.Join(dir, CertificateFile), filepath.Join(dir, keyFile)
	if needsCertificate(dir, hosts) {
		if err := makeCertificate(certPath, keyPath, hosts); err != nil {
			return nil, fmt.Errorf("making the S3 endpoint's certificate: %w", err)
		}
		_ = keepShown(dir) // it serves all the same
	}
	pair, err := LoadCertificate(dir)
	if err != nil {
		return nil, err
	}
	if isMade(pair) {
		_ = putInBothPlaces(dir, pair) // likewise
	}
	return &tls.Config{GetCertificate: following(dir, pair), MinVersion: tls.VersionTLS12}, nil
}

// needsCertificate reports whether there is none, or the node's own lacks a host. A link that leads nowhere is the
// member's choice all the same, and is not replaced.
func needsCertificate(dir string, hosts []string) bool {
	_, err := os.Lstat(filepath.Join(dir, CertificateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return true
	}
	pair, err := LoadCertificate(dir)
	if err != nil || !isMade(pair) {
		return false
	}
	return slices.ContainsFunc(hosts, func(host string) bool { return pair.Leaf.VerifyHostname(host) != nil })
}

// following serves a renewed certificate with no restart. While the two files do not fit, as between a renewal's two
// writes, it serves the last pair that did.
func following(dir string, first tls.Certificate) func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	var served atomic.Pointer[tls.Certificate]
	served.Store(&first)
	reload := rate.Sometimes{Interval: renewalCheck}
	return func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reload.Do(func() {
			if pair, err := LoadCertificate(dir); err == nil {
				served.Store(&pair)
			}
		})
		return served.Load(), nil
	}
}

// LoadCertificate returns the certificate to serve, which must be there already. One of the member's own choosing
// counts. One that some node has made gives way to this node's.
func LoadCertificate(dir string) (tls.Certificate, error) {
	own, err := loadKept(dir)
	if err == nil && showsMade(dir) {
		return own, nil
	}
	return loadShown(dir)
}

// showsMade does not look at the key, which a restore may not have written yet.
func showsMade(dir string) bool {
	text, _ := os.ReadFile(filepath.Join(dir, CertificateFile)) // loadShown reports what is wrong
	block, _ := pem.Decode(text)
	if block == nil {
		return false
	}
	leaf, err := x509.ParseCertificate(block.Bytes)
	return err == nil && isMade(tls.Certificate{Leaf: leaf})
}

// putInBothPlaces writes a certificate that this node has made wherever it is not.
func putInBothPlaces(dir string, pair tls.Certificate) error {
	if _, err := loadKept(dir); err != nil { // it is from before nodes kept a copy
		return keepShown(dir)
	}
	if shown, err := loadShown(dir); err == nil && shown.Leaf.Equal(pair.Leaf) {
		return nil
	}
	return savePair(filepath.Join(dir, CertificateFile), filepath.Join(dir, keyFile), pair)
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
	both, err := nodestate.In(dir).Read(keptPair)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(both, both)
}

func keepShown(dir string) error {
	pair, err := loadShown(dir)
	if err != nil {
		return err
	}
	cert, key, err := encodePair(pair)
	if err != nil {
		return err
	}
	return nodestate.In(dir).Write(keptPair, append(cert, key...))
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

func makeCertificate(certPath, keyPath string, hosts []string) error {
	pair, err := SelfSigned(madeName, append([]string{"127.0.0.1", "::1"}, hosts...)...)
	if err != nil {
		return err
	}
	return savePair(certPath, keyPath, pair)
}

// SelfSigned makes a certificate for localhost and some hosts. It is no authority, so trusting it vouches for no
// other name.
func SelfSigned(name string, hosts ...string) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Now().Add(-24 * time.Hour),
		NotAfter:              time.Now().Add(certificateLife),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		BasicConstraintsValid: true,
		DNSNames:              []string{"localhost"},
	}
	for _, host := range hosts {
		address := net.ParseIP(host)
		if address == nil {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			template.IPAddresses = append(template.IPAddresses, address)
		}
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{cert}, PrivateKey: key}, err
}
