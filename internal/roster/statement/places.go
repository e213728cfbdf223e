package statement

// A device that was off for long must be able to follow the settlements, or it never learns that it should upgrade. A new
// field would give a settlement another ID in its eyes. So places travel in Week.Votes, which every release reads only
// in the second week: four bytes of length, CBOR, and zeros up to a whole hash.

import (
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const lengthBytes, hashBytes = 4, len(roster.Hash{})

// placed is what a weekly settlement says of places. One whose holder is the laptop that it is named after leaves that out.
type placed struct {
	Changes []roster.Place `cbor:"1,keyasint,omitempty"`
	Steady  *roster.Share  `cbor:"2,keyasint,omitempty"`
}

// SetPlaces lists the places that have changed, and the share that placement goes by from now on, which may be nil. If
// not all of them fit, it leaves the share out.
func (w *Week) SetPlaces(changes []roster.Place, steady *roster.Share) {
	if len(changes) == 0 && steady == nil {
		return
	}
	p := placed{slices.Clone(changes), steady}
	for i, place := range p.Changes {
		if place.Holder == place.Name {
			p.Changes[i].Holder = identity.Key{}
		}
	}
	body := codec.Marshal(p)
	for lengthBytes+len(body) > MaxListed*hashBytes {
		p = placed{Changes: p.Changes[:len(p.Changes)*7/8]}
		body = codec.Marshal(p)
	}
	w.Votes = nil
	for part := range slices.Chunk(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...), hashBytes) {
		var hash roster.Hash
		copy(hash[:], part)
		w.Votes = append(w.Votes, hash)
	}
}

// Places undoes SetPlaces. Anything malformed counts as no change.
func (w *Week) Places() (changes []roster.Place, steady *roster.Share) {
	var raw []byte
	for _, hash := range w.Votes {
		raw = append(raw, hash[:]...)
	}
	if len(raw) == 0 || int64(binary.BigEndian.Uint32(raw)) > int64(len(raw)-lengthBytes) {
		return nil, nil
	}
	var p placed
	if codec.Unmarshal(raw[lengthBytes:][:binary.BigEndian.Uint32(raw)], &p) != nil || p.Steady != nil && *p.Steady > roster.Whole {
		return nil, nil
	}
	for i := range p.Changes {
		place := &p.Changes[i]
		if place.Weight > 0 && place.Holder.IsZero() {
			place.Holder = place.Name
		}
		if !place.Valid() {
			return nil, nil
		}
	}
	return p.Changes, p.Steady
}
