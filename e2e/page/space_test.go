//go:build unix

package page

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

func TestMembersChangeTheQuota(t *testing.T) {
	t.Parallel()
	ann, bob, cat := street(t)
	p := newTab(t).visit(ann.link())
	p.click("Space")
	p.sees("of 10 GB used", "if all 3 members stored the same")
	p.click("Propose another quota")
	p.fill("GB for each member", "4.5")
	p.look("quota")
	p.click("Continue", "Give your vote")
	p.sees("That has been counted")

	p = newTab(t).visit(bob.link())
	p.click("Members")
	p.sees("Let each member store 4.5 GB", "1 of 2 homes")
	p.click("Space")
	p.sees("A vote is waiting")
	p.look("space-vote")
	p.click("Members", "Vote for this", "Give your vote")
	p.sees("That has been counted")
	coop.Run(t, cat.command("quota", "4.5GB"))
	p.sees("There is nothing to decide")
	p.click("Space")
	p.sees("of 4.5 GB used")
}

func TestLendingIsSwitchedOnAndOff(t *testing.T) {
	c, p := demo(t)
	const lend = "Lend some of this computer's disk"
	lends := func(want string) {
		t.Helper()
		if said := c.Gateway(0).Keyroute("lend"); !strings.Contains(said, want) {
			t.Errorf("the command says %q, want %q", said, want)
		}
	}
	p.click("Space")
	p.await(labelled(lend) + ` && !!(window.drawn = document.querySelector("main"))`)
	p.fill(lend, "Up to 20 GB")
	p.sees("since Keyroute started")
	if p.eval("drawn.isConnected") != "true" {
		t.Error("the screen was drawn anew, which scrolls away from the choice")
	}
	p.look("lending")
	lends("lends up to 20 GB")

	c.Gateway(0).Terminate()
	c.Gateway(0).Restart()
	p.visit(pageLink.FindString(c.Gateway(0).Keyroute("open", "--no-browser"))).click("Space")
	p.await(labelled(lend) + `.selectedOptions[0].text === "Up to 20 GB"`)
	p.fill(lend, "Off")
	p.lacks("since Keyroute started")
	lends("lends no disk")
}

func TestAMissingLaptopShowsOnEveryScreen(t *testing.T) {
	t.Parallel()
	c := coop.Start(t, "--homes", "5", "--laptops-per-home", "1")
	keeper := c.Gateway(0)
	_, err := config.Change(keeper.Dir, func(c *config.Config) { c.Timers.RepairWait = config.Duration(time.Second) })
	coop.Must(t, err)
	keeper.Terminate()
	keeper.Restart()
	c.Hosts()[0].Kill()
	missing := "Your laptop " + c.Hosts()[0].Name + " is missing"
	coop.Eventually(t, patience, func() error {
		if listed := keeper.Keyroute("notices"); !strings.Contains(listed, missing) {
			return errors.New(listed)
		}
		return nil
	})
	p := newTab(t).visit(pageLink.FindString(keeper.Keyroute("open", "--no-browser")))
	p.sees(missing)
	p.look("missing")
	p.click("Devices")
	p.await(find("document", ".row", `e.innerText.includes("Nobody has heard from it") && e.innerText.includes("Revoke")`))
	p.click("Space")
	p.sees("Nobody has heard from it", "As of")
	p.look("space-missing")
	p.click("Laptops")
	p.sees("Homes that need a visit", missing, "5 laptops", "last seen", "awake · holds")
	p.look("laptops")
}
