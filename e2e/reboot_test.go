//go:build unix

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/index/lineage"
)

// Two laptops of three come back from a power cut. The setting that let them go on in release 0.6 does nothing.
func TestTwoHomesOfThreeWaitForTheThirdAfterAPowerCut(t *testing.T) {
	v := found(t)
	ann, left, third := v.people[0], v.laptops[:2], v.laptops[2]
	ann.store("photos", "a", []byte("kept"))
	ann.sees("1 confirmed in three homes", "status")
	v.keepPorts()
	for _, laptop := range v.laptops {
		laptop.kill()
	}
	for _, laptop := range left {
		laptop.set(map[string]any{"never_restored": true})
	}
	startUpgraded(left...)
	ann.sees("switched on, with room on their disks: "+third.name, "status")
	if err := ann.put("photos", "b", nil); err == nil {
		t.Fatal("the bucket goes on without the third laptop")
	}
	out, _ := left[0].command("doctor").CombinedOutput() // it also finds that a laptop is away
	if !strings.Contains(string(out), config.NeverRestoredIsGone) {
		t.Fatalf("doctor printed %s", out)
	}
	third.start()
	coop.Eventually(t, 2*time.Minute, func() error { return ann.put("photos", "b", nil) })
	ann.holdsExactly("photos", map[string][]byte{"a": []byte("kept"), "b": nil})
}

// Two laptops of three acknowledge a write. One is put back from an image, which leaves no sign, and the other stays off.
func TestAnOldDiskAndALaptopThatIsAwayUndoNoWrite(t *testing.T) {
	v := found(t)
	ann, imaged, stale, knowing := v.people[0], v.laptops[0], v.laptops[1], v.laptops[2]
	ann.store("photos", "a", []byte("old"))
	ann.sees("1 confirmed in three homes", "status")
	v.keepPorts()
	stale.kill()
	imaged.node.End(syscall.SIGTERM)
	index := filepath.Join(imaged.dir, "index", "index.db")
	image, err := os.ReadFile(index)
	coop.Must(t, err)
	imaged.start()
	coop.Eventually(t, 2*time.Minute, func() error { return ann.put("photos", "a", []byte("new")) })

	knowing.kill()
	imaged.kill()
	coop.Must(t, errors.Join(os.WriteFile(index, image, 0o600), lineage.Rewind(filepath.Dir(index))))
	startUpgraded(imaged, stale)
	ann.sees("switched on, with room on their disks: "+knowing.name, "status")
	time.Sleep(30 * time.Second) // long enough for them to go on, if they would
	if err := ann.put("photos", "b", nil); err == nil {
		t.Fatal("the bucket goes on without the write")
	}
	knowing.start()
	coop.Eventually(t, 2*time.Minute, func() error { return ann.put("photos", "b", nil) })
	ann.holdsExactly("photos", map[string][]byte{"a": []byte("new"), "b": nil})
}
