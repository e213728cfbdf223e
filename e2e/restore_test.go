//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/node"
)

// restic runs that program against one of the device's buckets.
func (m *machine) restic(bucket string, args ...string) string {
	m.t.Helper()
	node, err := control.Dial(m.dir)
	coop.Must(m.t, err)
	keys, err := config.S3Keys(m.dir)
	coop.Must(m.t, err)
	command := exec.CommandContext(m.t.Context(), "restic", append([]string{"--no-cache"}, args...)...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + m.t.TempDir(), "AWS_EC2_METADATA_DISABLED=true", "RESTIC_PASSWORD=test",
		"AWS_ACCESS_KEY_ID=" + keys[0].ID, "AWS_SECRET_ACCESS_KEY=" + keys[0].Secret,
		"RESTIC_REPOSITORY=s3:" + node.S3Endpoint + "/" + bucket,
	}
	return coop.Run(m.t, command)
}

// backUp saves a new folder with restic, and returns it.
func (m *machine) backUp(bucket, seed string) string {
	m.t.Helper()
	folder := m.t.TempDir()
	coop.Must(m.t, os.WriteFile(filepath.Join(folder, seed), coop.Random(seed, 3<<20), 0o600))
	m.restic(bucket, "backup", folder)
	return folder
}

// givesBack checks a restic repository, and that its latest snapshot is the folder.
func (m *machine) givesBack(bucket, folder string, flags ...string) {
	m.t.Helper()
	out := m.t.TempDir()
	m.restic(bucket, append(flags, "check", "--read-data")...)
	m.restic(bucket, append(flags, "restore", "latest:"+folder, "--target", out)...)
	sameTree(m.t, out, folder)
}

func (m *machine) awaitThirdCopies() {
	m.t.Helper()
	m.stopsSeeing(time.Minute, "not all confirmed", "status")
	m.sees("confirmed in three homes", "status")
}

// shownAs gathers a bucket's found records, and returns the name under which they are shown.
func (m *machine) shownAs(bucket string) string {
	m.t.Helper()
	m.sees(bucket+"-found-", "rescue", "read")
	return regexp.MustCompile(bucket + `-found-\w+`).FindString(m.run("rescue", "read", bucket))
}

// Two homes of three burn down, with Ann's own device. She has her phrase.
func TestABackupIsReadFromTheLastLaptop(t *testing.T) {
	coop.Need(t, "restic")
	v := found(t)
	ann, last := v.people[0], v.laptops[2]
	ann.store("photos", "a", []byte("kept"))
	ann.restic("backup", "init")
	folder := ann.backUp("backup", "first")
	ann.awaitThirdCopies()
	for _, m := range []*machine{v.laptops[0], v.laptops[1], ann, v.people[1]} {
		m.kill()
	}

	again := v.machine("ann-again")
	again.setUp("recover", "--phrase-file", ann.phrase, "--s3", "127.0.0.1:0", last.run("ticket"))
	again.start()
	again.sees("admitted (this one)", "device", "list")
	again.refuses("may still read and write", "device", "revoke", "ann", "--yes", "--phrase-file", ann.phrase)
	again.givesBack(again.shownAs("backup"), folder, "--no-lock")
	again.holds(again.shownAs("photos"), "a", []byte("kept"))
	again.refuses("no laptop that answers", "rescue", "read", "mistyped")
}

// startSuccessor has three members vote, each once the last one's vote has reached them.
func (v *village) startSuccessor(voters ...*machine) {
	v.t.Helper()
	for i, want := range []string{"1 of 3", "2 of 3", "Carried"} {
		voters[i].sees(fmt.Sprint("Votes so far: ", i), "rescue")
		if i == 1 {
			voters[i].sees("Votes so far: 1", "status")
		}
		voters[i].prints(want, "rescue", "successor", "--yes")
	}
}

// restores waits for the successor to serve, and restores the member's buckets.
func (m *machine) restores(flags ...string) {
	m.t.Helper()
	m.sees("`keyroute rescue restore`", "rescue")
	m.prints("The restore has finished", append([]string{"rescue", "restore", "--yes"}, flags...)...)
}

// awaitComparison waits until a recovered device has reached enough homes to serve.
func (m *machine) awaitComparison() {
	m.t.Helper()
	coop.Eventually(m.t, 2*time.Minute, func() error {
		if _, err := os.Stat(filepath.Join(m.dir, node.RecoveredFile)); err == nil {
			return errors.New("it has yet to compare rosters")
		}
		return nil
	})
}

// secondDevice sets up another of the member's own.
func (m *machine) secondDevice(name string) *machine {
	m.t.Helper()
	second := m.machine(name)
	second.setUp("recover", "--phrase-file", m.phrase, "--s3", "127.0.0.1:0", m.run("ticket"))
	second.start()
	second.sees("admitted (this one)", "device", "list")
	m.sees(name, "device", "list")
	second.awaitComparison()
	return second
}

// Two homes of four are lost. Later they return, and the other two are lost, with one of Ann's devices.
// Every block has a copy in either pair.
func TestBucketsOutlastTwoLossesOfHalfTheHomes(t *testing.T) {
	coop.Need(t, "restic")
	v := town(t, 4, 4, time.Hour)
	ann, bob := v.people[0], v.people[1]
	want := map[string][]byte{"a": []byte("first"), "his": []byte("a guest's")}
	ann.store("photos", "a", want["a"])
	ann.restic("backup", "init")
	folder := ann.backUp("backup", "first")
	shared := lastWord(bob.run("bucket", "accept", ann.run("bucket", "share", "photos", bob.name, "--write")))
	coop.Must(t, bob.put(shared, "his", want["his"]))
	tablet := ann.secondDevice("tablet")
	ann.awaitThirdCopies()
	ann.stopsSeeing(time.Minute, "catching up", "status")
	v.keepPorts()
	lost, left := v.laptops[:2], v.laptops[2:]
	together(append(slices.Clone(lost), tablet), (*machine).crash)

	ann.sees("refuse all requests: backup, photos", "rescue")
	ann.sees("keyroute rescue successor", "rescue")
	ann.sees("disks are gone for good, run `keyroute rescue`.", "status") // which cannot tell this from a nap
	if out, _ := ann.command("status").CombinedOutput(); strings.Contains(string(out), "rescue successor") {
		t.Errorf("before any vote, status advises one: %s", out)
	}
	ann.refuses("no successor serves yet", "rescue", "restore", "--yes")
	ann.givesBack(ann.shownAs("backup"), folder, "--no-lock")
	ann.refuses("add --yes", "rescue", "successor")
	v.startSuccessor(v.people[1:]...)
	ann.sees("`keyroute rescue restore`", "doctor")
	ann.refuses("have not heard of the restore: tablet", "rescue", "restore", "--yes")
	ann.isRefused("photos", "refused", nil)
	tablet.start()
	ann.restores()
	tablet.run("accept", "keys") // the laptops that had its choices are lost
	tablet.holdsExactly("photos", want)
	tablet.givesBack("backup", folder)
	folder = ann.backUp("backup", "second")
	want["a"] = []byte("second")
	coop.Must(t, tablet.put("photos", "a", want["a"]))

	bob.restores()
	again := lastWord(bob.run("bucket", "accept", ann.run("bucket", "share", "photos", bob.name, "--write")))
	bob.holdsExactly(again, want)
	dan := v.machine("dan")
	request := lastCode(dan.setUp("join", "--name", "Dan", "--s3", "127.0.0.1:0", ann.run("invite")))
	dan.start()
	v.vote(v.people, "vouch", request)
	dan.store("diary", "monday", []byte("new here"))

	// The old bucket serves again, to its guest alone.
	for _, laptop := range lost {
		laptop.start()
	}
	coop.Eventually(t, 2*time.Minute, func() error { return bob.put(shared, "late", []byte("to the old bucket")) })
	bob.holds(shared, "a", []byte("first"))
	ann.holdsExactly("photos", want)
	ann.sees("objects that these buckets lack: photos", "status")
	ann.refuses("rescue lacking", "rescue", "let-go", "--yes", "--phrase-file", ann.phrase)
	ann.prints("Copied 1 object", "rescue", "lacking", "--copy", "--yes")
	want["late"] = []byte("to the old bucket")
	tablet.holdsExactly("photos", want)

	ann.awaitThirdCopies()
	coop.Eventually(t, 2*time.Minute, func() error { return seatedInSuccessor(lost, left[0]) })
	together(append(slices.Clone(left), tablet), (*machine).crash)
	v.startSuccessor(v.people[:3]...)
	ann.refuses("may still read and write", "device", "revoke", "tablet", "--yes", "--phrase-file", ann.phrase)
	ann.restores()
	want["a"] = []byte("third")
	coop.Must(t, ann.put("photos", "a", want["a"]))
	ann.holdsExactly("photos", want)
	ann.givesBack("backup", folder)
	ann.prints("Copied 3 objects", "rescue", "restore", "photos", "--as", "photos-again", "--yes")
	ann.holdsExactly("photos-again", want)
	ann.prints("You have let go", "rescue", "let-go", "--yes", "--phrase-file", ann.phrase)
	ann.prints("nothing to let go", "rescue", "let-go", "--yes", "--phrase-file", ann.phrase)
	ann.holdsExactly("photos", want)
}

// together leaves no time for the seats to move off one machine before the next.
func together(machines []*machine, end func(*machine)) {
	for _, m := range machines {
		coop.Must(m.t, syscall.Kill(m.node.PID, syscall.SIGSTOP))
	}
	for _, m := range machines {
		end(m)
	}
}

// seatedInSuccessor fails until the laptops serve in the successor, wherever it has records.
func seatedInSuccessor(laptops []*machine, founder *machine) error {
	serving := func(m *machine) int {
		seats := slices.DeleteFunc(m.stocked(), func(s indexhost.SeatStatus) bool { return s.Successor == 0 || !s.Serving })
		return len(seats)
	}
	for _, laptop := range laptops {
		if has, all := serving(laptop), serving(founder); has < all || all == 0 {
			return fmt.Errorf("%s serves %d of %d partitions", laptop.name, has, all)
		}
	}
	return nil
}

// revokeLastTwoLaptops leaves three of five, and waits until the first member has heard of that.
func (v *village) revokeLastTwoLaptops() {
	for i := 3; i < 5; i++ {
		v.people[i].run("device", "revoke", v.laptops[i].name, "--yes", "--phrase-file", v.people[i].phrase)
	}
	coop.Eventually(v.t, time.Minute, func() error {
		if listed := v.people[0].run("members"); strings.Count(listed, "on 1 laptop") != 3 {
			return errors.New(listed)
		}
		return nil
	})
}

// To the new device, the two laptops that have been revoked look like two that have gone on apart, and restored.
func TestARecoveredDeviceThatCannotTellGoesOnByItsOwnersWord(t *testing.T) {
	v := town(t, 5, 5, time.Hour)
	owner := v.people[0]
	owner.store("photos", "beach", []byte("sand"))
	owner.prints("waits for no word", "rescue", "proceed")
	v.revokeLastTwoLaptops()

	again := v.machine("again")
	again.setUp("recover", "--phrase-file", owner.phrase, "--s3", "127.0.0.1:0", owner.run("ticket"))
	again.start()
	again.sees("keyroute rescue proceed", "notices")
	again.refuses("--yes", "rescue", "proceed")
	if _, err := os.Stat(filepath.Join(again.dir, node.RecoveredFile)); err != nil {
		t.Fatalf("it has gone on unasked: %v", err)
	}
	again.prints("now uses your buckets", "rescue", "proceed", "--yes")
	again.restart()
	again.holds("photos", "beach", []byte("sand"))
}
