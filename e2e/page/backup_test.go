//go:build unix

package page

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
)

func (d *device) prints(want string, args ...string) {
	d.t.Helper()
	if out, _ := d.command(args...).CombinedOutput(); !strings.Contains(string(out), want) {
		d.t.Fatalf("%q printed %q, want %q", args, out, want)
	}
}

func (d *device) has(path string, want []byte) {
	d.t.Helper()
	if got, err := os.ReadFile(filepath.Join(d.home(), path)); err != nil || !bytes.Equal(got, want) {
		d.t.Errorf("%s differs: %v", path, err)
	}
}

func TestThePhraseAloneRestoresABackupOnANewComputer(t *testing.T) {
	coop.Need(t, "restic")
	t.Parallel()
	ann, bob, _ := street(t)
	papers := map[string][]byte{"Papers/will.txt": []byte("All to Bob"), "Papers/tax/2026.pdf": coop.Random("tax", 3<<20)}
	writeAll(t, ann.home(), papers)
	p := newTab(t).visit(ann.link())
	p.click("Backup")
	p.sees("Your phrase alone")
	p.look("no-backup")
	p.click("Add a folder", "Papers")
	p.sees("tax")
	p.look("choose-folder")
	p.fill("Folder", "~/Papers")
	p.click("Back up this folder")
	p.sees("The last complete backup is from", "Backups of this computer", "A sample was last read back")
	p.look("backup")
	ann.prints("The last complete backup is from", "status")
	ann.node.End(syscall.SIGKILL)
	coop.Must(t, os.RemoveAll(ann.home()))

	next := newDevice(t)
	p.recover(next, "new", bob.ticket(), ann.phrase)
	p.sees("Your backed-up folders")
	p.look("recovered")
	p.click("Your backed-up folders are under Backup")
	p.sees("Backups of Ann's desk")
	p.click("Choose files")
	p.sees("will.txt")
	p.look("backed-up-files")
	p.clickBeside("will.txt", "Restore")
	p.sees("Restore 1 file?")
	p.look("restore")
	p.click("Restore")
	p.sees("You will find it in")
	next.has("Restored/will.txt", papers["Papers/will.txt"])

	next.prints("Restored into", "backup", "restore", "latest")
	for path, content := range papers {
		next.has("Restored 2/"+path, content)
	}
	p.visit(next.link()).click("Backup", "This computer replaces it", "Build on them")
	p.sees("Restore your files first")
	next.prints("A backup begins now", "backup", "add", filepath.Join(next.home(), "Restored"))
	next.prints("The backup is complete", "backup", "now")
	next.prints("several devices", "backup", "restore", "latest")
}

func TestTheFirstScreenOffersToBackUpTheUsualFolders(t *testing.T) {
	coop.Need(t, "restic")
	t.Parallel()
	ann, _, _ := street(t)
	writeAll(t, ann.home(), map[string][]byte{"Documents/will.txt": {1}, "Documents/a.iso": {2}, "Pictures/2026/cat.jpg": {3}})
	coop.Must(t, os.Mkdir(filepath.Join(ann.home(), "Desktop"), 0o700)) // with no files, it would be a flaw
	p := newTab(t).visit(ann.link())
	p.sees("Back up this computer?", "Documents", "Pictures")
	p.look("usual-folders")
	p.click("Back these up")
	p.sees("The last complete backup is from")
	p.click("Leave out by name")
	p.fill("Name", "*.iso")
	p.click("Leave them out")
	p.sees("*.iso", "Is left out")
	ann.prints("The backup is complete", "backup", "now")
	ann.prints("Restored into", "backup", "restore", "latest")
	restored := filepath.Join("Restored", filepath.Base(ann.home()))
	ann.has(restored+"/Pictures/2026/cat.jpg", []byte{3})
	ann.has(restored+"/Documents/will.txt", []byte{1})
	if _, err := os.Stat(filepath.Join(ann.home(), restored, "Documents/a.iso")); err == nil {
		t.Error("a.iso was backed up")
	}
}

func TestADamagedBackupGivesItsIntactFilesAndNamesTheRest(t *testing.T) {
	coop.Need(t, "restic")
	t.Parallel()
	ann, _, _ := street(t)
	papers := map[string][]byte{"Papers/scan.tif": coop.Random("scan", 3<<20)}
	writeAll(t, ann.home(), papers)
	ann.prints("A backup begins now", "backup", "add", filepath.Join(ann.home(), "Papers"))
	ann.prints("The backup is complete", "backup", "now")
	p := newTab(t).visit(ann.link())
	p.sees("Your backed-up folders")
	pack := p.eval(`(await (await import("./node.js")).ask("files/list", {bucket: "keyroute-backups", key: "", search: "data"}))
		.files.find(file => file.size > 1e6).key`)
	writeAll(t, ann.home(), map[string][]byte{"Papers/will.txt": []byte("All to Bob")})
	ann.prints("The backup is complete", "backup", "now")
	p.eval(`import("./node.js").then(async ({plan, confirmJob}) => {
		const request = {bucket: "keyroute-backups", keys: [` + quote(pack) + `]}
		return confirmJob("files/change", request, (await plan("files/change", request)).digest, () => {})
	})`)
	coop.Must(t, os.Remove(filepath.Join(ann.home(), "Papers/scan.tif"))) // or the next backup would mend the loss
	ann.prints("", "backup", "now")

	p.click("Backup")
	p.clickBeside("damaged", "Restore all")
	p.sees("Restore what is intact?")
	p.look("restore-damaged")
	p.click("Restore")
	p.sees("1 item could not be restored", "scan.tif", "Undo can bring them back")
	p.lacks(".go:")
	p.look("restored-in-part")
	intact, err := filepath.Glob(filepath.Join(ann.home(), "Restored*", "Papers", "will.txt"))
	if err != nil || len(intact) != 1 {
		t.Errorf("the intact file is at %q, %v", intact, err)
	}
	p.click("Close")
	p.sees("Kept for a restore")
	p.look("pinned")
	p.click("Give up its restore", "Give it up")
	p.lacks("Kept for a restore")
}
