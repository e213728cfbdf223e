package backup

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/internal/safefile/disktest"
)

// withScript puts a script in the place of restic, which it can run as $RESTIC. Such a test cannot run beside others.
func withScript(t *testing.T, script string) *laptop {
	if testing.Short() {
		t.Skip("runs restic")
	}
	need.Programs(t, "restic")
	l := laptopOf(t)
	restic, err := exec.LookPath("restic")
	l.must(err)
	l.write(contents{"papers/letter": "1", "bin/restic": "#!/bin/sh\n" + script + "\nexec $RESTIC \"$@\"\n"})
	l.must(os.Chmod(l.path("bin/restic"), 0o700))
	t.Setenv("RESTIC", restic)
	t.Setenv("PATH", l.path("bin")+":"+os.Getenv("PATH"))
	l.change(Change{Add: l.paths("papers")})
	return l
}

func TestAResticThatIsTooOldIsNeverRun(t *testing.T) {
	l := withScript(t, `[ -z "$OLD" ] || { echo "restic 0.16.4 compiled with go1.22"; exit; }`)
	t.Setenv("OLD", "1")
	if failure := l.after(0, backingUp, "fails").Failure; !strings.Contains(failure, "need restic 0.18 or later") {
		t.Error(failure)
	}
}

func TestTheLockOfACrashGoesWithNoSignalToAnyProgram(t *testing.T) {
	l := withScript(t, `case "$*" in *unlock*) exit 1;; esac`)
	l.backsUpAll()
	s3 := l.S3
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete && strings.Contains(r.URL.Path, "/locks/") {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		s3.ServeHTTP(w, r)
	})
	l.must(l.own(t.Context(), nil, "snapshots"))
	l.S3 = s3
	if len(l.stored("locks/")) == 0 {
		t.Fatal("no lock was left")
	}
	l.Service = New(l.Config)
	l.after(0, checking, pruning)
}

func TestAFaultOfTheNodesOwnDiskIsNotBlamedOnTheBucket(t *testing.T) {
	l := withPhoto(t)
	l.must(os.RemoveAll(l.cache()))
	// This has room for the folders of restic's cache, and then none for its files.
	l.must(os.Mkdir(l.cache(), 0o700))
	if err := syscall.Mount("none", l.cache(), "tmpfs", 0, "size=4k"); err != nil {
		t.Skip("needs to mount a disk: ", err)
	}
	t.Cleanup(func() { l.must(syscall.Unmount(l.cache(), syscall.MNT_DETACH)) })
	l.doubt("a restore has failed")
	state := l.after(0, checking, "fails")
	if !strings.Contains(state.Failure, "this computer's disk is full") || state.Good.IsZero() || !l.snapshots()[0].Complete {
		t.Errorf("%+v", state)
	}
	if verdict := l.after(0, checking).Verdict(l.time); verdict.Flawed {
		t.Errorf("without the cache: %+v", verdict)
	}
}

func TestANodeOnANearlyFullDiskStillChecksAndRestores(t *testing.T) {
	l := withPhoto(t)
	disktest.Ext4(t, 8).Mount(l.path("small"))
	l.Dir = l.path("small")
	l.must(l.check(t.Context()))
	l.restoresThePhoto()
}

type hungUp struct{ http.ResponseWriter }

func (hungUp) Write([]byte) (int, error) { return 0, syscall.EPIPE }

func TestAResticThatHangsUpIsNoFaultOfTheLaptops(t *testing.T) {
	p := &port{failures: map[string]int{}, inventory: new(inventory)}
	p.s3 = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "4")
		_, _ = w.Write([]byte("pack"))
	})
	if p.ServeHTTP(hungUp{httptest.NewRecorder()}, httptest.NewRequest(http.MethodGet, "/pack", nil)); p.isOwed() {
		t.Error("the laptops are blamed")
	}
}

func TestAnErrorHasNoTraceOfResticsCode(t *testing.T) {
	const trace = "Unknown blob 12\ngithub.com/restic/restic/internal/restorer.(*fileRestorer).forEachBlob\n\t/src/file.go:111\nmain.main\n\t/src/main.go:1"
	inJSON := `{"message_type":"exit_error","message":"` + strings.NewReplacer("\n", `\n`, "\t", `\t`).Replace(trace) + `"}`
	for _, said := range []string{trace, inJSON} {
		failure := &resticError{cause: exec.Command("false").Run()}
		for line := range strings.SplitSeq(said, "\n") {
			failure.add([]byte(line))
		}
		if failure.Error() != "restic says: Unknown blob 12" {
			t.Error(failure)
		}
	}
}

func TestAFolderThatTheSystemGuardsComesWithAdvice(t *testing.T) {
	for _, c := range []struct {
		system, account string
		err             error
		want            string
	}{
		{"darwin", "", &fs.PathError{Err: syscall.EPERM}, "Full Disk Access"},
		{"darwin", "", &fs.PathError{Err: syscall.EACCES}, ""},
		{"windows", `NT SERVICE\keyroute`, fs.ErrPermission, `icacls 'C:\Ann''s $a' /grant 'NT SERVICE\keyroute:(OI)(CI)RX'`},
		{"windows", `NT SERVICE\keyroute`, errors.New("not ready"), ""},
		{"linux", "", &fs.PathError{Err: syscall.EPERM}, ""},
	} {
		if got := adviceOn(c.system, c.account, c.err, `C:\Ann's $a`, reads); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%+v: %q", c, got)
		}
	}
}
