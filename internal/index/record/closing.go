package record

import "encoding/binary"

// Closing marks a policy whose bucket may be about to be deleted. The record under its VerdictName decides.
type Closing struct {
	ID    uint64 `cbor:"1,keyasint"` // random, and never zero
	Floor uint64 `cbor:"2,keyasint"` // the bucket's, if it is deleted
}

// VerdictName is where the outcome is decided.
func (c Closing) VerdictName() (name Name) {
	binary.BigEndian.PutUint64(name[8:], c.ID)
	return name
}

// Guarded reports whether the name is that of a policy or of a verdict. Seats refuse such a record once they
// have reserved a higher version, so that its writers can agree on one value.
func (n Name) Guarded() bool { return [8]byte(n[:8]) == [8]byte{} }

// IsVerdict reports whether the name is that of a verdict.
func (n Name) IsVerdict() bool { return n.Guarded() && n != PolicyName }

// Verdict is the record that proposes an outcome. As a tombstone it is no part of the bucket's contents, has room
// past a full quota, and expires.
func (c Closing) Verdict(version Version, deleted bool) Record {
	entry := Entry{Name: c.VerdictName(), Version: version, Deleted: true}
	if deleted {
		entry.Summary = []byte{1}
	}
	return Record{Entry: entry}
}

// Deletes reports whether the record is a verdict that its bucket is deleted.
func (r Record) Deletes() bool { return r.Entry.Name.IsVerdict() && len(r.Entry.Summary) > 0 }

// Keeps reports whether the record is a verdict that its bucket stays, and holds nothing else. It is the only
// record that a guest who may just read can write.
func (r Record) Keeps() bool {
	return r.Entry.Name.IsVerdict() && r.Entry.Deleted && len(r.Entry.Summary)+len(r.Detail)+len(r.Uploads) == 0
}
