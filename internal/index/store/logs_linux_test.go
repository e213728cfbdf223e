package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

// withoutRoot runs do with no power over files that their modes do not give. It affects only this goroutine.
func withoutRoot(t *testing.T, do func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	header, all := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	err := unix.Capget(&header, &all[0])
	none := all
	none[0].Effective = 0
	if err = errors.Join(err, unix.Capset(&header, &none[0])); err != nil {
		t.Fatal(err)
	}
	defer unix.Capset(&header, &all[0])
	do()
}

// A file has such a mode, or another owner, after a run with sudo. Its bodies are whole.
func TestALogThatMayNotBeReadIsReportedAndKept(t *testing.T) {
	for _, finder := range []string{"a start", "a reader"} {
		t.Run(finder, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := Config{Dir: t.TempDir(), Boot: 1}
				s := open(t, config)
				defer func() { s.Close() }()
				hurt, spared := twoAlbums(t, s)
				closed := s.logPath(1)
				if finder == "a start" {
					s.Close()
					closed = filepath.Dir(closed)
				}
				os.Chmod(closed, 0)
				withoutRoot(t, func() {
					if finder == "a start" {
						s, _ = Open(config)
					} else {
						s.mended = time.Now() // so that the writer, which may have root's power, waits
						hurt.isIn(s)
					}
				})
				if err := s.Fault(); !errors.Is(err, fs.ErrPermission) {
					t.Errorf("it reports %v", err)
				}
				os.Chmod(closed, 0o700)
				if time.Sleep(time.Minute); !hurt.isIn(s) || !spared.isIn(s) || s.Failure() != nil {
					t.Errorf("records are lost: %v", s.Failure())
				}
			})
		})
	}
}
