package steer

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/lab/run"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(run.ReadyTimeout); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

// processState is the letter that the kernel gives a process, or "" if it is gone.
func processState(pid int) string {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, rest, _ := bytes.Cut(stat, []byte(") "))
	return strings.Trim(string(rest[:min(1, len(rest))]), "ZX")
}

func TestAHeldLabObeysAndLeavesNothingWhenKilled(t *testing.T) {
	if os.Geteuid() != 0 || testing.Short() {
		t.Skip("starts a cooperative, which needs root")
	}
	binaries := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", binaries, "../../cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	lab, disks, path := filepath.Join(binaries, "keyroute-lab"), t.TempDir(), filepath.Join(t.TempDir(), "nodes.json")
	cmd := exec.CommandContext(t.Context(), lab, "up", "../run/testdata/small.json", "--dir", disks, "--nodes", path)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer cmd.Wait()
	defer cmd.Process.Kill()
	var listing Listing
	eventually(t, "the lab is up", func() bool {
		listing, _ = ReadListing(path)
		return listing.Socket != ""
	})
	do := func(action string, node int) ListedNode {
		t.Helper()
		var err error
		if listing, err = listing.Do(t.Context(), Action{Do: action, On: []string{listing.Nodes[node].Name}}); err != nil {
			t.Fatal(err)
		}
		return listing.Nodes[node]
	}
	sleeper := do("sleep", 0)
	eventually(t, "the sleeper is frozen", func() bool { return processState(sleeper.PID) == "T" })

	last := len(listing.Nodes) - 1
	before := listing.Nodes[last]
	extra := filepath.Join(before.Dir, "extra")
	os.WriteFile(extra, nil, 0o600)
	do("wipe", last)
	if _, err := os.Stat(extra); err == nil || processState(before.PID) != "" {
		t.Error("a wipe left a file or the process")
	}
	if after := do("start", last); after.State != run.Awake || after.PID == before.PID {
		t.Errorf("after a start: %+v", after)
	}
	if _, err := listing.Do(t.Context(), Action{Do: "kill", On: []string{"nobody"}}); err == nil || !strings.Contains(err.Error(), "nobody") {
		t.Errorf("an unknown name gave %v", err)
	}

	syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
	for _, n := range listing.Nodes {
		eventually(t, n.Name+" is gone", func() bool { return processState(n.PID) == "" })
	}
	eventually(t, "the disks are gone", func() bool {
		left, _ := os.ReadDir(disks)
		return len(left) == 0
	})
}
