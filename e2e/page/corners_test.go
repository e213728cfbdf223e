//go:build unix

package page

import (
	"errors"
	"net"
	"regexp"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/api"
)

func TestVersionsBringsBackTheChosenOneAndBackClosesAFile(t *testing.T) {
	c, p := demo(t)
	b := c.Gateway(0).CreateBucket("papers")
	for i, status := range []types.BucketVersioningStatus{"", "Enabled", "Suspended", ""} {
		if status != "" {
			_, err := b.Client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
				Bucket: &b.Name, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
			})
			coop.Must(t, err)
		}
		coop.Must(t, b.Put("will", make([]byte, 100*(i+1))))
	}
	p.click("Devices", "Files", "papers")
	p.tick("will")
	p.click("Versions")
	p.clickBeside("300 bytes", "Bring back")
	p.click("Go back")
	p.sees("Done:")
	b.Holds("will", make([]byte, 300))

	t.Log("Back closes an open file, and only then leaves its folder")
	p.open("will")
	p.sees("Download this file")
	p.eval("history.back(), true")
	p.lacks("Download this file")
	p.open("will")
	p.click("Close")
	p.eval("history.back(), true")
	p.sees("New bucket")

	t.Log("a failure does not follow the member to another screen")
	p.eval(`import("./dom.js").then(({notify}) => (notify("That has failed.", true), true))`)
	p.sees("That has failed")
	p.click("Devices")
	p.lacks("That has failed")
}

func TestANewcomerGetsPastAnAddressInUseAndAUsedInvitation(t *testing.T) {
	t.Parallel()
	ann, bob, cat := street(t)
	printed := coop.Run(t, ann.command("invite", "--approved", "1"))
	motion := regexp.MustCompile(`keyroute vouch (\w+)`).FindStringSubmatch(printed)[1]
	invitation := regexp.MustCompile(`keyroute-\S+`).FindString(printed)
	for _, d := range []*device{bob, cat} {
		d.comesToPrint(motion, "members")
		coop.Run(t, d.command("vouch", motion))
	}
	eve := newDevice(t)
	eve.setUp(api.Join, api.SetupRequest{Text: invitation, Name: "Eve"})
	eve.start()
	for _, d := range []*device{ann, bob, cat} {
		d.comesToPrint("Eve", "members")
	}

	taken, err := new(net.ListenConfig).Listen(t.Context(), "tcp", anyPort)
	coop.Must(t, err)
	defer taken.Close()
	p := newTab(t).visit(newDevice(t).link())
	p.click("Join")
	p.fill("Your invitation", invitation)
	p.fill("Your name", "Dan")
	p.stayOnLoopback("kitchen", true)
	p.fill("Address for applications", taken.Addr().String())
	p.click("Continue")
	p.sees(taken.Addr().String() + " cannot be used")
	p.fill("Address for applications", anyPort)
	p.click("Continue")
	p.sees("Write these 24 words")
	p.lacks("throw that paper away")
	p.eval("history.back()")
	p.sees("Welcome")
	p.click("Join")
	p.fill("Your invitation", invitation)
	p.fill("Your name", "Dan")
	p.stayOnLoopback("kitchen", true)
	p.click("Continue")
	p.sees("throw that paper away")
	words := strings.Fields(p.await(`document.querySelector(".phrase").innerText`))
	p.click("I have written them down")
	p.repeatWords(words, "")
	p.click("Join")
	p.await(`/used already[^]*0 of \d votes/.test(document.body.innerText)`)
}

func (d *device) comesToPrint(want string, args ...string) {
	d.t.Helper()
	coop.Eventually(d.t, patience, func() error {
		if out, _ := d.command(args...).CombinedOutput(); !strings.Contains(string(out), want) {
			return errors.New(string(out))
		}
		return nil
	})
}

func TestAFormerGuestsSpaceCountsWhatTheyLeftBehind(t *testing.T) {
	t.Parallel()
	ann, bob, _ := street(t)
	p := newTab(t).visit(ann.link())
	p.makeBucket("wedding")
	code := coop.Run(t, ann.command("bucket", "share", "wedding", "Bob", "--write"))
	coop.Run(t, bob.command("bucket", "accept", code))
	p.visit(bob.link()).click("wedding")
	p.drop(fileOf(t, "photo", strings.Repeat("1", 900_000)))
	p.sees("1 file stored")
	coop.Run(t, ann.command("bucket", "unshare", "wedding", "Bob"))
	p.click("Space")
	p.await(`/^\d{3}(\.\d)? kB/.test(document.querySelector(".figure")?.innerText)`)
}
