package host

import (
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
)

// claimsUnknownEra reports whether a policy says that it is of a later era of its owner's keys than the roster has.
//
// A device takes such a policy for a sign that it is behind, and never replaces it unasked. So a thief could spoil a
// name with it for longer than until the revocation. But this seat may be the one that is behind, so the write is only
// put off.
func (r *request) claimsUnknownEra(w write) bool {
	if w.item.Key.Name != record.PolicyName {
		return false
	}
	var detail struct {
		Era int `cbor:"10,keyasint"` // as package bucket writes it
	}
	if _, err := codec.UnmarshalFirst(w.signed.Record.Detail, &detail); err != nil {
		return false // nor can its owner read it, who replaces it after a revocation
	}
	known, _ := r.Roster.Current().Era(w.Bucket.Owner)
	return detail.Era > known
}
