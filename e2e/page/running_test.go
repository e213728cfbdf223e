//go:build linux

package page

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

// follow runs a shortcut in the device's home folder, as a desktop would.
func (d *device) follow(shortcut, more string) string {
	entry, err := os.ReadFile(filepath.Join(d.home(), shortcut))
	coop.Must(d.t, err)
	line := regexp.MustCompile(`Exec=(.*)`).FindStringSubmatch(string(entry))[1]
	command := exec.Command("sh", "-c", line+" "+more)
	command.Env = d.command().Env
	return coop.Run(d.t, command)
}

// Root gets shortcuts, and no service. So this touches nothing outside the test's folders.
func TestADonatedLaptopStaysAwakeAndComesBackAfterARestart(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("would ask this user's own systemd and polkit")
	}
	c, p := demo(t)
	laptop := newDevice(t)
	laptop.Dir = c.Hosts()[0].Dir
	coop.Run(t, laptop.command("stop")) // the demo has started it with the real home folder
	p.visit(laptop.link()).sees("Keyroute stops when you restart", "It sleeps when its lid is shut")
	p.look("laptop-sleeps")
	p.click("Keep it awake")
	p.sees("It is set to stay awake")
	if settings, err := config.Load(laptop.Dir); settings.Sleep != config.SleepNever {
		t.Errorf("it may sleep: %q, %v", settings.Sleep, err)
	}
	p.click("Start it by itself", "Close")
	p.sees("Keyroute starts by itself")
	p.look("laptop-awake")

	coop.Run(t, laptop.command("stop"))
	laptop.follow(".config/autostart/keyroute.desktop", "")
	laptop.ticket()
	link := pageLink.FindString(laptop.follow(".local/share/applications/keyroute.desktop", "--no-browser"))
	p.visit(link).sees("Keyroute starts by itself")
	laptop.prints("will not start by itself", "service", "uninstall")
	p.sees("Keyroute has stopped")
}
