package ledger

// A rescue of the index must be numbered above every earlier one of its partition, even if all who held that are gone.
// So laptops note the numbers in the roster, which every node keeps.

import (
	"maps"
	"math"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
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
		if _, hosted := homes[r.laptop]; hosted && (s.rescueNotes[r.laptop] == nil || r.sum() > s.rescueNotes[r.laptop].sum()) {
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

// NoteRescues signs for the rescues that a laptop holds, by partition, as far as the roster still needs its word.
func (s *Store) NoteRescues(laptop identity.Secret, held map[uint16]uint64) error {
	state, numbers, news := s.State(), map[uint16]uint8{}, false
	if _, admitted := state.Device(laptop.Key()); !admitted || !s.CaughtUp() { // or it might not repeat its last note
		return nil
	}
	if last := state.rescueNotes[laptop.Key()]; last != nil {
		maps.Copy(numbers, last.numbers)
	}
	for p, number := range held {
		if n := uint8(min(number, math.MaxUint8)); n > max(numbers[p], state.lastRescue[p]) {
			numbers[p], news = n, true
		}
	}
	if !news {
		return nil
	}
	return s.Add(statement.NewRescues(state.cooperative, laptop, numbers))
}
