//go:build unix

package backup

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/need"
)

func TestAnUploadThatWaitsForItsTurnIsNotAbandoned(t *testing.T) {
	if testing.Short() {
		t.Skip("runs restic")
	}
	need.Programs(t, "restic")
	l := laptopOf(t)
	restic, err := exec.LookPath("restic")
	l.must(err)
	// This restic's own limit is a second, and not five minutes.
	l.write(contents{"papers/letter": "1", "bin/restic": "#!/bin/sh\nexec " + restic + ` --stuck-request-timeout=1s "$@"`})
	l.must(os.Chmod(l.path("bin/restic"), 0o700))
	l.must(l.prepare(t.Context()))
	t.Setenv("PATH", l.path("bin")+":"+os.Getenv("PATH"))
	var tries atomic.Int32
	s3 := l.S3
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/snapshots/") && tries.Add(1) == 1 {
			time.Sleep(3 * time.Second)
		}
		s3.ServeHTTP(w, r)
	})
	l.must(l.own(t.Context(), nil, "backup", l.path("papers")))
	if tries.Load() != 1 {
		t.Errorf("it was sent %d times", tries.Load())
	}
}
