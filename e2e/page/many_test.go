//go:build unix

package page

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"image"
	"image/jpeg"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/control"
)

var (
	smallPhotos = flag.Int("small", 3000, "how many photos TestTimeManySmallPhotos adds")
	runningNode = flag.String("node", "", "the directory of a running node, such as the lab's, to which it adds them")
	albumFolder = flag.String("album", "", "a folder that it makes them in, and leaves for another client")
)

// smallPhoto takes about 21 kB, and differs from every other.
func smallPhoto(number int) []byte {
	const width, height = 520, 380
	picture, noise := image.NewGray(image.Rect(0, 0, width, height)), coop.Random(fmt.Sprint("photo ", number), width*height/100)
	for i := range picture.Pix {
		x, y := i%width, i/width
		picture.Pix[i] = uint8(y/4) + noise[y/10*width/10+x/10]/5
	}
	var file bytes.Buffer
	jpeg.Encode(&file, picture, nil)
	return takenAt(file.Bytes(), time.Date(2019, 1, 1+number/10, 0, 0, 0, 0, time.UTC).Format("2006:01:02"))
}

func smallAlbum(size int) map[string][]byte {
	album := map[string][]byte{}
	for i := range size {
		album[fmt.Sprintf("IMG_%04d.jpg", i)] = smallPhoto(i)
	}
	return album
}

func pathsIn(folder string, files map[string][]byte) (paths []string) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		paths = append(paths, filepath.Join(folder, name))
	}
	return paths
}

func TestManySmallFilesGoInBundlesAndEachHasItsOwnFate(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, c *coop.Coop, p *tab) {
		b, album := c.Gateway(0).CreateBucket("camera"), smallAlbum(60)
		const odd = `z "é" & 100%+#;=.txt`
		album[odd], album["z empty"], album["z bomb.png"] = []byte("odd"), nil, bomb()
		coop.Must(t, b.Put("IMG_0040.jpg", album["IMG_0040.jpg"]))
		coop.Must(t, b.Put("IMG_0041.jpg", []byte("another")))
		folder := folderOf(t, "roll", album)
		p.click("Devices", "Files", "camera")
		p.sees("IMG_0041.jpg")
		p.choose(pathsIn(folder, album)...)
		p.sees("62 files stored", "1 identical file", "Already in the folder: IMG_0041.jpg")
		if alone, _ := p.fetched("files/content"); alone > 8 {
			t.Errorf("%d files went alone", alone)
		}
		p.click("Replace")
		p.sees("63 files stored")
		p.hasThumbnails("camera", 60)
		for key, want := range album {
			if got, err := b.Get(key); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s has %d bytes of %d: %v", key, len(got), len(want), err)
			}
		}
	})
}

func TestTimeManySmallPhotos(t *testing.T) {
	if *runningNode == "" {
		t.Skip("needs -node")
	}
	album := smallAlbum(*smallPhotos)
	folder := writeAll(t, cmp.Or(*albumFolder, t.TempDir()), album)
	d := &device{t: t, Site: control.Site{Dir: *runningNode}}
	p, bucket := newTab(t).visit(d.link()), fmt.Sprint("roll-", time.Now().Unix())
	p.makeBucket(bucket)
	began := time.Now()
	p.choose(pathsIn(folder, album)...)
	for title := "…"; strings.HasSuffix(title, "…") || title == ""; time.Sleep(time.Second) {
		title = p.eval(`document.querySelector(".uploads strong")?.textContent ?? ""`)
	}
	t.Logf("%d photos of %d bytes took %v: %s", len(album), len(album["IMG_0000.jpg"]), time.Since(began).Round(time.Second),
		p.eval(`document.querySelector(".uploads").innerText`))
	p.hasThumbnails(bucket, len(album))
}
