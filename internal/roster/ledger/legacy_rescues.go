package ledger

// Under 0.4, laptops noted in the roster the numbers of the index's rescues. Nothing signs such a note any more. Stored
// ones are still read, for the hosts that are yet to be upgraded: see internal/index/chains/legacy_rescued.go.

import (
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

type rescuesRecord struct {
	header
	laptop  identity.Key
	numbers map[uint16]uint8
}

// sum rises with each note of a laptop, as that repeats the one before.
func (r *rescuesRecord) sum() (sum int) {
	for _, n := range r.numbers {
		sum += int(n)
	}
	return sum
}

// countRescues finds the latest note of each laptop that has been a host, and the numbers that two homes have reached.
// Every rescue has seats in two, and so no one keeper can use numbers up.
func (s *State) countRescues(homes map[identity.Key]roster.HomeID) {
	s.rescueNotes, s.lastRescue = map[identity.Key]*rescuesRecord{}, map[uint16]uint8{}
	for _, r := range s.rescues {
		if _, hosted := homes[r.laptop]; hosted && (s.rescueNotes[r.laptop] == nil ||
			r.sum() > s.rescueNotes[r.laptop].sum()) {
			s.rescueNotes[r.laptop] = r
		}
	}
	type word struct {
		home   roster.HomeID
		number uint8
	}
	highest := map[uint16]word{}
	for laptop, r := range s.rescueNotes {
		for p, n := range r.numbers {
			lead := highest[p]
			if lead.home != homes[laptop] {
				s.lastRescue[p] = max(s.lastRescue[p], min(n, lead.number))
			}
			if n > lead.number {
				highest[p] = word{homes[laptop], n}
			}
		}
	}
}

// LastRescue implements View.
func (s *State) LastRescue(partition uint16) uint64 { return uint64(s.lastRescue[partition]) }
