package page

import (
	"os"
	"path/filepath"
	"syscall"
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

func TestAnAddedFolderNamesEachThingThatItLacks(t *testing.T) {
	c, p := demo(t)
	b := c.Gateway(0).CreateBucket("album")
	p.click("Devices", "Files", "album")
	photos := photosNamed(t, "a.txt", "caf\xe9.txt", "\xe9t\xe9/in.txt", "Trip: Rome./Why?.url")
	writeAll(t, photos, map[string][]byte{"hills.jpg": landscape(1, false)})
	coop.Must(t, os.Symlink(fileOf(t, "will", "All to Bob"), filepath.Join(photos, "will.odt")))
	coop.Must(t, os.Symlink("..", filepath.Join(photos, "Trip: Rome.", "above")))
	coop.Must(t, syscall.Mkfifo(filepath.Join(photos, "pipe"), 0o600))
	coop.Must(t, os.Mkdir(filepath.Join(photos, "empty"), 0o700))

	p.addFolder(photos)
	p.sees("4 files stored", "and 4 others")
	p.look("not-stored")
	p.click("Show all")
	p.sees("Photos/will.odt", "Photos/Trip: Rome./above", "symbolic link", `caf\xe9.txt`, `\xe9t\xe9`, "Photos/pipe")
	p.look("not-stored-list")
	holdsKeys(t, b, "Photos/Trip: Rome./Why?.url", "Photos/a.txt", "Photos/empty/", "Photos/hills.jpg")
	p.hasThumbnails("album", 1)

	t.Log("again, with one file edited")
	p.click("Close", "Close")
	writeAll(t, photos, map[string][]byte{"a.txt": []byte("other")})
	p.addFolder(photos)
	p.sees("3 files stored", "Already in the folder: a.txt.")
	p.click("Replace")
	p.sees("4 files stored")
	b.Holds("Photos/a.txt", []byte("other"))
}

// No driver can drop a folder on Firefox.
func TestALinkInADroppedFolderIsStoredOrNamed(t *testing.T) {
	t.Parallel()
	ann, _, _ := street(t)
	p := chromiumTab(t).visit(ann.link())
	p.makeBucket("album")
	photos := writeAll(t, filepath.Join(ann.home(), "Desktop", "Photos"), map[string][]byte{"a.txt": []byte("a")})
	coop.Must(t, os.Symlink(fileOf(t, "will", "All to Bob"), filepath.Join(photos, "will.odt")))
	p.drop(photos, filepath.Join(photos, "will.odt"), photosNamed(t, "b.txt")+"/b.txt")
	p.sees("Check that this is the Photos that you dropped")
	p.look("dropped-folder")
	p.click("Add this folder")
	p.sees("Not stored: will.odt", "symbolic link")
	p.lists("Photos", "will.odt", "b.txt")

	p.drop(folderOf(t, "Elsewhere", map[string][]byte{"c.txt": nil}))
	p.sees("Where is Elsewhere?")
}

func TestAFolderThatIsStillBeingListedStopsWhenTold(t *testing.T) {
	c, p := demo(t)
	b := c.Gateway(0).CreateBucket("album")
	p.click("Devices", "Files", "album")
	p.eval(`(() => {
		const send = fetch
		window.fetch = async (url, options) => {
			if (url.endsWith("disk/store")) await new Promise(() => {})
			if (url.endsWith("disk/subfolder") && options.body.includes("inner")) await new Promise(go => { window.goOn = go })
			return send(url, options)
		}
	})()`)
	p.addFolder(photosNamed(t, "1.txt", "inner/2.txt"))
	p.await("!!window.goOn")
	p.click("Stop")
	p.sees("0 files had been stored, and 1 or more had not")
	p.eval("new Promise(done => { goOn(); setTimeout(done, 1000) })")
	if hidden := p.eval(`document.querySelector(".uploads").hidden`); hidden != "true" {
		t.Error("the uploads have begun again")
	}
	holdsKeys(t, b)
}
