package placement

// A volume has three uplinks by day, and often one by night. An object that lies on several volumes is read and
// written that much faster. But it is whole only while every one of them can be read.

import (
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
)

const (
	// MaxWidth is the most volumes among which an object's blocks take turns.
	MaxWidth = 8
	// Three of the slowest uplinks make a usual one, so a wide object has leastWide volumes, or one for every
	// blocksEach of its blocks.
	leastWide, blocksEach = 3, 8
	// packBlocks is more than a pack of restic or kopia has. Those programs move many packs at once.
	packBlocks = 24
)

// Shape is what a writer knows of an object.
type Shape struct {
	Blocks  int64 // so far
	InParts bool  // so that more are likely to follow
	Private bool  // it belongs in its member's own volumes
}

// Width is among how many volumes the object's blocks take turns. It never falls as the object grows.
//
// A restore needs both of its own volumes anyway, so it loses nothing by an object that uses both. A third would make
// it fail half as often again. A shared object is mostly read in ranges, and by many, so it is spread further where
// there is parity to make up for a volume that sleeps.
func (s Shape) Width(view roster.View) int {
	wide := !s.Private && layout.Of(view).Homes() >= ParityHomes
	long := s.InParts || s.Blocks > packBlocks
	// A photo is read whole, so each further volume is another way to miss it. That pays only where habits give each
	// volume a holder that stays awake.
	habits := forecastOf(view) != forecast{}
	switch {
	case !s.InParts && s.Blocks <= 1:
		return 1
	case wide && (long || habits):
		return int(min(max(s.Blocks/blocksEach, leastWide), MaxWidth))
	case long:
		return ownWidth
	}
	return 1
}
