//go:build unix

package page

import (
	"bytes"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/lab/process"
)

const anyPort = "127.0.0.1:0"

var pageLink = regexp.MustCompile(`http://\S+/app/#\S+`)

// device is a node's directory.
type device struct {
	control.Site
	t       testing.TB
	phrase  string
	node    *process.Process
	laptops []*device // of its whole street
}

// newDevice has no node. One that its page starts is stopped at the end.
func newDevice(t testing.TB) *device { return deviceIn(t, t.TempDir()) }

func deviceIn(t testing.TB, home string) *device {
	d := &device{t: t, Site: control.Site{Dir: filepath.Join(home, "keyroute")}}
	t.Cleanup(func() {
		d.command("stop").Run()
		coop.FailOnPanic(t, filepath.Join(d.Dir, "log"), filepath.Join(d.Dir, "node.log"))
	})
	return d
}

// in returns the same device, which fails a subtest.
func (d *device) in(t testing.TB) *device {
	same := *d
	same.t = t
	return &same
}

func (d *device) home() string { return filepath.Dir(d.Dir) }

func (d *device) command(args ...string) *exec.Cmd {
	command := exec.Command(coop.Program(d.t), append(args, "--dir", d.Dir)...)
	command.Env = append(os.Environ(), "HOME="+d.home(), "XDG_CONFIG_HOME=")
	return command
}

// link runs the one command that a member needs.
func (d *device) link() string {
	return pageLink.FindString(coop.Run(d.t, d.command("open", "--no-browser")))
}

func (d *device) start() {
	node, err := process.Start(d.command("run"), filepath.Join(d.Dir, "log"), (*exec.Cmd).Start)
	coop.Must(d.t, err)
	d.t.Cleanup(func() { node.End(syscall.SIGKILL) })
	d.node = node
}

func (d *device) ticket() (code string) {
	coop.Eventually(d.t, patience, func() error {
		ticket, err := api.MakeTicket.At(d.t.Context(), d.Site, api.TicketRequest{Address: "127.0.0.1"})
		code = ticket.Code
		return err
	})
	return code
}

func (d *device) meet(other *device) {
	d.ticket()
	_, err := api.Dial.At(d.t.Context(), d.Site, api.Pasted{Text: other.ticket()})
	coop.Must(d.t, err)
}

func (d *device) setUp(action api.Action[api.SetupRequest, api.SetupPlan, api.NewNode], q api.SetupRequest) string {
	q.Listen, q.S3 = anyPort, anyPort
	planned, err := action.Plan.At(d.t.Context(), d.Site, q)
	coop.Must(d.t, err)
	d.phrase += string(planned.Phrase)
	yes := api.Confirmation[api.SetupRequest]{Request: q, Digest: planned.Digest, Phrase: planned.Phrase}
	done, err := action.Confirm.At(d.t.Context(), d.Site, yes)
	coop.Must(d.t, err)
	return done.Result.Code
}

// street founds a cooperative in which each of three members has a computer and a laptop.
func street(t *testing.T) (ann, bob, cat *device) { return streetOf(t, [3]string{"Ann", "Bob", "Cat"}) }

func streetOf(t *testing.T, names [3]string) (first, second, third *device) {
	coop.Program(t)
	var own, laptops []*device
	pledges := ""
	for _, name := range names {
		computer, laptop := newDevice(t), newDevice(t)
		code := computer.setUp(api.Found, api.SetupRequest{Name: name, Device: name + "'s desk"})
		gift := api.SetupRequest{Text: code, Device: name + "'s attic", Gift: api.Gift{Capacity: 20e9}}
		pledges += laptop.setUp(api.Donate, gift) + "\n"
		own, laptops = append(own, computer), append(laptops, laptop)
	}
	charter, err := api.DrawUpCharter.At(t.Context(), control.Site{}, api.CharterRequest{Text: pledges, Threshold: 3})
	coop.Must(t, err)
	for _, d := range slices.Concat(laptops, own) {
		d.setUp(api.Join, api.SetupRequest{Text: charter.Code})
		d.start()
	}
	for i, laptop := range laptops {
		laptop.meet(laptops[(i+1)%len(laptops)])
		own[i].meet(laptop)
	}
	for _, d := range own {
		d.awaitIndex()
		d.laptops = laptops
	}
	return own[0], own[1], own[2]
}

func (d *device) awaitIndex() {
	coop.Eventually(d.t, patience, func() error {
		_, err := control.BucketsWithPast.At(d.t.Context(), d.Site, control.None{})
		return err
	})
}

// demo starts a demo, and opens the link that it has printed.
func demo(t *testing.T) (*coop.Coop, *tab) {
	c, link := demoLink(t)
	return c, newTab(t).visit(link)
}

func demoLink(t *testing.T) (c *coop.Coop, link string) {
	t.Parallel()
	c = coop.Start(t, "--homes", "3", "--laptops-per-home", "1")
	coop.Eventually(t, patience, func() error {
		printed, err := os.ReadFile(filepath.Join(c.Dir, "logs", "demo.log"))
		link = pageLink.FindString(string(printed))
		if link == "" {
			return os.ErrNotExist
		}
		return err
	})
	return c, link
}

// folderOf writes files into a new folder.
func folderOf(t testing.TB, name string, files map[string][]byte) string {
	return writeAll(t, filepath.Join(t.TempDir(), name), files)
}

func writeAll(t testing.TB, folder string, files map[string][]byte) string {
	for path, content := range files {
		coop.Must(t, os.MkdirAll(filepath.Dir(filepath.Join(folder, path)), 0o700))
		coop.Must(t, os.WriteFile(filepath.Join(folder, path), content, 0o600))
	}
	return folder
}

func fileOf(t testing.TB, name, content string) string {
	return filepath.Join(folderOf(t, "folder", map[string][]byte{name: []byte(content)}), name)
}

// put stores a file as the page does, but makes no tiles.
func (d *device) put(bucket, key string, content []byte) {
	client, err := control.Dial(d.Dir)
	coop.Must(d.t, err)
	target := client.URL + "/v1/files/content?" + url.Values{"bucket": {bucket}, "key": {key}}.Encode()
	request, err := http.NewRequestWithContext(d.t.Context(), http.MethodPut, target, bytes.NewReader(content))
	coop.Must(d.t, err)
	request.Header.Set("Authorization", "Bearer "+client.Token)
	reply, err := http.DefaultClient.Do(request)
	coop.Must(d.t, err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		d.t.Fatalf("storing %s: %s", key, reply.Status)
	}
}
