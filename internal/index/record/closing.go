package record

import (
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

const consentPurpose = "keyroute index consent v1"

// Closing marks a policy whose bucket may be about to be deleted. The record under its OutcomeName decides.
type Closing struct {
	ID    uint64 `cbor:"1,keyasint"` // random, and never zero
	Floor uint64 `cbor:"2,keyasint"` // the bucket's, if it is deleted
}

// OutcomeName is where the outcome is decided.
func (c Closing) OutcomeName() (name Name) {
	binary.BigEndian.PutUint64(name[8:], c.ID)
	return name
}

// endingMark follows seven zero bytes in the name of an ending, where a policy and an outcome have an eighth.
const endingMark = 1

// Ending is the name under which devices agree on how the multipart upload with the name n ends.
func (n Name) Ending() (name Name) {
	name[7] = endingMark
	copy(name[8:], n[:8])
	return name
}

// Guarded reports whether the name is that of a policy, an outcome, an ending or a leave to forget. Those are written only
// by compare-and-swap, and have no history. Releases up to 0.4 also left tombstones under such names, which mean nothing now.
func (n Name) Guarded() bool { return binary.BigEndian.Uint64(n[:8]) <= endingMark }

// IsOutcome reports whether the name is that of an outcome.
func (n Name) IsOutcome() bool { return [8]byte(n[:8]) == [8]byte{} && n != PolicyName }

// Consent is the owner's signature that it has seen the closing bucket empty. Others who propose the deletion copy it.
func (c Closing) Consent(owner identity.Secret, id BucketID) []byte {
	name := c.OutcomeName()
	signature := owner.Sign(consentPurpose, slices.Concat(id[:], name[:]))
	return signature[:]
}

// Outcome is the record that proposes an outcome: with the owner's consent to delete the bucket, and with none to
// keep it. As a tombstone it is no part of the bucket's contents, and has room past a full quota.
func (c Closing) Outcome(stamp Stamp, consent []byte) Record {
	return Record{Entry: Entry{Name: c.OutcomeName(), Stamp: stamp, Deleted: true, Summary: consent}}
}

// Deletes reports whether the record is an outcome that its bucket is deleted.
func (r Record) Deletes() bool { return r.Entry.Name.IsOutcome() && len(r.Entry.Summary) > 0 }

// isTrueOutcome reports whether the record is just what Outcome makes, with a consent that the owner has signed.
func (s Signed) isTrueOutcome(id BucketID) bool {
	entry := s.Record.Entry
	if !entry.Deleted || len(s.Record.Detail)+len(s.Record.Uploads) > 0 {
		return false
	}
	return len(entry.Summary) == 0 || len(entry.Summary) == signatureSize &&
		s.Owner().Verify(consentPurpose, slices.Concat(id[:], entry.Name[:]), identity.Signature(entry.Summary))
}

// FloorEpoch is the epoch of a policy's floor, or of its closing's. One that has yet to begin would leave no stamp to reserve.
func (r Record) FloorEpoch() uint64 {
	floor := r.Floor
	if r.Closing != nil {
		floor = max(floor, r.Closing.Floor)
	}
	return Stamp{Counter: floor}.Epoch()
}
