//go:build unix

package page

import (
	"bytes"
	"flag"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"keyroute.example/keyroute/e2e/coop"
)

var pictures = flag.Bool("pictures", false, "remake the pictures in docs/")

// inCommonestColours keeps 256 colours of a screenshot, so that its file is small.
func inCommonestColours(shot image.Image) image.Image {
	uses, bounds := map[color.Color]int{}, shot.Bounds()
	for y := range bounds.Dy() {
		for x := range bounds.Dx() {
			uses[shot.At(x, y)]++
		}
	}
	colours := slices.SortedFunc(maps.Keys(uses), func(a, b color.Color) int { return uses[b] - uses[a] })
	small := image.NewPaletted(bounds, colours[:min(len(colours), 256)])
	draw.Draw(small, bounds, shot, image.Point{}, draw.Src)
	return small
}

// picture saves the top of the screen for the manual, once no message lies over it.
func (p *tab) picture(part, name string, height int64) {
	p.t.Helper()
	p.must(p.browser.resize(900, height))
	p.await(`!document.querySelector(".loading, .notice")`)
	p.eval(`scrollTo(0, 0), document.querySelector("main").scrollTo(0, 0)`)
	shot, err := p.browser.screenshot()
	coop.Must(p.t, err)
	pixels, err := png.Decode(bytes.NewReader(shot))
	coop.Must(p.t, err)
	var small bytes.Buffer
	coop.Must(p.t, png.Encode(&small, inCommonestColours(pixels)))
	coop.Must(p.t, os.WriteFile(filepath.Join("../../docs", part, "pictures", name+".png"), small.Bytes(), 0o644))
	p.must(p.browser.resize(900, 800))
}

// It takes the steps of docs/members/README.md and docs/keepers/README.md:
//
//	go test ./e2e/page -run Pictures -pictures
func TestPicturesOfTheManual(t *testing.T) {
	if !*pictures {
		t.Skip("needs -pictures")
	}
	coop.Need(t, "restic")
	first, second, third := streetOf(t, [3]string{"home-1", "home-2", "home-3"})
	home := filepath.Join(os.TempDir(), "home-4") // the pictures show this path
	coop.Must(t, os.Mkdir(home, 0o700))
	t.Cleanup(func() { os.RemoveAll(home) })
	noFringes := chromedp.Flag("disable-lcd-text", true)
	kitchen, p, other := deviceIn(t, home), chromiumTab(t, noFringes), chromiumTab(t, noFringes)
	othersAgree := func() {
		for _, voter := range []*device{second, third} {
			other.visit(voter.link()).click("Members", "Vote for this", "Give your vote")
			other.sees("That has been counted")
		}
	}

	other.visit(first.link()).click("Members", "Invite somebody")
	p.visit(kitchen.link()).sees("Welcome")
	p.picture("members", "welcome", 540)
	p.click("Join")
	p.fill("Your invitation", other.copy("The invitation"))
	p.fill("Your name", "home-4")
	p.stayOnLoopback("kitchen", true)
	p.click("Continue")
	words := strings.Fields(p.await(`document.querySelector(".phrase").innerText`))
	p.click("I have written them down")
	p.repeatWords(words, "")
	p.click("Join")
	other.click("Close", "Add a request")
	other.fill("Their request", p.copy("Your request"))
	other.click("Continue", "Give your vote")
	p.sees("1 of 3 votes")
	p.picture("members", "waiting", 560)
	othersAgree()

	p.makeBucket("photos")
	var dropped []string
	for i := range 3 {
		dropped = append(dropped, fileOf(t, fmt.Sprintf("hills-%d.jpg", i+1), string(landscape(2*i, false))))
	}
	p.drop(dropped...)
	p.sees("3 files stored")
	p.await(`document.querySelectorAll(".item img").length === 3`)
	p.picture("members", "files", 480)
	p.tick("hills-2.jpg")
	p.click("Close", "Delete")
	p.sees("That is 1 file")
	p.click("Delete")
	p.lists("hills-1.jpg", "hills-3.jpg")
	p.click("Undo")
	p.sees("hills-2.jpg")
	p.picture("members", "undo", 680)
	p.click("Bring back", "Go back")
	p.sees("Done: 1 change")

	writeAll(t, filepath.Join(home, "Documents"), map[string][]byte{
		"lease.pdf": coop.Random("lease", 240_000), "recipes.odt": coop.Random("recipes", 31_000), "tax/2026.pdf": {1},
	})
	p.click("Backup", "Add a folder", "Documents")
	p.sees("tax")
	p.click("Back up this folder")
	p.sees("Backups of this computer", "A sample was last read back")
	p.picture("members", "backup", 720)
	p.click("Choose files")
	p.sees("lease.pdf")
	p.picture("members", "restore", 440)
	p.clickBeside("lease.pdf", "Restore")
	p.sees("Restore 1 file?")
	p.click("Restore")
	p.sees("You will find it in")
	kitchen.has("Restored/lease.pdf", coop.Random("lease", 240_000))

	other.visit(first.link()).click("Members", "Let them keep laptops", "Give your vote")
	other.sees("That has been counted")
	othersAgree()
	p.click("Close", "Devices", "Add donated laptops", "A laptop shows no code")
	other.visit(newDevice(t).link()).click("Donate this laptop")
	other.fill("An invitation", p.copy("The invitation"))
	other.fill("Space to give, in GB", "20")
	other.picture("keepers", "donate", 580)
	other.stayOnLoopback("attic", false)
	other.click("Donate")
	p.fill("The laptops' codes", other.copy("This laptop's offer"))
	p.click("Continue")
	p.fill("Your recovery phrase", strings.Join(words, " "))
	p.click("Add")
	other.sees("This laptop is donated", "of 20 GB")
	other.picture("keepers", "laptop", 570)
}
