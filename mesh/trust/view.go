package trust

import (
	"crypto/sha256"

	"keyroute.example/keyroute/mesh/identity"
)

// View is one revision of a Source, with each host's place in the line for a root.
type View struct {
	source   Source
	revision uint64
	trees    int
	hosts    []identity.Key
	bids     map[identity.Key]Bid
}

// Bid is a node's entitlement to a root. Each home belongs to one tree, by its hash, so roots are in
// distinct homes and a hostile home can spoil only one tree.
type Bid struct {
	Tree  uint8
	Place uint16 // among that tree's candidates; lower is better
}

// NewView reads a source, which may be nil, for a mesh of so many trees.
func NewView(source Source, trees int) *View {
	v := &View{source: source, trees: trees}
	if source == nil {
		return v
	}
	v.revision = source.Revision()
	v.hosts = source.Hosts()
	v.bids = make(map[identity.Key]Bid, len(v.hosts))
	places := make([]uint16, trees)
	for _, key := range v.hosts {
		home := source.Standing(key).Home
		tree := sha256.Sum256(home[:])[0] % uint8(trees)
		v.bids[key] = Bid{Tree: tree, Place: places[tree]}
		places[tree]++
	}
	return v
}

// Source is what the view was read from.
func (v *View) Source() Source { return v.source }

// Stale reports whether the source has changed since.
func (v *View) Stale() bool { return v.source != nil && v.source.Revision() != v.revision }

// Flat reports that there is no roster, so that everyone counts as a host.
func (v *View) Flat() bool { return len(v.hosts) == 0 }

// Hosts is as in Source.
func (v *View) Hosts() []identity.Key { return v.hosts }

// Standing is as in Source. In a flat mesh every node has a home of its own.
func (v *View) Standing(key identity.Key) Standing {
	if v.Flat() {
		return Standing{Admitted: true, Host: true, Home: [16]byte(key[:])}
	}
	return v.source.Standing(key)
}

// Bid says which tree a node may be the root of, if any.
func (v *View) Bid(key identity.Key) (Bid, bool) {
	if v.Flat() {
		return Bid{Tree: key[0] % uint8(v.trees), Place: uint16(key[1])}, true
	}
	bid, ok := v.bids[key]
	return bid, ok
}
