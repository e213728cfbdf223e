// Package need skips a test that lacks a program. CI installs every program, so there the test fails instead.
package need

import (
	"os"
	"os/exec"
	"testing"
)

// installed says that every program should be there. .ci/run sets it.
const installed = "KEYROUTE_ALL_INSTALLED"

// Programs ends a test unless each program is on the PATH, or at the path that is given.
func Programs(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		_, err := exec.LookPath(program)
		check(t, program, err)
	}
}

// Python ends a test unless an interpreter has some modules, which are parted by commas.
func Python(t testing.TB, interpreter, modules string) {
	t.Helper()
	check(t, modules+" in "+interpreter, exec.CommandContext(t.Context(), interpreter, "-c", "import "+modules).Run())
}

func check(t testing.TB, what string, err error) {
	t.Helper()
	if err == nil {
		return
	}
	if os.Getenv(installed) != "" {
		t.Fatalf("needs %s, which should be installed: %v", what, err)
	}
	t.Skipf("needs %s: %v", what, err)
}
