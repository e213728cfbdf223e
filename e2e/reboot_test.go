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

// loseOneHomeInAPowerCut reboots two laptops of three, with whatever befalls them meanwhile. The third stays off.
func loseOneHomeInAPowerCut(t *testing.T, meanwhile func(ann *machine, left []*machine)) (ann *machine, left []*machine) {
	v := found(t)
	ann, left = v.people[0], v.laptops[:2]
	ann.store("photos", "a", []byte("kept"))
	ann.sees("1 confirmed in three homes", "status")
	for _, laptop := range v.laptops {
		laptop.kill()
	}
	meanwhile(ann, left)
	for _, laptop := range left {
		laptop.start()
	}
	left[0].swapTickets(left[1])
	ann.swapTickets(left[0])
	return ann, left
}

func (m *machine) goesOn() {
	m.t.Helper()
	coop.Eventually(m.t, 2*time.Minute, func() error { return m.put("photos", "b", nil) })
	m.holdsExactly("photos", map[string][]byte{"a": []byte("kept"), "b": nil})
}

// The member's device loses power too, and has only what it has synced.
func TestTwoHomesOfThreeGoOnAfterAPowerCutOnceTheDeviceConfirms(t *testing.T) {
	ann, _ := loseOneHomeInAPowerCut(t, func(ann *machine, _ []*machine) { ann.kill(); ann.start() })
	ann.goesOn()
}

func TestALaptopThatStillHasNeverRestoredStartsAndSaysSo(t *testing.T) {
	ann, left := loseOneHomeInAPowerCut(t, func(_ *machine, left []*machine) {
		left[0].set(map[string]any{"never_restored": true})
	})
	ann.goesOn()
	out, _ := left[0].command("doctor").CombinedOutput() // it also finds that a laptop is away
	if !strings.Contains(string(out), config.NeverRestoredIsGone) {
		t.Fatalf("doctor printed %s", out)
	}
}

// putBackAsCopy replaces a stopped laptop's index by a copy, which the laptop notices.
func (m *machine) putBackAsCopy() {
	dir := filepath.Join(m.dir, "index")
	coop.Must(m.t, errors.Join(os.Rename(dir, dir+".backup"), os.CopyFS(dir, os.DirFS(dir+".backup")), os.RemoveAll(dir+".backup")))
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
	ann.sees("restarted while another was away", "status")
	time.Sleep(30 * time.Second) // long enough for them to go on, if they would
	if err := ann.put("photos", "b", nil); err == nil {
		t.Fatal("the bucket goes on without the write")
	}
	knowing.start()
	coop.Eventually(t, 2*time.Minute, func() error { return ann.put("photos", "b", nil) })
	ann.holdsExactly("photos", map[string][]byte{"a": []byte("new"), "b": nil})
}
