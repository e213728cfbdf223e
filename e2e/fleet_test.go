//go:build unix

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/provision"
	"keyroute.example/keyroute/internal/status"
)

// Seven keepers, of whom six volunteer, admit three homes in a day. Only one laptop runs, which carries the votes.
func TestVolunteersAdmitHomesByAMandate(t *testing.T) {
	t.Parallel()
	const keepers, newcomers = 7, 4
	v, out, plan := &village{t: t}, t.TempDir(), provision.Plan{}
	loopback := json.RawMessage(`{"listen": "127.0.0.1:0"}`)
	var names []string
	for i := range keepers + newcomers {
		name := fmt.Sprint("m", i)
		names, plan.Members = append(names, name), append(plan.Members, provision.Member{Name: name})
		if i < keepers {
			plan.Homes = append(plan.Homes, name)
			plan.Nodes = append(plan.Nodes, provision.Node{Name: name, Member: name, Config: loopback},
				provision.Node{Name: name + "-laptop", Member: name, Home: name, CapacityGB: 1, Config: loopback})
			v.people = append(v.people, &machine{village: v, name: name, dir: filepath.Join(out, name)})
		}
	}
	coop.Must(t, provision.Write(plan, out))
	laptop := &machine{village: v, name: "m0-laptop", dir: filepath.Join(out, "m0-laptop")}
	laptop.start()
	volunteers, most := v.people[:6], v.people[:4]
	for _, m := range volunteers {
		m.start()
		m.prints("Connected", "connect", laptop.run("ticket"))
	}

	mandate := append([]string{"home", "mandate", "--yes", "--homes", "3", "--weeks", "13"}, names[:6]...)
	most[0].refuses("name from 6 to", slices.Clone(mandate[:len(mandate)-1])...)
	most[0].prints("could invent a majority", mandate...)
	motion := regexp.MustCompile(`(?m)^(\w+) +let any 6`).FindStringSubmatch(most[0].run("members"))[1]
	for i, m := range most[1:] {
		m.sees(fmt.Sprintf("%d of the 4 homes", i+1), "members")
		m.run("vouch", motion)
	}
	for _, m := range most {
		m.sees("taken effect", "members")
		m.run("settle", "--yes")
	}
	for _, m := range volunteers {
		m.sees("may admit 3 more homes, for 13 more weeks", "members")
	}
	for _, m := range volunteers {
		for _, name := range names[keepers : keepers+3] {
			m.run("home", "add", name)
		}
	}
	laptop.sees("final within about three weeks: 3", "members")
	if listed := laptop.run("members"); strings.Contains(listed, "may admit") || strings.Count(listed, "no laptop") != 3 {
		t.Errorf("with the mandate used up: %s", listed)
	}
}

func TestADeputyIsToldOfALaptopAndRevokesIt(t *testing.T) {
	v := charter(t)
	ann, bob, cat := v.people[0], v.people[1], v.people[2]
	for _, m := range v.people {
		_, err := config.Change(m.dir, func(c *config.Config) { c.Timers.RepairWait = config.Duration(time.Second) })
		coop.Must(t, err)
	}
	v.meet()
	ann.sees("3 of 3 laptops", "status")
	bob.refuses("no unrevoked device", "device", "revoke", "ann-laptop", "--yes", "--phrase-file", bob.phrase)
	ann.run("home", "deputy", "Bob", "--phrase-file", ann.phrase)
	bob.sees("kept by Ann", "device", "list")
	bob.refuses("no unrevoked device", "device", "revoke", "ann", "--yes", "--phrase-file", bob.phrase)
	for _, m := range []*machine{ann, bob} {
		m.swapTickets(v.laptops[2])
	}

	v.laptops[0].kill()
	coop.Must(t, os.RemoveAll(v.laptops[0].dir))
	const missing = "The laptop ann-laptop at Ann's is missing"
	bob.sees(missing, "notices")
	cat.sees("Needs a visit", "status")
	var report status.Report
	coop.Must(t, json.Unmarshal([]byte(cat.run("status", "--json")), &report))
	if visits := report.Visits; len(visits) != 1 || !strings.HasPrefix(visits[0].Deputy, "Bob") || visits[0].Reasons[0] != missing {
		t.Errorf("the visits are %+v", visits)
	}
	if told, _ := cat.command("notices").CombinedOutput(); strings.Contains(string(told), "missing") {
		t.Errorf("Cat is told %s", told)
	}

	bob.prints("Revoked ann-laptop", "device", "revoke", "ann-laptop", "--yes", "--phrase-file", bob.phrase)
	ann.sees("Your deputy has revoked ann-laptop", "notices")
	ann.run("device", "revoke", "ann-laptop", "--yes", "--phrase-file", ann.phrase)
	ann.run("home", "deputy", "--none", "--phrase-file", ann.phrase)
	bob.stopsSeeing(30*time.Second, "kept by Ann", "device", "list")
	bob.sees("no laptop", "members")
}

// The laptop is off when its retirement is ordered, and nobody touches it.
func TestADeputyRetiresALaptopFromAfar(t *testing.T) {
	v := found(t)
	ann, bob, cat, old := v.people[0], v.people[1], v.people[2], v.laptops[0]
	photo := coop.Random("photo", 300_000)
	ann.store("photos", "beach", photo)
	ann.sees("1 confirmed in three homes", "status")
	ann.run("home", "deputy", "Bob", "--phrase-file", ann.phrase)
	bob.sees("kept by Ann", "device", "list")
	retire := []string{"device", "retire", "ann-laptop", "--phrase-file", bob.phrase}
	bob.refuses("add a laptop or a home first", retire...)
	cat.refuses("no laptop in your care", "device", "retire", "ann-laptop", "--phrase-file", cat.phrase)

	heir := v.machine("heir")
	offer := lastCode(heir.setUp("donate", "--disk", "2GB", ann.run("invite")))
	heir.start()
	ann.run("device", "add", offer, "--phrase-file", ann.phrase)
	bob.sees("heir", "device", "list")
	for _, m := range []*machine{ann, v.laptops[1]} {
		m.swapTickets(heir)
	}

	// Whoever is at the laptop has the last word.
	bob.prints("is retiring", retire...)
	old.sees("It is retiring", "host")
	ann.sees("Your deputy is retiring ann-laptop", "notices")
	old.run("host", "--no-retire")
	bob.stopsSeeing(30*time.Second, "retiring", "device", "list")

	old.kill()
	bob.prints("is retiring", retire...)
	old.start()
	old.swapTickets(heir)
	coop.Eventually(t, 4*time.Minute, func() error { // a new block moves only after half a minute, and retries back off
		if told, _ := bob.command("notices").CombinedOutput(); !strings.Contains(string(told), "ann-laptop at Ann's is safe to unplug") {
			return fmt.Errorf("the deputy is told %q", told)
		}
		return nil
	})
	old.kill()
	ann.sees("1 confirmed in three homes", "status")
	bob.prints("Revoked ann-laptop", "device", "revoke", "ann-laptop", "--yes", "--phrase-file", bob.phrase)

	// With a second home gone too, a read and a write both need the heir's seats.
	v.laptops[2].kill()
	coop.Eventually(t, time.Minute, func() error { return ann.put("photos", "dunes", photo) })
	ann.holds("photos", "beach", photo)
}
