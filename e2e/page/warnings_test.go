//go:build unix

package page

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/config"
)

func fillAlbum(t *testing.T, b *coop.Bucket, prefix string) (keys []string) {
	for i := range 12 {
		keys = append(keys, fmt.Sprint(prefix, i))
		coop.Must(t, b.Put(keys[i], []byte("photo")))
	}
	return keys
}

func deleteAll(t *testing.T, b *coop.Bucket, keys []string) {
	for _, key := range keys {
		coop.Must(t, b.Delete(key))
	}
}

func TestALargeChangeShowsAtOnceAndGoesWhenItIsUndoneOrMeant(t *testing.T) {
	c, p := demo(t)
	const warning = "of the files in album were deleted"
	b := c.Gateway(0).CreateBucket("album")
	keys := fillAlbum(t, b, "")
	p.click("Space")
	p.sees("As of") // so the daily look has been taken
	deleteAll(t, b, keys)
	p.click("Files")
	p.sees("About 100% " + warning)
	p.look("large-change")
	p.click("Look in Undo")
	p.clickBeside("12 files deleted", "Go back to before this")
	p.click("Go back")
	p.sees("Done: 12 changes")
	p.lacks(warning)

	deleteAll(t, b, keys)
	p.click("Files", "I meant that")
	p.lacks(warning)
	if told := c.Gateway(0).Keyroute("notices"); strings.Contains(told, "album") {
		t.Errorf("the notices still say:\n%s", told)
	}

	t.Log("what the same key does later is news, and what the member does on the page is not")
	deleteAll(t, b, fillAlbum(t, b, "later"))
	p.click("Undo")
	p.sees(warning)
	p.click("I meant that")
	p.lacks(warning)
	fillAlbum(t, b, "own/")
	p.click("Files", "album")
	p.tick("own")
	p.click("Delete", "Delete")
	p.sees("Nothing is here yet")
	if found := p.eval(`(await (await import("./node.js")).ask("changes", {})).found?.length ?? 0`); found != "0" {
		t.Errorf("%s changes are warned of", found)
	}
}

// pastWarning opens a phone's link as its owner does, by clicking through the warning about its certificate.
func pastWarning(t *testing.T, link string) *tab {
	phone := chromiumTab(t)
	if phone.browser.navigate(link) == nil {
		t.Fatal("the browser has not warned")
	}
	phone.await(`document.querySelector("#proceed-link")`)
	_, _ = phone.browser.evaluate(`document.querySelector("#proceed-link").click()`) // the page may go before it answers
	return phone
}

func TestAPhoneDownloadsIsWarnedAndIsNamed(t *testing.T) {
	c, p := demo(t)
	b, other := c.Gateway(0).CreateBucket("camera"), c.Gateway(0).CreateBucket("album")
	film := coop.Random("film", 32<<20) // more than the sockets hold
	coop.Must(t, b.Put("film.bin", film))
	fillAlbum(t, b, "trip/")
	deleteAll(t, other, fillAlbum(t, other, ""))
	p.click("Devices", "Add a phone", "Show its code")
	phone := pastWarning(t, p.copy("The link"))
	phone.sees("of the files in album were deleted")
	phone.lacks("I meant that")

	phone.click("camera")
	phone.tick("film.bin")
	// The certificate is looked at only on a new connection. So each idle one is used up, by a download that is cut off.
	link := phone.linkTo("camera", "film.bin")
	phone.eval(`Promise.all(Array.from({length: 6}, async () => (await fetch(` + quote(link) + `)).body.cancel()))`)
	phone.click("Download")
	if got := phone.downloaded("film.bin"); string(got) != string(film) {
		t.Error("the download differs")
	}
	phone.click("Select nothing")
	phone.tick("trip")
	phone.click("Download")
	phone.downloaded("trip.zip")

	phone.click("Delete", "Delete")
	phone.lists("film.bin")
	phone.click("Undo")
	phone.fill("Bucket", "camera")
	phone.sees(`by the phone "My phone", through your device`)
	phone.lacks("this device")
	phone.lacks("of the files in camera")
	phone.look("phone-undo")
	p.click("Close", "Undo")
	p.sees(`in camera were deleted by the phone "My phone", through this device`)
}

func TestOnlyAnUnheardRevocationIsPending(t *testing.T) {
	t.Parallel()
	ann, _, _ := street(t)
	old := newDevice(t)
	request := api.SetupRequest{Text: ann.ticket(), Device: "old desk", Listen: anyPort, S3: anyPort}
	planned, err := api.Recover.Plan.At(t.Context(), old.Site, request)
	coop.Must(t, err)
	yes := api.Confirmation[api.SetupRequest]{Request: request, Digest: planned.Digest}
	yes.Phrase = api.Words(ann.phrase)
	_, err = api.Recover.Confirm.At(t.Context(), old.Site, yes)
	coop.Must(t, err)
	old.start()
	ann.comesToPrint("old desk", "device", "list")

	p := newTab(t).visit(ann.link())
	revoke := func(name string) {
		p.click("Devices")
		p.clickBeside(name, "Revoke")
		p.fill("Your recovery phrase", ann.phrase)
	}
	revoke("old desk")
	p.click("Shut it out")
	p.sees("Revoked")
	revoke("attic")
	for _, laptop := range ann.laptops {
		laptop.node.Signal(syscall.SIGSTOP)
	}
	p.click("Shut it out")
	p.sees("is pending")
	p.reload()
	p.sees("is pending")
	p.await(find("document", ".row", `e.innerText.includes("old desk")`) + `.innerText.includes("Revoked")`)
	p.look("one-pending")
}

func TestAWrongPhraseCanBeTypedAgain(t *testing.T) {
	t.Parallel()
	ann, _, _ := street(t)
	wrong := newDevice(t)
	wrong.setUp(api.Join, api.SetupRequest{Text: ann.ticket(), Name: "Nobody"}) // whose phrase passes the checksum
	computer := newDevice(t)
	p := newTab(t).visit(computer.link())
	recoverWith := func(phrase string) {
		p.fill("An invitation", ann.ticket())
		p.fill("Your recovery phrase", phrase)
		p.stayOnLoopback("new desk", true)
		p.click("Continue")
	}
	p.click("Get my files on this computer")
	recoverWith(wrong.phrase)
	p.sees("A word of your phrase may be wrong")
	p.click("Cancel")
	p.reload()
	p.sees("has not recognised your phrase")
	p.look("unproven")

	p.click("Go on anyway")
	p.sees("Waiting to be let in")
	p.look("unproven-waiting")
	p.click("Type the phrase again", "Stop Keyroute")
	p.sees("Keyroute has stopped")
	coop.Eventually(t, patience, func() error { return config.EditStopped(computer.Dir, func() error { return nil }) })
	p.visit(computer.link()).click("Type the phrase again")
	recoverWith(ann.phrase)
	p.sees("Make your first bucket", "Ann")
}
