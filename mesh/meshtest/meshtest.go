// Package meshtest is for simulations of the mesh. No real node should use it.
package meshtest

import (
	"keyroute.example/keyroute/mesh/internal/rival"
	"keyroute.example/keyroute/mesh/trust"
)

// LowestKey is a Trust under which the lowest key is the root, whenever it appears. Anyone can capture such a mesh,
// which shows that a simulated attack works.
func LowestKey() trust.Source { return rival.LowestKey{} }
