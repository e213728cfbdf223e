//go:build unix

package e2e

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/knownbug"
)

// This node has neither TLS nor a service that holds its port.
func TestWhoeverTakesAPlainS3PortReadsNoUpload(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "port-taken", `another program read the upload`) {
		return
	}
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	diary, content := gateway.CreateBucket("diary"), []byte("dear diary")
	gateway.Kill()
	listener, err := net.Listen("tcp", strings.TrimPrefix(gateway.S3Endpoint, "http://"))
	if err != nil {
		t.Skipf("the port is not free: %v", err)
	}
	defer listener.Close()
	var read atomic.Bool
	go http.Serve(listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		read.Store(bytes.Contains(body, content))
	}))
	if err := diary.Put("today", content); read.Load() {
		t.Errorf("another program read the upload, and the client's error is %v", err)
	}
}
