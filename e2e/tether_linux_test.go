package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
)

func TestResticEndsWithANodeThatIsKilled(t *testing.T) {
	ann, installed := charter(t).people[0], t.TempDir()
	ann.program = filepath.Join(installed, "keyroute")
	coop.Run(t, exec.Command("cp", coop.Program(t), ann.program))
	restic := filepath.Join(installed, "keyroute-restic")
	coop.Run(t, exec.Command("sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, restic,
		"#!/bin/sh\necho $$ >\"$0.new\" && mv \"$0.new\" \"$0.pid\"\nexec sleep 60\n"))
	ann.start()
	adding := ann.command("backup", "add", t.TempDir())
	coop.Must(t, adding.Start())
	defer adding.Wait()
	var pid []byte
	coop.Eventually(t, 30*time.Second, func() (err error) {
		pid, err = os.ReadFile(restic + ".pid")
		return err
	})
	ann.crash()
	coop.Eventually(t, 20*time.Second, func() error {
		// That of a process which has ended is empty, even before it is reaped.
		if command, _ := os.ReadFile("/proc/" + strings.TrimSpace(string(pid)) + "/cmdline"); len(command) > 0 {
			return errors.New("restic still runs")
		}
		return nil
	})
}
