package run

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/report"
)

func TestSlowAndDistantMachinesAreNamed(t *testing.T) {
	near := time.Millisecond
	got := unfit([]string{"a", "b", "c", "d"}, []trial{{100, near}, {40, near}, {90, near}, {300, 12 * near}})
	if len(got) != 2 || !strings.HasPrefix(got[0], "shard 1 (b) has 40%") || !strings.HasPrefix(got[1], "shard 3 (d) is 12ms") {
		t.Errorf("%q", got)
	}
}

func TestASlowMachineGetsFewerDevices(t *testing.T) {
	homes := slices.Repeat([]netem.Home{{Ports: []uint16{FirstPort}}}, 320)
	dealHomes(homes, make([]int, len(homes)), []float64{100, 70, 100, 1})
	dealt := make([]int, 4)
	for _, home := range homes {
		dealt[home.Machine]++
	}
	if want := []int{100, 70, 100, 50}; !slices.Equal(dealt, want) {
		t.Errorf("dealt %v, want %v", dealt, want)
	}
}

func TestPlantedRecordsFillTheMachinesEvenly(t *testing.T) {
	planted := []int{1, 5, 1, 5, 1, 2, 1, 2, 0, 0, 0, 0}
	homes := slices.Repeat([]netem.Home{{Ports: []uint16{FirstPort}}}, len(planted))
	dealHomes(homes, planted, []float64{1, 1, 1})
	records, devices := make([]int, 3), make([]int, 3)
	for i, home := range homes {
		records[home.Machine] += planted[i]
		devices[home.Machine]++
	}
	if !slices.Equal(records, []int{6, 6, 6}) || !slices.Equal(devices, []int{4, 4, 4}) {
		t.Errorf("dealt %v records and %v devices", records, devices)
	}
}

// A machine that is lost closes no connection, so the first shard is frozen and not killed.
func TestALostMachineEndsTheRunWithWhatWasMeasured(t *testing.T) {
	lab, path := binary(t, "keyroute-lab"), filepath.Join(t.TempDir(), "report.json")
	addrs := strings.Join(loopbackShards(t, 2), ",")
	var shards [2]*exec.Cmd
	for i := range shards {
		shards[i] = exec.CommandContext(t.Context(), lab, "run", small, "--duration", "5m", "--set", "spare=0",
			"--report", path, "--any-machines", "--shards", addrs, "--shard", fmt.Sprint(i))
	}
	progress, err := shards[1].StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	for _, cmd := range shards {
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
	}
	defer shards[0].Wait()
	defer shards[0].Process.Kill()
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		t.Log(lines.Text())
		if strings.Contains(lines.Text(), "t= 20") {
			shards[0].Process.Signal(syscall.SIGSTOP)
		}
	}
	if shards[1].Wait() == nil {
		t.Error("the run did not fail")
	}
	var r report.Report
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err != nil {
		t.Fatal(err)
	}
	if r.Valid || !strings.Contains(r.Invalid[0], "shard 0: it has been silent") || r.Requests == 0 || r.OnTime != 1 || r.Duration > 40 {
		t.Errorf("%d requests in %g s, %.1f%% on time; invalid: %q", r.Requests, r.Duration, 100*r.OnTime, r.Invalid)
	}
}
