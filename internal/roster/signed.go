package roster

import (
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	signedPurpose = "keyroute roster act v1"
	// The sizes of bodies leave room for fields that later versions add.
	maxBallotBody, maxEraBody = 256, 48 << 10
	// MaxEra is the last of a member's key eras.
	MaxEra = 1024
)

// Signed is a statement whose signature covers its body as it is stored, so a node can check and pass on
// fields that it does not know.
type Signed struct {
	Body []byte             `cbor:"1,keyasint"` // an act
	Sig  identity.Signature `cbor:"2,keyasint"`
}

// act is the body of a Signed. One of Ballot and Era is set.
type act struct {
	Signer identity.Key `cbor:"1,keyasint"`
	Member identity.Key `cbor:"2,keyasint"` // for whom the signer acts
	Ballot *Ballot      `cbor:"3,keyasint,omitempty"`
	Era    *Era         `cbor:"4,keyasint,omitempty"`
}

// Stance is what a ballot says of its motion.
type Stance uint8

// The stances. Of two ballots with one sequence number, the later stance in this list counts.
const (
	For Stance = iota
	Withdrawn
	Against
)

// Ballot is signed by a device. A member's own device votes with it. A laptop signs settlements with it,
// and notes that it saw an expulsion take effect. The recovery key signs the one that makes its member leave.
type Ballot struct {
	Motion   Hash   `cbor:"1,keyasint"`
	Stance   Stance `cbor:"2,keyasint,omitempty"`
	Sequence uint16 `cbor:"3,keyasint,omitempty"` // the highest is the signer's last word
}

// Era begins a new era of a member's keys. It is signed with the recovery key.
type Era struct {
	Number int          `cbor:"1,keyasint"`
	Key    identity.Key `cbor:"2,keyasint"` // the public half, to which others wrap shared keys
	// Revoked is how many of the member's own devices were shut out then. One more means that a device
	// which is shut out may hold this era.
	Revoked int                     `cbor:"3,keyasint,omitempty"`
	Wrapped map[identity.Key][]byte `cbor:"4,keyasint,omitempty"` // the era's secret, for each remaining device
}

// NewBallot signs a ballot for a member.
func NewBallot(cooperative Hash, signer identity.Secret, member identity.Key, b Ballot) Statement {
	return newSigned(cooperative, signer, act{Member: member, Ballot: &b})
}

// NewEra signs the beginning of an era.
func NewEra(cooperative Hash, recovery identity.Secret, member identity.Key, e Era) Statement {
	return newSigned(cooperative, recovery, act{Member: member, Era: &e})
}

func newSigned(cooperative Hash, signer identity.Secret, a act) Statement {
	a.Signer = signer.Key()
	body := codec.Marshal(a)
	return Statement{Signed: &Signed{Body: body, Sig: signer.Sign(signedPurpose, append(cooperative[:], body...))}}
}

func (s *Signed) act() (a act, err error) {
	err = codec.UnmarshalShort(s.Body, &a)
	return a, err
}

// valid lets an act of an unknown kind pass. It becomes no record, so it is ignored.
func (s *Signed) valid(cooperative Hash) bool {
	a, err := s.act()
	switch {
	case err != nil, len(s.Body) > maxEraBody:
		return false
	case a.Ballot != nil && (a.Era != nil || a.Ballot.Stance > Against || len(s.Body) > maxBallotBody):
		return false
	case a.Era != nil && (a.Era.Number < 1 || a.Era.Number > MaxEra):
		return false
	}
	return a.Signer.Verify(signedPurpose, append(cooperative[:], s.Body...), s.Sig)
}
