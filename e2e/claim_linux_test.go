package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/lab/process"
)

// homeNetwork is a switch that leads nowhere else. It returns what plugs a further machine in, by its namespace.
func homeNetwork(t *testing.T) (plug func() string) {
	needNamespaces(t)
	hub, machines := namespace(t).Path(), 0
	shellIn(t, hub, "ip link add lan type bridge; ip link set lan up")
	return func() string {
		machines++
		own := namespace(t).Path()
		shellIn(t, hub, fmt.Sprintf("ip link add p%d type veth peer name eth0 netns %s; ip link set p%[1]d master lan up", machines, own))
		shellIn(t, own, fmt.Sprintf("ip addr add 192.168.1.%d/24 dev eth0; ip link set eth0 up; ip link set lo up", machines))
		return own
	}
}

// awaitClaim switches on a laptop as it comes from a workshop, and returns the code that it shows.
func (m *machine) awaitClaim() (code string) {
	screen := filepath.Join(m.t.TempDir(), "screen")
	waiting, err := process.Start(m.command("donate", "--unclaimed", "--disk", "2GB", "--device", m.name), screen, (*exec.Cmd).Start)
	coop.Must(m.t, err)
	m.node = waiting
	m.t.Cleanup(func() { waiting.End(syscall.SIGKILL) })
	coop.Eventually(m.t, 30*time.Second, func() error {
		shown, _ := os.ReadFile(screen)
		if code = regexp.MustCompile(`\w{4}-\w{4}-\w{4}`).FindString(string(shown)); code == "" {
			return fmt.Errorf("%s shows %q", m.name, shown)
		}
		return nil
	})
	return code
}

func (m *machine) startOnceClaimed() {
	coop.Eventually(m.t, 30*time.Second, func() error {
		if _, err := os.Stat(filepath.Join(m.dir, "unclaimed.key")); err == nil || !api.IsSetUp(m.dir) {
			return fmt.Errorf("%s still waits", m.name)
		}
		return nil
	})
	m.set(map[string]any{"port_mapping": false})
	m.start()
}

func (m *machine) fails(want string, args ...string) {
	m.t.Helper()
	if out, err := m.command(args...).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
		m.t.Fatalf("%s printed %q, %v; want a failure with %q", m.name, out, err, want)
	}
}

// A workshop finishes three laptops that know of no home. Two go to Ann's, and one to Bob's.
func TestLaptopsFromAWorkshopAreClaimed(t *testing.T) {
	plug := homeNetwork(t)
	v := charter(t)
	ann, bob := v.people[0], v.people[1]
	for _, m := range []*machine{v.laptops[0], ann, bob} {
		m.moveTo(plug(), func(c *config.Config) { c.LANDiscovery = true })
		m.start()
	}
	ann.prints("Connected", "connect", v.laptops[0].run("ticket"))
	bob.prints("Connected", "connect", v.laptops[0].run("ticket"))
	var laptops []*machine
	var codes []string
	for _, name := range []string{"first", "second", "third"} {
		laptop := v.machine(name)
		laptop.namespace = plug()
		laptops, codes = append(laptops, laptop), append(codes, laptop.awaitClaim())
	}

	// Neither a wrong code nor a claim that is given up changes a laptop.
	bob.fails("no laptop has answered to the code 7K2M-X9QD-4TWB", "device", "add", "7k2m-x9qd-4twb", "--phrase-file", bob.phrase)
	bob.fails("not the recovery phrase of Bob", "device", "add", codes[0], "--phrase-file", ann.phrase)
	out := ann.run("device", "add", codes[0], strings.ToLower(codes[1]), "--phrase-file", ann.phrase)
	if !strings.Contains(out, "Added first") || !strings.Contains(out, "Added second") {
		t.Fatalf("Ann is told %q", out)
	}

	// The third fails to save its claim, and restarts. It offers the same key again, so no phrase is needed.
	obstacle := filepath.Join(laptops[2].dir, "edit.lock")
	coop.Must(t, os.Mkdir(obstacle, 0o700))
	bob.fails("third is in your home, but may not know it", "device", "add", codes[2], "--phrase-file", bob.phrase)
	laptops[2].crash()
	coop.Must(t, os.Remove(obstacle))
	bob.prints("third is in your home already", "device", "add", laptops[2].awaitClaim())

	for _, laptop := range laptops {
		laptop.startOnceClaimed()
		laptop.sees(laptop.name+" gives 2 GB", "host")
	}
	ann.sees("6 GB on 3 laptops", "members")
	ann.sees("4 GB on 2 laptops", "members")
}

func TestSeveralOffersTakeOnePhrase(t *testing.T) {
	v := charter(t)
	ann := v.people[0]
	ann.start()
	var offers []string
	for _, name := range []string{"first", "second"} {
		offers = append(offers, lastCode(v.machine(name).setUp("donate", "--disk", "2GB", ann.run("invite"))))
	}
	ann.run("device", "add", offers[0], offers[1], "--phrase-file", ann.phrase)
	ann.prints("6 GB on 3 laptops", "members")
	ann.refuses(`"lan_discovery" is false`, "device", "add", "7K2M-X9QD-4TWB")
	ann.refuses("has 12 letters and digits", "device", "add", "7K2M-X9QD")
}
