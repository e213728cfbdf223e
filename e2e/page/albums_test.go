//go:build unix

package page

import (
	"archive/zip"
	"bytes"
	"crypto/md5"
	"errors"
	"flag"
	"fmt"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/files"
)

// takenAt gives a JPEG the date that a camera would.
func takenAt(photo []byte, date string) []byte {
	exif := "Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08" +
		"\x00\x01\x87\x69\x00\x04\x00\x00\x00\x01\x00\x00\x00\x1a\x00\x00\x00\x00" + // where the camera's tags are
		"\x00\x01\x90\x03\x00\x02\x00\x00\x00\x14\x00\x00\x00\x2c\x00\x00\x00\x00" + date + " 12:00:00\x00"
	return slices.Insert(slices.Clone(photo), 2, append([]byte{0xff, 0xe1, 0, byte(len(exif) + 2)}, exif...)...)
}

// grainy has detail at every scale, so that its thumbnail is as large as any.
func grainy(side int) []byte {
	picture, noise := image.NewRGBA(image.Rect(0, 0, side, side)), coop.Random("grain", side*side*4)
	for i := range picture.Pix {
		x, y := i/4%side, i/4/side
		picture.Pix[i] = noise[i]/4 + noise[(y/4*side/4+x/4)*4+i%4]/2
	}
	var file bytes.Buffer
	jpeg.Encode(&file, picture, &jpeg.Options{Quality: 92})
	return file.Bytes()
}

func testdata(t *testing.T, name string) []byte {
	content, err := os.ReadFile("testdata/" + name)
	coop.Must(t, err)
	return content
}

func datedFile(t *testing.T, name string, content []byte, date time.Time) string {
	path := fileOf(t, name, string(content))
	coop.Must(t, os.Chtimes(path, date, date))
	return path
}

// reads waits until the months and names that are in sight come in just this order. After a last comma, any may follow.
func (p *tab) reads(order string) {
	p.t.Helper()
	p.await(`[...document.querySelectorAll(".group, .item")].sort((a, b) => a.offsetTop - b.offsetTop || a.offsetLeft - b.offsetLeft)
		.map(e => e.querySelector("h2, .name").textContent).join(", ")
		.slice(0, ` + quote(order) + `.endsWith(",") ? ` + quote(order) + `.length : Infinity) === ` + quote(order))
}

// hasThumbnails waits until a bucket stores just so many.
func (p *tab) hasThumbnails(bucket string, want int) {
	p.t.Helper()
	p.await(fmt.Sprintf(`import("./node.js").then(async ({ask}) =>
		(await ask("files/timeline", {bucket: %q, key: ""})).moments.filter(m => m.made).length === %d)`, bucket, want))
}

func (p *tab) search(words string) {
	p.t.Helper()
	p.point(`document.querySelector("[type=search]")`)
	p.eval(`document.activeElement.select(), true`)
	p.press(words + kb.Enter)
}

// fetched counts the page's requests whose addresses have some text, and their bytes.
func (p *tab) fetched(text string) (requests, bytes int) {
	fmt.Sscanf(p.eval(`(all => [all.length, all.reduce((sum, r) => sum + r.encodedBodySize, 0)])(
		performance.getEntries().filter(r => r.encodedBodySize >= 0 && r.name.includes(`+quote(text)+`)))`), "%d,%d", &requests, &bytes)
	return requests, bytes
}

func TestATimelineGoesByTheTimeTaken(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, c *coop.Coop, p *tab) {
		b := c.Gateway(0).CreateBucket("family")
		for key, content := range map[string][]byte{
			"phone/tree.heic": testdata(t, "photo.heic"), "phone/swim.mp4": testdata(t, "clip.mp4"), "notes.txt": nil,
			"camera/Café 180.jpg": takenAt(landscape(1, false), "2019:06:08"),
			"camera/café 20.jpg":  takenAt(landscape(2, false), "2019:06:21"),
			"camera/DSC02019.jpg": takenAt(landscape(3, false), "2016:02:29"),
		} {
			coop.Must(t, b.Put(key, content))
		}
		p.click("Devices", "Files", "family", "Timeline")
		p.sees("1 other file")
		p.choose(datedFile(t, "scan.jpg", landscape(4, false), time.Date(2009, 8, 11, 12, 0, 0, 0, time.UTC)))
		const first = "December 2021, tree.heic, July 2020, swim.mp4, June 2019, café 20.jpg, Café 180.jpg,"
		p.sees("1 file stored")
		p.click("Close")
		p.reads(first)
		p.await(corners(item("tree.heic")+`.querySelector("img")`) + ` === "blue over green"`)
		p.await(corners(item("swim.mp4")+`.querySelector("img")`) + ` === "red over red"`)
		p.sees("0:03", "5 photos and 1 film")
		p.look("timeline")
		p.open("tree.heic")
		p.await(corners(`document.querySelector(".stage .photo")`) + ` === "blue over green"`)
		p.sees("Taken Dec 24, 2021")
		p.press(kb.Escape)

		t.Log("the dates have been stored, and come with the listings")
		p.sees("5 photos")
		p.point(find("document", ".years span", `e.textContent === "2009"`))
		p.sees("August 2009", "February 2016")
		p.hasThumbnails("family", 6)
		p.reload()
		p.reads(first)
		if requests, _ := p.fetched("/files/fetch"); requests > 0 {
			t.Errorf("%d files were fetched", requests)
		}

		for words, found := range map[string]string{
			"2019":        "June 2019, café 20.jpg, Café 180.jpg",
			"8 june 2019": "June 2019, Café 180.jpg",
			"2020-07":     "July 2020, swim.mp4",
			"dsc feb":     "February 2016, DSC02019.jpg",
			"CAFE 20":     "June 2019, café 20.jpg",
		} {
			p.search(words)
			p.reads(found)
		}
		p.click("Show all", "List")
		p.sees("Aug 11, 2009")
		p.open("camera")
		p.reads("café 20.jpg, Café 180.jpg, DSC02019.jpg")
		holdsKeys(t, b, "camera/Café 180.jpg", "camera/DSC02019.jpg", "camera/café 20.jpg", "notes.txt", "phone/swim.mp4",
			"phone/tree.heic", "scan.jpg")
	})
}

func TestGuestsGetTilesAndNoOriginals(t *testing.T) {
	t.Parallel()
	ann, bob, cat := street(t)
	owner := newTab(t).visit(ann.link())
	owner.makeBucket("party")
	photo := grainy(400)
	for day := 1; day <= 20; day++ {
		if day == 19 { // the viewer fetches two, and only large photos have previews
			photo = grainy(1200)
		}
		ann.put("party", fmt.Sprintf("%d.jpg", day), takenAt(photo, fmt.Sprintf("2024:05:%02d", day)))
	}
	owner.click("Share")
	owner.fill("With", "Bob")
	owner.click("Share")
	owner.hasThumbnails("party", 20)
	owner.must(owner.browser.navigate("about:blank"))

	for browser, guest := range map[string]struct {
		*device
		name string
	}{"chromium": {bob, "Bob"}, "firefox": {cat, "Cat"}} {
		t.Run(browser, func(t *testing.T) {
			ann := ann.in(t)
			coop.Run(t, guest.command("bucket", "accept", coop.Run(t, ann.command("bucket", "share", "party", guest.name, "--write"))))
			p := tabIn(t, browser).visit(guest.link())
			p.click("party")
			p.sees("May 2024", "Add files")
			p.await(`document.querySelectorAll(".item img").length >= 15 && !document.querySelector(".item:not(:has(img))")`)
			tiles, ofTiles := p.fetched("/files/tile")
			_, all := p.fetched("")
			t.Logf("the first screen has %d tiles of %d bytes, and takes %d with the page itself", tiles, ofTiles, all)
			if all > 1e6 {
				t.Error("that is too much")
			}
			p.open("20.jpg")
			p.await(`document.querySelector(".stage .photo")?.naturalWidth > 900`)
			p.press(kb.Escape)
			if originals, _ := p.fetched("/files/fetch"); originals > 0 {
				t.Errorf("the guest has fetched %d originals", originals)
			}

			t.Log("the open album follows its owner")
			ann.put("party", browser+".jpg", takenAt(landscape(1, false), "2025:01:01"))
			p.await(item(browser + ".jpg"))
			p.sees("January 2025")
			coop.Run(t, ann.command("bucket", "share", "party", guest.name))
			p.lacks("Add files")
			coop.Run(t, ann.command("bucket", "unshare", "party", guest.name))
			p.sees("stopped sharing it")
			p.await(`!document.querySelector("img[src^=blob]")`)
		})
	}
}

func TestAChoiceIsMovedDownloadedAndShared(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, c *coop.Coop, p *tab) {
		b := c.Gateway(0).CreateBucket("papers")
		coop.Must(t, b.Put("old/kept.txt", []byte("kept")))
		date := time.Date(2009, 8, 11, 12, 0, 0, 0, time.UTC)
		added := []string{datedFile(t, "Tax.txt", []byte("1"), date), datedFile(t, "tax.txt", []byte("2"), date), fileOf(t, "will", "3")}
		p.click("Devices", "Files", "papers")
		p.lists("old")
		p.choose(added...)
		p.sees("3 files stored")
		p.choose(added...)
		p.sees("3 identical files did not have to be sent")
		p.click("Close")

		p.tick("Tax.txt")
		p.tick("tax.txt")
		p.look("choice")
		p.click("Download")
		zipped := p.downloaded("papers.zip")
		archive, err := zip.NewReader(bytes.NewReader(zipped), int64(len(zipped)))
		coop.Must(t, err)
		var names []string
		for _, entry := range archive.File {
			names = append(names, entry.Name+" "+entry.Modified.UTC().Format(time.DateTime))
		}
		if want := []string{"papers/Tax.txt 2009-08-11 12:00:00", "papers/tax (2).txt 2009-08-11 12:00:00"}; !slices.Equal(names, want) {
			t.Errorf("the archive has %q", names)
		}

		p.click("Move", "old")
		p.sees("To old")
		p.fill("Or to a new folder in it", "2009")
		p.look("move")
		p.click("Move here")
		p.lists("old", "will")
		holdsKeys(t, b, "old/2009/Tax.txt", "old/2009/tax.txt", "old/kept.txt", "will")

		t.Log("a file that is dropped on a folder goes into it")
		var x, y float64
		fmt.Sscanf(p.eval(`(box => [box.x + 200, box.y + 20])(`+item("old")+`.getBoundingClientRect())`), "%f,%f", &x, &y)
		p.must(p.browser.drop(x, y, []string{fileOf(t, "late.txt", "late")}))
		p.sees("1 file stored")
		b.Holds("old/late.txt", []byte("late"))

		p.click("Close")
		p.tick("will")
		p.click("Select all")
		p.sees("2 selected")
		p.tick("will")
		p.point(buttonIn(`document.querySelector(".bar")`, "Share"))
		p.fill("Its name", "For the Accountant")
		p.look("share-choice")
		p.click("Copy")
		p.sees("Share for-the-accountant", "Only you")
		holdsKeys(t, c.Gateway(0).Bucket("for-the-accountant"), "old/2009/Tax.txt", "old/2009/tax.txt", "old/kept.txt", "old/late.txt")
	})
}

var moments = flag.Int("timeline", 0, "how many photos TestALargeTimeline stores")

// It only logs its times. docs/figures/parts.md has those for -timeline 20000.
func TestALargeTimeline(t *testing.T) {
	if *moments == 0 {
		t.Skip("needs -timeline")
	}
	c := coop.Start(t, "--homes", "3", "--laptops-per-home", "1")
	node := c.Gateway(0)
	b, thumbnail := node.CreateBucket("camera"), new(bytes.Buffer)
	coop.Must(t, jpeg.Encode(thumbnail, image.NewGray(image.Rect(0, 0, 320, 320)), nil))
	var storing errgroup.Group
	storing.SetLimit(32)
	for i, order := range rand.Perm(*moments) {
		storing.Go(func() error {
			content := fmt.Appendf(nil, "photo %d", i)
			made := files.Made{Photo: files.Photo{Bucket: b.Name, ETag: fmt.Sprintf("%x", md5.Sum(content))}, Thumbnail: thumbnail.Bytes()}
			made.Taken = time.Date(2010, 1, 1, 7*order, 0, 0, 0, time.UTC).Format("2006-01-02T15:04:05")
			return errors.Join(b.Put(fmt.Sprintf("IMG_%06d.jpg", i), content), node.Control().Post(t.Context(), "/v1/files/tiles/keep", made, nil))
		})
	}
	coop.Must(t, storing.Wait())
	for name := range browsers {
		for _, state := range []string{"a node that has just started", "the same node again"} {
			t.Run(name, func(t *testing.T) {
				if strings.Contains(state, "started") {
					node.Terminate()
					node.Restart()
				}
				p := tabIn(t, name).visit(pageLink.FindString(node.Keyroute("open", "--no-browser")))
				p.sees("camera")
				t.Log(state, p.eval(timeOpening(`document.querySelector(".group")`, `document.querySelector(".item img")`)))
				p.sees("photos")
			})
		}
	}
}
