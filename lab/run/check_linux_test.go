package run

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func checker(t *testing.T, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), filepath.Join(binaries, "check"), args...)
	dir, err := os.MkdirTemp("", "") // the lab's socket goes here, and t.TempDir's name would make its path too long
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	cmd.Env = append(os.Environ(), "TMPDIR="+dir,
		"KEYROUTE="+filepath.Join(binaries, "keyroute"), "KEYROUTE_LAB="+filepath.Join(binaries, "keyroute-lab"))
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

// The gate has this one short scene of the outside checker, with 20 s of faults.
func TestTheCheckerPlaysAnOldDiskBehindNAT(t *testing.T) {
	binary(t, "check")
	checker(t, "-seed", "1", "-seconds", "60", "lab-old-disk")
}

func TestTheCheckerAttachesToTwoMachines(t *testing.T) {
	lab, nodes := binary(t, "keyroute-lab"), filepath.Join(t.TempDir(), "nodes.json")
	addrs := strings.Join(loopbackShards(t, 2), ",")
	for i := range 2 {
		cmd := exec.Command(lab, "up", "../../check/homes/small.json", "--guests", "2", "--nodes", nodes,
			"--any-machines", "--shards", addrs, "--shard", fmt.Sprint(i))
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		defer cmd.Wait()
		defer cmd.Process.Signal(os.Interrupt)
	}
	for deadline := time.Now().Add(ReadyTimeout); ; time.Sleep(100 * time.Millisecond) {
		if _, err := os.Stat(nodes); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	out := checker(t, "-attach", nodes, "-seconds", "15", "lab-power-cut")
	for _, want := range []string{"hosts on other machines searched", "live blocks counted on the disks", "they agree"} {
		if !strings.Contains(out, want) {
			t.Errorf("the report lacks %q:\n%s", want, out)
		}
	}
}
