//go:build unix

package coop

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Releases are the commits whose data every later version must open. CHANGELOG.md has the same list.
var Releases = map[string]string{
	"0.1": "8073cfd", "0.2": "a12b2de", "0.3": "cabdba9", "0.4": "8f9785b", "0.5": "c97d9b1d", "0.6": "332580fa",
}

// Released builds the program of a commit, and returns its path.
func Released(t testing.TB, commit string) string {
	t.Helper()
	Need(t, "git", "tar")
	root := filepath.Dir(strings.TrimSpace(Run(t, exec.Command("go", "env", "GOMOD"))))
	if out, err := exec.Command("git", "-C", root, "cat-file", "-e", commit+"^{commit}").CombinedOutput(); err != nil {
		t.Skipf("needs a git checkout with its history: %s", out)
	}
	return builtOnce(t, commit, func(program string) {
		source := t.TempDir()
		archive := filepath.Join(source, "source.tar")
		Run(t, exec.Command("git", "-C", root, "archive", "-o", archive, commit))
		Run(t, exec.Command("tar", "-C", source, "-xf", archive))
		Run(t, exec.Command("go", "-C", source, "build", "-trimpath", "-o", program, "./cmd/keyroute"))
	})
}
