package record

// A writer's signature shows neither that it may still write, nor that the record's time, parent and lock are true. Seats
// check those against the write's certificate. So that any host can tell later that this was done, two seats endorse the record
// before it is stored. One of them is honest. journal/one-liar.md has the other designs.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

// Endorsers is how many seats endorse a record.
const Endorsers = 2

const endorsementPurpose = "keyroute index endorsement v1"

var errNoOutline = errors.New("the record is not in the form that seats endorse")

// Endorsement is the word of two seats that a record passed their checks in an epoch.
type Endorsement struct {
	_          struct{} `cbor:",toarray"`
	Epoch      uint64
	By         [Endorsers]Tag
	Signatures [Endorsers]identity.Signature // of the Terms
}

// Outline is a record with a hash in place of its contents, which may be large. It has all that a seat checks.
type Outline struct {
	_          struct{} `cbor:",toarray"`
	Fields     []byte
	Contents   [sha256.Size]byte // as in a Guard
	HasUploads bool
}

// Terms is what an endorser signs.
type Terms struct {
	_         struct{} `cbor:",toarray"`
	Successor [32]byte // the index that the epoch is of, and zero for the original
	Epoch     uint64
	Bucket    BucketID
	Outline   Outline
}

// Sign makes a seat's signature.
func (t Terms) Sign(seat identity.Secret) identity.Signature {
	return seat.Sign(endorsementPurpose, codec.Marshal(t))
}

// SignedBy checks a seat's signature.
func (t Terms) SignedBy(seat identity.Key, signature identity.Signature) bool {
	return seat.Verify(endorsementPurpose, codec.Marshal(t), signature)
}

// fieldsOf decodes a body, and fails unless the result encodes to the same bytes. An endorsement covers no others.
func fieldsOf(body []byte) (f fields, _ error) {
	end := len(body) - signatureSize
	if end < 1 || body[0] != format || codec.UnmarshalShort(body[1:end], &f) != nil || !bytes.Equal(codec.Marshal(f), body[1:end]) {
		return f, errNoOutline
	}
	return f, nil
}

// OutlineOf is the same for a body before and after it is endorsed.
func OutlineOf(body []byte) (Outline, error) {
	f, err := fieldsOf(body)
	o := Outline{Contents: hashContents(f.Summary, f.Detail, f.Uploads), HasUploads: len(f.Uploads) > 0}
	f.Uploads, f.Device, f.Endorsement = nil, nil, nil
	if !f.Name.Guarded() { // seats read a policy's era and an outcome's consent
		f.Summary, f.Detail = nil, nil
	}
	o.Fields = codec.Marshal(f)
	return o, err
}

// Decode returns a stand-in for the record, which gives the same answers to a seat's checks.
func (o Outline) Decode() (Signed, error) {
	s, err := Decode(slices.Concat([]byte{format}, o.Fields, make([]byte, signatureSize)))
	s.Record.contents = &o.Contents
	if o.HasUploads {
		s.Record.Uploads = make([][16]byte, 1)
	}
	return s, err
}

// Endorsed signs an item again, with the endorsement in it. The secrets are as for SignOn.
func Endorsed(device *identity.Secret, secret identity.Secret, item Item, endorsement Endorsement) (Item, error) {
	f, err := fieldsOf(item.Body)
	if err != nil {
		return item, err
	}
	f.Endorsement = &endorsement
	if item.Body = f.sign(device, secret, item.Key.Bucket); len(item.Body) > MaxSize {
		return item, ErrTooLarge
	}
	return item, nil
}
