package format

import (
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// Ending says how a multipart upload ends. The zero value aborts it. Any other has all that another gateway needs to
// make the object from the parts.
type Ending struct {
	Completed  *Completion   `cbor:"1,keyasint,omitempty"`
	Version    index.Version `cbor:"2,keyasint,omitzero"` // that was reserved for the object
	Parts      []uint16      `cbor:"3,keyasint,omitempty"`
	Attributes Attributes    `cbor:"4,keyasint,omitempty"`
}

// SealEnding makes the record that proposes an ending. As a tombstone it is no part of the bucket's contents.
func SealEnding(keys *seal.Bucket, id seal.KeyID, name index.Name, version index.Version, e Ending) (index.Record, error) {
	entry := index.Entry{Name: name, Version: version, Deleted: true}
	detail, err := keys.Seal(id, place(entry, "ending"), codec.Marshal(e))
	return index.Record{Entry: entry, Detail: detail}, err
}

// OpenEnding reverses SealEnding.
func OpenEnding(keys *seal.Bucket, record index.Record) (e Ending, err error) {
	if err = OpenField(keys, place(record.Entry, "ending"), record.Detail, &e); err == nil && len(e.Parts) > MaxParts {
		err = errInconsistent
	}
	return e, err
}
