package run

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/lab/report"
)

const small = "testdata/small.json"

var (
	// room lets two cooperatives run at once, of 12 to 20 nodes each.
	room     = make(chan struct{}, 2)
	binaries string
	build    = sync.OnceValues(func() ([]byte, error) {
		return exec.Command("go", "build", "-o", binaries, "../../cmd/keyroute", "../../cmd/keyroute-lab", "../../check").CombinedOutput()
	})
)

func TestMain(m *testing.M) {
	var err error
	if binaries, err = os.MkdirTemp("", "keyroute-lab-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaries)
	m.Run()
}

// binary returns a freshly built program, for a test that then starts a cooperative.
func binary(t *testing.T, name string) string {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	if testing.Short() {
		t.Skip("starts a cooperative")
	}
	t.Parallel()
	room <- struct{}{}
	t.Cleanup(func() { <-room })
	if out, err := build(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return filepath.Join(binaries, name)
}

// play runs a workload, on as many shards as there are addresses, and fails on a broken promise.
// It does not ask for a valid report: that depends on what else the machine is doing.
func play(t *testing.T, shards []string, args ...string) report.Report {
	t.Helper()
	lab, path := binary(t, "keyroute-lab"), filepath.Join(t.TempDir(), "report.json")
	var running sync.WaitGroup
	for i := range max(1, len(shards)) {
		running.Go(func() {
			cmd := exec.CommandContext(t.Context(), lab, append([]string{"run", "--report", path}, args...)...)
			if shards != nil {
				cmd.Args = append(cmd.Args, "--shards", strings.Join(shards, ","), "--shard", fmt.Sprint(i), "--any-machines")
			}
			out, err := cmd.CombinedOutput()
			if t.Logf("%s", out); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	var r report.Report
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Violations) > 0 || r.Observations == 0 || r.Audit == nil || r.Audit.Objects == 0 {
		t.Fatalf("%d observations, audit %v, violations %v", r.Observations, r.Audit, r.Violations)
	}
	return r
}

func TestShortWorkloadWithFaults(t *testing.T) {
	r := play(t, nil, "../../workloads/ci.json")
	// The floor catches a cooperative that has stopped working. Speed is for the whole workloads to measure.
	if r.OnTime < 0.5 || r.Lab["dropped_lid"] == 0 {
		t.Errorf("%.1f%% on time, and closed lids took %v packets", 100*r.OnTime, r.Lab["dropped_lid"])
	}
}

func loopbackShards(t *testing.T, count int) (addrs []string) {
	t.Helper()
	for i := range count {
		// A loopback address of this process's own, so that no other test takes the port meanwhile.
		l, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+os.Getpid()>>8&127, os.Getpid()&255, 1+i))
		if err != nil {
			t.Fatal(err)
		}
		addrs = append(addrs, l.Addr().String())
		l.Close()
	}
	return addrs
}

func TestOverTheTreesAloneOnTwoMachines(t *testing.T) {
	r := play(t, loopbackShards(t, 2), small, "--set", "punch=false")
	if r.OnTime < 1 || r.RoutedShare == 0 || r.Calls["relayed"] > 0 {
		t.Errorf("%.1f%% on time, with calls by path %v", 100*r.OnTime, r.Calls)
	}
	if r.Lab["machines"] != 2 || r.Lab["clock_uncertainty_ms"] == 0 {
		t.Errorf("the lab reports %v", r.Lab)
	}
}

func TestSettings(t *testing.T) {
	timers := config.Timers{RepairWait: config.Duration(48 * time.Hour), Reconcile: config.Duration(9 * time.Minute)}
	settings := object{"timers": compressed(timers, 20)}
	if err := override(settings, []string{"punch=false", "name=a=b", "timers.scrub=1h"}); err != nil {
		t.Fatal(err)
	}
	got, _ := json.Marshal(settings)
	if want := `{"name":"a=b","punch":false,"timers":{"repair_wait":"2h24m0s","scrub":"1h"}}`; string(got) != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
