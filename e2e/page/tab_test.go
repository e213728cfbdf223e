//go:build unix

package page

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"keyroute.example/keyroute/e2e/coop"
)

func TestMain(m *testing.M) { coop.Main(m) }

const patience = 40 * time.Second

// front is what a member can see and reach: the topmost dialog, or else the page.
const front = `([...document.querySelectorAll("dialog[open]")].at(-1) ?? document.body)`

// tab uses the page as a member does, by what it says.
type tab struct {
	t         testing.TB
	browser   browser
	downloads string
}

func newTab(t testing.TB) *tab { return tabIn(t, *chosenBrowser) }

func tabIn(t testing.TB, browser string) *tab {
	p := &tab{t: t, downloads: t.TempDir()}
	p.browser = browsers[browser](t, p.downloads)
	return p
}

func chromiumTab(t testing.TB, options ...chromedp.ExecAllocatorOption) *tab {
	p := &tab{t: t, downloads: t.TempDir()}
	p.browser = newChromium(t, p.downloads, options...)
	return p
}

func (p *tab) must(err error) { p.t.Helper(); coop.Must(p.t, err) }
func (p *tab) reload()        { p.t.Helper(); p.must(p.browser.reload()) }

func (p *tab) visit(link string) *tab {
	p.t.Helper()
	p.must(p.browser.navigate("about:blank"))
	p.must(p.browser.navigate(link))
	return p
}

func (p *tab) eval(script string) string {
	p.t.Helper()
	value, err := p.browser.evaluate(script)
	coop.Must(p.t, err)
	return value
}

// await returns a script's value once it has one.
func (p *tab) await(script string) (value string) {
	p.t.Helper()
	coop.Eventually(p.t, patience, func() (err error) {
		value, err = p.browser.evaluate(script)
		if err == nil && value != "false" && value != "undefined" && value != "null" {
			return nil
		}
		shown, _ := p.browser.evaluate("document.body.innerText")
		return errors.Join(err, fmt.Errorf("%s gives %s, on a page that says:\n%.2000s", script, value, shown))
	})
	return value
}

func quote(text string) string {
	quoted, _ := json.Marshal(text)
	return string(quoted)
}

func (p *tab) sees(texts ...string) {
	p.t.Helper()
	for _, text := range texts {
		p.await(front + ".innerText.includes(" + quote(text) + ")")
	}
}

func (p *tab) lacks(text string) {
	p.t.Helper()
	p.await("!" + front + ".innerText.includes(" + quote(text) + ")")
}

// point clicks an element with the mouse, once nothing covers it and it has come to rest.
func (p *tab) point(element string) {
	p.t.Helper()
	var x, y float64
	_, err := fmt.Sscanf(p.await(`(async e => {
		e.scrollIntoView({block: "center"})
		const box = e.getBoundingClientRect(), at = [box.x + box.width / 2, box.y + box.height / 2]
		await new Promise(requestAnimationFrame)
		const settled = [...document.querySelectorAll(".loading")].every(l => e.compareDocumentPosition(l) & 4)
		return (settled || !!e.closest("dialog")) && !e.ariaBusy && e.contains(document.elementFromPoint(...at)) && at
	})(`+element+`)`), "%f,%f", &x, &y)
	coop.Must(p.t, err)
	p.must(p.browser.clickAt(x, y))
}

func find(within, selector, test string) string {
	return fmt.Sprintf("[...%s.querySelectorAll(%s)].find(e => %s)", within, quote(selector), test)
}

func buttonIn(within, label string) string {
	return find(within, "button, summary", `(e.ariaLabel ?? e.innerText.split("\n")[0]) === `+quote(label))
}

func item(name string) string {
	return find("document", ".item", `e.querySelector(".name").textContent === `+quote(name))
}

func (p *tab) click(labels ...string) {
	p.t.Helper()
	for _, label := range labels {
		p.point(buttonIn(front, label))
	}
}

// clickBeside clicks a button in the first row that has some text.
func (p *tab) clickBeside(text, label string) {
	p.t.Helper()
	p.point(buttonIn(find(front, ".row", "e.innerText.includes("+quote(text)+")"), label))
}

func (p *tab) open(name string) { p.t.Helper(); p.point(item(name)) }
func (p *tab) tick(name string) { p.t.Helper(); p.point(item(name) + `.querySelector(".tick")`) }

// lists waits until the folder shows just these, in any order.
func (p *tab) lists(names ...string) {
	p.t.Helper()
	wanted, _ := json.Marshal(names)
	p.await(`[...document.querySelectorAll(".item .name")].map(e => e.textContent).sort().join() === ` +
		string(wanted) + ".sort().join()")
}

func labelled(label string) string {
	return find(front, ".field", "e.firstChild.textContent === "+quote(label)) + ".children[1]"
}

// fill pastes over a field's text, or chooses the option that begins with it.
func (p *tab) fill(label, text string) {
	p.t.Helper()
	p.await(`((e, text) => {
		e.focus()
		if (!e.options) return e.select(), document.execCommand("insertText", false, text)
		e.value = [...e.options].find(option => option.text.startsWith(text)).value
		return e.dispatchEvent(new Event("change"))
	})(` + labelled(label) + "," + quote(text) + ")")
}

func (p *tab) copy(label string) string {
	p.t.Helper()
	return p.await(labelled(label) + `.querySelector("code").textContent`)
}

func (p *tab) press(keys string) { p.t.Helper(); p.must(p.browser.press(keys)) }

// drop lets files and folders fall on the middle of the page.
func (p *tab) drop(paths ...string) {
	p.t.Helper()
	p.await(`document.querySelector(".folder")`)
	p.must(p.browser.drop(700, 500, paths))
}

func (p *tab) choose(paths ...string) {
	p.t.Helper()
	p.await(`document.querySelector("input[type=file]")`)
	p.must(p.browser.choose(paths))
}

func (p *tab) addFolder(path string) {
	p.t.Helper()
	p.click("Add a folder")
	p.fill("Folder", path)
	p.click("Add this folder")
}

// downloaded takes a pattern, as each browser replaces other characters in a name.
func (p *tab) downloaded(name string) (content []byte) {
	p.t.Helper()
	coop.Eventually(p.t, patience, func() (err error) {
		saved, _ := fs.Glob(os.DirFS(p.downloads), name)
		if len(saved) != 1 {
			all, _ := fs.Glob(os.DirFS(p.downloads), "*")
			return fmt.Errorf("%s is not among the downloads %q", name, all)
		}
		content, err = os.ReadFile(filepath.Join(p.downloads, saved[0]))
		if err == nil && len(content) == 0 { // the browser takes the name first
			return errors.New("the download is empty")
		}
		return err
	})
	return content
}

// look checks that nothing sticks out of a phone's screen or a wide one, and that every control has a name.
func (p *tab) look(name string) {
	p.t.Helper()
	for _, width := range []int64{360, 390, 1200} {
		p.must(p.browser.resize(width, 800))
		p.eval(`new Promise(done => requestAnimationFrame(() => requestAnimationFrame(done)))`)
		faults := p.eval(`[
			...[...document.querySelectorAll("html, main, dialog")].filter(e => e.scrollWidth > e.clientWidth),
			...[...document.querySelectorAll("button, input:not([hidden]), select, textarea")]
				.filter(e => !e.ariaLabel && !e.labels.length && !(e.matches("button") && e.textContent)),
		].map(e => e.outerHTML.slice(0, 200))`)
		if faults != "" {
			p.t.Errorf("%s, %d wide: too wide or without a name: %s", name, width, faults)
		}
		if flag.Lookup("test.artifacts").Value.String() != "true" {
			continue
		}
		picture, err := p.browser.screenshot()
		coop.Must(p.t, err)
		path := filepath.Join(p.t.ArtifactDir(), fmt.Sprintf("%s-%d.png", name, width))
		coop.Must(p.t, os.WriteFile(path, picture, 0o600))
	}
}
