//go:build unix

package page

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/release/releasetest"
)

func TestAMemberVotesForAReleaseAndConsentsToIt(t *testing.T) {
	t.Parallel()
	ann, bob, cat := street(t)
	bundle := releasetest.Bundle(t, "v9.0.0", []byte("no program"))
	manifest, err := bundle.Manifest()
	coop.Must(t, err)
	hash := manifest.ID().Hash.String()
	bob.prints("For it", "upgrade", "propose", string(bundle))
	cat.prints("For it", "upgrade", "propose", string(bundle))
	coop.Eventually(t, time.Minute, func() error {
		out, err := ann.command("upgrade").CombinedOutput()
		if !strings.Contains(string(out), "Bob") || !strings.Contains(string(out), "Cat") {
			return fmt.Errorf("%s: %v", out, err)
		}
		return nil
	})

	p := newTab(t).visit(ann.link())
	p.click("Devices", "Vote for it")
	p.fill("The release's hash", hash[:32]+"\n"+hash[32:])
	p.click("Continue", "Vote")
	p.sees("The members have chosen Keyroute v9.0.0")
	p.look("upgrade")
	if consent := release.ShelfOf(ann.Dir).Consent(); consent != (release.Consent{}) {
		t.Fatal("a vote has passed for consent")
	}
	p.click("Install the new release", "Install it")
	p.sees("This page ends when Keyroute restarts")
	if consent := release.ShelfOf(ann.Dir).Consent(); consent.To != manifest.ID() {
		t.Fatalf("the consent is %+v", consent)
	}
}
