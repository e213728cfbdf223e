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
