// Package statement defines what a roster is made of: the charter, and what members and their devices sign.
package statement

import (
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Statement is one fact in the roster. Exactly one field is set. The first five kinds are fixed for ever,
// as stored signatures cover their fields. Whatever is new goes into Signed.
type Statement struct {
	Motion *Motion `cbor:"1,keyasint,omitempty"`
	Vote   *Vote   `cbor:"2,keyasint,omitempty"`
	Claim  *Claim  `cbor:"3,keyasint,omitempty"`
	Revoke *Revoke `cbor:"4,keyasint,omitempty"`
	Terms  *Terms  `cbor:"5,keyasint,omitempty"`
	Signed *Signed `cbor:"6,keyasint,omitempty"`
}

// Request is a newcomer's wish to join, signed with the key on the card.
type Request struct {
	_    struct{} `cbor:",toarray"`
	Card Card
	Sig  identity.Signature
}

// Vote is how members supported motions before devices signed ballots. It is signed with the member's key,
// which a stolen device keeps, so nothing makes one now. Stored rosters hold them.
type Vote struct {
	_      struct{} `cbor:",toarray"`
	Motion roster.Hash
	Member identity.Key
	Sig    identity.Signature
}

// Offer is a device's consent to belong to one member, as a host if it has a capacity.
type Offer struct {
	_        struct{} `cbor:",toarray"`
	Device   identity.Key
	Member   identity.Key
	Name     string
	Capacity int64
	Sig      identity.Signature
}

// Claim is a member's acceptance of an offer, signed with the recovery key.
type Claim struct {
	_        struct{} `cbor:",toarray"`
	Offer    Offer
	Home     roster.HomeID
	Recovery identity.Key
	Sig      identity.Signature
}

// Revoke shuts a device out for ever. It is signed with its member's recovery key.
type Revoke struct {
	_        struct{} `cbor:",toarray"`
	Device   identity.Key
	Member   identity.Key
	Recovery identity.Key
	Sig      identity.Signature
}

// MaxTerms is how often a host may change its terms, each of which moves blocks, before it can only retire.
const MaxTerms = 64

// TermsNumber orders terms. All that come after MaxTerms share a number.
func TermsNumber(sequence uint64) uint64 { return min(sequence, MaxTerms+1) }

// Terms is what a host gives now, signed by the host. The highest number counts. A host that signs two with that
// number is retired. If a rule chose between them, the host could flood the roster with terms that each beat the
// last.
type Terms struct {
	_        struct{} `cbor:",toarray"`
	Device   identity.Key
	Sequence uint64
	Capacity int64
	Retiring bool
	Sig      identity.Signature
}

// signable is a structure with one signature of its own.
type signable interface {
	// content is everything but the signature, after a word that tells the types apart.
	content() []any
}

func (r *Request) content() []any { return []any{"request", r.Card} }
func (v *Vote) content() []any    { return []any{"vote", v.Motion, v.Member} }
func (o *Offer) content() []any   { return []any{"offer", o.Device, o.Member, o.Name, o.Capacity} }
func (c *Claim) content() []any   { return []any{"claim", c.Offer.content(), c.Home, c.Recovery} }
func (r *Revoke) content() []any  { return []any{"revoke", r.Device, r.Member, r.Recovery} }
func (t *Terms) content() []any {
	return []any{"terms", t.Device, t.Sequence, t.Capacity, t.Retiring}
}

const purpose = "keyroute roster v1"

// A signature covers the cooperative's hash, so it means nothing in any other.
func sign(cooperative roster.Hash, s signable, by identity.Secret) identity.Signature {
	return by.Sign(purpose, append(cooperative[:], codec.Marshal(s.content())...))
}

func signed(cooperative roster.Hash, s signable, by identity.Key, sig identity.Signature) bool {
	return by.Verify(purpose, append(cooperative[:], codec.Marshal(s.content())...), sig)
}

// NewRequest asks to join a cooperative. A founder, who has none yet, names the zero hash.
func NewRequest(cooperative roster.Hash, member identity.Secret, recovery identity.Key, name string) *Request {
	r := &Request{Card: Card{Key: member.Key(), Recovery: recovery, Name: name}}
	r.Sig = sign(cooperative, r, member)
	return r
}

// Valid reports whether the request is well formed and signed for this cooperative.
func (r *Request) Valid(cooperative roster.Hash) bool {
	return CheckName(r.Card.Name) == nil && signed(cooperative, r, r.Card.Key, r.Sig)
}

// NewOffer gives a device's consent.
func NewOffer(cooperative roster.Hash, device identity.Secret, member identity.Key, name string, capacity int64) Offer {
	o := Offer{Device: device.Key(), Member: member, Name: name, Capacity: capacity}
	o.Sig = sign(cooperative, &o, device)
	return o
}

// Valid reports whether the offer is well formed and signed for this cooperative.
func (o *Offer) Valid(cooperative roster.Hash) bool {
	return CheckName(o.Name) == nil && checkCapacity(o.Capacity) == nil && signed(cooperative, o, o.Device, o.Sig)
}

// NewClaim accepts an offer. The home is zero unless the offer is of a host.
func NewClaim(cooperative roster.Hash, recovery identity.Secret, offer Offer, home roster.HomeID) Statement {
	c := &Claim{Offer: offer, Home: home, Recovery: recovery.Key()}
	c.Sig = sign(cooperative, c, recovery)
	return Statement{Claim: c}
}

// NewRevoke shuts one of a member's devices out.
func NewRevoke(cooperative roster.Hash, recovery identity.Secret, member, device identity.Key) Statement {
	r := &Revoke{Device: device, Member: member, Recovery: recovery.Key()}
	r.Sig = sign(cooperative, r, recovery)
	return Statement{Revoke: r}
}

// NewTerms changes what a host gives.
func NewTerms(cooperative roster.Hash, host identity.Secret, sequence uint64, capacity int64, retiring bool) Statement {
	t := &Terms{Device: host.Key(), Sequence: sequence, Capacity: capacity, Retiring: retiring}
	t.Sig = sign(cooperative, t, host)
	return Statement{Terms: t}
}

// ID names a statement. It leaves signatures out, so that signing the same thing again makes no new
// statement. It is zero unless exactly one field is set.
func (s Statement) ID() roster.Hash {
	switch {
	case s.Motion != nil && s == Statement{Motion: s.Motion}:
		return s.Motion.ID()
	case s.Vote != nil && s == Statement{Vote: s.Vote}:
		return HashOf("statement", s.Vote.content())
	case s.Claim != nil && s == Statement{Claim: s.Claim}:
		return HashOf("statement", s.Claim.content())
	case s.Revoke != nil && s == Statement{Revoke: s.Revoke}:
		return HashOf("statement", s.Revoke.content())
	case s.Terms != nil && s == Statement{Terms: s.Terms}:
		return HashOf("statement", s.Terms.content())
	case s.Signed != nil && s == Statement{Signed: s.Signed}:
		return HashOf("signed", s.Signed.Body)
	}
	return roster.Hash{}
}

// Device is the device that a claim, a revocation or terms are about, and otherwise zero.
func (s Statement) Device() identity.Key {
	switch {
	case s.Claim != nil:
		return s.Claim.Offer.Device
	case s.Revoke != nil:
		return s.Revoke.Device
	case s.Terms != nil:
		return s.Terms.Device
	}
	return identity.Key{}
}

// Valid checks form and signatures of a statement that has an ID. Whether its signer has any say
// is for the fold to decide.
func (s Statement) Valid(cooperative roster.Hash) bool {
	switch {
	case s.Motion != nil:
		return s.Motion.valid(cooperative)
	case s.Vote != nil:
		return signed(cooperative, s.Vote, s.Vote.Member, s.Vote.Sig)
	case s.Claim != nil:
		c := s.Claim
		return (c.Offer.Capacity > 0) == (c.Home != roster.HomeID{}) && c.Offer.Valid(cooperative) &&
			signed(cooperative, c, c.Recovery, c.Sig)
	case s.Revoke != nil:
		return signed(cooperative, s.Revoke, s.Revoke.Recovery, s.Revoke.Sig)
	case s.Terms != nil:
		t := s.Terms
		return t.Capacity > 0 && checkCapacity(t.Capacity) == nil && signed(cooperative, t, t.Device, t.Sig)
	default:
		return s.Signed.valid(cooperative)
	}
}
