package rostertest

import (
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

type succession struct {
	successors []roster.Successor
	left       map[identity.Key][]roster.Departure
	letGo      map[identity.Key][]roster.Hash
	visits     map[identity.Key][]roster.Visit
}

func (s *succession) Successors() []roster.Successor              { return s.successors }
func (s *succession) Left(member identity.Key) []roster.Departure { return s.left[member] }
func (s *succession) LetGo(member identity.Key) []roster.Hash     { return s.letGo[member] }
func (s *succession) Visits(member identity.Key) []roster.Visit   { return s.visits[member] }

// AddSuccessor starts the next successor.
func (s *Source) AddSuccessor(partitions roster.PartitionSet, founders ...identity.Key) roster.Successor {
	number := uint16(1)
	for _, earlier := range s.Current().Successors() {
		number = earlier.Number + 1
	}
	return s.AddRival(number, partitions, founders...)
}

// AddRival starts a successor with a given number, which another may have too. A founder that is no host is made up.
func (s *Source) AddRival(number uint16, partitions roster.PartitionSet, laptops ...identity.Key) roster.Successor {
	founders := roster.FoundersAmong(s.Current(), laptops)
	for _, key := range laptops {
		if _, known := s.Current().Device(key); !known {
			founders = append(founders, roster.Founder{Key: key, Home: roster.HomeID(key[:]), Weight: 1})
		}
	}
	proposal := statement.Successor{Number: number, Partitions: partitions, Founders: founders}
	added := roster.Successor{
		ID: proposal.ID(s.Current().Cooperative()), Number: number, Partitions: partitions, Founders: founders,
	}
	s.update(func(v *view) {
		v.successors = append(slices.Clone(v.successors), added)
		slices.SortFunc(v.successors, roster.Successor.Compare)
	})
	return added
}

// Leave says that a device has left for a successor.
func (s *Source) Leave(device identity.Key, id roster.Hash) {
	s.update(func(v *view) {
		v.left = appended(v.left, v.owners[device], roster.Departure{Device: device, Successor: id})
		v.successors = slices.Clone(v.successors)
		for i := range v.successors {
			v.successors[i].Used = v.successors[i].Used || v.successors[i].ID == id
		}
	})
}

// Restored says that a device which has left for a successor has finished its member's restore.
func (s *Source) Restored(device identity.Key, id roster.Hash) {
	s.update(func(v *view) {
		v.left = appended(v.left, v.owners[device], roster.Departure{Device: device, Successor: id, Restored: true})
	})
}

// LetGo says that a member has given up the indexes before a successor.
func (s *Source) LetGo(member identity.Key, id roster.Hash, visits ...roster.Visit) {
	s.update(func(v *view) {
		v.letGo = appended(v.letGo, member, id)
		for _, visit := range visits {
			v.visits = appended(v.visits, member, visit)
		}
	})
}

// appended leaves lists as it is, since earlier views share it.
func appended[T any](lists map[identity.Key][]T, key identity.Key, value T) map[identity.Key][]T {
	next := map[identity.Key][]T{}
	maps.Copy(next, lists)
	next[key] = append(slices.Clone(lists[key]), value)
	return next
}
