package object

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// A record's name starts with its kind, so that one sorted index holds them all apart.
const (
	kindBucket = "b" // + bucket name, in the catalog
	kindObject = "o" // + key
	kindPart   = "p" // + upload id + part number
	kindUpload = "u" // + upload id + key
)

var errInconsistent = errors.New("a record contradicts its own name or size")

// summary is the plaintext of index.Entry.Summary.
type summary struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Size     int64
	MD5      [16]byte
	Parts    uint16 // zero unless it was a multipart upload
	Modified int64  // Unix milliseconds, for display only

	// notes follow the array. They repeat what a listing needs of the detail: a part's attributes, or a small object's location.
	notes []byte
}

func (s summary) encode() []byte { return append(codec.Marshal(s), s.notes...) }

// decodeSummary reverses encode, and ignores any padding.
func decodeSummary(plain []byte) (s summary, err error) {
	rest, err := codec.UnmarshalFirst(plain, &s)
	if err == nil && len(rest) > 0 && rest[0] != 0 {
		var padding []byte
		padding, err = codec.UnmarshalFirst(rest, new(cbor.RawMessage))
		s.notes = rest[:len(rest)-len(padding)]
	}
	return s, err
}

func (s summary) public(key string) Summary {
	etag := hex.EncodeToString(s.MD5[:])
	if s.Parts > 0 {
		etag += "-" + strconv.Itoa(int(s.Parts))
	}
	return Summary{Key: key, Size: s.Size, ETag: etag, Modified: s.time()}
}

func (s summary) time() time.Time { return time.UnixMilli(s.Modified).UTC() }

// detail is the plaintext of index.Record.Detail.
type detail struct {
	Attributes Attributes  `cbor:"1,keyasint,omitempty"`
	Segments   []segment   `cbor:"2,keyasint,omitempty"` // one, or one for each part
	Completed  *completion `cbor:"4,keyasint,omitempty"` // on the tombstone of a multipart upload
	share                  // in the catalog
}

// segment is the bytes of one upload.
type segment struct {
	_       struct{} `cbor:",toarray"`
	Upload  block.UploadID
	Key     seal.Key
	Size    int64
	Volumes []volumeRun
}

// volumeRun says that blocks from First up to the next run are in one volume.
type volumeRun struct {
	_      struct{} `cbor:",toarray"`
	First  uint32
	Volume block.Volume
}

func (s segment) volume(seq uint32) (v block.Volume) {
	for _, run := range s.Volumes {
		if run.First <= seq {
			v = run.Volume
		}
	}
	return v
}

// content is a record in the clear.
type content struct {
	summary summary
	detail  detail
	deleted bool
}

// place binds a sealed field to its record, so that a host can move it to no other name or version,
// and can neither delete nor undelete.
func place(entry index.Entry, field string) []byte {
	entry.Summary = []byte(field)
	return codec.Marshal(entry)
}

func sealRecord(keys *seal.Bucket, id seal.KeyID, version index.Version, c content) (index.Record, error) {
	entry := index.Entry{Name: keys.Name(c.summary.Name), Version: version, Deleted: c.deleted}
	record := index.Record{Entry: entry}
	if strings.HasPrefix(c.summary.Name, kindPart) {
		c.summary.notes = codec.Marshal(c.detail.Attributes)
	} else {
		c.summary.notes = c.location()
	}
	var err error
	if record.Entry.Summary, err = keys.Seal(id, place(entry, "summary"), c.summary.encode()); err != nil {
		return record, err
	}
	if record.Detail, err = keys.Seal(id, place(entry, "detail"), codec.Marshal(c.detail)); err != nil {
		return record, err
	}
	for _, s := range c.detail.Segments {
		if s.Size > 0 {
			record.Uploads = append(record.Uploads, s.Upload)
		}
	}
	return record, nil
}

func openRecord(keys *seal.Bucket, record index.Record) (content, error) {
	c := content{deleted: record.Entry.Deleted}
	var err error
	if c.summary, err = openSummary(keys, record.Entry); err != nil {
		return c, err
	}
	if err = openField(keys, place(record.Entry, "detail"), record.Detail, &c.detail); err != nil {
		return c, err
	}
	left := c.summary.Size
	for _, s := range c.detail.Segments {
		if left -= s.Size; s.Size < 0 || s.Size > MaxPutSize {
			return c, errInconsistent
		}
	}
	if left != 0 {
		return c, errInconsistent
	}
	return c, nil
}

func openSummary(keys *seal.Bucket, entry index.Entry) (summary, error) {
	plain, err := keys.Open(place(entry, "summary"), entry.Summary)
	if err != nil {
		return summary{}, fmt.Errorf("a record does not open: %w", err)
	}
	s, err := decodeSummary(plain)
	if err == nil && (keys.Name(s.Name) != entry.Name || s.Size < 0) {
		err = errInconsistent
	}
	return s, err
}

func openField(keys *seal.Bucket, place, sealed []byte, into any) error {
	plain, err := keys.Open(place, sealed)
	if err == nil {
		_, err = codec.UnmarshalFirst(plain, into)
	}
	if err != nil {
		return fmt.Errorf("a record does not open: %w", err)
	}
	return nil
}
