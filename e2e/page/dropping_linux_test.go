package page

import (
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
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
	p.drop(photosNamed(t, "a.txt", "caf\xe9.txt", "\xe9t\xe9/in.txt", "z.txt"))
	p.sees("2 files stored", "2 of those could not be read", "in Photos/")
	p.click("Close")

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
	p.eval("new Promise(done => { goOn(); setTimeout(done) })")
	if hidden := p.eval(`document.querySelector(".uploads").hidden`); hidden != "true" {
		t.Error("the uploads have begun again")
	}
}
