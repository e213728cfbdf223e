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
// it fail half as often again. A shared object is mostly read in ranges, and by many, so it is spread further. But each
// further volume is another way to miss a part, and there may be no disk for its parity. So that is done only where
// habits give each volume a holder that stays awake.
func (s Shape) Width(view roster.View) int {
	switch {
	case !s.InParts && s.Blocks <= 1:
		return 1
	case !s.Private && layout.Of(view).Homes() >= ParityHomes && enoughStayAwake(view):
		return int(min(max(s.Blocks/blocksEach, leastWide), MaxWidth))
	case s.InParts || s.Blocks > packBlocks:
		return ownWidth
	}
	return 1
}

// enoughStayAwake reports whether the laptops that were up last night have room for a copy of nearly every new block.
func enoughStayAwake(view roster.View) bool {
	stayedUp := func(host roster.Device) bool { return habitOf(view, host) >= roster.UpLastNight }
	return shareOf(view, stayedUp) >= whole/4
}
