//go:build unix

package page

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/control"
)

// The demo's nodes listen on loopback, and so does this phone's server.
func TestAPhoneUsesFilesAndNothingElseUntilItIsRevoked(t *testing.T) {
	c, p := demo(t)
	b := c.Gateway(0).CreateBucket("camera")
	p.click("Devices")
	p.sees("No phone can reach this computer")
	p.click("Add a phone", "Show its code")
	link, fingerprint := p.copy("The link"), p.copy("The certificate's SHA-256 fingerprint")
	p.await(`document.querySelector(".qr").naturalWidth > 0`)
	p.look("phone-code")
	p.click("Close")

	phone := chromiumTab(t, chromedp.IgnoreCertErrors).visit(link)
	phone.click("camera")
	photo := landscape(1, false)
	phone.drop(fileOf(t, "IMG_1.jpg", string(photo)))
	phone.await(`document.querySelector(".item img")`)
	phone.look("phone")
	b.Holds("IMG_1.jpg", photo)
	p.sees("Can use your files")

	pinned := &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if shown := fmt.Sprintf("% X", sha256.Sum256(state.PeerCertificates[0].Raw)); shown != fingerprint {
			t.Errorf("the certificate is %s", shown)
		}
		return nil
	}}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: pinned}}
	answer := func(method, url, token, body string) int {
		request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
		coop.Must(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := client.Do(request)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	node := c.Gateway(0).Control()
	origin, token := phone.eval("origin"), phone.eval("JSON.parse(localStorage.session).token")
	for _, route := range control.Endpoints() {
		if route.Scope == control.Everything && answer(route.Method, origin+route.Path, token, "{") != 401 {
			t.Errorf("the phone may use %s", route.Path)
		}
	}
	_, pass, _ := strings.Cut(link, "#pass=")
	file := phone.linkTo("camera", "IMG_1.jpg")
	got := [...]int{
		answer("POST", origin+"/v1/files/buckets", "", ""), answer("POST", node.URL+"/v1/files/buckets", token, ""),
		answer("POST", origin+"/v1/page/enter", "", quote(pass)), answer("GET", file, "", ""),
	}
	if got != [...]int{401, 401, 410, 200} {
		t.Errorf("no token, its token at the node's own port, its code again, and a file's link get %v", got)
	}

	computer := newDevice(t)
	computer.Dir = c.Gateway(0).Dir
	restart := func() {
		coop.Run(t, computer.command("stop"))
		p.visit(computer.link()).click("Devices")
	}
	restart()
	p.sees("Can use your files")
	computer.awaitIndex()
	phone.visit(origin + "/app/").sees("camera")
	kept, backup := filepath.Join(computer.Dir, "kept"), t.TempDir()
	coop.Must(t, os.CopyFS(backup, os.DirFS(kept)))

	p.clickBeside("My phone", "Revoke")
	p.sees("No phone can reach this computer")
	phone.click("Files")
	phone.sees("Keyroute does not answer")
	if status := answer("GET", file, token, ""); status != 0 {
		t.Errorf("its port still answers, with %d", status)
	}
	coop.Run(t, exec.Command("cp", "-R", backup+"/.", kept))
	restart()
	p.sees("No phone can reach this computer")
	if status := answer("GET", file, token, ""); status != 0 {
		t.Errorf("a restore has brought it back, with %d", status)
	}
}
