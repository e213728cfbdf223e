//go:build unix

package page

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/phrase"
)

// stayOnLoopback fills in the settings that let many nodes run on this machine.
func (p *tab) stayOnLoopback(name string, servesS3 bool) {
	p.click("More settings")
	p.fill("This computer's name", name)
	p.fill("Network address", anyPort)
	if servesS3 {
		p.fill("Address for applications", anyPort)
	}
}

func (p *tab) makeBucket(name string) {
	p.click("Files", "New bucket")
	p.fill("Name", name)
	p.click("Make it")
	p.sees("Nothing is here yet")
}

func (p *tab) recover(d *device, name, invitation, words string) {
	p.beginRecovery(d, name, invitation, words)
	p.sees("New bucket")
}

func (p *tab) beginRecovery(d *device, name, invitation, words string) {
	p.visit(d.link()).click("Get my files on this computer")
	p.fill("An invitation", invitation)
	p.fill("Your recovery phrase", words)
	p.look("recover")
	p.stayOnLoopback(name, true)
	p.click("Continue")
}

// repeatWords types the words of a phrase that the page asks for, each with a slip at its end.
func (p *tab) repeatWords(words []string, slip string) {
	labels := p.eval(`[...document.querySelectorAll(".field")].map(e => e.textContent)`)
	for label := range strings.SplitSeq(labels, ",") {
		var number int
		fmt.Sscanf(label, "Word %d", &number)
		p.fill(label, strings.ToUpper(words[number-1])+slip)
	}
}

func TestFromAnInvitationToARestoredFile(t *testing.T) {
	t.Parallel()
	ann, bob, cat := street(t)
	old, p, dan := newTab(t), newTab(t), newDevice(t)
	old.visit(ann.link()).click("Members", "Invite somebody")
	invitation := old.copy("The invitation")
	old.look("invitation")
	old.click("Close")

	p.visit(dan.link()).sees("Welcome")
	p.look("welcome")
	p.click("Join")
	p.fill("Your invitation", "Hello Dan, "+invitation[:len(invitation)-9])
	p.fill("Your name", "Dan")
	p.click("Continue")
	p.await(`document.querySelector(".problem")`)
	p.look("join")
	p.fill("Your invitation", "Hello Dan,\n\n"+invitation+"\n\nAnn")
	p.stayOnLoopback("kitchen", true)
	p.click("Continue")
	words := strings.Fields(p.await(`document.querySelector(".phrase").innerText`))
	p.look("phrase")
	p.click("I have written them down")
	for _, slip := range []string{"x", ""} {
		p.repeatWords(words, slip)
		if api.IsSetUp(dan.Dir) {
			t.Fatal("Dan has joined before he knew his phrase")
		}
		p.click("Join")
		if slip != "" {
			p.sees("is not right")
			p.look("check-phrase")
		}
	}
	p.sees("0 of 3 votes")

	old.click("Add a request")
	old.fill("Their request", p.copy("Your request"))
	old.click("Continue")
	old.sees("Admit Dan")
	old.look("vote")
	old.click("Give your vote")
	p.sees("1 of 3 votes")
	p.look("waiting")
	old.visit(bob.link()).click("Members")
	old.sees("1 of 3 votes")
	old.look("members")
	old.click("Object", "Object", "Take back my objection", "Take back your vote", "Vote for this", "Give your vote")
	p.sees("2 of 3 votes")
	old.visit(cat.link()).click("Members", "Vote for this", "Give your vote")

	p.makeBucket("letters")
	p.drop(fileOf(t, "to Eve.txt", "Dear Eve"))
	p.sees("1 file stored")
	p.click("Share")
	p.fill("With", "Bob")
	p.click("Share")
	p.sees("May look and download")
	p.click("Close")
	p.tick("to Eve.txt")
	p.click("Delete")
	p.sees("That is 1 file")
	p.click("Delete")
	p.sees("Nothing is here yet")
	p.click("Devices", "Stop Keyroute", "Stop it")
	p.sees("Keyroute has stopped")
	p.look("stopped")

	t.Log("that computer is lost")
	second := newDevice(t)
	p.recover(second, "study", invitation, strings.Join(words, " "))
	p.click("Devices")
	p.sees("kitchen", "default")
	p.look("devices")
	p.clickBeside("kitchen", "Revoke")
	p.fill("Your recovery phrase", ann.phrase)
	p.click("Shut it out")
	p.sees("not the recovery phrase of Dan")
	p.look("revoke")
	p.fill("Your recovery phrase", strings.Join(words, "\n"))
	p.click("Shut it out")
	p.sees("Are these your guests?", "Bob")
	p.look("guests")
	p.click("Cancel", "Dismiss", "Files", "letters")
	p.drop(fileOf(t, "early.txt", "early"))
	p.sees("Not stored: early.txt", "confirmed its guests")
	p.click("Close", "Devices", "Change my keys")
	p.fill("Your recovery phrase", strings.Join(words, " "))
	p.click("Change them", "Yes, they are")
	p.sees("Revoked")
	p.click("Undo", "Bring back", "Go back")
	p.sees("Done: 1 change")
	p.click("Files", "letters")
	p.open("to Eve.txt")
	p.click("Download")
	if got := string(p.downloaded("to Eve.txt")); got != "Dear Eve" {
		t.Errorf("the letter says %q", got)
	}

	coop.Must(t, filepath.WalkDir(filepath.Dir(t.TempDir()), func(path string, _ fs.DirEntry, _ error) error {
		text, _ := os.ReadFile(path)
		isFirefoxsCode := filepath.Base(path) == "scriptCache.bin" // whose names pass for some phrase
		if strings.Contains(string(text), strings.Join(words[:4], " ")) || !isFirefoxsCode && phrase.In(string(text)) {
			t.Errorf("%s holds a phrase", path)
		}
		return nil
	}))
}

func TestABucketIsSharedByNameWithAMemberWhoIsAway(t *testing.T) {
	t.Parallel()
	ann, bob, cat := street(t)
	bob.node.Signal(syscall.SIGSTOP)
	p := newTab(t).visit(ann.link())
	p.makeBucket("wedding")
	p.drop(fileOf(t, "speech.txt", "Friends!"))
	p.sees("1 file stored")
	p.click("Share")
	p.fill("With", "Bob")
	p.click("Share")
	p.sees("May look and download")
	p.fill("With", "Cat")
	p.fill("They may", "Look, add")
	p.click("Share")
	p.sees("May look, add and delete")
	p.look("share")

	p.visit(cat.link()).sees("shares wedding with you", "You may look, add and delete")
	p.click("No thanks", "Decline")
	p.sees("Declined")
	if offers, err := api.ListOffers.At(t.Context(), cat.Site, api.None{}); err != nil || len(offers) > 0 {
		t.Errorf("Cat is still offered %v, %v", offers, err)
	}

	ann.node.Signal(syscall.SIGSTOP)
	bob.node.Signal(syscall.SIGCONT)
	p.visit(bob.link()).sees("shares wedding with you", "Make your first bucket")
	p.look("offer")
	p.click("Accept")
	p.tick("speech.txt")
	p.click("Download")
	if got := string(p.downloaded("speech.txt")); got != "Friends!" {
		t.Errorf("the speech says %q", got)
	}
	p.lacks("Add files")
	p.lacks("Rename")
	p.drop(fileOf(t, "heckle.bin", string(coop.Random("heckle", 20<<20))))
	p.sees("Not stored: heckle.bin", "not allowed")
	p.look("upload-refused")
	p.click("Close", "Files")
	p.sees("Shared with you", "From Ann", "You may look and download")
	p.look("buckets")
	p.click("wedding")
	p.lists("speech.txt")
	guest, p := p, newTab(t)

	ann.node.Signal(syscall.SIGCONT)
	p.visit(ann.link()).click("wedding", "Share")
	p.clickBeside("Bob", "End access")
	p.click("End it")
	p.sees("May look, add and delete")
	p.lacks("May look and download")
	p = guest
	p.sees("stopped sharing it")
	p.lacks("speech.txt")
	p.click("Remove this bucket", "Remove")
	p.sees("Make your first bucket")
	p.lacks("wedding")
}

func TestALaptopIsDonatedAndAKeyIsMade(t *testing.T) {
	t.Parallel()
	ann, _, _ := street(t)
	laptop := newDevice(t)
	p := newTab(t).visit(laptop.link())
	p.click("Donate this laptop")
	p.fill("An invitation", ann.ticket())
	p.fill("Space to give, in GB", "3")
	p.stayOnLoopback("old ThinkPad", false)
	p.look("donate")
	p.click("Donate")
	offer := p.copy("This laptop's offer")
	p.look("offered")

	p.visit(ann.link()).click("Devices", "Add donated laptops", "A laptop shows no code")
	p.copy("The invitation")
	p.fill("The laptops' codes", offer)
	p.look("add-laptop")
	p.click("Continue")
	p.sees("It gives 3.0 GB")
	p.fill("Your recovery phrase", ann.phrase)
	p.click("Add")
	p.sees("Donated, with 3.0 GB")

	for _, step := range [][3]string{{"Retire", "Retire it", "3.0 GB · retiring"}, {"Keep it", "Keep it", "Donated, with 3.0 GB"}} {
		p.clickBeside("old ThinkPad", step[0])
		p.fill("Your recovery phrase", ann.phrase)
		p.click(step[1])
		p.sees(step[2])
	}
	p.await(`!document.querySelector("dialog[open]") && !document.body.innerText.includes("retiring")`)

	p.click("Make a key")
	p.fill("Name of the application", "photo frame")
	p.fill("It may", "Only read")
	p.click("Make it")
	id, secret := p.copy("Access key ID"), p.copy("Secret key")
	p.look("key")
	lookUp := config.S3KeyLookup(ann.Dir, func(err error) { t.Error(err) })
	if key, err := lookUp(id); err != nil || key.Secret != secret || !key.ReadOnly {
		t.Errorf("the gateway knows it as %+v, %v", key, err)
	}
	p.click("Close")
	p.clickBeside("photo frame", "Remove")
	p.click("Remove it")
	p.lacks("photo frame")
	if _, err := lookUp(id); err == nil {
		t.Error("the key still works")
	}

	p.visit(laptop.link()).sees("This laptop is donated", "the home that Ann keeps", "of 3.0 GB")
	p.look("laptop")

	coop.Run(t, ann.command("device", "revoke", "old ThinkPad", "--yes", "--phrase-file", fileOf(t, "phrase", ann.phrase)))
	p.sees("revoked", "leave it running")
	p.lacks("asleep or off")
	p.look("revoked-laptop")
}

func TestTheNamesakeIsPointedOutAndAnUnheardRevocationIsPending(t *testing.T) {
	t.Parallel()
	ann, bob, _ := street(t)
	request := newDevice(t).setUp(api.Join, api.SetupRequest{Text: ann.ticket(), Name: "Cat"})
	coop.Run(t, bob.command("vouch", request))
	p := newTab(t).visit(ann.link())
	p.click("Members", "Vote for this")
	p.sees("who has the same name")
	p.click("Cancel", "Devices")
	p.clickBeside("attic", "Revoke")
	p.fill("Your recovery phrase", ann.phrase)
	for _, laptop := range ann.laptops {
		laptop.node.Signal(syscall.SIGSTOP)
	}
	p.click("Shut it out")
	p.sees("No laptop has heard", "is pending")
	if shown := p.eval("document.body.innerText"); strings.Contains(shown, "has been shut out") {
		t.Errorf("the page says:\n%s", shown)
	}
	p.reload()
	p.sees("is pending")
	for _, laptop := range ann.laptops {
		laptop.node.Signal(syscall.SIGCONT)
	}
	p.sees("Revoked")
}

func TestGuestsWithACodeAreSaidToNeedANewOne(t *testing.T) {
	t.Parallel()
	ann, _, _ := street(t)
	p := newTab(t).visit(ann.link())
	p.makeBucket("photos")
	coop.Run(t, ann.command("bucket", "share", "photos", "--all"))
	coop.Run(t, ann.command("bucket", "share", "photos", "Bob"))
	p.click("Devices", "Change my keys")
	p.fill("Your recovery phrase", ann.phrase)
	p.click("Change them")
	p.sees("needs the new code from keyroute bucket share photos --all")
	p.look("guests-with-code")
	p.clickBeside("Bob", "Not my guest")
	p.lacks("Bob")
	p.click("Yes, they are")
	p.lacks("Are these your guests?")
	left, err := api.ListAccess.At(t.Context(), ann.Site, control.BucketName{Bucket: "photos"})
	if err != nil || len(left) != 1 || !left[0].All {
		t.Errorf("these have access: %+v, %v", left, err)
	}
}

func TestANewComputerThatHasReachedFewLaptopsAsksOneQuestion(t *testing.T) {
	t.Parallel()
	ann, _, _ := street(t)
	invitation := ann.ticket()
	for _, laptop := range ann.laptops[1:] {
		laptop.node.Signal(syscall.SIGSTOP)
	}
	p, again := newTab(t), newDevice(t)
	p.beginRecovery(again, "Ann's new desk", invitation, ann.phrase)
	coop.Eventually(t, 3*patience, func() error {
		if said, _ := again.command("notices").Output(); !strings.Contains(string(said), "rescue proceed") {
			return errors.New(string(said))
		}
		return nil
	})
	p.reload()
	p.click("Answer it")
	p.sees("Go on if you have never done that")
	p.look("new-device")
	p.click("Go on")
	coop.Eventually(t, patience, func() error {
		doubt, err := control.RecoveryDoubt.At(t.Context(), again.Site, control.None{})
		if err == nil && doubt.Waits {
			return errors.New("it still waits")
		}
		return err
	})
}
