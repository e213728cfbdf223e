//go:build unix

package clientenv

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestRcloneRunsWideOnlyWithTheGatewayAlone(t *testing.T) {
	dir := t.TempDir()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	must(os.Mkdir(filepath.Join(dir, "my films"), 0o700))
	for i := range 8 {
		film := filepath.Join(dir, "my films", fmt.Sprint(i))
		must(os.WriteFile(film, nil, 0o600))
		must(os.Truncate(film, 201<<20))
	}
	must(os.Mkdir(filepath.Join(dir, "bin"), 0o700))
	for command, want := range map[string]string{
		"rclone -v sync bin keyroute:b":                       "64/128/0",
		"rclone copy keyroute:a keyroute:b":                   "64/128/0",
		"rclone copy 'my films/0' keyroute:b":                 "64/128/0",
		"export RCLONE_TRANSFERS=3; rclone delete keyroute:b": "3/128/0",
		"rclone copy 'my films' keyroute:b":                   "8//",
		"rclone copy drive:a keyroute:b":                      "8//",
		"rclone copy keyroute:b :sftp,host=h:a":               "8//",
		"rclone mount keyroute:b bin":                         "8//",
		"rclone copy bin drive:a":                             "//",
	} {
		if got := askRclone(t, dir, command, "$RCLONE_TRANSFERS/$RCLONE_CHECKERS/$RCLONE_TIMEOUT"); got != want {
			t.Errorf("%s: got %q, want %q", command, got, want)
		}
	}
}

func TestRcloneFetchesAFileFromTheGatewayInOneStream(t *testing.T) {
	dir := t.TempDir()
	for _, command := range []string{"rclone copy keyroute:b .", "rclone copyto keyroute:b/a a", "rclone sync keyroute:b drive:a"} {
		if got := askRclone(t, dir, command, "$RCLONE_MULTI_THREAD_STREAMS"); got != "1" {
			t.Errorf("%s has %q streams", command, got)
		}
	}
}

// askRclone runs a command in dir with the settings, and with an rclone that prints some variables.
func askRclone(t *testing.T, dir, command, variables string) string {
	bin := t.TempDir()
	if err := os.WriteFile(filepath.Join(bin, "rclone"), []byte("#!/bin/sh\necho "+variables), 0o700); err != nil {
		t.Fatal(err)
	}
	settings, err := POSIX.Script(Gateway{Endpoint: "http://127.0.0.1:0"}, func(string) string { return "" })
	if err != nil {
		t.Fatal(err)
	}
	shell := exec.CommandContext(t.Context(), "sh", "-euc", settings+command)
	shell.Dir, shell.Env = dir, []string{"PATH=" + bin + ":" + os.Getenv("PATH")}
	out, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", command, err, out)
	}
	return strings.TrimSpace(string(out))
}
