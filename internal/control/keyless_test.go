package control

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/s3"
)

func TestACallerWithoutATokenHoldsLittleOfAPhonesPort(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	certificate, err := s3.SelfSigned("Keyroute", "127.0.0.1")
	must(err)
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	must(err)
	p := &phone{pairing: pairing{Address: Address{URL: "https://127.0.0.1:0"}, Certificate: certificate.Certificate[0], Key: key}}
	must(new(phones).listenFor(t.Context(), Site{Node: &node.Node{Log: slog.New(slog.DiscardHandler)}}, p))
	defer p.close()

	trusting := &tls.Config{InsecureSkipVerify: true}
	client := &http.Client{
		Transport: &http.Transport{TLSClientConfig: trusting.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true},
		Timeout:   30 * time.Second,
	}
	prove := func(nonce string, status int) {
		t.Helper()
		response, err := client.Post(p.Address.URL+"/v1/prove", "", strings.NewReader(`{"nonce": "`+nonce+`"}`))
		must(err)
		response.Body.Close()
		if response.StatusCode != status || response.ProtoMajor != 1 {
			t.Errorf("a nonce of %d bytes gets %s over %s", len(nonce), response.Status, response.Proto)
		}
	}
	prove(strings.Repeat("x", 10_000), http.StatusBadRequest)

	host := strings.TrimPrefix(p.Address.URL, "https://")
	for range 2 * phoneConnections {
		stalled, err := tls.DialWithDialer(&net.Dialer{Timeout: client.Timeout}, "tcp", host, trusting)
		must(err)
		defer stalled.Close()
		fmt.Fprintf(stalled, "POST /v1/prove HTTP/1.1\r\nHost: %s\r\nContent-Length: 2\r\n\r\n{", host)
	}
	prove("x", http.StatusOK)
}
