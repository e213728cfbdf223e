//go:build unix

package page

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/control"
)

// linkTo asks for a file's link, as the page does.
func (p *tab) linkTo(bucket, key string) string {
	const script = `origin + await (await import("./node.js")).ask("files/link", {bucket: %s, key: %s})`
	return p.eval(fmt.Sprintf(script, quote(bucket), quote(key)))
}

func TestNothingThatIsStoredRuns(t *testing.T) {
	c, p := demo(t)
	b := c.Gateway(0).CreateBucket("hostile")
	const script = `<script>sessionStorage.ran = 1</script>`
	const drawing = `<svg xmlns="http://www.w3.org/2000/svg">` + script + `</svg>`
	const markup = `<img src=x onerror="sessionStorage.ran=1">.jpg`
	b.Publish("page.html", "text/html", script)
	b.Publish("drawing.svg", "image/svg+xml", drawing)
	b.Publish("disguised.png", "image/svg+xml", drawing)
	b.Publish(markup, "text/html", script)
	b.Publish("\u202egpj.exe", "image/jpeg", script)
	p.click("Files", "hostile")
	p.lists("page.html", "drawing.svg", "disguised.png", markup, "\ufffdgpj.exe")
	p.open(markup)
	p.sees(markup, "cannot show")
	p.press(kb.Escape)
	p.open("page.html")
	p.sees("Download this file")
	elsewhere := p.eval(`performance.getEntriesByType("resource").map(r => r.name).filter(n => !n.startsWith(origin))`)
	if address := p.eval("location.href"); elsewhere != "" || !strings.HasSuffix(address, "/app/") {
		t.Errorf("the page is at %s, and has loaded %s", address, elsewhere)
	}

	t.Log("a file's own address, as after `Open image in new tab`")
	home, disguised := p.eval("location.href"), p.linkTo("hostile", "disguised.png")
	for _, name := range []string{"page.html", "drawing.svg"} {
		p.eval("location = " + quote(p.linkTo("hostile", name)))
		p.downloaded(name)
	}
	if got := p.visit(disguised).eval("[origin, document.contentType]"); got != "null,image/png" {
		t.Errorf("its origin and type are %s", got)
	}
	if ran := p.visit(home).eval("sessionStorage.ran"); ran != "undefined" {
		t.Error("a stored script has run")
	}

	t.Log("another site, on another port of this machine, which even knows a photo's link")
	coop.Must(t, b.Put("photo.jpg", landscape(1, false)))
	p.sees("hostile")
	photo := p.linkTo("hostile", "photo.jpg")
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "<!doctype html><p>%d cookies", len(r.Cookies()))
	}))
	defer site.Close()
	p.visit(site.URL).sees("0 cookies")
	node := c.Gateway(0).Control().URL
	got := p.eval(`Promise.all([
		sessionStorage.length + localStorage.length,
		Object.assign(new Image, {src: ` + quote(photo) + `}).decode().then(() => "shown", () => "blocked"),
		fetch(` + quote(photo) + `).then(() => "read", () => "blocked"),
		fetch("` + node + `/v1/files/buckets/make", {method: "POST", mode: "no-cors", body: '{"bucket": "forged"}'})
			.then(() => "", () => ""),
	])`)
	if _, err := c.Gateway(0).Bucket("forged").List(); got != "0,blocked,blocked," || err == nil {
		t.Errorf("it got %s, and its bucket gives %v", got, err)
	}
	p.eval("location = " + quote(strings.Replace(photo, "127.0.0.1", "rebound.test", 1)))
	p.sees("use the loopback address")
}

func TestALinkWorksOnceAndIsInNoProgramsArguments(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("stands in for xdg-open")
	}
	t.Parallel()
	d := newDevice(t)
	opener := fileOf(t, "xdg-open", "#!/bin/sh\nprintf %s \"$*\" >\"$0.new\" && mv \"$0.new\" \"$0.arguments\"\n")
	coop.Must(t, os.Chmod(opener, 0o700))
	open := d.command("open")
	open.Env = append(os.Environ(), "PATH="+filepath.Dir(opener)+":"+os.Getenv("PATH"))
	link := pageLink.FindString(coop.Run(t, open))
	var door []byte
	coop.Eventually(t, patience, func() (err error) {
		door, err = os.ReadFile(opener + ".arguments")
		return err
	})
	if info, err := os.Stat(string(door)); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the browser was given %s: %v, %v", door, info, err)
	}
	p := newTab(t)
	p.visit("file://" + string(door)).sees("Welcome")
	p.eval("sessionStorage.clear()")
	p.visit(link).sees("This link works only once")
	p.look("spent-link")
}

func TestAnotherUserWhoTakesThePortLearnsNothing(t *testing.T) {
	c, p := demo(t)
	gateway := c.Gateway(0)
	address := gateway.Control().Address
	p.click("Devices", "Change my keys")
	p.fill("Your recovery phrase", "my secret words")
	// The page is kept from noticing by itself, as if its tab had been asleep.
	p.eval(`new Promise(done => { window.setTimeout = done })`)
	gateway.Kill()

	var mu sync.Mutex
	var heard strings.Builder
	listener, err := net.Listen("tcp", strings.TrimPrefix(address.URL, "http://"))
	coop.Must(t, err)
	defer listener.Close()
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := httputil.DumpRequest(r, true)
		mu.Lock()
		defer mu.Unlock()
		heard.Write(request)
		fmt.Fprint(w, quote(address.URL+"/app/#pass=false"))
	}))
	p.click("Change them")
	p.sees("Keyroute has stopped")

	d := &device{t: t, Site: control.Site{Dir: gateway.Dir}}
	t.Cleanup(func() { d.command("stop").Run() })
	link := d.link()
	if strings.HasPrefix(link, address.URL) {
		t.Error("the command leads to the impostor")
	}
	p.visit(link).sees("Make your first bucket")
	mu.Lock()
	defer mu.Unlock()
	all := heard.String()
	if !strings.Contains(all, "/v1/prove") || strings.Contains(all, "secret") || strings.Contains(all, address.Token) {
		t.Errorf("the impostor has heard:\n%s", all)
	}
}
