package notice

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/godbus/dbus/v5"

	"keyroute.example/keyroute/internal/config"
	needs "keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/internal/status"
)

const odd = `-x $(false) "; <b>&`

var oddNeed = status.Need{Kind: status.WaitingVote, Title: odd, Answer: status.Answer{Level: status.Trouble, Text: odd}}

func script(t *testing.T, text string) (outlets []Outlet, written func() string) {
	path := filepath.Join(t.TempDir(), "out")
	settings := config.Config{NoDesktopNotices: true, NoticeCommand: []string{"sh", "-c", `exec >>"$0"; ` + text, path}}
	return Outlets(settings), func() string {
		data, _ := os.ReadFile(path)
		return string(data)
	}
}

func TestACommandGetsNamesAsText(t *testing.T) {
	outlets, written := script(t, `printf '%s|' "$#" "$KEYROUTE_NOTICE_KIND" "$KEYROUTE_NOTICE_TITLE"; cat`)
	err := outlets[0].Show(t.Context(), oddNeed)
	if want := "0|vote|" + odd + "|" + odd + "\n\n" + odd + "\n"; err != nil || written() != want {
		t.Errorf("%q, %v", written(), err)
	}
}

func TestAFailingCommandSaysWhyAndRests(t *testing.T) {
	outlets, written := script(t, `printf x; echo no mail server >&2; exit 3`)
	teller, now, needs := Open(filepath.Join(t.TempDir(), File)), time.Now(), status.Needs{List: []status.Need{oddNeed}}
	if err := teller.Tell(t.Context(), needs, outlets, now); err == nil || !strings.Contains(err.Error(), "3: no mail server") {
		t.Error(err)
	}
	teller.Tell(t.Context(), needs, outlets, now.Add(time.Hour))
	teller.Tell(t.Context(), needs, outlets, now.Add(commandRest))
	if written() != "xx" {
		t.Errorf("it ran %d times", len(written()))
	}
}

type fakeDesktop struct {
	can   string
	shown chan string
}

func (d fakeDesktop) GetCapabilities() ([]string, *dbus.Error) { return []string{d.can}, nil }

func (d fakeDesktop) Notify(
	_ string, _ uint32, _, title, body string, _ []string, _ map[string]dbus.Variant, _ int32,
) (uint32, *dbus.Error) {
	d.shown <- title + "\n" + body
	return 1, nil
}

func TestADesktopGetsNamesAsText(t *testing.T) {
	needs.Programs(t, "dbus-daemon")
	daemon := exec.CommandContext(t.Context(), "dbus-daemon", "--session", "--nofork", "--print-address", "--address=unix:tmpdir="+os.TempDir())
	printed, _ := daemon.StdoutPipe()
	if err := daemon.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { daemon.Wait() })
	address, _ := bufio.NewReader(printed).ReadString('\n')
	t.Setenv("DBUS_SESSION_BUS_ADDRESS", strings.TrimSpace(address))
	bus, err := dbus.ConnectSessionBus(dbus.WithContext(t.Context()))
	if err != nil {
		t.Fatal(err)
	}
	bus.RequestName(notifications, 0)
	for can, want := range map[string]string{"body": odd, "body-markup": `-x $(false) "; &lt;b&gt;&amp;`} {
		desktop := fakeDesktop{can, make(chan string, 1)}
		bus.Export(desktop, notificationsPath, notifications)
		if err := Outlets(config.Default())[0].Show(t.Context(), oddNeed); err != nil {
			t.Fatal(err)
		}
		if got := <-desktop.shown; got != odd+"\n"+want {
			t.Errorf("with %s: %q", can, got)
		}
	}
}
