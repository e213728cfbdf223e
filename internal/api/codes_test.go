package api

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"keyroute.example/keyroute/internal/codec"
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
			if charter, err := d.charter(); err == nil && len(charter.Homes) < minHomes {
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
	text := inv.withLasting(paste.Encode(paste.Invitation, inv))
	got, err := parseInvitation(text)
	if err != nil || !strings.HasPrefix(text, old) || !slices.Equal(got.peers(), inv.lasting[:1]) {
		t.Errorf("%s gives the peers %q, and %v", text, got.peers(), err)
	}
}
