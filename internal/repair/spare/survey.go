package spare

import (
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/transfer"
)

// survey is what a volume held at one moment. It never changes.
type survey struct {
	cells    map[placement.Cell]cellTotal
	large    map[block.UploadID]placement.Kind // the uploads of several blocks
	newest   int64                             // when its last block was stored, in Unix nanoseconds
	blocks   int
	striped  int64   // bytes of the uploads that have rows, and so are in no cell
	lendable int64   // the disk that its small objects take
	deleted  deleted // it leaves these out
}

type cellTotal struct {
	bytes int64
	sum   uint64
}

// newSurvey sums up a volume's blocks. popular says which uploads are read far more than the rest.
func newSurvey(held []store.Info, popular func(block.UploadID) bool) *survey {
	s := &survey{cells: map[placement.Cell]cellTotal{}, large: map[block.UploadID]placement.Kind{}, blocks: len(held)}
	for _, info := range held {
		if info.ID.Seq > 0 && !info.ID.IsStriped() {
			kind := placement.KindOf(int64(info.ID.Seq)*block.MaxSize + int64(info.Size))
			if popular(info.ID.Upload) {
				kind = kind.Popular()
			}
			s.large[info.ID.Upload] = max(s.large[info.ID.Upload], kind)
		}
	}
	for _, info := range held {
		if info.ID.IsStriped() {
			s.striped += int64(info.Size)
			continue
		}
		cell := s.cellOf(info)
		total := s.cells[cell]
		s.cells[cell] = cellTotal{bytes: total.bytes + int64(info.Size), sum: total.sum + transfer.Hash(info)}
		if lendable(cell) {
			s.lendable += store.Footprint(info.Size)
		}
		s.newest = max(s.newest, info.Stored.UnixNano())
	}
	return s
}

// kindOf is the kind of an upload, given the size of one of its blocks.
func (s *survey) kindOf(upload block.UploadID, size int) placement.Kind {
	if kind, ok := s.large[upload]; ok {
		return kind
	}
	return placement.KindOf(int64(size))
}

func (s *survey) cellOf(info store.Info) placement.Cell {
	return placement.CellOf(s.kindOf(info.ID.Upload, info.Size), uint16(info.Volume), info.ID.Seq)
}

// has reports whether the volume has an upload of a kind that matches.
func (s *survey) has(match func(placement.Kind) bool) bool {
	for cell := range s.cells {
		if match(placement.Kind(cell / placement.Lots)) {
			return true
		}
	}
	return false
}

// grant says which cells' blocks a host should have.
type grant func(placement.Cell) bool

// copiesAt is the grant of the spare host at a level.
func copiesAt(ration placement.Ration, level int) grant {
	return func(cell placement.Cell) bool { return ration.Spares(cell) > level }
}

// grants reports whether a block is among those granted. One that came after the survey has not been counted
// against the budget, so it waits for the next.
func (s *survey) grants(granted grant, info store.Info) bool {
	return info.Stored.UnixNano() <= s.newest && !s.deleted.has(info) && !info.ID.IsStriped() && granted(s.cellOf(info))
}

// sum stands for the blocks that are granted.
func (s *survey) sum(granted grant) (sum uint64) {
	for cell, total := range s.cells {
		if granted(cell) {
			sum += total.sum
		}
	}
	return sum
}
