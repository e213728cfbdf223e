package record

import (
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

const forgetPurpose = "keyroute index forget v1"

// ForgetName is where a bucket has its owner's latest Forget, as the summary of a tombstone. Whoever may write to the
// bucket can replace that record, but so can only have the past kept for longer.
var ForgetName = Name{7: endingMark, 8: 'p', 9: 'a', 10: 's', 11: 't'}

// Forget is an owner's leave to drop a bucket's past early. It is signed with the recovery phrase, which no device
// stores. It names an epoch that has ended, so a thief gains nothing by showing it again.
type Forget struct {
	Through   Since              `cbor:"1,keyasint"`
	Signature identity.Signature `cbor:"2,keyasint"`
}

// SignForget takes the secret that a member's recovery phrase gives.
func SignForget(recovery identity.Secret, bucket BucketID, through Since) Forget {
	return Forget{Through: through, Signature: recovery.Sign(forgetPurpose, forgetTerms(bucket, through))}
}

// SignedBy checks the signature against the recovery key of the bucket's owner.
func (f Forget) SignedBy(recovery identity.Key, bucket BucketID) bool {
	return !recovery.IsZero() && recovery.Verify(forgetPurpose, forgetTerms(bucket, f.Through), f.Signature)
}

func forgetTerms(bucket BucketID, through Since) []byte {
	return slices.Concat(bucket[:], codec.Marshal(through))
}

// Record is the record that carries it.
func (f Forget) Record(stamp Stamp) Record {
	return Record{Entry: Entry{Name: ForgetName, Stamp: stamp, Deleted: true, Summary: codec.Marshal(f)}}
}

// Forgotten returns the time through which the record under a bucket's ForgetName lets its past go, or zero.
func Forgotten(r Record, recovery identity.Key, bucket BucketID) Since {
	var f Forget
	if codec.Unmarshal(r.Entry.Summary, &f) != nil || !f.SignedBy(recovery, bucket) {
		return Since{}
	}
	return f.Through
}
