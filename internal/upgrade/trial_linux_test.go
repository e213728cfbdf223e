package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/release/releasetest"
)

func TestOnlyAFaultOfTheReleaseIsTakenToTheVoters(t *testing.T) {
	for fault, advice := range map[string]string{
		"full": "Once the disk has room", "noexec": "Once the disk has room", "none": "Tell the members who voted",
	} {
		t.Run(fault, func(t *testing.T) {
			dir := t.TempDir()
			var flags uintptr
			if fault == "noexec" {
				flags = syscall.MS_NOEXEC
			}
			if err := syscall.Mount("tmpfs", dir, "tmpfs", flags, "size=256k"); err != nil {
				t.Skipf("needs to mount a disk: %v", err)
			}
			defer syscall.Unmount(dir, syscall.MNT_DETACH)
			id := releasetest.Shelve(t, dir, "v9.0.0", []byte("#!/bin/sh\nexit 1\n"))
			if fault == "full" {
				os.Remove(filepath.Join(dir, "programs", id.Hash.String(), "keyroute"))
				os.WriteFile(filepath.Join(dir, "filler"), make([]byte, 1<<20), 0o600)
			}
			err := (&Service{shelf: release.ShelfOf(dir)}).inspect(t.Context(), id)
			if got := (Standing{Failure: err.Error()}).Advice(); !strings.Contains(got, advice) {
				t.Errorf("the advice is %q", got)
			}
		})
	}
}
