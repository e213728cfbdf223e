//go:build unix

package page

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"image"
	"image/color"
	"image/jpeg"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/e2e/coop"
)

var photos = flag.Int("photos", 1100, "how many TestALargeFolder stores")

// landscape has blue sky over green hills. A phone that is held upright stores it on its side, and notes that.
func landscape(seed int, onItsSide bool) []byte {
	const side = 600
	picture := image.NewRGBA(image.Rect(0, 0, side, side))
	for x := range side {
		horizon := 380 + int(70*math.Sin(float64(x)/90+float64(seed)))
		for y := range side {
			paint := color.RGBA{uint8(60 + y/4 + seed*3), uint8(130 + y/6), 240, 255}
			if y > horizon {
				paint = color.RGBA{uint8(30 + seed*5), uint8(230 - y/5), 50, 255}
			}
			if onItsSide {
				picture.SetRGBA(y, side-1-x, paint)
			} else {
				picture.SetRGBA(x, y, paint)
			}
		}
	}
	var file bytes.Buffer
	jpeg.Encode(&file, picture, nil)
	if !onItsSide {
		return file.Bytes()
	}
	const turnRight = "\xff\xe1\x00\x22Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08" +
		"\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00"
	return slices.Insert(file.Bytes(), 2, []byte(turnRight)...)
}

// bomb is a small PNG that would take 1.6 GB to draw.
func bomb() []byte {
	const side = 20_000
	var pixels bytes.Buffer
	packer := zlib.NewWriter(&pixels)
	packer.Write(make([]byte, side*(1+side/8)))
	packer.Close()
	number := func(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }
	chunk := func(kind string, data []byte) []byte {
		body := append([]byte(kind), data...)
		return binary.BigEndian.AppendUint32(append(number(len(data)), body...), crc32.ChecksumIEEE(body))
	}
	header := chunk("IHDR", slices.Concat(number(side), number(side), []byte{1, 0, 0, 0, 0}))
	return slices.Concat([]byte("\x89PNG\r\n\x1a\n"), header, chunk("IDAT", pixels.Bytes()), chunk("IEND", nil))
}

// film is red for 30 s, and then blue. Its table of contents comes last, after many blocks of padding.
func film(t *testing.T) []byte {
	small := testdata(t, "film.mp4")
	padding := make([]byte, 12<<20)
	binary.BigEndian.PutUint32(padding, uint32(len(padding)))
	copy(padding[4:], "free")
	return slices.Insert(small, bytes.LastIndex(small, []byte("moov"))-4, padding...)
}

// corners is a script that names the strongest colour in the top left and bottom left corners of a picture.
func corners(picture string) string {
	return `(picture => {
		const pen = new OffscreenCanvas(10, 10).getContext("2d")
		pen.drawImage(picture, 0, 0, 10, 10)
		return [0, 9].map(y => [...pen.getImageData(0, y, 1, 1).data.slice(0, 3)])
			.map(pixel => ["red", "green", "blue"][pixel.indexOf(Math.max(...pixel))]).join(" over ")
	})(` + picture + ")"
}

func TestPhotosHaveThumbnailsAndFilmsPlay(t *testing.T) {
	c, p := demo(t)
	b := c.Gateway(0).CreateBucket("holiday")
	stored := map[string][]byte{
		"IMG_0001.JPG": landscape(0, true), "bomb.png": bomb(), "broken.jpg": []byte("no photo"), "walk.mp4": film(t),
		"cut.heic": testdata(t, "photo.heic")[:400],
	}
	for i := 2; i <= 9; i++ {
		stored[fmt.Sprintf("IMG_%04d.JPG", i)] = landscape(i, false)
	}
	for key, content := range stored {
		coop.Must(t, b.Put(key, content))
	}
	p.click("Files", "holiday")
	p.sees("1 film")
	p.click("Pictures")
	p.drop(fileOf(t, "dropped.jpg", string(landscape(10, true))))
	for _, name := range []string{"IMG_0001.JPG", "IMG_0002.JPG", "dropped.jpg"} {
		p.await(corners(item(name)+`.querySelector("img")`) + ` === "blue over green"`)
	}
	p.hasThumbnails("holiday", 11)
	p.await(`import("./node.js").then(async ({ask}) =>
		(await ask("files/timeline", {bucket: "holiday", key: ""})).moments.filter(m => m.plain).length === 3)`)

	t.Log("a second look fetches no file, not even those that are damaged")
	p.reload()
	p.await(`document.querySelectorAll(".item img").length === 11`)
	if requests, _ := p.fetched("/files/fetch"); requests > 0 {
		t.Errorf("%d files were fetched", requests)
	}
	p.look("photos")

	t.Log("tiles come by themselves after an outage")
	p.eval(`import("./tiles.js").then(({forgetTiles}) => {
		forgetTiles()
		const send = fetch, refusal = {status: 503, headers: {"Plain-Words": "the laptops are asleep"}}
		window.fetch = (url, options) => url.includes("/tile?") ? Promise.resolve(new Response("", refusal)) : send(url, options)
		window.wake = () => { window.fetch = send }
	})`)
	p.click("Timeline")
	p.sees("They will come by themselves")
	p.eval("wake()")
	p.lacks("They will come by themselves")
	p.click("Pictures")

	p.open("IMG_0001.JPG")
	p.await(corners(`document.querySelector(".stage .photo")`) + ` === "blue over green"`)
	p.look("photo")
	p.press(kb.ArrowRight)
	p.sees("IMG_0002.JPG")
	p.press(kb.Escape)
	p.open("bomb.png")
	p.sees("too large to show")
	p.press(kb.ArrowRight)
	p.sees("cannot show this picture")
	p.press(kb.ArrowRight)
	p.sees("cut.heic", "cannot show this picture")
	p.press(kb.Escape)

	p.open("walk.mp4")
	const player = `document.querySelector("video")`
	p.await(player + ".readyState >= 2")
	p.eval(player + ".pause(), " + player + ".currentTime = 45")
	p.await(corners(player) + ` === "blue over blue"`)
	p.look("film")
	p.click("Close", "Space")
	p.sees("walk.mp4", "13 MB in 14 files", "Thumbnails and previews take", "Are my files safe?")
	p.look("space")
	p.click("Remove them", "Remove")
	p.hasThumbnails("holiday", 0)
}

// timeOpening is a script that opens the first bucket and scrolls. It gives the milliseconds until two conditions hold, and
// percentiles of those between frames.
func timeOpening(first, whole string) string {
	return `(async () => {
		const frame = () => new Promise(requestAnimationFrame), began = performance.now()
		const until = async done => { while (!done()) await frame(); return Math.round(performance.now() - began) }
		document.querySelector(".bucket").click()
		const first = await until(() => ` + first + `)
		const whole = await until(() => ` + whole + `)
		const gaps = []
		for (let last = await frame(); gaps.length < 100; last += gaps.at(-1)) {
			document.querySelector(".grid").scrollTop += 300
			gaps.push(await frame() - last)
		}
		gaps.sort((a, b) => a - b)
		return JSON.stringify({first, whole, frames: [50, 95, 99].map(i => Math.round(gaps[i]))})
	})()`
}

// It logs its times. journal/members-page.md has those for -photos 100000.
func TestALargeFolder(t *testing.T) {
	t.Parallel()
	c := coop.Start(t, "--homes", "3", "--laptops-per-home", "1")
	b := c.Gateway(0).CreateBucket("camera")
	var storing errgroup.Group
	storing.SetLimit(32)
	for i := range *photos {
		storing.Go(func() error { return b.Put(fmt.Sprintf("IMG_%06d.jpg", i+1), nil) })
	}
	coop.Must(t, storing.Wait())
	p := newTab(t).visit(pageLink.FindString(c.Gateway(0).Keyroute("open", "--no-browser")))
	p.sees("camera")
	p.eval(`sessionStorage.setItem("view", "rows"), true`) // or it would open as a timeline
	t.Log(p.eval(timeOpening(`document.querySelector(".item")`, `document.querySelector(".count").textContent.endsWith("items")`)))
	p.press(kb.End + kb.Enter)
	p.sees(fmt.Sprintf("IMG_%06d.jpg", *photos))
	if drawn, _ := strconv.Atoi(p.eval(`document.querySelectorAll(".item").length`)); drawn > 100 {
		t.Errorf("%d items have elements", drawn)
	}
}
