package api

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// maxEndpoints bounds how many addresses one pasted code can make a node dial.
const maxEndpoints = 16

// Invitation says which cooperative a node is in and how to reach it. It is also the node's ticket.
// It holds no secret and admits nobody.
type Invitation struct {
	_           struct{} `cbor:",toarray"`
	Cooperative roster.Hash
	Device      identity.Key // that made it
	Member      identity.Key // whose device that is; zero if it is not admitted yet
	Endpoints   []netip.AddrPort

	lasting []string    // which travel in a code of their own
	founded level.Level // see codeVersion
}

// codeVersion is that of the codes which lead into a cooperative that was founded at a level. A release that cannot read
// its charter then refuses them, and says why. foundingLevel is the reverse.
func codeVersion(founded level.Level) int { return 1 + max(0, int(founded)-int(level.Releases)) }

func foundingLevel(version int) level.Level { return level.Releases + level.Level(version-1) }

// encode writes v, which is or holds the invitation. The lasting addresses are joined to it, so that people copy both
// as one word.
func (inv Invitation) encode(kind paste.Kind, v any) string {
	code := paste.EncodeVersion(kind, codeVersion(inv.founded), v)
	if len(inv.lasting) == 0 {
		return code
	}
	return code + "-" + paste.Encode(paste.Lasting, inv.lasting)
}

// approved is an invitation that members voted for beforehand. Whoever uses it first is admitted.
type approved struct {
	Invitation Invitation `cbor:"1,keyasint"`
	Seed       [32]byte   `cbor:"2,keyasint"`
}

// founder is a founder and their first device. Both sign for the zero hash, as there is no charter yet.
type founder struct {
	_       struct{} `cbor:",toarray"`
	Request statement.Request
	Device  statement.Offer
}

// pledge is a founder and a laptop in their home.
type pledge struct {
	_       struct{} `cbor:",toarray"`
	Founder founder
	Laptop  statement.Offer
	Address string // where others can reach the laptop, if it has an open port
}

// draft is what each founder builds the charter from, checking every signature on the way.
type draft struct {
	_         struct{} `cbor:",toarray"`
	Threshold int
	Quota     int64
	Pledges   []pledge
}

// uses tells someone with the wrong kind of code what to do with it.
var uses = map[paste.Kind]string{
	paste.Invitation: "give it to `keyroute join`, `keyroute donate`, `keyroute recover` or `keyroute connect`",
	paste.Approved:   "a newcomer gives it to `keyroute join`",
	paste.Request:    "a member gives it to `keyroute vouch`",
	paste.Offer:      "the keeper of the laptop's home gives it to `keyroute device add`",
	paste.Founder:    "give it to `keyroute donate` on the founder's laptop",
	paste.Pledge:     "give it, with the other founders' pledges, to `keyroute found finish`",
	paste.Charter:    "give it to `keyroute join` on each founding device",
	paste.Lasting:    "it is only the end of an invitation, so copy all of that",
	paste.Share:      "give it to `keyroute bucket accept`",
}

var errHoldsPhrase = errors.New("WARNING: that text holds a recovery phrase, so nothing was done. " +
	"Whoever sees a phrase can read and " +
	"delete its member's data for ever. Delete this text and every copy that was sent, and use only the code, " +
	"which set-up keeps in " +
	CodeFile + ". If the phrase has reached anyone else, its owner should start again with a new one, " +
	"in a new directory")

// findAll returns the distinct codes of the wanted kinds in text, which may quote others too.
func findAll(text string, wanted ...paste.Kind) ([]paste.Code, error) {
	if phrase.In(text) {
		return nil, errHoldsPhrase
	}
	codes, err := paste.Find(text)
	if err != nil {
		return nil, err
	}
	other := codes[0].Kind
	codes = slices.DeleteFunc(codes, func(c paste.Code) bool { return !slices.Contains(wanted, c.Kind) })
	if len(codes) == 0 {
		return nil, fmt.Errorf("this command needs the %s code, but got the %s code: %s", wanted[0], other, uses[other])
	}
	return codes, nil
}

func findOne(text string, wanted ...paste.Kind) (paste.Code, error) {
	codes, err := findAll(text, wanted...)
	if err != nil {
		return paste.Code{}, err
	}
	if len(codes) > 1 {
		return paste.Code{}, fmt.Errorf("that text holds %d different codes: give only the one that you mean",
			len(codes))
	}
	return codes[0], nil
}

func decodeOne[T any](text string, kind paste.Kind) (v T, err error) {
	code, err := findOne(text, kind)
	if err != nil {
		return v, err
	}
	return v, code.Decode(&v)
}

// parseInvitation finds an invitation or ticket in text.
func parseInvitation(text string) (Invitation, error) {
	inv, err := decodeOne[Invitation](text, paste.Invitation)
	return inv.tidied().lastingFrom(text), err
}

// lastingFrom adds the lasting addresses in the text that held the invitation.
func (inv Invitation) lastingFrom(text string) Invitation {
	inv.lasting, _ = decodeOne[[]string](text, paste.Lasting) // there may be none
	inv.lasting = slices.DeleteFunc(inv.lasting, func(address string) bool { return !mesh.MayBeLasting(address) })
	inv.lasting = inv.lasting[:min(len(inv.lasting), mesh.LastingTries)]
	return inv
}

func (inv Invitation) tidied() Invitation {
	unusable := func(e netip.AddrPort) bool { return !e.IsValid() || e.Port() == 0 }
	inv.Endpoints = slices.DeleteFunc(inv.Endpoints, unusable)
	inv.Endpoints = inv.Endpoints[:min(len(inv.Endpoints), maxEndpoints)]
	return inv
}

func (inv Invitation) peers() (peers []string) {
	for _, e := range inv.Endpoints {
		peers = append(peers, e.String())
	}
	return append(peers, inv.lasting...)
}
