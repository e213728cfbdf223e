// Package rival marks a node as running the design that the mesh is measured against.
package rival

import (
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/trust"
)

// LowestKey is a trust.Source without hosts, under which the lowest key takes every root whenever it appears.
// It gains nothing, and is off outside the lab: under a hostile root it delivered 72% of packets, where the mesh
// delivers all (journal/mesh-earlier-figures.md). Use it only as the control of such a measurement.
type LowestKey struct{}

// Standing implements trust.Source.
func (LowestKey) Standing(identity.Key) trust.Standing { return trust.Standing{} }

// Hosts implements trust.Source.
func (LowestKey) Hosts() []identity.Key { return nil }

// Revision implements trust.Source.
func (LowestKey) Revision() uint64 { return 0 }
