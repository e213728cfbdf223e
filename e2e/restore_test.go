//go:build unix

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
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
	again.run("device", "revoke", "ann", "--yes", "--phrase-file", ann.phrase)
	again.givesBack(again.shownAs("backup"), folder, "--no-lock")
	again.holds(again.shownAs("photos"), "a", []byte("kept"))
	again.refuses("no laptop that answers", "rescue", "read", "mistyped")
}
