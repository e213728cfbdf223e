package autostart

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Stand-ins for Windows's tools note how they were called.
func TestAWindowsServiceGetsItsDirectoryAProgramAndARule(t *testing.T) {
	tools, programs := t.TempDir(), t.TempDir()
	t.Setenv("PATH", tools)
	t.Setenv("ProgramFiles", programs)
	for _, tool := range []string{"icacls", "netsh"} {
		os.WriteFile(filepath.Join(tools, tool), []byte("#!/bin/sh\nprintf '%s|' \"$@\" >> \"$PATH/calls\"\n"), 0o700)
	}
	s, installed := Service{Name: "keyroute", Dir: "my files & more"}, filepath.Join(programs, "Keyroute", "keyroute.exe")
	if err := s.prepareWindows(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(installed); err != nil {
		t.Error(err)
	}
	s.clearWindows(t.Context())
	if _, err := os.Stat(installed); err == nil {
		t.Error("the program is still there")
	}
	calls, _ := os.ReadFile(filepath.Join(tools, "calls"))
	for _, want := range []string{`my files & more|/grant|NT SERVICE\keyroute:(OI)(CI)M|`, "dir=in|action=allow|protocol=UDP|service=keyroute|", "/remove", "delete|rule|name=keyroute"} {
		if !strings.Contains(string(calls), want) {
			t.Errorf("%q is not in %q", want, calls)
		}
	}
}
