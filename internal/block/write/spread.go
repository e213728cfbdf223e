package write

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
)

// spread is the lanes of one object, shared by its parts.
type spread struct {
	affinity block.UploadID
	backup   *backupTurn // nil unless the object belongs in the member's own volumes
	inParts  bool

	mu     sync.Mutex
	lanes  []*lane
	blocks int64 // of all the parts so far
}

// deal returns the lanes among which the blocks of an upload take turns. A part has no more than its own size calls
// for, as each lengthens the object's record. It gets those that have had the fewest blocks.
func (s *spread) deal(size int64) []*lane {
	s.mu.Lock()
	defer s.mu.Unlock()
	blocks := (size + block.MaxSize - 1) / block.MaxSize
	s.blocks += blocks
	shape := placement.Shape{Blocks: s.blocks, InParts: s.inParts}
	for len(s.lanes) < shape.Width() {
		s.lanes = append(s.lanes, s.newLane())
	}
	shape.Blocks = blocks
	dealt := slices.Clone(s.lanes)
	slices.SortStableFunc(dealt, func(a, b *lane) int { return cmp.Compare(a.blocks, b.blocks) })
	dealt = dealt[:shape.Width()]
	width := int64(len(dealt))
	for i, l := range dealt {
		l.blocks += (blocks + width - 1 - int64(i)) / width
	}
	return dealt
}

// newLane needs s.mu.
func (s *spread) newLane() *lane {
	l := &lane{affinity: s.affinity}
	if len(s.lanes) > 0 {
		sum := sha256.Sum256(s.lanes[len(s.lanes)-1].affinity[:]) // the same after a restart
		l.affinity = block.UploadID(sum[:])
	}
	if s.backup != nil {
		l.backup = &backupTurn{s.backup.partition, s.backup.turn + len(s.lanes)}
	}
	return l
}
