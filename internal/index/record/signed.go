package record

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

// A body is its format's number, a CBOR map, and a signature over the bucket's id and those bytes.
//
// The first releases wrote Signed as a CBOR array, and signed the id and that array with its last field zeroed.
const (
	format        = 2
	firstFormat   = 0x87 // starts an array of seven
	recordPurpose = "keyroute index record v1"
	permitPurpose = "keyroute index permit v1"
	readerPurpose = "keyroute index reader permit v1"
	signatureSize = len(identity.Signature{})
	// maxCounter leaves room above any valid counter for the next writes.
	maxCounter = 1<<64 - epochUnit
)

// fields is the map in a body.
type fields struct {
	Name        Name         `cbor:"1,keyasint,omitzero"`
	Stamp       Stamp        `cbor:"2,keyasint"`
	Deleted     bool         `cbor:"3,keyasint,omitempty"`
	Summary     []byte       `cbor:"4,keyasint,omitempty"`
	Detail      []byte       `cbor:"5,keyasint,omitempty"`
	Uploads     [][16]byte   `cbor:"6,keyasint,omitempty"`
	Grants      []Grant      `cbor:"7,keyasint,omitempty"`
	Floor       uint64       `cbor:"8,keyasint,omitempty"`
	Generation  uint64       `cbor:"9,keyasint,omitempty"`
	Salt        [16]byte     `cbor:"10,keyasint"`
	Writer      identity.Key `cbor:"11,keyasint"`
	Permit      *Permit      `cbor:"12,keyasint,omitempty"`
	Issued      []Permit     `cbor:"13,keyasint,omitempty"`
	Closing     *Closing     `cbor:"20,keyasint,omitempty"`
	Readers     []Permit     `cbor:"21,keyasint,omitempty"`
	Device      *countersign `cbor:"22,keyasint,omitempty"`
	Amended     uint64       `cbor:"30,keyasint,omitempty"`
	Retired     []byte       `cbor:"31,keyasint,omitempty"` // 0.4 wrote it, and it means nothing now
	Endorsement *Endorsement `cbor:"49,keyasint,omitempty"`
	Provenance               // has the keys from 40 on
	Lineage                  // and this from 45 on
	Protection               // from 50 on
}

// ErrTooLarge is returned for a record over MaxSize, MaxSummary or MaxUploads.
var ErrTooLarge = errors.New("the index record is too large")

// Permit proves that a bucket's owner once let a member write. It makes a record checkable for good
// by itself. Whether the member may still write is for the current policy to say.
type Permit struct {
	_         struct{} `cbor:",toarray"`
	Member    identity.Key
	Issuer    identity.Key // the owner
	Signature identity.Signature
}

// Covers reports whether the permit is for the member.
func (p Permit) Covers(member identity.Key) bool { return p.Member == member || p.Member == Everyone }

// Signed is a record with the proof of who wrote it.
type Signed struct {
	_          struct{} `cbor:",toarray"`
	Record     Record
	Generation uint64 // in which the record's uploads were written, or last seen named
	Salt       [16]byte
	Writer     identity.Key // a member, never a device: a donated laptop cannot write for its keeper
	Permit     *Permit      // nil if the writer is the owner
	Issued     []Permit     // in a policy, one for each member who may write
	Signature  identity.Signature
	// Readers, in a closing policy, has a permit for each member who may only read. It is good only for the
	// closing's outcome.
	Readers []Permit `cbor:"-"`
	// Endorsement is nil unless the record was written in a strict epoch. Verify does not check it.
	Endorsement *Endorsement `cbor:"-"`
	strange     bool         // it has a field that this program does not know
}

// ErrNewer is for a record with a field that this program does not know.
var ErrNewer = errors.New("it was written by a newer Keyroute: upgrade this device to read it")

// Understood fails if the record has a field that this program does not know. Any field may change what the others
// mean, so such a record must not be acted on, or passed off as read. It can still be stored and copied.
func (s Signed) Understood() error {
	if s.strange {
		return ErrNewer
	}
	return nil
}

// IsSameWrite reports whether two records differ at most in their time, parent and endorsement. A writer signs both if the seats move
// during its write, as those fields must fit the new certificate.
func (s Signed) IsSameWrite(other Signed) bool {
	other.Record.Taken, other.Record.Parent, other.Signature = s.Record.Taken, s.Record.Parent, s.Signature
	other.Record.Dissent, other.Endorsement = s.Record.Dissent, s.Endorsement
	return reflect.DeepEqual(s, other)
}

// Owner is the member whose bucket a verified record is in.
func (s Signed) Owner() identity.Key {
	if s.Permit != nil {
		return s.Permit.Issuer
	}
	return s.Writer
}

// Sign makes the item that stores r. secret is a member's.
func Sign(secret identity.Secret, bucket Bucket, r Record, generation uint64, permit *Permit) (Item, error) {
	return SignOn(nil, secret, bucket, r, generation, permit)
}

// SignOn is Sign, with the countersignature of a device unless that is nil.
func SignOn(device *identity.Secret, secret identity.Secret, bucket Bucket, r Record, generation uint64, permit *Permit) (Item, error) {
	id := bucket.ID()
	s := Signed{Record: r, Generation: generation, Salt: bucket.Salt, Writer: secret.Key(), Permit: permit}
	for _, grant := range r.Grants {
		if grant.Write {
			signature := secret.Sign(permitPurpose, slices.Concat(id[:], grant.Member[:]))
			s.Issued = append(s.Issued, Permit{Member: grant.Member, Issuer: s.Writer, Signature: signature})
		} else if r.Closing != nil {
			name := r.Closing.OutcomeName()
			signature := secret.Sign(readerPurpose, slices.Concat(id[:], grant.Member[:], name[:]))
			s.Readers = append(s.Readers, Permit{Member: grant.Member, Issuer: s.Writer, Signature: signature})
		}
	}
	f := fields{
		Name: r.Entry.Name, Stamp: r.Entry.Stamp, Deleted: r.Entry.Deleted, Summary: r.Entry.Summary,
		Detail: r.Detail, Uploads: r.Uploads, Grants: r.Grants, Floor: r.Floor, Closing: r.Closing, Amended: r.Amended,
		Generation: generation, Salt: s.Salt, Writer: s.Writer, Permit: permit, Issued: s.Issued, Readers: s.Readers,
		Protection: r.Protection, Provenance: r.Provenance, Lineage: r.Lineage,
	}
	item := Item{Key: Key{Bucket: id, Name: r.Entry.Name}, Stamp: r.Entry.Stamp, Body: f.sign(device, secret, id)}
	return item, s.wellFormed(item)
}

// sign makes the body.
func (f fields) sign(device *identity.Secret, secret identity.Secret, id BucketID) []byte {
	if f.Device = nil; device != nil {
		f.Device = &countersign{Key: device.Key(), Signature: device.Sign(devicePurpose, f.countersigned(id))}
	}
	body := append([]byte{format}, codec.Marshal(f)...)
	signature := secret.Sign(recordPurpose, slices.Concat(id[:], body))
	return append(body, signature[:]...)
}

// IsFirstFormat reports whether one of the first releases wrote the body.
func IsFirstFormat(body []byte) bool { return len(body) > 0 && body[0] == firstFormat }

// Decode reads an item's body without checking it.
func Decode(body []byte) (s Signed, err error) {
	end := len(body) - signatureSize
	switch {
	case end < 1:
		err = errors.New("it is too short")
	case body[0] == firstFormat:
		var old Signed // not s, which would then be on the heap for every format
		err = codec.UnmarshalShort(body, &old)
		s = old
	case body[0] == format:
		var f fields
		var known bool
		known, err = codec.UnmarshalKnown(body[1:end], &f)
		entry := Entry{Name: f.Name, Stamp: f.Stamp, Deleted: f.Deleted, Summary: f.Summary}
		s = Signed{
			Record:     Record{Entry: entry, Detail: f.Detail, Uploads: f.Uploads, Grants: f.Grants, Floor: f.Floor, Closing: f.Closing, Amended: f.Amended},
			Generation: f.Generation, Salt: f.Salt, Writer: f.Writer, Permit: f.Permit, Issued: f.Issued, Readers: f.Readers,
			Signature: identity.Signature(body[end:]), Endorsement: f.Endorsement,
		}
		s.Record.Provenance = f.Provenance
		s.Record.Lineage = f.Lineage
		s.Record.Protection = f.Protection
		s.strange = !known
	default:
		err = fmt.Errorf("format %d needs a newer keyroute", body[0])
	}
	if err != nil {
		return Signed{}, fmt.Errorf("malformed record: %w", err)
	}
	return s, nil
}

// Verify decodes an item, and checks that the bucket's owner, or a member with a permit, wrote it.
// It must not depend on the roster: a stored record that stopped verifying would stop every copy of its
// partition.
func Verify(item Item) (Signed, error) {
	s, err := Decode(item.Body)
	if err != nil {
		return s, err
	}
	if item.Key.IsKept() {
		return verifyKept(item, s)
	}
	if err := s.wellFormed(item); err != nil {
		return s, err
	}
	id := item.Key.Bucket
	owns := func(member identity.Key) bool { return Bucket{Owner: member, Salt: s.Salt}.ID() == id }
	permits := func(p *Permit) bool {
		terms := slices.Concat(id[:], p.Member[:])
		return p.Covers(s.Writer) && owns(p.Issuer) && (p.Issuer.Verify(permitPurpose, terms, p.Signature) ||
			item.Key.Name.IsOutcome() && p.Issuer.Verify(readerPurpose, append(terms, item.Key.Name[:]...), p.Signature))
	}
	switch {
	case s.Permit == nil && !owns(s.Writer):
		return s, errors.New("the record's writer is not the bucket's owner")
	case s.Permit != nil && !permits(s.Permit):
		return s, errors.New("the record's writer has no permit from the bucket's owner")
	case item.Key.Name.IsOutcome() && !s.isTrueOutcome(id):
		return s, errors.New("the record is no outcome of a closing, or lacks the owner's consent")
	case !s.Writer.Verify(recordPurpose, message(id, item.Body), s.Signature):
		return s, errors.New("the record's signature is forged")
	}
	return s, nil
}

func (s Signed) wellFormed(item Item) error {
	entry := s.Record.Entry
	switch {
	case len(item.Body) > MaxSize || len(entry.Summary) > MaxSummary || len(s.Record.Uploads) > MaxUploads:
		return ErrTooLarge
	case len(s.Record.Trail) > MaxTrail:
		return ErrTooLarge
	case entry.Name != item.Key.Name || entry.Stamp != item.Stamp:
		return errors.New("the record is filed under another name or version")
	case entry.Stamp.Counter == 0 || entry.Stamp.Counter > maxCounter:
		return errors.New("the record's counter is out of range")
	case entry.Name == PolicyName && s.Permit != nil:
		return errors.New("only a bucket's owner may write its policy")
	case entry.Name != PolicyName && (len(s.Record.Grants) > 0 || s.Record.Floor > 0 || s.Record.Closing != nil):
		return errors.New("only a bucket's policy may hold grants or a floor")
	}
	return s.Record.checkLock()
}

// message is what the writer of a body has signed.
func message(id BucketID, body []byte) []byte {
	signed := slices.Concat(id[:], body[:len(body)-signatureSize])
	if IsFirstFormat(body) {
		signed = append(signed, make([]byte, signatureSize)...)
	}
	return signed
}
