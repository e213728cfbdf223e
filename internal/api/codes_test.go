package api

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/paste"
)

func TestTheOrganiserCannotAlterAFounder(t *testing.T) {
	own, pledges := founders(t, "Ann", "Bob", "Cat")
	d, err := decodeOne[draft](charterOf(t, pledges), paste.Charter)
	must(t, err)
	d.Pledges[1].Founder.Request.Card.Recovery = d.Pledges[0].Founder.Request.Card.Recovery
	wantError(t, join(own[0], paste.Encode(paste.Charter, d)), "tampered")
}

func TestTypedAddresses(t *testing.T) {
	for text, want := range map[string]string{" 192.0.2.7": "192.0.2.7:7474", "192.0.2.7:9": "192.0.2.7:9", "2001:db8::1": "[2001:db8::1]:7474"} {
		if got, err := parseEndpoint(text, 7474); err != nil || got.String() != want {
			t.Errorf("%q: %v, %v", text, got, err)
		}
	}
	_, err := parseEndpoint("192.0.2", 7474)
	wantError(t, err, "not an IP address")
}

// FuzzCodes reaches behind the checksum, which anyone can compute.
func FuzzCodes(f *testing.F) {
	_, pledges := founders(f, "Ann", "Bob", "Cat")
	d, err := decodeOne[draft](charterOf(f, pledges), paste.Charter)
	must(f, err)
	f.Add(codec.Marshal(d))
	f.Add(codec.Marshal(Invitation{Endpoints: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7")}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var value any
		if codec.Unmarshal(body, &value) != nil {
			return
		}
		if inv, err := parseInvitation(paste.Encode(paste.Invitation, cbor.RawMessage(body))); err == nil && len(inv.peers()) > maxEndpoints {
			t.Error("too many endpoints")
		}
		var d draft
		if codec.Unmarshal(body, &d) == nil {
			if charter, err := d.charter(level.Supported); err == nil && len(charter.Homes) < minHomes {
				t.Error("too few homes")
			}
		}
	})
}

func TestANameIsFoundHoweverItsAccentsAreTyped(t *testing.T) {
	got, err := pick([]string{"Zoe", "Zo\u00eb"}, "zoe\u0308", "member", "", func(name string) (string, string) { return name, strings.Repeat("0", 16) })
	if err != nil || got != "Zo\u00eb" {
		t.Errorf("%q, %v", got, err)
	}
}

func TestAnInvitationCarriesLastingAddressesBesideItsOldForm(t *testing.T) {
	inv := Invitation{lasting: []string{"home.example:7475", "no port"}}
	old := paste.Encode(paste.Invitation, Invitation{})
	text := inv.encode(paste.Invitation, inv)
	got, err := parseInvitation(text)
	if err != nil || !strings.HasPrefix(text, old) || !slices.Equal(got.peers(), inv.lasting[:1]) {
		t.Errorf("%s gives the peers %q, and %v", text, got.peers(), err)
	}
}

// Release 0.5 writes and reads only codes of version 1, and builds a charter of level 2 from them.
func TestAllFoundersBuildTheSameCharterWhateverTheirRelease(t *testing.T) {
	own, pledges := founders(t, "Ann", "Bob", "Cat")
	ours := charterOf(t, pledges)
	if strings.Contains(ours, "keyroute-charter-1-") {
		t.Error("0.5 would take this code, and build another charter from it")
	}
	d, err := decodeOne[draft](ours, paste.Charter)
	must(t, err)
	for i, c := range []struct {
		code string
		want level.Level
	}{{ours, level.Supported}, {paste.Encode(paste.Charter, d), level.Releases}} {
		plan, err := (&desk{site: own[i]}).planJoining(t.Context(), SetupRequest{Text: c.code})
		must(t, err)
		if got := plan.charter.Level(); got != c.want {
			t.Errorf("the cooperative begins at level %d, want %d", got, c.want)
		}
	}
}

func TestAnInvitationIsRefusedByReleasesThatCannotReadTheCharter(t *testing.T) {
	versions := map[level.Level]string{level.First: "-1-", level.Releases: "-1-", level.Checks: "-2-", level.Fourth: "-3-"}
	for founded, want := range versions {
		inv := Invitation{founded: founded}
		code := inv.encode(paste.Invitation, inv)
		if _, err := parseInvitation(code); err != nil || !strings.Contains(code, want) {
			t.Errorf("founded at level %d: %s, %v", founded, code, err)
		}
	}
}
