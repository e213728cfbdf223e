package copies

import (
	"slices"

	"keyroute.example/keyroute/internal/index/record"
)

// shelf is one of the places in which a host keeps a partition's records. The store numbers them like further partitions.
type shelf uint16

const (
	inPlace shelf = 0
	// aside has what was set aside and may be a write that failed.
	aside shelf = record.Partitions
	// sighted is no shelf of one partition: it holds the sightings of all, as notes. Lost laptops may return one at a time.
	sighted = 2 * record.Partitions
	// proven has what was set aside from a copy whose date showed that the seats had had it. The copy's date moves on, and
	// records of many dates come to lie together, so only their place can still tell the two kinds apart.
	proven shelf = 3 * record.Partitions
)

var (
	// shelves is in the order in which records move.
	shelves = []shelf{inPlace, aside, proven}
	asides  = shelves[1:]
)

// Shelves lists the numbers under which the store may have records of the partition: its copy, and then what has been
// set aside from that.
func Shelves(p uint16) []uint16 { return []uint16{inPlace.of(p), aside.of(p), proven.of(p)} }

// of is the shelf's number for a partition.
func (s shelf) of(p uint16) uint16 { return uint16(s) + p }

// shelved reports whether the number is that of one of these shelves, for any partition.
func shelved(number uint16, among []shelf) bool {
	return slices.Contains(among, shelf(number-number%record.Partitions))
}

// hasAside reports whether any records are set aside from the partition.
func (s *Copier) hasAside(p uint16) bool {
	return slices.ContainsFunc(asides, func(on shelf) bool { return s.Store.Status(on.of(p)).Sum.Count > 0 })
}
