package lid

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAKeeperIsAdvisedOnlyIfTheDesktopGivesNoLeave(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("PATH", dir)
	standIn := "#!/bin/sh\n" + `test "$2 $3 $4" = "/allowed service allow-awake" && test -n "$5"`
	if err := os.WriteFile(filepath.Join(dir, "pkexec"), []byte(standIn), 0o700); err != nil {
		t.Fatal(err)
	}
	allowed, refused := askDesktop(t.Context(), "/allowed"), askDesktop(t.Context(), "/my program")
	if allowed != "" || !strings.Contains(refused, "sudo '/my program' service allow-awake") {
		t.Errorf("%q and %q", allowed, refused)
	}
}
