package copies

import (
	"slices"

	"keyroute.example/keyroute/internal/index/record"
)

// shelf is one of the places in which a host keeps a partition's records. The store numbers them like further partitions.
type shelf uint16

const (
	inPlace shelf = 0
	// Records are set aside on two shelves in turn. See filling.
	firstAside, secondAside shelf = record.Partitions, 3 * record.Partitions
	// obsolete is where releases up to 0.4 noted which homes had shown a record after a rescue.
	obsolete = 2 * record.Partitions
)

var (
	shelves = []shelf{inPlace, firstAside, secondAside}
	asides  = shelves[1:]
)

// Shelves lists the numbers under which the store may have records of the partition: its copy, and then what has been
// set aside from that.
func Shelves(p uint16) []uint16 { return []uint16{inPlace.of(p), firstAside.of(p), secondAside.of(p)} }

// of is the shelf's number for a partition.
func (s shelf) of(p uint16) uint16 { return uint16(s) + p }

// shelved reports whether the number is that of one of these shelves, for any partition.
func shelved(number uint16, among []shelf) bool {
	return slices.Contains(among, shelf(number-number%record.Partitions))
}

// filling is the shelf on which records are set aside now. A shelf is emptied once it has not changed for
// KeptGenerations, so one of the two must be left alone: else a trickle of failed writes would keep them all for ever.
func (s *Copier) filling(p uint16) shelf {
	var lain map[uint16]lying
	s.host.Store.Recall(asideNote, &lain) // there is none at first
	steps := func(on shelf) int {
		sum, was := s.host.Store.Status(on.of(p)).Sum, lain[on.of(p)-record.Partitions]
		if sum.Count == 0 || sum != was.Sum {
			return 0
		}
		return was.Steps
	}
	if steps(secondAside) < steps(firstAside) {
		return secondAside
	}
	return firstAside
}
