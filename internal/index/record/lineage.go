package record

import (
	"cmp"
	"slices"
)

// MaxTrail is how many ancestors a conditional record names.
const MaxTrail = 16

// WriteID names one write, under whichever stamps it is sent. It is never zero.
type WriteID uint64

// Lineage is what a conditional record says of the writes that led to it. A plain record has none.
type Lineage struct {
	// Write is zero if the write's ID is the tie-break of its stamp.
	Write WriteID `cbor:"45,keyasint,omitempty"`
	// Exact says that the record was made from its Parent, and that no write between the two stamps may take effect.
	Exact bool `cbor:"46,keyasint,omitempty"`
	// Trail lists the writes that took effect before this one, the newest first. It ends with a plain write, with the zero
	// Ancestor if the name had none, or after MaxTrail. From it, a writer who got no clear answer learns what happened.
	Trail []Ancestor `cbor:"47,keyasint,omitempty"`
}

// Ancestor is a write that has taken effect.
type Ancestor struct {
	_     struct{} `cbor:",toarray"`
	Stamp Stamp
	Write WriteID // as in a Lineage
}

// WriteID is that of the write.
func (a Ancestor) WriteID() WriteID { return cmp.Or(a.Write, WriteID(a.Stamp.Tie)) }

// WriteID is that of the write which made the record.
func (r Record) WriteID() WriteID { return r.asAncestor().WriteID() }

func (r Record) asAncestor() Ancestor { return Ancestor{Stamp: r.Entry.Stamp, Write: r.Write} }

// ancestry is the record's own write, and then its trail.
func (r Record) ancestry() []Ancestor { return append([]Ancestor{r.asAncestor()}, r.Trail...) }

// NextTrail is the Trail of a record that is made from r.
func (r Record) NextTrail() []Ancestor {
	ancestry := r.ancestry()
	return ancestry[:min(len(ancestry), MaxTrail)]
}

// Includes returns the stamp of a write, if that made r or is in its trail.
func (r Record) Includes(id WriteID) (Stamp, bool) {
	ancestry := r.ancestry()
	i := slices.IndexFunc(ancestry, func(a Ancestor) bool { return a.WriteID() == id })
	if i < 0 || id == 0 {
		return Stamp{}, false
	}
	return ancestry[i].Stamp, true
}

// Recalls reports whether r's trail reaches back to a stamp. Includes then misses no write from that one on.
func (r Record) Recalls(stamp Stamp) bool { return r.Oldest().Compare(stamp) <= 0 }

// Oldest is the stamp at which r's trail ends, or r's own if it has none.
func (r Record) Oldest() Stamp {
	ancestry := r.ancestry()
	return ancestry[len(ancestry)-1].Stamp
}

// ReachesPlain reports whether Oldest is sure to be a plain write's, or zero.
func (r Record) ReachesPlain() bool { return len(r.Trail) < MaxTrail }

// Line follows one name's records back from the newest, and finds those that a conditional write has passed over. Seats
// keep such a record like any other that has lost, but nobody ever saw it, and its writer may have been refused.
type Line struct {
	parent, stamp Stamp // of the last conditional record that was not passed over
}

// PassedOver must be given the name's records in order, from the current one down.
func (l *Line) PassedOver(r Record) bool {
	stamp := r.Entry.Stamp
	if l.parent.Compare(stamp) < 0 && stamp.Compare(l.stamp) < 0 {
		return true
	}
	if r.Exact {
		l.parent, l.stamp = r.Parent, stamp
	}
	return false
}
