//go:build unix

package page

import (
	"archive/zip"
	"bytes"
	"fmt"
	"image"
	"image/gif"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/chromedp/chromedp/kb"

	"keyroute.example/keyroute/e2e/coop"
)

// spoilt has a few bytes changed, or is cut short.
func spoilt(whole []byte, seed uint64) []byte {
	luck, file := rand.New(rand.NewPCG(seed, 0)), slices.Clone(whole)
	if seed%4 == 0 {
		return file[:12+luck.IntN(len(file)-12)]
	}
	for range 1 + luck.IntN(6) {
		file[12+luck.IntN(min(len(file), 800)-12)] = []byte{0, 0xff, 0x7f, byte(luck.Uint32())}[luck.IntN(4)]
	}
	return file
}

func hostileFiles(t *testing.T) map[string][]byte {
	var thin, tall, moving, giant bytes.Buffer
	coop.Must(t, png.Encode(&thin, image.NewGray(image.Rect(0, 0, 60_000, 1))))
	coop.Must(t, png.Encode(&tall, image.NewGray(image.Rect(0, 0, 1, 30_000))))
	coop.Must(t, gif.Encode(&moving, image.NewGray(image.Rect(0, 0, 1, 1)), nil))
	coop.Must(t, jpeg.Encode(&giant, image.NewGray(image.Rect(0, 0, 8, 8)), nil))
	copy(giant.Bytes()[bytes.Index(giant.Bytes(), []byte{0xff, 0xc0})+5:], "\xff\xdc\xff\xdc") // its header says 65,500 pixels a side
	photo := landscape(1, false)
	loop := []byte("\xff\xe1\x00\x22Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x87\x69\x00\x04\x00\x00\x00\x01\x00\x00\x00\x08\x00\x00\x00\x08")
	files := map[string][]byte{
		"thin.png": append(thin.Bytes(), make([]byte, 700_000)...), "tall.png": tall.Bytes(), "dot.gif": moving.Bytes(),
		"giant.jpg": giant.Bytes(), "empty.jpg": nil, "empty.mp4": nil, "empty.heic": nil, "bomb.png": bomb(),
		"loop.jpg":   slices.Insert(slices.Clone(photo), 2, loop...),
		"month.jpg":  takenAt(photo, "2019:13:45"),
		"leap.jpg":   takenAt(photo, "2019:02:31"),
		"page.jpg":   []byte(`<svg xmlns="http://www.w3.org/2000/svg" onload="document.title='run'"><script>alert(1)</script></svg>`),
		"film.jpg":   testdata(t, "clip.mp4"),
		"photo.mp4":  photo,
		"boxes.mp4":  bytes.Repeat([]byte("\x00\x00\x00\x08free"), 50_000),
		"larger.mp4": []byte("\x00\x00\x00\x01free\xff\xff\xff\xff\xff\xff\xff\xff\x00\x00\x00\x10moov12345678"),
	}
	for seed := range uint64(8) {
		files[fmt.Sprint("spoilt ", seed, ".heic")] = spoilt(testdata(t, "photo.heic"), seed)
		files[fmt.Sprint("spoilt ", seed, ".mp4")] = spoilt(testdata(t, "clip.mp4"), seed)
		files[fmt.Sprint("spoilt ", seed, ".jpg")] = spoilt(takenAt(photo, "2020:02:02"), seed)
	}
	return files
}

// Each must end with a thumbnail or with the mark that spares others from fetching it.
func TestHostileFilesGetATileOrAPlainOneAndStopNothing(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, c *coop.Coop, p *tab) {
		b, files := c.Gateway(0).CreateBucket("junk"), hostileFiles(t)
		files["good.jpg"] = takenAt(landscape(2, false), "2031:01:01")
		p.click("Devices", "Files", "junk")
		p.sees("Nothing is here yet")
		p.eval(`window.faults = [], onerror = e => faults.push(e), onunhandledrejection = e => faults.push(e.reason), true`)
		p.choose(pathsIn(folderOf(t, "junk", files), files)...)
		p.sees(fmt.Sprint(len(files), " files stored"))
		unsettled := p.eval(`import("./node.js").then(async ({ask}) => (await ask("files/timeline", {bucket: "junk", key: ""}))
			.moments.filter(m => !m.made && !m.plain).map(m => m.key).join())`)
		if unsettled != "" {
			t.Errorf("these would be fetched again by every guest: %s", unsettled)
		}
		p.click("Timeline")
		p.sees("January 2031")
		p.look("hostile")
		p.open("good.jpg")
		for range files {
			p.await(`!document.querySelector(".stage .loading")`)
			p.press(kb.ArrowRight)
		}
		if faults := p.eval(`faults.join() + (document.title === "run" ? "a script has run" : "")`); faults != "" {
			t.Error(faults)
		}
		for key, want := range files {
			b.Holds(key, want)
		}
	})
}

func TestOddNamesAndDatesOfOtherProgramsStayTextAndUnpack(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, c *coop.Coop, p *tab) {
		b := c.Gateway(0).CreateBucket("odd")
		dates := []string{"253402214400", "-11644473600", "99999999999999999", "-1", "1e9", "NaN", "1560000000.5", ""}
		keys := []string{
			"<img src=x onerror=alert(1)>.jpg", "gpj.\u202eexe.jpg", "line\nbreak.jpg", "../up.jpg", "/root.jpg", "a//b.jpg", "CON.jpg",
			"dot./x.jpg", "__proto__/constructor.jpg", "caf\u00e9.jpg", "cafe\u0301.jpg", "CAFÉ.jpg", strings.Repeat("👪", 250) + ".jpg",
			"twin.jpg", "twin.jpg/inner.jpg", `back\slash.jpg`, " .jpg", "%2e%2e%2f.jpg",
		}
		for i, key := range keys {
			input := &s3.PutObjectInput{Bucket: &b.Name, Key: &key, Body: bytes.NewReader(landscape(i, false))}
			input.Metadata = map[string]string{"mtime": dates[i%len(dates)]}
			_, err := b.Client.PutObject(t.Context(), input)
			coop.Must(t, err)
		}
		p.click("Devices", "Files", "odd")
		p.sees("CON.jpg")
		p.look("odd-names")
		p.click("Timeline")
		p.sees(fmt.Sprint(len(keys), " photos"), "9999")
		p.look("odd-dates")
		p.await(`document.querySelector(".item img") && !document.querySelector("img[src=x]")`)
		p.point(`document.querySelector(".item .tick")`)
		p.click("Select all", "Download")
		whole := p.downloaded("odd.zip")
		archive, err := zip.NewReader(bytes.NewReader(whole), int64(len(whole)))
		coop.Must(t, err)
		var names []string
		for _, f := range archive.File {
			names = append(names, strings.ToLower(f.Name))
			if !strings.HasPrefix(f.Name, "odd/") || strings.ContainsAny(f.Name, "<>\\\n") || strings.Contains(f.Name, "../") || len(f.Name) > 260 {
				t.Errorf("%q cannot be unpacked everywhere", f.Name)
			}
		}
		if slices.Sort(names); len(slices.Compact(names)) != len(keys) {
			t.Errorf("the archive has %q", names)
		}
	})
}

func TestAFileAndAFolderGetNoCommonNameAndUndoTellsThemApart(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, c *coop.Coop, p *tab) {
		b := c.Gateway(0).CreateBucket("papers")
		coop.Must(t, b.Put("taxes/", nil))
		coop.Must(t, b.Put("notes", []byte("notes")))
		p.click("Devices", "Files", "papers")
		p.sees("taxes")
		p.choose(fileOf(t, "taxes", "a file"))
		p.sees("Not stored: taxes", "A folder there is called taxes too")
		p.click("Close", "New folder")
		p.fill("Name", "notes")
		p.click("Make it")
		p.sees("A file there is called notes too")
		p.click("Cancel")
		holdsKeys(t, b, "notes", "taxes/")

		coop.Must(t, b.Delete("taxes/"))
		p.click("Undo", "Bring back")
		p.sees("Bring back 1 folder")
	})
}

func TestDevicesSaysWhenAComputerAnswered(t *testing.T) {
	t.Parallel()
	ann, bob, _ := street(t)
	p := newTab(t).visit(ann.link())
	p.makeBucket("papers")
	second := newDevice(t)
	p.recover(second, "tablet", bob.ticket(), ann.phrase)
	p.await(buttonIn(front, "papers"))
	p.visit(ann.link())
	p.sees("papers")
	coop.Eventually(t, patience, func() error {
		p.click("Files", "Devices")
		p.sees("Your computers")
		if p.await(`new Promise(done => setTimeout(() => done(String(document.body.innerText.includes("last answered"))), 1000))`) != "true" {
			return fmt.Errorf("Devices says: %s", p.eval("document.body.innerText"))
		}
		return nil
	})
	p.sees("Known here since")
	p.look("devices-seen")
}
