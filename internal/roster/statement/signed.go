package statement

import (
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	signedPurpose = "keyroute roster act v1"
	// The sizes of bodies leave room for fields that later versions add.
	maxBallotBody, maxRescuesBody, maxEraBody = 256, 6 << 10, 48 << 10
	// MaxEra is the last of a member's key eras.
	MaxEra = 1024
)

// Signed is a statement whose signature covers its body as it is stored, so a node can check and pass on
// fields that it does not know.
type Signed struct {
	Body []byte             `cbor:"1,keyasint"` // an act
	Sig  identity.Signature `cbor:"2,keyasint"`
}

// Act is the body of a Signed. One field is set besides the first two.
type Act struct {
	Signer identity.Key `cbor:"1,keyasint"`
	Member identity.Key `cbor:"2,keyasint"` // for whom the signer acts
	Ballot *Ballot      `cbor:"3,keyasint,omitempty"`
	Era    *Era         `cbor:"4,keyasint,omitempty"`
	// Drained is the sequence number of the terms by which the signer, a laptop, has retired and handed all on.
	Drained uint64 `cbor:"5,keyasint,omitempty"`
	// Rescues has the numbers of rescues that the signer, a laptop, has held, by partition of the index.
	Rescues map[uint16]uint8 `cbor:"6,keyasint,omitempty"`

	Backs    *Successor  `cbor:"7,keyasint,omitempty"` // the signer, a member's own device, votes for it
	Left     roster.Hash `cbor:"8,keyasint,omitzero"`  // see roster.Departure
	LetGo    roster.Hash `cbor:"9,keyasint,omitzero"`  // see roster.View; the signer is the recovery key
	Restored roster.Hash `cbor:"10,keyasint,omitzero"` // see roster.Departure
	// Visits goes with LetGo.
	Visits []roster.Visit `cbor:"11,keyasint,omitempty"`
	// LockYears raises the limit of that name in roster.View. The signer is the recovery key.
	LockYears uint8 `cbor:"15,keyasint,omitempty"`

	Announcement *Announcement `cbor:"20,keyasint,omitempty"` // the signer is a laptop
	Endorsement  *Endorsement  `cbor:"21,keyasint,omitempty"` // the signer is a member's own device

	Panel        Panel             `cbor:"22,keyasint,omitempty"`
	Countersigns *Countersignature `cbor:"23,keyasint,omitempty"`
	Adopts       identity.Key      `cbor:"24,keyasint,omitzero"` // see NewAdoption
	Deputy       *Deputy           `cbor:"40,keyasint,omitempty"`
	Order        *Order            `cbor:"41,keyasint,omitempty"`
	GroupEra     *GroupEra         `cbor:"50,keyasint,omitempty"`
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
// and notes that it saw an expulsion take effect. The recovery key signs the one that makes its member leave, and
// those that agree to a group's term.
type Ballot struct {
	Motion   roster.Hash `cbor:"1,keyasint"`
	Stance   Stance      `cbor:"2,keyasint,omitempty"`
	Sequence uint16      `cbor:"3,keyasint,omitempty"` // the highest is the signer's last word
	Seen     bool        `cbor:"4,keyasint,omitempty"` // its signer's word that the settlement held when it signed
	// Revocations is how many of the member's own devices the signer knew to be shut out.
	Revocations uint16 `cbor:"5,keyasint,omitempty"`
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
func NewBallot(cooperative roster.Hash, signer identity.Secret, member identity.Key, b Ballot) Statement {
	return newSigned(cooperative, signer, Act{Member: member, Ballot: &b})
}

// NewEra signs the beginning of an era.
func NewEra(cooperative roster.Hash, recovery identity.Secret, member identity.Key, e Era) Statement {
	return newSigned(cooperative, recovery, Act{Member: member, Era: &e})
}

// NewAdoption has a keeper take over a laptop that an earlier keeper added to the home, and that no hand-over named.
func NewAdoption(cooperative roster.Hash, recovery identity.Secret, keeper, laptop identity.Key) Statement {
	return newSigned(cooperative, recovery, Act{Member: keeper, Adopts: laptop})
}

// NewDrained signs that a laptop is safe to unplug.
func NewDrained(cooperative roster.Hash, laptop identity.Secret, sequence uint64) Statement {
	return newSigned(cooperative, laptop, Act{Drained: sequence})
}

// NewRescues signs a laptop's note of rescues, as 0.4 did. Only tests of stored rosters need it.
func NewRescues(cooperative roster.Hash, laptop identity.Secret, numbers map[uint16]uint8) Statement {
	return newSigned(cooperative, laptop, Act{Rescues: numbers})
}

func newSigned(cooperative roster.Hash, signer identity.Secret, a Act) Statement {
	a.Signer = signer.Key()
	body := codec.Marshal(a)
	return Statement{Signed: &Signed{Body: body, Sig: signer.Sign(signedPurpose, append(cooperative[:], body...))}}
}

// Act decodes the body.
func (s *Signed) Act() (a Act, err error) {
	err = codec.UnmarshalShort(s.Body, &a)
	return a, err
}

// valid lets an act of an unknown kind pass. It becomes no record, so it is ignored.
func (s *Signed) valid(cooperative roster.Hash) bool {
	a, err := s.Act()
	switch {
	case err != nil, len(s.Body) > maxEraBody:
		return false
	case a.Ballot != nil && (a.Era != nil || a.Ballot.Stance > Against || len(s.Body) > maxBallotBody):
		return false
	case a.Drained != 0 && len(s.Body) > maxBallotBody, len(a.Rescues) > 0 && len(s.Body) > maxRescuesBody:
		return false
	case a.LockYears > roster.MaxLockYears, a.LockYears != 0 && len(s.Body) > maxBallotBody:
		return false
	case !a.validAboutSuccessors(len(s.Body)):
		return false
	case a.Announcement != nil && (!a.Announcement.valid() || len(s.Body) > maxBallotBody):
		return false
	case a.Endorsement != nil && (len(a.Endorsement.Releases) > maxEndorsed || len(s.Body) > maxBallotBody):
		return false
	case len(a.Panel) > 0 && (len(s.Body) > maxPanelBody || !a.Panel.valid()):
		return false
	case (a.Countersigns != nil || !a.Adopts.IsZero() || a.Deputy != nil) && len(s.Body) > maxBallotBody:
		return false
	case a.Order != nil && (a.Order.Serial > MaxOrders || len(s.Body) > maxBallotBody):
		return false
	case a.GroupEra != nil && (!a.GroupEra.valid() || len(s.Body) > maxGroupEraBody):
		return false
	case a.Era != nil && (a.Era.Number < 1 || a.Era.Number > MaxEra):
		return false
	}
	return a.Signer.Verify(signedPurpose, append(cooperative[:], s.Body...), s.Sig)
}

// Era returns the era that a statement begins, or nil.
func (s Statement) Era() *Era {
	if s.Signed == nil {
		return nil
	}
	a, _ := s.Signed.Act() // a malformed one has none
	return a.Era
}
