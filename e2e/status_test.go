//go:build unix

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/status"
)

func report(t *testing.T, n *coop.Node) (r status.Report) {
	t.Helper()
	coop.Must(t, json.Unmarshal([]byte(n.Keyroute("status", "--json", "--all")), &r))
	return r
}

func contains(t *testing.T, text string, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			t.Errorf("%q is not in:\n%s", want, text)
		}
	}
}

// reconfigure restarts a node with other settings.
func reconfigure(t *testing.T, n *coop.Node, change func(*config.Config)) {
	n.Kill()
	settings, err := config.Load(n.Dir)
	coop.Must(t, err)
	change(&settings)
	coop.Must(t, config.Save(n.Dir, settings))
	n.Restart()
}

// copiesOf lists the files of the blocks that each laptop holds.
func copiesOf(t *testing.T, c *coop.Coop) map[*coop.Node][]string {
	files := map[*coop.Node][]string{}
	for _, laptop := range c.Hosts() {
		lines, err := laptop.Control().Open(t.Context(), "GET", "/v1/blocks", nil)
		coop.Must(t, err)
		for decoder := json.NewDecoder(lines); decoder.More(); {
			var b control.Block
			coop.Must(t, decoder.Decode(&b))
			files[laptop] = append(files[laptop], b.Path)
		}
		lines.Close()
	}
	return files
}

func TestStatusFollowsTheCopies(t *testing.T) {
	t.Parallel()
	c := coop.Start(t)
	gateway := c.Gateway(0)
	coop.Must(t, gateway.CreateBucket("mine").Put("photo", coop.Random("photo", 100_000)))
	expect := func(what string, holds func(status.Report) bool) {
		t.Helper()
		coop.Eventually(t, time.Minute, func() error {
			if r := report(t, gateway); !holds(r) {
				return fmt.Errorf("want %s; got %+v, %+v", what, r.Data, r.Awake)
			}
			return nil
		})
	}
	expect("three homes", func(r status.Report) bool {
		return r.Data.Level == status.Good && r.Data.Safe == 1 && r.Data.Bytes == 100_000 && r.Awake.LaptopsAwake == 14 && r.Awake.HomesAwake == 7 &&
			strings.HasPrefix(r.Repair.Text, "Nothing to repair")
	})
	contains(t, gateway.Keyroute("status"), "Yes.", "1 confirmed in three homes", "found but not read",
		"14 of 14 laptops", "Repair")
	if r := report(t, c.Hosts()[0]); r.Data != nil || r.Self.Disk == nil {
		t.Errorf("a host reports the data %+v and the disk %+v", r.Data, r.Self.Disk)
	}

	copies := copiesOf(t, c)
	var sleeper *coop.Node
	for sleeper = range copies {
		break
	}
	sleeper.Pause()
	expect("a holder asleep", func(r status.Report) bool {
		return r.Data.Level == status.Notice && r.Data.Resting == 1 && r.Data.FewestHomes == 2 && r.Awake.LaptopsAwake == 13
	})
	contains(t, gateway.Keyroute("status"), "Asleep or unreachable: "+sleeper.Name)
	for holder := range copies {
		holder.Pause()
	}
	expect("the object to wait, for laptops that were seen", func(r status.Report) bool {
		return len(r.Data.Waiting) == 1 && r.Data.Waiting[0].Object == "mine/photo" && strings.Count(fmt.Sprint(r.Data.Waiting[0].Laptops), "last seen") == 3
	})
	for holder := range copies {
		holder.Resume()
	}

	for _, files := range copies {
		coop.Must(t, os.Remove(files[0]))
	}
	expect("the loss", func(r status.Report) bool { return r.Data.Level == status.Trouble && r.Data.Missing == 1 })
}

func TestDiagnosis(t *testing.T) {
	t.Parallel()
	c := coop.Start(t)
	gateway := c.Gateway(0)
	longest := 0
	for _, laptop := range report(t, gateway).Homes {
		target := laptop.Laptops[0]
		for _, name := range []string{target.Name, target.Key.Address().String(), target.Key.String()} {
			contains(t, gateway.Keyroute("ping", "-c", "1", name), target.Name, " ms")
		}
		var route []control.Step
		coop.Must(t, json.Unmarshal([]byte(gateway.Keyroute("trace", "--json", target.Name)), &route))
		if len(route) == 0 || route[len(route)-1].Key != target.Key {
			t.Errorf("the route to %s is %+v", target.Name, route)
		}
		longest = max(longest, len(route))
	}
	if longest < 2 {
		t.Error("no route in the demo crosses another node")
	}
	contains(t, gateway.Keyroute("peers"), "-laptop", "127.0.0.1:")
	refused(t, "not a device's name", "ping", "nobody", "--dir", gateway.Dir)
	refused(t, "holds no Keyroute node", "status", "--dir", t.TempDir())

	contains(t, gateway.Keyroute("doctor"), "It lists your 0 buckets", "Reachability", "NAT", "Disk", "agrees with the other laptops")
	for _, file := range []string{"device.key", "member.key", "s3-keys.json", "roster.cbor"} {
		path := nodestate.In(gateway.Dir).Path(file)
		if file == config.S3KeysFile {
			path = filepath.Join(gateway.Dir, file)
		}
		whole, err := os.ReadFile(path)
		coop.Must(t, err)
		coop.Must(t, os.WriteFile(path, whole[:len(whole)/2], 0o600))
		refused(t, file, "doctor", "--dir", gateway.Dir)
		coop.Must(t, os.WriteFile(path, whole, 0o600))
	}
	reconfigure(t, gateway, func(settings *config.Config) { settings.ClockOffset = config.Duration(3 * time.Hour) })
	refused(t, "3 hours ahead of", "doctor", "--dir", gateway.Dir)
	gateway.Kill()
	refused(t, "not running", "doctor", "--dir", gateway.Dir)
}

func TestBrowser(t *testing.T) {
	t.Parallel()
	tab := coop.Browser(t)
	c := coop.Start(t)
	gateway := c.Gateway(0)
	const awkward = `<img src=x onerror=alert(1)>`
	reconfigure(t, gateway, func(settings *config.Config) { settings.Name = awkward })
	b := gateway.CreateBucket("mine")
	fill(t, b, "photos", 12)
	says(t, gateway, "Is my data safe? Yes.", "status") // or the sleeper might take an unpaid third copy with it
	says(t, gateway, "Nothing to repair", "status")     // or a copy that it has as a stand-in
	c.Hosts()[5].Pause()
	address := gateway.Control().Address
	eval := func(script string) string {
		t.Helper()
		return evaluate(tab, t, script)
	}

	coop.Must(t, chromedp.Do(tab, chromedp.Navigate(address.URL), chromedp.WaitVisible(chromedp.CSS("h1"))))
	contains(t, eval("document.body.innerText"), "keyroute open")

	link, err := gateway.Control().LinkToPage(t.Context())
	coop.Must(t, err)
	shows := func(screen, last string) string {
		t.Helper()
		coop.Must(t, chromedp.Do(tab, chromedp.Click(chromedp.CSS(".to-"+screen))))
		var text string
		coop.Eventually(t, time.Minute, func() error {
			if text = eval("document.body.innerText"); !strings.Contains(text, last) {
				return errors.New(text)
			}
			return nil
		})
		return text
	}
	coop.Must(t, chromedp.Do(tab, chromedp.Navigate("about:blank"), chromedp.Navigate(link)))
	text := shows("space", "12 objects")
	contains(t, text, awkward, "of 14 laptops", "Your quota")
	if images := eval(`document.querySelectorAll("img[src=x]").length`); images != "0" {
		t.Errorf("a name has injected %s images", images)
	}
	// A sleeper may leave a third copy to make, so either answer is right.
	if !strings.Contains(text, "Nothing to repair") && !strings.Contains(text, ") to copy") {
		t.Errorf("the page says nothing true of repair: %q", text)
	}
	text = shows("laptops", "Homes that need a visit")
	if !strings.Contains(text, "14 laptops") || !strings.Contains(text, "asleep or off") ||
		eval(`[document.querySelectorAll("img[src=x]").length, location.hash]`) != "0," {
		t.Errorf("it does not list 14 laptops, or has an injected image or the URL's token: %s", text)
	}
	coop.Must(t, chromedp.Do(tab, chromedp.SendKeys(chromedp.CSS("input[type=search]"), strings.ToUpper(c.Hosts()[5].Name))))
	if text := eval("document.body.innerText"); strings.Count(text, "Kept by") != 1 || !strings.Contains(text, "asleep or off") {
		t.Errorf("a search for the sleeper found %q", text)
	}

	// Another site, even one that knows the token, can neither read nor stop the node.
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><p>elsewhere") }))
	defer site.Close()
	coop.Must(t, chromedp.Do(tab, chromedp.Navigate(site.URL)))
	token := address.Token
	if got := eval(fmt.Sprintf(`fetch("%s/v1/status", {headers: {Authorization: "Bearer %s"}}).then(r => r.text(), () => "blocked")`, address.URL, token)); got != "blocked" {
		t.Errorf("another site read %.100s", got)
	}
	eval(fmt.Sprintf(`fetch("%s/v1/stop", {method: "POST", mode: "no-cors"}).catch(() => {})`, address.URL))
	coop.Must(t, chromedp.Do(tab, chromedp.Navigate("about:blank")))
	_, _ = chromedp.RunResponse(tab, chromedp.Navigate(strings.Replace(address.URL, "127.0.0.1", "rebound.test", 1)+"/app/"))
	contains(t, eval("document.body.innerText"), "use the loopback address")
	coop.Must(t, gateway.Control().Ready(t.Context()))

	// A stored page is shown, but runs nothing and has no origin.
	coop.Must(t, chromedp.Do(tab, chromedp.Navigate(b.Publish("page", "text/html", `<title>inert</title><script>document.title = "ran"</script>`))))
	if got := eval("[document.title, origin]"); got != "inert,null" {
		t.Errorf("a stored page's title and origin are %s", got)
	}
}
