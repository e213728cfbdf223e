//go:build unix

package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestARestoreThatReplacesTheLockLetsNoSecondNodeIn(t *testing.T) {
	dir := t.TempDir()
	leave, err := Occupy(dir)
	must(t, errors.Join(err, os.Remove(filepath.Join(dir, LockFile))))
	if _, err := Occupy(dir); !errors.Is(err, ErrRunning) {
		t.Fatalf("a second node gets %v", err)
	}
	must(t, leave())
	must(t, EditStopped(dir, func() error { return nil }))
}
