//go:build unix

package coop

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
)

// programs is the folder of built programs. scripts/test gives all its test processes the same one.
var programs = os.Getenv("KEYROUTE_PROGRAMS")

// Main runs a package's tests, and then removes the programs that they built for themselves.
func Main(m *testing.M) {
	if programs == "" {
		var err error
		if programs, err = os.MkdirTemp("", "keyroute-e2e-"); err != nil {
			panic(err)
		}
		defer os.RemoveAll(programs)
	}
	m.Run()
}

// Program returns the path of a keyroute built from this checkout. It skips the test under -short.
func Program(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts processes")
	}
	return builtOnce(t, "checkout", func(program string) {
		Run(t, exec.Command("go", "build", "-o", program, "keyroute.example/keyroute/cmd/keyroute"))
	})
}

// builtOnce returns the path of the program with this name. Only the first test that asks for it has to build it.
func builtOnce(t testing.TB, name string, build func(program string)) string {
	t.Helper()
	if programs == "" {
		t.Fatal("call coop.Main from TestMain")
	}
	dir := filepath.Join(programs, name)
	Must(t, os.MkdirAll(dir, 0o755))
	lock := flock.New(dir + ".lock")
	Must(t, lock.Lock())
	defer lock.Close()
	program := filepath.Join(dir, "keyroute")
	if _, err := os.Stat(program); err != nil {
		build(program + ".new")
		Must(t, os.Rename(program+".new", program))
	}
	return program
}
