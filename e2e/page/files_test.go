//go:build unix

package page

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"keyroute.example/keyroute/e2e/coop"
)

func holdsKeys(t *testing.T, b *coop.Bucket, keys ...string) {
	t.Helper()
	listed, err := b.List()
	coop.Must(t, err)
	if got := slices.Sorted(maps.Keys(listed)); !slices.Equal(got, keys) {
		t.Fatalf("%s holds %q, want %q", b.Name, got, keys)
	}
}

func TestFilesAreStoredFoundRenamedDeletedAndBroughtBack(t *testing.T) {
	c, p := demo(t)
	p.sees("Make your first bucket")
	p.look("no-buckets")
	p.click("New bucket")
	p.fill("Name", "Zoë's Papers")
	p.look("new-bucket")
	p.click("Make it")
	p.sees("Nothing is here yet")
	p.look("empty-folder")
	b := c.Gateway(0).Bucket("zoes-papers")

	big := coop.Random("scan", 5<<20+17)
	tax := map[string][]byte{"2026/Résumé & 100%+#?.pdf": big, "notes.txt": []byte("notes"), "empty": {}}
	p.addFolder(folderOf(t, "tax", tax))
	p.sees("3 files stored")
	p.drop(fileOf(t, "letter.txt", "first"))
	p.sees("1 file stored")
	p.lists("tax", "letter.txt")
	for key, content := range tax {
		b.Holds("tax/"+key, content)
	}

	t.Log("a file is replaced only if the member says so")
	p.choose(fileOf(t, "letter.txt", "second"))
	p.sees("Already in the folder: letter.txt")
	p.look("folder-with-clash")
	b.Holds("letter.txt", []byte("first"))
	p.click("Keep both")
	p.lists("tax", "letter.txt", "letter (2).txt")
	p.drop(fileOf(t, "letter.txt", "third"))
	p.sees("Already in the folder: letter.txt")
	coop.Must(t, b.Put("letter.txt", []byte("unseen")))
	p.click("Replace")
	p.sees("0 files stored", "Already in the folder: letter.txt")
	b.Holds("letter.txt", []byte("unseen"))
	p.click("Replace")
	p.sees("1 file stored")
	b.Holds("letter.txt", []byte("third"))
	p.click("Close")

	t.Log("search and download")
	p.point(`document.querySelector("[type=search]")`)
	p.press("PDF 2026" + kb.Enter)
	p.lists("tax/2026/Résumé & 100%+#?.pdf")
	p.look("search")
	p.open("tax/2026/Résumé & 100%+#?.pdf")
	p.click("Download")
	if !bytes.Equal(p.downloaded("Résumé & 100?+#?.pdf"), big) {
		t.Error("the download differs")
	}
	p.click("Close", "Show all")
	p.tick("tax")
	p.click("Download")
	zipped := p.downloaded("tax.zip")
	archive, err := zip.NewReader(bytes.NewReader(zipped), int64(len(zipped)))
	coop.Must(t, err)
	for key, content := range tax {
		if got, err := fs.ReadFile(archive, "tax/"+strings.ReplaceAll(key, "?", "%3F")); err != nil || !bytes.Equal(got, content) {
			t.Errorf("the archive's %s differs: %v", key, err)
		}
	}

	t.Log("rename")
	p.click("Rename")
	p.fill("New name", "taxes")
	p.click("Rename")
	p.lists("taxes", "letter.txt", "letter (2).txt")
	p.tick("letter (2).txt")
	p.look("selection")
	p.click("Rename")
	p.fill("New name", "letter.txt")
	p.click("Rename")
	p.sees("is there already")
	p.click("Cancel", "Select nothing")
	b.Holds("letter.txt", []byte("third"))

	t.Log("a deletion spares what has come since it was shown")
	p.lacks("1 selected")
	p.tick("taxes")
	p.click("Delete")
	p.sees("That is 3 files, of 5.2 MB")
	p.look("delete")
	coop.Must(t, b.Put("taxes/late.txt", []byte("late")))
	p.click("Delete")
	p.sees("left alone 1 file")
	p.click("Dismiss")
	holdsKeys(t, b, "letter (2).txt", "letter.txt", "taxes/late.txt")

	t.Log("undo")
	p.tick("letter.txt")
	p.click("Versions")
	p.sees("The present one")
	p.look("versions")
	p.click("Bring back", "Go back")
	p.sees("Done: 1 change")
	b.Holds("letter.txt", []byte("unseen"))
	p.click("Dismiss", "Undo")
	p.sees("taxes/notes.txt", "kept for")
	p.look("undo")
	p.clickBeside("taxes/notes.txt", "Bring back")
	p.click("Go back")
	p.sees("Done: 1 change")
	b.Holds("taxes/notes.txt", []byte("notes"))
	p.fill("What to put back", "Only tax/")
	p.clickBeside("files renamed", "Go back to before this")
	p.sees("Bring back 3 files")
	coop.Must(t, b.Put("tax/unseen.txt", []byte("unseen")))
	p.click("Go back")
	p.sees("Done: 3 changes", "left alone 1 file")
	b.Holds("tax/unseen.txt", []byte("unseen"))
	b.Holds("tax/notes.txt", []byte("notes"))
	b.Holds("taxes/late.txt", []byte("late"))
}

func TestARemovedBucketComesBackWhole(t *testing.T) {
	c, p := demo(t)
	b := c.Gateway(0).CreateBucket("diary")
	for _, key := range []string{"a", "b", "c/d"} {
		coop.Must(t, b.Put(key, []byte(key)))
	}
	p.sees("New bucket") // the link has been spent, and its session kept
	p.reload()

	t.Log("all by keyboard")
	p.sees("diary")
	p.press(kb.Tab + kb.Tab + kb.Enter)
	p.lists("a", "b", "c")
	p.press(kb.Enter)
	p.lists("d")
	p.press(kb.F2)
	p.sees("New name")
	p.press("e" + kb.Enter)
	p.lists("e")
	p.eval("history.back()")
	p.lists("a", "b", "c")
	p.press(" " + kb.ArrowDown + " " + kb.End + " " + kb.Delete)
	p.sees("Delete 3 items?")
	p.press(kb.Tab + kb.Enter)
	p.click("Remove this bucket", "Remove")
	p.sees("Make your first bucket")

	p.click("Undo")
	p.sees("This bucket has been removed")
	p.clickBeside("3 files deleted", "Go back to before this")
	p.sees("Make the bucket again", "Bring back 3 files")
	p.look("undo-plan")
	p.click("Go back")
	p.sees("Done: 3 changes")
	holdsKeys(t, b, "a", "b", "c/e")
	p.clickBeside("1 file renamed", "Go back to before this")
	p.click("Go back")
	p.sees("Done: 2 changes")
	holdsKeys(t, b, "a", "b", "c/d")
}

func TestADoubleClickOpensOneFolder(t *testing.T) {
	c, p := demo(t)
	coop.Must(t, c.Gateway(0).CreateBucket("nested").Put("outer/inner/file", nil))
	p.click("Files", "nested")
	p.open("outer")
	p.lists("inner")
	p.eval(item("inner") + `.dispatchEvent(new MouseEvent("click", {bubbles: true, detail: 2}))`)
	p.lists("inner")
	p.open("inner")
	p.lists("file")
}

func TestThePageSaysWhatMustWaitForTheMorning(t *testing.T) {
	c, p := demo(t)
	b := c.Gateway(0).CreateBucket("night")
	coop.Must(t, b.Put("stored.txt", []byte("stored")))
	p.click("Files", "night")
	p.lists("stored.txt")
	for _, laptop := range c.Hosts() {
		laptop.Pause()
	}
	p.drop(fileOf(t, "late.txt", "late"))
	p.tick("stored.txt")
	p.click("Download")
	p.sees("in the morning", "This is tried again by itself")
	p.look("night")
	for _, laptop := range c.Hosts() {
		laptop.Resume()
	}
	p.sees("1 file stored")
	b.Holds("late.txt", []byte("late"))
}

func TestAChangeAsksBeforeItJoinsFoldersAndSaysHowFarItGot(t *testing.T) {
	c, p := demo(t)
	b := c.Gateway(0).CreateBucket("papers")
	for _, key := range []string{"a/1", "a/2", "b/3"} {
		coop.Must(t, b.Put(key, []byte(key)))
	}
	p.click("Devices", "Files", "papers")
	p.tick("a")
	p.click("Rename")
	p.fill("New name", "b")
	p.click("Rename")
	p.sees("Join the two folders?")
	holdsKeys(t, b, "a/1", "a/2", "b/3")
	coop.Must(t, errors.Join(b.Put("b/1", nil), b.Put("b/2", nil)))
	p.click("Join them")
	p.sees("is there already", "done for 0 of 2 files")

	t.Log("a selection of some megabytes")
	planned := p.eval(`import("./node.js").then(async ({plan}) => {
		const keys = ["b/3", ...Array.from({length: 20000}, (_, i) => "c".repeat(100) + i)]
		return (await plan("files/change", {bucket: "papers", keys})).plan.files
	})`)
	if planned != "1" {
		t.Errorf("it has %s files", planned)
	}
}
