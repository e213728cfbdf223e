//go:build unix

package page

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/phrase"
)

// inOneStreet is inEachBrowser for a test that needs several members. The browsers take turns in one cooperative.
func inOneStreet(t *testing.T, test func(t *testing.T, browser string, ann, bob, cat *device)) {
	t.Parallel()
	ann, bob, cat := street(t)
	for name := range browsers {
		t.Run(name, func(t *testing.T) { test(t, name, ann.in(t), bob.in(t), cat.in(t)) })
	}
}

func TestABucketIsSharedWithASavedListWhoseMembersAreTold(t *testing.T) {
	inOneStreet(t, func(t *testing.T, browser string, ann, bob, cat *device) {
		p := tabIn(t, browser).visit(ann.link())
		p.makeBucket(browser)
		p.click("Share")
		p.fill("With", "bo")
		p.click("Share")
		p.sees("Choose each name")
		p.fill("With", "bo")
		p.press(kb.Enter)
		p.fill("With", "CAT")
		p.press(kb.Enter)
		p.click("Save as a list")
		p.fill("Its name", "<b>Choir")
		p.click("Save")
		p.await(buttonIn(front, "<b>Choir"))
		p.look("people")

		coop.Run(t, ann.command("bucket", "share", browser, "Cat", "--write"))
		p.reload()
		p.click("Share")
		p.sees("<b>Choir", "End access")
		p.click("<b>Choir")
		p.sees("Save as a list")
		p.click("Share")
		p.sees("May look and download", "May look, add and delete")
		for _, guest := range []*device{bob, cat} {
			guest.comesToPrint("shares "+browser+" with you", "notices")
		}
		if out := coop.Run(t, ann.command("bucket", "share", browser, "--list", "<b>Choir", "--write")); !strings.Contains(out, ") and Cat (") {
			t.Error(out)
		}
		p.click("Remove the list <b>Choir", "Remove")
		p.lacks("Choir")

		p.visit(bob.link()).await(`document.body.matches(".offers-wait")`)
		p.clickBeside(browser, "Accept")
		p.sees("Add files")
		p.await(`!document.body.matches(".offers-wait")`)
	})
}

func TestTwoSheetsStandForALostPaper(t *testing.T) {
	inOneStreet(t, func(t *testing.T, browser string, ann, bob, _ *device) {
		coop.Must(t, phrase.NoteChecked(ann.Dir, time.Now().AddDate(-1, 0, -1)))
		p := tabIn(t, browser).visit(ann.link())
		p.sees("Do you still have your recovery phrase?")
		p.look("paper-due")
		p.click("Check my paper")
		p.fill("Your recovery phrase", bob.phrase)
		p.click("Check it")
		p.sees("not the recovery phrase of Ann")
		p.fill("Your recovery phrase", ann.phrase)
		p.click("Check it")
		p.sees("That is right")
		p.lacks("Do you still have")
		if phrase.IsCheckDue(ann.Dir, time.Now()) {
			t.Error("the device would ask again")
		}

		p.makeBucket(browser)
		p.click("Devices", "Make three sheets")
		p.fill("Your recovery phrase", ann.phrase)
		p.click("Make them")
		p.sees("sheet 3 of 3")
		p.look("sheets")
		sheets := strings.Split(p.eval(`[...document.querySelectorAll(".phrase")].map(e => e.innerText).join("|")`), "|")
		p.click("Close")

		printed := coop.Run(t, ann.command("phrase", "sheets", "--phrase-file", fileOf(t, "sheets", sheets[0]+"\n"+sheets[1])))
		coop.Run(t, ann.command("phrase", "check", "--phrase-file", fileOf(t, "sheets", printed)))
		p.recover(newDevice(t), browser, bob.ticket(), sheets[2]+"\n"+sheets[0])
		p.await(buttonIn(front, browser))
	})
}
