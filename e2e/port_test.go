//go:build unix

package e2e

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/knownbug"
)

// With the default settings, a backup runs while the node is stopped and another program listens on its port.
func TestWhoeverTakesTheS3PortReadsNoUpload(t *testing.T) {
	if knownbug.Open(t, "port-taken", `another program read the upload`) {
		return
	}
	owner := town(t, 3, 3, time.Hour).people[0]
	client, content := owner.s3(), []byte("dear diary")
	endpoint, err := url.Parse(*client.Options().BaseEndpoint)
	coop.Must(t, err)
	owner.kill()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", endpoint.Host)
	if err != nil {
		t.Skipf("the port is not free: %v", err)
	}
	var read atomic.Bool
	other := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); bytes.Contains(body, content) {
			read.Store(true)
		}
	})}
	go other.Serve(listener)
	defer other.Close()
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("diary"), Key: new("today"), Body: bytes.NewReader(content)})
	if read.Load() {
		t.Errorf("another program read the upload, and the client's error is %v", err)
	}
}

// Clients try both of loopback's addresses for "localhost" and "BUCKET.localhost", most of them ::1 first.
func TestARunningNodeHasBothAddressesOfLocalhost(t *testing.T) {
	needIPv6(t)
	owner := town(t, 3, 3, time.Hour).people[0]
	endpoint, err := url.Parse(*owner.s3().Options().BaseEndpoint)
	coop.Must(t, err)
	other := "[::1]:" + endpoint.Port()
	if taken, err := new(net.ListenConfig).Listen(t.Context(), "tcp", other); err == nil {
		taken.Close()
		t.Fatalf("another program took %s", other)
	}
	coop.Eventually(t, time.Minute, func() error {
		_, err := owner.s3().ListBuckets(t.Context(), nil, func(o *s3.Options) { o.BaseEndpoint = new("http://" + other) })
		return err
	})
}

func needIPv6(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "[::1]:0")
	if err != nil {
		t.Skipf("needs IPv6 on loopback: %v", err)
	}
	listener.Close()
}
