//go:build unix

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/status"
)

// cutPower takes all three homes at once. The two laptops that come back have rebooted, so every partition is stuck.
func (v *village) cutPower() (left []*machine, lost *machine) {
	v.people[0].awaitThirdCopies()
	v.keepPorts()
	for _, laptop := range v.laptops {
		laptop.kill()
	}
	startUpgraded(v.laptops[:2]...)
	return v.laptops[:2], v.laptops[2]
}

// voteForSuccessor has the founders vote in turn. They go round again if what is stuck has changed meanwhile.
func (v *village) voteForSuccessor() {
	v.t.Helper()
	turn := 0
	coop.Eventually(v.t, 2*time.Minute, func() error {
		out, err := v.people[turn%len(v.people)].command("rescue", "successor", "--yes").CombinedOutput()
		turn++
		if !strings.Contains(string(out), "Carried") {
			return fmt.Errorf("%v: %s", err, out)
		}
		return nil
	})
}

// restoreAll does as the command advises. A change of seats that the power cut interrupted may finish after the vote,
// and name the lost laptop. That partition then needs a second successor.
func (m *machine) restoreAll(flags ...string) {
	m.t.Helper()
	coop.Eventually(m.t, 3*time.Minute, func() error {
		out, err := m.command(append([]string{"rescue", "restore", "--yes"}, flags...)...).CombinedOutput()
		if strings.Contains(string(out), "have no successor") {
			m.voteForSuccessor()
		}
		if err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}

// holdMegabytes waits until each laptop's blocks take so many whole megabytes.
func holdMegabytes(t *testing.T, laptops []*machine, want int64, within time.Duration) {
	t.Helper()
	coop.Eventually(t, within, func() error {
		for _, laptop := range laptops {
			var r status.Report
			node, err := control.Dial(laptop.dir)
			if err == nil {
				err = node.Get(t.Context(), "/v1/status?data=none", &r)
			}
			if err != nil || r.Self.Disk.Used/1e6 != want {
				return fmt.Errorf("%s holds %+v, not %d MB: %v", laptop.name, r.Self.Disk, want, err)
			}
		}
		return nil
	})
}

// Each object's size is another power of two, so the laptops' use says which ones they have.
func TestASuccessorCollectsOnlyWhatNobodyCanStillRestore(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several generations")
	}
	v := found(t)
	ann, bob := v.people[0], v.people[1]
	anns := map[string][]byte{"kept": coop.Random("kept", 1e6)}
	bobs := map[string][]byte{"away": coop.Random("away", 2e6)}
	ann.store("photos", "kept", anns["kept"])
	ann.beginUpload("photos", "old", coop.Random("old", 4e6)) // which no restore carries over
	bob.store("films", "away", bobs["away"])
	left, lost := v.cutPower()
	v.voteForSuccessor()
	left[0].restart() // while the successor is founding its partitions
	ann.restoreAll()

	upload := ann.beginUpload("photos", "new", coop.Random("new", 8e6))
	_, err := ann.s3().AbortMultipartUpload(t.Context(),
		&s3.AbortMultipartUploadInput{Bucket: aws.String("photos"), Key: upload.Key, UploadId: upload.UploadId})
	coop.Must(t, err)
	holdMegabytes(t, left, 1+2+4+8, time.Minute)
	for _, laptop := range left {
		laptop.set(map[string]any{"timers": map[string]string{"generation": "5s", "collect_grace": "1s", "reconcile": "2s"}})
		laptop.restart()
	}
	forget := []string{"history", "forget", "photos", "--yes", "--phrase-file", ann.phrase}
	ann.refuses("Nothing was forgotten", forget...)
	holdMegabytes(t, left, 1+2+4, 5*time.Minute)
	ann.run("rescue", "lacking", "--ignore", "--yes")
	ann.prints("You have let go", append(forget, "--let-go")...)
	holdMegabytes(t, left, 1+2, 5*time.Minute)

	bob.restoreAll()
	lost.start()
	for _, m := range slices.Concat(v.people[:2], left) {
		m.restart() // so that nothing comes from a cache
	}
	ann.holdsExactly("photos", anns)
	bob.holdsExactly("films", bobs)
}

func TestASuccessorOfAPartitionThatWasStuckAtTheUpgrade(t *testing.T) {
	v := underLastRescuer(t)
	ann := v.people[0]
	want := map[string][]byte{"note": coop.Random("note", 300_000)}
	ann.store("photos", "note", want["note"])
	v.succeedAtUpgrade(want)
}

func TestASuccessorOfAPartitionThatAnEarlierReleaseRescued(t *testing.T) {
	v := underLastRescuer(t)
	ann := v.people[0]
	want := map[string][]byte{"note": coop.Random("note", 300_000), "later": coop.Random("later", 1_500_000)}
	ann.store("photos", "note", want["note"])
	ann.awaitThirdCopies()
	v.keepPorts()
	for _, laptop := range v.laptops {
		laptop.kill()
	}
	v.laptops[0].start()
	v.laptops[1].start()
	ann.sees(v.laptops[2].name, "rescue")
	v.signRescue()
	coop.Eventually(t, 5*time.Minute, func() error { return ann.put("photos", "later", want["later"]) })
	v.laptops[2].start()
	coop.Eventually(t, 2*time.Minute, func() error {
		if seats := v.fullestSeats(); len(seats) < len(v.laptops) {
			return fmt.Errorf("there are %d seats", len(seats))
		}
		return nil
	})
	v.succeedAtUpgrade(want)
}

// succeedAtUpgrade loses a laptop of the earlier release, upgrades the rest, and restores Ann's photos.
func (v *village) succeedAtUpgrade(want map[string][]byte) {
	ann := v.people[0]
	_, lost := v.cutPower()
	for _, person := range v.people {
		person.upgrade()
	}
	v.voteForSuccessor()
	ann.restoreAll()
	ann.holdsExactly("photos", want)
	want["restored"] = []byte("in the successor")
	coop.Must(v.t, ann.put("photos", "restored", want["restored"]))
	startUpgraded(lost)
	ann.awaitThirdCopies()
	ann.restart()
	ann.holdsExactly("photos", want)
}
