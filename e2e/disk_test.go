//go:build unix

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/status"
)

func TestAnUnpluggedDiskIsRepairedAroundAndReported(t *testing.T) {
	t.Parallel()
	c := coop.Start(t, "--homes", "5", "--laptops-per-home", "1")
	gateway := c.Gateway(0)
	b := gateway.CreateBucket("kept")
	objects := fill(t, b, "before", 12)
	var sick *coop.Node
	held := copiesOf(t, c)
	for laptop, files := range held {
		if len(files) > len(held[sick]) {
			sick = laptop
		}
	}
	blocks := filepath.Join(sick.Dir, "blocks")
	coop.Must(t, os.Rename(blocks, blocks+".away"))
	holdsAll(t, b, objects)
	holdsAll(t, b, fill(t, b, "after", 12))

	coop.Eventually(t, 2*time.Minute, func() error {
		var seats []indexhost.SeatStatus
		coop.Must(t, sick.Control().Get(t.Context(), "/v1/seats", &seats))
		if slices.ContainsFunc(seats, func(s indexhost.SeatStatus) bool { return s.Records > 0 }) {
			return fmt.Errorf("it still has a seat")
		}
		if r := report(t, gateway); r.Data.Safe != r.Data.Checked || r.Repair.Level == status.Good || !strings.Contains(r.Repair.Text, sick.Name) {
			return fmt.Errorf("status says %q and %q", r.Data.Text, r.Repair.Text)
		}
		return nil
	})
	if out, err := exec.Command(coop.Program(t), "doctor", "--dir", sick.Dir).CombinedOutput(); err == nil || !strings.Contains(string(out), "disk does not work") {
		t.Errorf("the doctor ends with %v, and says:\n%s", err, out)
	}

	coop.Must(t, os.Rename(blocks+".away", blocks))
	coop.Eventually(t, time.Minute, func() error {
		if r := report(t, gateway); strings.Contains(r.Repair.Text, sick.Name) {
			return fmt.Errorf("status says %q", r.Repair.Text)
		}
		return nil
	})
}

func TestResticHasAWayOutOfAFullQuota(t *testing.T) {
	t.Parallel()
	c := coop.Start(t, "--homes", "3", "--laptops-per-home", "1")
	for _, laptop := range c.Hosts() {
		laptop.Keyroute("host", "--disk", "400MB")
	}
	gateway, restic := c.Gateway(0), resticOn(t, c, "restic")
	coop.Eventually(t, 30*time.Second, func() error {
		if quota := report(t, gateway).Data.Quota; quota != 200e6 {
			return fmt.Errorf("the quota is %d", quota)
		}
		return nil
	})
	tree := t.TempDir()
	write := func(name string, size int) {
		coop.Must(t, os.WriteFile(filepath.Join(tree, name), coop.Random(name, size), 0o600))
	}
	write("kept", 2e6)
	write("dropped", 100e6)
	restic("init")
	restic("backup", tree)
	coop.Must(t, os.Remove(filepath.Join(tree, "dropped")))
	restic("backup", tree)

	others, n := gateway.CreateBucket("others"), 0
	for ; others.Put(fmt.Sprint(n), coop.Random("filler", 1e6)) == nil; n++ {
	}
	if r := report(t, gateway); r.Data.Used < r.Data.Quota*95/100 || r.Data.Used > r.Data.Quota*110/100 {
		t.Fatalf("refused at %d of %d bytes", r.Data.Used, r.Data.Quota)
	}
	contains(t, gateway.Keyroute("status"), "Quota", "full")

	out := t.TempDir()
	restic("restore", "latest:"+tree, "--target", out)
	sameTree(t, out, tree)
	restic("forget", "--keep-last", "1", "--prune")
	restic("check", "--read-data")
	coop.Eventually(t, time.Minute, func() error { return others.Put("large", coop.Random("large", 40e6)) })
}
