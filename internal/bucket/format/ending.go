package format

import (
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// Ending says how a multipart upload ends. The zero value aborts it.
type Ending struct {
	Parts [32]byte `cbor:"1,keyasint,omitzero"` // as in the Completion that it may have
	// After is the stamp of the object's record before the ending was proposed. The completed object lies above it.
	After index.Stamp `cbor:"5,keyasint,omitzero"` // stored endings may have the keys 2 to 4
	// Named says that its Complete makes a named write. Releases up to 0.5 could make a plain one, and set no After.
	Named bool `cbor:"6,keyasint,omitzero"`
}

// SealEnding makes the record that proposes an ending. As a tombstone it is no part of the bucket's contents.
func SealEnding(keys *seal.Bucket, id seal.KeyID, name index.Name, stamp index.Stamp, e Ending) (index.Record, error) {
	entry := index.Entry{Name: name, Stamp: stamp, Deleted: true}
	detail, err := keys.Seal(id, place(entry, "ending"), codec.Marshal(e))
	return index.Record{Entry: entry, Detail: detail}, err
}

// OpenEnding reverses SealEnding.
func OpenEnding(keys *seal.Bucket, record index.Record) (e Ending, err error) {
	err = OpenField(keys, place(record.Entry, "ending"), record.Detail, &e)
	return e, err
}
