//go:build unix

package e2e

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

// The node has the S3 settings that set-up has chosen, and no service that holds its port.
func TestWhoeverTakesANewNodesS3PortReadsNoUpload(t *testing.T) {
	t.Parallel()
	coop.Need(t, "aws", "rclone")
	ann := (&village{t: t}).machine("ann")
	ann.run("found", "start", "Ann", "--device", "ann", "--listen", "127.0.0.1:0")
	chosen, err := config.Load(ann.dir)
	coop.Must(t, err)
	if served := chosen.AsServed(); served.S3Plain == config.IsSharedMachine() {
		t.Errorf("plain HTTP is served: %v", served.S3Plain)
	}
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	diary := gateway.CreateBucket("diary")
	reconfigure(t, gateway, func(settings *config.Config) { settings.S3TLS, settings.S3Plain = chosen.S3TLS, true })
	uploads := []string{
		"AWS_MAX_ATTEMPTS=1 aws s3 cp diary s3://diary/aws",
		"command rclone --retries 1 --low-level-retries 1 --no-check-dest copyto diary keyroute:diary/rclone",
	}
	for _, upload := range uploads {
		if out, err := withSettings(t, gateway.Dir, "", upload).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", upload, err, out)
		}
	}
	coop.Must(t, diary.Put("plain", []byte("a client of 0.6 has no certificate")))

	gateway.Kill()
	var read atomic.Bool
	for name, start := range map[string]func(*httptest.Server){"HTTP": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		thief := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte("dear diary")) {
				read.Store(true)
			}
		}))
		thief.Listener.Close()
		thief.Listener, err = net.Listen("tcp", strings.TrimPrefix(gateway.S3Endpoint, "http://"))
		coop.Must(t, err)
		start(thief)
		for _, upload := range uploads {
			if out, err := withSettings(t, gateway.Dir, "", upload).CombinedOutput(); err == nil || read.Swap(false) {
				t.Errorf("another program has read the upload by %s: %s: %v\n%s", name, upload, err, out)
			}
		}
		thief.Close()
	}
}
