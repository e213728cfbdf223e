//go:build unix

package page

import (
	"testing"

	"keyroute.example/keyroute/e2e/coop"
)

func (p *tab) signs(d *device, yes string) {
	p.t.Helper()
	p.fill("Your recovery phrase", d.phrase)
	p.click(yes)
}

func TestAGroupIsFoundedAndUsedOnThePage(t *testing.T) {
	inOneStreet(t, func(t *testing.T, browser string, ann, bob, cat *device) {
		name := "<b>" + browser
		p := tabIn(t, browser).visit(ann.link())
		p.makeBucket(browser) // the member's own, of the same name
		p.click("Members", "Found a group")
		p.fill("Its name", name)
		p.fill("Its other managers", "Bob, Cat")
		p.look("group-found")
		p.click("Continue")
		p.signs(ann, "Propose it")
		p.sees("Waits for Bob")
		cat.comesToPrint("You have signed", "group", "sign", name, "--phrase-file", fileOf(t, "phrase", cat.phrase))

		p.visit(bob.link()).await(`document.body.matches(".votes-wait")`)
		p.click("Members", "Sign")
		p.look("group-sign")
		p.signs(bob, "Sign")
		p.lacks("Your recovery phrase") // to leave the page sooner would call the request off
		for _, voter := range []*device{bob, cat, ann} {
			p.visit(voter.link()).click("Members", "Vote for this", "Give your vote")
			p.sees("That has been counted")
		}
		p.await(find(front, ".row", `e.innerText.startsWith(`+quote(name)+`) && e.innerText.includes("May store")`))
		p.look("groups")

		p.click("Files")
		p.look("groups-shelf")
		p.point(find(front, "button.bucket", `e.innerText.startsWith(`+quote(name)+`)`))
		p.sees("The group "+name, "Only its managers see each")
		p.makeBucket(browser)
		p.choose(fileOf(t, "score.txt", "dies irae"))
		p.lists("score.txt")
		p.look("group-files")
		p.click("Share")
		p.fill("With", "Cat")
		p.click("Share")
		p.sees("May look and download")
		p.click("Close")
		cat.comesToPrint("shares "+browser+" with you", "notices")
		p.tick("score.txt")
		p.click("Delete", "Delete")
		p.lacks("score.txt")
		p.click("Space")
		p.sees("The group's quota")
		p.click("Back to my own files")
		p.sees("Your groups")
		if past := coop.Run(t, ann.command("history", browser)); past != "No changes are known there.\n" {
			t.Errorf("the member's own bucket has been written: %s", past)
		}

		p.visit(bob.link()).click("Members")
		p.clickBeside(name, "Change managers")
		p.look("group-managers")
		p.click("Cancel")
		p.clickBeside(name, "Renew keys")
		p.signs(bob, "Renew them")
		p.sees("Are these the guests of " + name)
		p.click("Not our guest")
		p.lacks("may look and download")
		p.click("Yes, they are")
		p.lacks("Are these the guests")
		p.click("Files")
		p.point(find(front, "button.bucket", `e.innerText.startsWith(`+quote(name)+`)`))
		p.sees("The group " + name)
		p.click("Undo")
		p.sees("by the device Ann's desk of Ann")
		p.click("Bring back", "Go back")
		p.sees("Done: 1 change")
		p.click("Files", browser)
		p.tick("score.txt")
		p.click("Download")
		if got := string(p.downloaded("score.txt")); got != "dies irae" {
			t.Errorf("the file has come back as %q", got)
		}
	})
}
