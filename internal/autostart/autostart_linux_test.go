package autostart

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kardianos/service"

	"keyroute.example/keyroute/internal/need"
)

type detected struct{ service.System }

func (detected) Detect() bool { return true }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The commands that would change this machine are stand-ins that record their arguments.
func underSystemd(t *testing.T) (home string) {
	home = t.TempDir()
	for _, name := range []string{"systemctl", "loginctl"} {
		must(t, os.WriteFile(filepath.Join(home, name), []byte("#!/bin/sh\necho "+name+` "$@" >> "$HOME/calls"`), 0o700))
	}
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("XDG_RUNTIME_DIR", home)
	t.Setenv("PATH", home+":"+os.Getenv("PATH"))
	service.ChooseSystem(detected{service.AvailableSystems()[0]})
	unprivileged = true
	return home
}

func TestAPageEnablesTheInstalledProgramAndStartsNoSecondNode(t *testing.T) {
	home := underSystemd(t)
	t.Setenv(installedVariable, "/opt/keyroute")
	s := Service{Name: DefaultName, Dir: `/my "100%" $disk`, S3: true}
	_, err := s.Enable(t.Context())
	must(t, err)
	units, calls := filepath.Join(home, ".config/systemd/user"), filepath.Join(home, "calls")
	menu := filepath.Join(home, ".local/share/applications/keyroute.desktop")
	for want, file := range map[string]string{
		`ExecStart="/opt/keyroute" "run"`:                               units + "/keyroute.service",
		"\nEnvironment=\"PATH=" + home + ":":                            units + "/keyroute.service",
		"enable --user keyroute.port.service":                           calls,
		`Exec="/opt/keyroute" "open" "--dir" "/my \\"100%%\\" \\$disk"`: menu,
	} {
		if !has(file, want) {
			t.Errorf("%s lacks %s", file, want)
		}
	}
	if has(calls, "start") || s.IsEnabled() {
		t.Error("it was started, or counts as enabled before systemd has linked it")
	}
	must(t, os.Symlink(units, units+"/default.target.wants"))
	if !s.IsEnabled() || (Service{Name: DefaultName, Dir: "/my"}).IsEnabled() {
		t.Error("just this directory should count as enabled")
	}
	_, err = s.Enable(t.Context())
	must(t, err)
	must(t, s.Uninstall(t.Context()))
	if s.IsEnabled() || has(menu, "Exec") {
		t.Error("something is left")
	}
}

func TestUserServiceUnderSystemd(t *testing.T) {
	home := underSystemd(t)
	s := Service{Name: "keyroute", Dir: `/home/zoë/my "100%" $disk\`, S3: true}
	note, err := s.Install(t.Context())
	if err != nil || note != "" {
		t.Fatalf("Install: %q, %v", note, err)
	}
	path := filepath.Join(home, ".config/systemd/user/keyroute.service")
	unit, err := os.ReadFile(path)
	must(t, err)
	for _, want := range []string{`"run" "--dir" "/home/zoë/my \"100%%\" $$disk\\"` + "\n", "WantedBy=default.target"} {
		if !strings.Contains(string(unit), want) {
			t.Errorf("%q is not in:\n%s", want, unit)
		}
	}
	holder := filepath.Join(filepath.Dir(path), "keyroute.port.service")
	if unit, err := os.ReadFile(holder); !strings.Contains(string(unit), `"service" "hold" "--dir" "/home/zoë/`) {
		t.Errorf("nothing holds the port: %s %v", unit, err)
	}
	t.Run("systemd accepts it", func(t *testing.T) {
		need.Programs(t, "systemd-analyze")
		if out, err := exec.Command("systemd-analyze", "--user", "verify", path, holder).CombinedOutput(); err != nil || strings.Contains(string(out), "keyroute.") {
			t.Errorf("%v: %s", err, out)
		}
	})
	if _, err := s.Install(t.Context()); err == nil || !strings.Contains(err.Error(), "uninstall") {
		t.Errorf("a second Install: %v", err)
	}
	must(t, s.Uninstall(t.Context()))
	if left, _ := os.ReadDir(filepath.Dir(path)); len(left) > 0 {
		t.Errorf("still there: %v", left)
	}
	calls, err := os.ReadFile(filepath.Join(home, "calls"))
	must(t, err)
	for _, want := range []string{"enable --user keyroute.service", "start --user keyroute.service", "start --user keyroute.port.service", "stop --user keyroute.port.service", "enable-linger", "stop --user", "disable --user"} {
		if !strings.Contains(string(calls), want) {
			t.Errorf("%q is not in:\n%s", want, calls)
		}
	}
	must(t, os.WriteFile(filepath.Join(home, "systemctl"), []byte("#!/bin/sh\necho Failed to connect to bus; exit 1"), 0o700))
	if _, err := s.Install(t.Context()); err == nil || !strings.Contains(err.Error(), "log in as this user") {
		t.Errorf("Install with no session: %v", err)
	} else if _, err := os.Stat(path); err == nil {
		t.Error("an Install that failed left its unit behind")
	}
	if _, err := (Service{Name: "../other"}).Install(t.Context()); err == nil {
		t.Error("a name with a path in it was taken")
	}
}

func TestASecondNodeDoesNotTakeTheShortcutOfTheFirst(t *testing.T) {
	underSystemd(t)
	unprivileged = false
	first, second := Service{Name: DefaultName, Dir: "/own"}, Service{Name: DefaultName, Dir: "/demo"}
	_, err := first.Enable(t.Context())
	must(t, err)
	if _, err := second.Enable(t.Context()); err == nil || !first.IsEnabled() {
		t.Errorf("the second was enabled: %v", err)
	}
}
