package nodestate_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"keyroute.example/keyroute/internal/nodestate"
)

// A restore has left another device's key in the directory, and one listing of kept/ fails.
func TestAListingThatFailsBringsNoRestoredFileBack(t *testing.T) {
	dir := t.TempDir()
	key := filepath.Join(dir, "key")
	var limit syscall.Rlimit
	err := errors.Join(os.WriteFile(key, []byte("own"), 0o600), nodestate.Begin(dir, "key"),
		os.WriteFile(key, []byte("restored"), 0o600), syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	if err = errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max})); err != nil {
		t.Fatal(err)
	}
	folder := nodestate.In(dir)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if got, err := folder.Read("key"); err == nil && string(got) != "own" {
		t.Fatalf("the node's key is %q", got)
	}
}
