package placement

// This is for uploads that are not striped. A volume has three uplinks by day, and often one by night. An object that
// lies on two volumes is read and written twice as fast. But it is whole only while both can be read.

const (
	// MaxWidth is the most volumes among which an object's blocks take turns. Releases 0.5 and 0.6 used so many.
	MaxWidth = 8
	// packBlocks is more than a pack of restic or kopia has. Those programs move many packs at once.
	packBlocks = 24
)

// Shape is what a writer knows of an object.
type Shape struct {
	Blocks  int64 // so far
	InParts bool  // so that more are likely to follow
}

// Width is among how many volumes the object's blocks take turns. It never falls as the object grows.
//
// A restore needs both of its own volumes anyway, so it loses nothing by an object that uses both. A third would make
// it fail half as often again.
func (s Shape) Width() int {
	if s.InParts || s.Blocks > packBlocks {
		return ownWidth
	}
	return 1
}
