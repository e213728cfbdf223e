package page

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/knownbug"
)

func photosNamed(t *testing.T, files ...string) string {
	top := filepath.Join(t.TempDir(), "Photos")
	for _, file := range files {
		path := filepath.Join(top, file)
		coop.Must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		coop.Must(t, os.WriteFile(path, []byte("photo"), 0o600))
	}
	return top
}

func TestADroppedFolderNamesWhatItLacksAndStopsWhenTold(t *testing.T) {
	c, p := demo(t)
	c.Gateway(0).CreateBucket("album")
	p.click("Devices", "Files", "album")

	// The browser gives no name for what is named in Latin-1.
	p.drop(photosNamed(t, "a.txt", "caf\xe9.txt", "\xe9t\xe9/in.txt", "Trip: Rome./Why?.url"))
	p.sees("2 files stored", "2 of those could not be read", "in Photos/")
	p.click("Close", "Dismiss")
	p.open("Photos")
	p.lists("a.txt", "Trip: Rome.")

	// Each of the browser's choosers would leave some of those out, and give no sign of it.
	p.eval(`window.showDirectoryPicker = () => new Promise(() => {})`)
	p.click("Add a folder")
	p.sees("drop it on this page")

	// This drop is still being listed when its first file is stopped.
	p.eval(`(() => {
		const entryOf = DataTransferItem.prototype.webkitGetAsEntry
		DataTransferItem.prototype.webkitGetAsEntry = function () {
			const entry = entryOf.call(this)
			if (entry.name === "2.txt") entry.file = (done) => { window.goOn = () => done(new Blob()) }
			return entry
		}
		XMLHttpRequest.prototype.send = () => {}
	})()`)
	p.drop(fileOf(t, "1.txt", "one"), fileOf(t, "2.txt", "two"))
	p.await("!!window.goOn")
	p.click("Stop")
	p.sees("0 files had been stored, and 1 or more had not")
	p.eval("new Promise(done => { goOn(); setTimeout(done) })")
	if hidden := p.eval(`document.querySelector(".uploads").hidden`); hidden != "true" {
		t.Error("the uploads have begun again")
	}
}

func TestALinkInADroppedFolderIsStoredOrNamed(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "add-folder-leaves-files-out", `the link is neither stored nor named`) {
		return
	}
	c, p := demo(t)
	b := c.Gateway(0).CreateBucket("album")
	p.click("Devices", "Files", "album")
	photos := photosNamed(t, "a.txt")
	coop.Must(t, os.Symlink(fileOf(t, "will", "All to Bob"), filepath.Join(photos, "will.odt")))
	p.drop(photos)
	p.sees(" stored")
	listed, err := b.List()
	coop.Must(t, err)
	if len(listed) < 2 && !strings.Contains(p.eval("document.body.innerText"), "will.odt") {
		t.Error("the link is neither stored nor named")
	}
}
