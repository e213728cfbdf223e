// Package format says what a bucket's records hold, and seals and opens them.
package format

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// A record's name starts with its kind, so that one sorted index holds them all apart.
const (
	KindBucket  = "b" // + bucket name, in the catalog
	KindObject  = "o" // + key
	KindPart    = "p" // + upload id + part number
	KindUpload  = "u" // + upload id + key
	KindVersion = "v" // see VersionName
	KindSetting = "s" // + the name of one of the bucket's settings
	KindTile    = "t" // + a name that the members' page chooses, from level.Fourth
)

// How an upload's bytes are cut into blocks.
const (
	ChunksPerBlock = block.MaxSize / block.ChunkSize
	PlainBlock     = ChunksPerBlock * seal.PlainChunk
)

// S3's limits on a multipart upload. A copy of one that is sealed anew is a single segment.
const (
	MaxParts    = 10000
	MaxPartSize = 5 << 30
	MaxObject   = MaxParts * MaxPartSize
)

// Attributes are headers, by lower-case name.
type Attributes map[string]string

var (
	errInconsistent = errors.New("a record contradicts its own name or size")
	errUnkept       = errors.New("a record was written so that its contents would not be kept")
)

// Summary is the plaintext of index.Entry.Summary.
type Summary struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Size     int64
	MD5      [16]byte
	Parts    uint16 // zero unless it was a multipart upload
	Modified int64  // Unix milliseconds, by the seats' clocks; of an upload, when it began

	// Notes follow the array. They repeat what a listing needs of the detail: the attributes of a part or a tile, or a
	// small object's location.
	Notes []byte `cbor:"-"`
	// Earlier follows the notes. It is the latest time at which a client can have fetched a version that this one has
	// replaced. It is zero if that was in an earlier second than Modified, except in a tombstone.
	Earlier int64 `cbor:"-"`
	// Guest follows that. It is the TagOf the member whose quota the blocks take, or zero if that is the bucket's
	// owner.
	Guest uint64 `cbor:"-"`
	// EarlierDate is next. It is the latest Modified of any version that this one has replaced, and is zero as Earlier
	// is. A marker may have an earlier one: that of the version which it hides, if no other version had it.
	EarlierDate int64 `cbor:"-"`
	// Label follows it.
	Label Label `cbor:"-"`
	// OwnDate is next. From level.Fourth it repeats what an object's attributes say, as Attributes.OwnDate reads them.
	OwnDate int64 `cbor:"-"`
	// Original is next. It is set in the copy that a renaming has made, from level.Fourth.
	Original Original `cbor:"-"`
	// Ahead comes last, from level.Fourth. It is the latest Unix second that a client has signed in a write of this name,
	// if that was still to come when the record was made.
	Ahead int64 `cbor:"-"`
}

// Original is the record that a renaming has copied, and deletes unless it has changed.
type Original struct {
	_     struct{} `cbor:",toarray"`
	Name  index.Name
	Stamp index.Stamp
}

// IsZero reports whether there is none.
func (o Original) IsZero() bool { return o == Original{} }

// TagOf is short for a member's key.
func TagOf(member identity.Key) uint64 { return binary.BigEndian.Uint64(member[:]) }

// noNotes is CBOR's null.
const noNotes = 0xf6

// Encode returns the plaintext.
func (s Summary) Encode() []byte {
	plain := append(codec.Marshal(s), s.Notes...)
	var more []any // up to the last that is set
	switch {
	case s.Ahead != 0:
		more = []any{s.Earlier, s.Guest, s.EarlierDate, s.Label, s.OwnDate, s.Original, s.Ahead}
	case !s.Original.IsZero():
		more = []any{s.Earlier, s.Guest, s.EarlierDate, s.Label, s.OwnDate, s.Original}
	case s.OwnDate != 0:
		more = []any{s.Earlier, s.Guest, s.EarlierDate, s.Label, s.OwnDate}
	case !s.Label.isZero():
		more = []any{s.Earlier, s.Guest, s.EarlierDate, s.Label}
	case s.EarlierDate != 0:
		more = []any{s.Earlier, s.Guest, s.EarlierDate}
	case s.Guest != 0:
		more = []any{s.Earlier, s.Guest}
	case s.Earlier != 0:
		more = []any{s.Earlier}
	default:
		return plain
	}
	if len(s.Notes) == 0 {
		plain = append(plain, noNotes)
	}
	for _, field := range more {
		plain = append(plain, codec.Marshal(field)...)
	}
	return plain
}

// DecodeSummary reverses Encode, and ignores any padding.
func DecodeSummary(plain []byte) (s Summary, err error) {
	notes, err := codec.UnmarshalFirst(plain, &s)
	if err != nil || len(notes) == 0 || notes[0] == 0 {
		return s, err
	}
	rest, err := codec.UnmarshalFirst(notes, new(cbor.RawMessage))
	if notes[0] != noNotes {
		s.Notes = notes[:len(notes)-len(rest)]
	}
	for _, field := range [...]any{&s.Earlier, &s.Guest, &s.EarlierDate, &s.Label, &s.OwnDate, &s.Original, &s.Ahead} {
		switch {
		case err != nil || len(rest) == 0:
		case rest[0] == 0: // the number zero, or padding
			rest = rest[1:]
		default:
			rest, err = codec.UnmarshalFirst(rest, field)
		}
	}
	return s, err
}

// Time is when the record was written.
func (s Summary) Time() time.Time { return time.UnixMilli(s.Modified).UTC() }

// Detail is the plaintext of index.Record.Detail.
type Detail struct {
	Attributes Attributes  `cbor:"1,keyasint,omitempty"`
	Segments   []Segment   `cbor:"2,keyasint,omitempty"` // one, or one for each part
	Completed  *Completion `cbor:"4,keyasint,omitempty"` // on the tombstone of a multipart upload
	Share                  // in the catalog
	// Releases up to 0.4 also wrote the keys 7 and 8.

	// AccessKey is the ID of the S3 key whose request made the record, if any did.
	AccessKey string `cbor:"10,keyasint,omitempty"`

	// Taken is when the seats took the write that made the version, in Unix milliseconds. Zero means this record.
	Taken int64 `cbor:"30,keyasint,omitzero"`
	// Lock is the version's. Seats go by the one in the version's own record, where it is in the clear.
	Lock    index.Lock      `cbor:"31,keyasint,omitzero"`
	Filed   bool            `cbor:"32,keyasint,omitzero"`  // see Head
	Pending []pendingDetail `cbor:"33,keyasint,omitempty"` // one for each in the summary's Label
	// CompletedAs is the Label of Completed's result.
	CompletedAs *Label `cbor:"34,keyasint,omitempty"`
	// Receipt is of the write that made this very record. No later one carries it on.
	Receipt Receipt `cbor:"35,keyasint,omitzero"`
}

// Content is a record in the clear.
type Content struct {
	Summary Summary
	Detail  Detail
	Deleted bool
	Waiver  []byte // see index.Record
}

// place binds a sealed field to its record, so that a host can move it to no other name or version,
// and can neither delete nor undelete.
func place(entry index.Entry, field string) []byte {
	entry.Summary = []byte(field)
	return codec.Marshal(entry)
}

// Seal makes the record that hosts keep.
func Seal(keys *seal.Bucket, id seal.KeyID, stamp index.Stamp, c Content) (index.Record, error) {
	entry := index.Entry{Name: Hash(keys.NameKey(), c.Summary.Name), Stamp: stamp, Deleted: c.Deleted}
	record := index.Record{Entry: entry}
	record.Fleeting = isFleeting(c.Summary.Name)
	err := c.check()
	if err != nil {
		return record, err
	}
	record.Kin = c.kin(keys.NameKey())
	switch {
	case strings.HasPrefix(c.Summary.Name, KindPart), strings.HasPrefix(c.Summary.Name, KindTile):
		c.Summary.Notes = codec.Marshal(c.Detail.Attributes)
	case IsVersion(c.Summary.Name):
		err = protect(keys, id, &c, &record)
	default:
		c.Summary.Notes = c.location()
	}
	if err != nil {
		return record, err
	}
	if record.Entry.Summary, err = sealField(keys, id, entry, "summary", c.Summary.Encode()); err != nil {
		return record, err
	}
	if record.Detail, err = sealField(keys, id, entry, "detail", codec.Marshal(c.Detail)); err != nil {
		return record, err
	}
	for _, s := range c.allSegments() {
		if s.Size > 0 {
			record.Uploads = append(record.Uploads, s.Upload)
		}
	}
	return record, nil
}

// Open reverses Seal.
func Open(keys *seal.Bucket, record index.Record) (Content, error) {
	c := Content{Deleted: record.Entry.Deleted}
	var err error
	if c.Summary, err = OpenSummary(keys, record.Entry); err != nil {
		return c, err
	}
	at, sealed := unsalt(record.Entry, "detail", record.Detail)
	if err = OpenField(keys, at, sealed, &c.Detail); err != nil {
		return c, err
	}
	if IsVersion(c.Summary.Name) {
		unprotect(keys, record, &c)
	}
	if !c.isKeptBy(record) {
		return c, errUnkept
	}
	return c, c.check()
}

// isFleeting reports whether a name is that of a multipart upload, a part or a tile. Nobody has been told that the
// first two are saved as an object, and the object that they become names their blocks. A tile can be made again.
func isFleeting(name string) bool {
	return strings.HasPrefix(name, KindUpload) || strings.HasPrefix(name, KindPart) || strings.HasPrefix(name, KindTile)
}

// isKeptBy reports whether the record's clear fields have the seats keep the content. Otherwise a stolen device could
// swap an object for one that reads the same, wait unnoticed until the first has left the past, and so lose it with no
// undo.
func (c Content) isKeptBy(record index.Record) bool {
	named := record.Uploads // in the order of the segments
	for _, s := range c.allSegments() {
		if len(named) > 0 && named[0] == s.Upload {
			named = named[1:]
		} else if s.Size > 0 {
			return false
		}
	}
	return !record.Fleeting || isFleeting(c.Summary.Name)
}

// check is what both Seal and Open demand, so that no record is written which cannot be read.
func (c Content) check() error {
	left := c.Summary.Size
	for _, s := range c.Detail.Segments {
		if s.Size < 0 || s.Size > left {
			return errInconsistent
		}
		left -= s.Size
	}
	if left != 0 || c.Summary.Size > MaxObject {
		return errInconsistent
	}
	if lock := c.Detail.Lock; lock.Mode > index.Compliance || c.Deleted && !lock.IsZero() {
		return errInconsistent
	}
	return c.checkChanges()
}

// OpenSummary opens the part of a record that a listing needs.
func OpenSummary(keys *seal.Bucket, entry index.Entry) (Summary, error) {
	plain, err := keys.Open(unsalt(entry, "summary", entry.Summary))
	if err != nil {
		return Summary{}, fmt.Errorf("a record does not open: %w", err)
	}
	s, err := DecodeSummary(plain)
	if err == nil && (Hash(keys.NameKey(), s.Name) != entry.Name || s.Size < 0 || s.unnameable()) {
		err = errInconsistent
	}
	return s, err
}

// MaxKey is the length of the longest key.
const MaxKey = 1024

// unnameable reports whether no request could name the object. A guest's would keep its bucket from being deleted.
func (s Summary) unnameable() bool {
	key, isObject := KeyOf(s.Name)
	if IsVersion(s.Name) && s.Name != VersionName(key, s.Label.ID) {
		return true
	}
	return isObject && (key == "" || len(key) > MaxKey)
}

// OpenField opens and decodes a sealed value.
func OpenField(keys *seal.Bucket, place, sealed []byte, into any) error {
	plain, err := keys.Open(place, sealed)
	if err == nil {
		_, err = codec.UnmarshalFirst(plain, into)
	}
	if err != nil {
		return fmt.Errorf("a record does not open: %w", err)
	}
	return nil
}

// Share is what a member's catalog says of another member's bucket.
type Share struct {
	Shared *index.Bucket `cbor:"3,keyasint,omitempty"`
	Names  *seal.NameKey `cbor:"5,keyasint,omitempty"` // so that a first request need not wait for the policy
	Link   *seal.Key     `cbor:"6,keyasint,omitempty"`
	Floor  *uint64       `cbor:"9,keyasint,omitempty"` // of the bucket's latest life that the member is known to have seen
	// Successor is the index in which the bucket lies, or zero for the original.
	Successor [32]byte `cbor:"21,keyasint,omitzero"`
	// Dismissed says that the member has deleted the bucket while its owner was out. It is absent for as long as the
	// seats refuse them.
	Dismissed bool `cbor:"20,keyasint,omitzero"`
	// Gate is the last key that another member has handed over, to go with the Link.
	Gate *seal.Key `cbor:"50,keyasint,omitempty"`
}

// Completion lets a repeated CompleteUpload answer as the first did.
type Completion struct {
	_      struct{} `cbor:",toarray"`
	Parts  [32]byte // hash of the request's list of parts
	Result Summary  // its Label is kept in the Detail
	// Attributes are kept there too.
	Attributes Attributes `cbor:"-"`
}

const locationSize = len(block.UploadID{}) + len(seal.Key{}) + 2

// location encodes where an object of one block is, and is nil for any other. A larger one gains little from it.
func (c Content) location() []byte {
	if len(c.Detail.Segments) != 1 || c.Summary.Size == 0 || c.Summary.Size > PlainBlock || c.Detail.Segments[0].Striped {
		return nil
	}
	s := c.Detail.Segments[0]
	raw := binary.BigEndian.AppendUint16(slices.Concat(s.Upload[:], s.Key[:]), uint16(s.Volume(0)))
	if !s.IsUnsigned() { // one byte says so, as the signer itself would make every listing longer
		raw = append(raw, 1)
	}
	return codec.Marshal(raw)
}

// Located reverses location. It returns nothing if the summary has none.
func Located(s Summary) Content {
	var raw []byte
	if codec.Unmarshal(s.Notes, &raw) != nil || len(raw) < locationSize || s.Size <= 0 || s.Size > PlainBlock {
		return Content{}
	}
	only := Segment{Upload: block.UploadID(raw), Key: seal.Key(raw[len(block.UploadID{}):]), Size: s.Size}
	only.Volumes = []VolumeRun{{Volume: block.Volume(binary.BigEndian.Uint16(raw[locationSize-2:]))}}
	only.SignerUnknown = len(raw) > locationSize
	return Content{Summary: s, Detail: Detail{Segments: []Segment{only}}}
}

// AsListed returns segments as Located would describe them.
func AsListed(segments []Segment) []Segment {
	if len(segments) != 1 {
		return segments
	}
	only := segments[0]
	only.SignerUnknown = !only.IsUnsigned()
	only.Signer, only.Mark, only.Hashes, only.Vouch = identity.Key{}, [8]byte{}, nil, identity.Signature{}
	return []Segment{only}
}
