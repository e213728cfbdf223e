//go:build unix

package page

import (
	"os"
	"strings"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
)

func TestAFileThatIsSavedAgainWhileItIsSentIsNotStored(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, c *coop.Coop, p *tab) {
		node := c.Gateway(0)
		b := node.CreateBucket("papers")
		p.click("Devices", "Files", "papers")
		p.sees("Nothing is here yet")
		p.eval(`(() => {
			const send = XMLHttpRequest.prototype.send
			XMLHttpRequest.prototype.send = function (body) {
				this.upload.addEventListener("progress", ({loaded}) => { window.begun ||= loaded > 0 })
				window.goOn = () => send.call(this, body)
			}
		})()`)
		const size = 32 << 20 // more than the browser and the sockets hold
		for _, newSize := range []int{size, size + 1, size - 1, 100} {
			t.Logf("it is saved with %d bytes", newSize)
			p.eval("window.begun = window.goOn = false")
			thesis := fileOf(t, "thesis", strings.Repeat("1", size))
			p.drop(thesis)
			p.await("!!window.goOn")
			node.Pause()
			p.eval("goOn(), true")
			p.await("!!window.begun")
			coop.Must(t, os.WriteFile(thesis, []byte(strings.Repeat("2", newSize)), 0o600))
			node.Resume()
			p.sees("Not stored: thesis", "has changed")
			holdsKeys(t, b)
			p.click("Close")
		}
	})
}

// Firefox would send as many bytes of the new version as the old one had.
func TestAFileThatGrowsWhileItWaitsIsNotCutShort(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, c *coop.Coop, p *tab) {
		b := c.Gateway(0).CreateBucket("papers")
		p.click("Devices", "Files", "papers")
		p.sees("Nothing is here yet")
		p.eval(`(() => {
			const send = XMLHttpRequest.prototype.send
			window.held = []
			XMLHttpRequest.prototype.send = function (body) { held.push(() => send.call(this, body)) }
			window.goOn = () => { XMLHttpRequest.prototype.send = send; held.forEach(go => go()) }
		})()`)
		draft, empty := fileOf(t, "draft", "short"), fileOf(t, "new", "")
		p.choose(fileOf(t, "a", "a"), fileOf(t, "b", "b"), draft, empty)
		p.await("held.length === 2")
		for _, path := range []string{draft, empty} {
			coop.Must(t, os.WriteFile(path, []byte("much longer now"), 0o600))
		}
		p.eval("goOn()")
		p.sees("2 files stored", "and 1 other", "has changed")
		holdsKeys(t, b, "a", "b")
	})
}

func TestAnUploadWhoseAnswerWasLostIsNoClash(t *testing.T) {
	c, p := demo(t)
	c.Gateway(0).CreateBucket("papers")
	p.click("Devices", "Files", "papers")
	p.sees("Nothing is here yet")
	p.eval(`(() => {
		const send = XMLHttpRequest.prototype.send
		XMLHttpRequest.prototype.send = function (body) {
			XMLHttpRequest.prototype.send = send
			Object.defineProperty(this, "status", {value: 503})
			this.getResponseHeader = name => name === "Taken-By" ? null : "too few laptops answer"
			send.call(this, body)
		}
	})()`)
	p.drop(fileOf(t, "letter", "text"))
	p.sees("1 file stored")
}

func TestAReloadSaysWhatWasNotStored(t *testing.T) {
	c, p := demo(t)
	c.Gateway(0).CreateBucket("papers")
	p.click("Devices", "Files", "papers")
	p.sees("Nothing is here yet")
	p.eval(`XMLHttpRequest.prototype.send = BeforeUnloadEvent.prototype.preventDefault = () => {}, true`) // so no browser asks
	p.drop(fileOf(t, "letter", "text"))
	p.sees("Storing 1 file")
	p.reload()
	p.sees("1 file had not been stored when this page was reloaded")
}
