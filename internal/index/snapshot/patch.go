package snapshot

// The seats of a busy bucket list nearly the same changes. So a gateway names those that it knows, each by a short tag, and
// a seat sends only how its own differ.

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Tag stands for a change. Two may have the same, and a patch then fails.
type Tag uint32

func (c Change) tag() Tag {
	mixed := binary.BigEndian.Uint64(c.Was.Name[:]) + c.Now.Tie + c.Now.Counter + c.Was.Stamp.Tie>>32
	if c.Was.Live {
		mixed++
	}
	return Tag(mixed) //nolint:gosec // any of its bits will do
}

// Tags returns that of each change.
func Tags(changes []Change) []Tag {
	tags := make([]Tag, len(changes))
	for i, c := range changes {
		tags[i] = c.tag()
	}
	return tags
}

// Patch leads from a list of changes that the receiver knows to the sender's.
type Patch struct {
	_     struct{} `cbor:",toarray"`
	Kept  []byte   // a bit for each known change
	Added []Change
	Hash  Hash // of the result
}

// NewPatch makes the patch that gives these changes, which have that hash.
func NewPatch(known []Tag, changes []Change, hash Hash) *Patch {
	places := make(map[Tag]int, len(known))
	for i, tag := range known {
		places[tag] = i
	}
	p := &Patch{Kept: make([]byte, (len(known)+7)/8), Hash: hash}
	for _, c := range changes {
		i, isKnown := places[c.tag()]
		if isKnown {
			p.Kept[i/8] |= 1 << (i % 8)
		} else {
			p.Added = append(p.Added, c)
		}
	}
	return p
}

// Apply returns the sender's changes, and reports whether it could.
func (p *Patch) Apply(known []Change) ([]Change, bool) {
	if len(p.Kept) != (len(known)+7)/8 {
		return nil, false
	}
	changes := make([]Change, 0, len(known)+len(p.Added))
	for i, c := range known {
		if p.Kept[i/8]&(1<<(i%8)) != 0 {
			changes = append(changes, c)
		}
	}
	changes = append(changes, p.Added...)
	slices.SortFunc(changes, func(a, b Change) int { return bytes.Compare(a.Was.Name[:], b.Was.Name[:]) })
	return changes, HashChanges(changes) == p.Hash
}
