package record

// A record that loses to a higher one is not dropped. Seats file it in their partition's past, as a kept item: it is
// copied and digested like any other, and keeps its blocks, but it is never current and no listing meets it.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

// Provenance is what a record says, in the clear, for the sake of its name's history. A guarded name's has none, and
// neither has a record from before release 0.5. Seats check the first three fields against the write's certificate.
type Provenance struct {
	// Taken is when the seats promised the stamp, in Unix milliseconds, by the median of their clocks.
	Taken int64 `cbor:"40,keyasint,omitempty"`
	// Parent is the highest stamp that they held then. No write between it and this one had taken effect.
	Parent Stamp `cbor:"41,keyasint,omitzero"`
	// By is the device that asked them.
	By Tag `cbor:"42,keyasint,omitzero"`
	// Fleeting says that this record need not be kept once it has lost. A record can say that only of itself.
	Fleeting bool `cbor:"43,keyasint,omitempty"`
	// Undoes says that it puts an earlier version back. Such a write has room of its own.
	Undoes bool `cbor:"44,keyasint,omitempty"`
	// Dissent is how many milliseconds after Taken its writer signed it, by the writer's own clock and on its word. It is
	// zero if that is under UsualSkew either way, and below level.Fourth. An undo learns from it that a clock was wrong.
	Dissent int64 `cbor:"48,keyasint,omitempty"`
}

// UsualSkew is less than matters to a time that somebody has typed.
const UsualSkew = 2 * time.Second

// Tag is the start of a device's key. It tells the devices of one member apart, as only the member's phrase adds one.
type Tag [8]byte

// TagOf is short for a device's key.
func TagOf(device identity.Key) Tag { return Tag(device[:]) }

// Lasts reports whether the record is kept when it loses. Guarded names settle agreements, and hold nobody's data.
func (r Record) Lasts() bool {
	return !r.Entry.Stamp.IsZero() && !r.Entry.Name.Guarded() && !r.Fleeting
}

// pastMark ends the ID of a partition's past. The 13 zero bytes before it keep any real bucket from having that ID.
const pastMark = 1

// Past is the bucket that holds a partition's kept items.
func Past(partition uint16) (id BucketID) {
	binary.BigEndian.PutUint16(id[:], partition)
	id[len(id)-1] = pastMark
	return id
}

// IsKept reports whether the key is that of a kept item.
func (k Key) IsKept() bool { return k.Bucket == Past(k.Bucket.Partition()) }

// Since is when a record was replaced, by the count of the seats that saw it happen. No writer has a say in it.
type Since struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	Epoch      uint64
}

// epochBits is the room for the epoch in a kept item's tie-break. A stamp has 28 bits for one.
const epochBits = 28

// Stamp is that of a kept item. The later of two wins, so nobody can shorten an item's stay by showing another copy
// of it. The counter's low bits are fixed, so that a digest weighs each kept item as one write. Its high bits
// hold those of the generation, for which the tie-break has no room. They are set only in a successor.
func (s Since) Stamp() Stamp {
	return Stamp{Counter: s.Generation&highBits | 1, Tie: s.Generation<<epochBits | s.Epoch}
}

const highBits = (1<<epochBits - 1) << (64 - epochBits)

// Compare orders two times.
func (s Since) Compare(other Since) int { return s.Stamp().Compare(other.Stamp()) }

// Since reads the stamp of a kept item.
func (item Item) Since() Since {
	generation := item.Stamp.Counter&highBits | item.Stamp.Tie>>epochBits
	return Since{Generation: generation, Epoch: item.Stamp.Tie % (1 << epochBits)}
}

// Keep makes the kept item for a record. Its name is the hash of the whole body. So a thief who signs another record
// under the same name and stamp can only add a second item, and never take the place of the first.
func Keep(item Item, since Since) Item {
	hash := sha256.Sum256(item.Body)
	key := Key{Bucket: Past(item.Key.Bucket.Partition()), Name: Name(hash[:])}
	return Item{Key: key, Stamp: since.Stamp(), Body: item.Body}
}

// BucketID is that of the bucket which the record was written to.
func (s Signed) BucketID() BucketID { return Bucket{Owner: s.Owner(), Salt: s.Salt}.ID() }

// Unkeep returns the record that a kept item holds, as it was when it was current. signed is the item's body.
func Unkeep(kept Item, signed Signed) Item {
	entry := signed.Record.Entry
	return Item{Key: Key{Bucket: signed.BucketID(), Name: entry.Name}, Stamp: entry.Stamp, Body: kept.Body}
}

// verifyKept is Verify for a kept item.
func verifyKept(kept Item, signed Signed) (Signed, error) {
	item := Unkeep(kept, signed)
	due := Keep(item, kept.Since())
	if kept.Key != due.Key || kept.Stamp != due.Stamp || item.Key.IsKept() {
		return signed, errors.New("the kept record is filed under another name or partition")
	}
	return Verify(item)
}

// Top is above every record's stamp.
var Top = Stamp{Counter: math.MaxUint64, Tie: math.MaxUint64}

// Compare orders a bucket's versions as its history lists them: by name, and then the newest first.
func (v NameStamp) Compare(other NameStamp) int {
	return cmp.Or(bytes.Compare(v.Name[:], other.Name[:]), other.Stamp.Compare(v.Stamp))
}
