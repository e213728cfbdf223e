package roster

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Partitions is how many parts the index has.
	Partitions = 1024
	// MaxSuccessor is the highest number of a successor.
	MaxSuccessor = 1000
	// A successor's generation holds, from its high bits to its low ones: the successor's number, the start of its ID,
	// which tells it from a rival, and a count of days. The original's generations never reach the number's bits.
	idBits, countBits = 30, 24
)

// PartitionSet has a bit for each partition of the index.
type PartitionSet [Partitions / 8]byte

// PartitionsOf makes a set.
func PartitionsOf(partitions ...uint16) (set PartitionSet) {
	for _, p := range partitions {
		set[p/8] |= 1 << (p % 8)
	}
	return set
}

// Has reports whether a partition is in the set.
func (s *PartitionSet) Has(p uint16) bool { return p < Partitions && s[p/8]&(1<<(p%8)) != 0 }

// All walks the set in order.
func (s *PartitionSet) All() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for p := range uint16(Partitions) {
			if s.Has(p) && !yield(p) {
				return
			}
		}
	}
}

// Founder is a laptop that answered when a successor was proposed. With its home and that home's weight, the founders
// rank as their homes did then. Others believe a first epoch most readily if ranked hosts hold it.
type Founder struct {
	_      struct{} `cbor:",toarray"`
	Key    identity.Key
	Home   HomeID
	Weight int64
}

// FoundersAmong picks one laptop that answers in each home, in key order.
func FoundersAmong(view View, answering []identity.Key) (founders []Founder) {
	weights := map[HomeID]int64{}
	for _, host := range view.Hosts() {
		weights[host.Home] += host.Weight
	}
	for _, host := range view.Hosts() {
		if !host.Retiring && weights[host.Home] > 0 && slices.Contains(answering, host.Key) {
			founders = append(founders, Founder{Key: host.Key, Home: host.Home, Weight: weights[host.Home]})
			delete(weights, host.Home)
		}
	}
	return founders
}

// Successor is an index that members have started, empty, beside partitions that were stuck.
// The zero value stands for the original index.
type Successor struct {
	ID         Hash
	Number     uint16
	Partitions PartitionSet
	Founders   []Founder // in key order; the ranking picks each partition's first seats among them
	// Used is set if a member who is admitted now has left for it.
	Used bool
	// Dormant is set if it has lost its votes, and all who left for it have been removed. Hosts do not start it.
	Dormant bool
}

// Compare orders successors. The original index comes first.
func (s Successor) Compare(other Successor) int {
	return cmp.Or(cmp.Compare(s.Number, other.Number), s.ID.Compare(other.ID))
}

// Covers reports whether the index has a partition.
func (s Successor) Covers(partition uint16) bool { return s.Number == 0 || s.Partitions.Has(partition) }

// FirstGeneration is that of the index's founding epoch. A block's header holds the generation in which it was
// written, and so tells its holder under which index that was.
func (s Successor) FirstGeneration() uint64 {
	start := binary.BigEndian.Uint64(s.ID[:]) >> (64 - idBits)
	return (uint64(s.Number)<<idBits|start)<<countBits + 1
}

// Counts reports whether a generation is one of this index's. One that no successor can have counts as the original's.
func (s Successor) Counts(generation uint64) bool {
	if s.Number == 0 {
		number := generation >> (idBits + countBits)
		return number == 0 || number > MaxSuccessor
	}
	return generation>>countBits == s.FirstGeneration()>>countBits
}

// Departure is a device's word that it has left the partitions of a successor for that successor. It never again
// uses an earlier index of those partitions for its member's own buckets.
type Departure struct {
	Device    identity.Key
	Successor Hash
	Restored  bool // it has also signed that the member's buckets there are whole, and may be served
}

// Visit says that a member was a guest of an owner's bucket in a partition, and so may have written blocks for it.
type Visit struct {
	_         struct{} `cbor:",toarray"`
	Owner     identity.Key
	Partition uint16
}

// FindSuccessor finds a successor by its ID.
func FindSuccessor(view View, id Hash) (Successor, bool) {
	for _, s := range view.Successors() {
		if s.ID == id {
			return s, true
		}
	}
	return Successor{}, false
}

// IndexOf is the index that has a member's own buckets in a partition: the last for which any of their devices has
// left.
func IndexOf(view View, member identity.Key, partition uint16) Successor {
	for _, s := range slices.Backward(view.Successors()) {
		if s.Covers(partition) && Uses(view, member, s.ID) {
			return s
		}
	}
	return Successor{}
}

// HasLeft reports whether one device of a member has left for a successor.
func HasLeft(view View, member, device identity.Key, id Hash) bool {
	return slices.ContainsFunc(view.Left(member), func(d Departure) bool {
		return d.Device == device && d.Successor == id
	})
}

// Uses reports whether any device of a member has left for a successor.
func Uses(view View, member identity.Key, id Hash) bool {
	return slices.ContainsFunc(view.Left(member), func(d Departure) bool { return d.Successor == id })
}

// HasRestored reports whether a member has finished a restore into a successor.
//
// A device's word has no date, so a thief could sign it after the revocation, and the buckets would seem not to exist. It
// therefore counts only while the device is admitted. To let go takes the phrase, and so counts for good.
func HasRestored(view View, member identity.Key, id Hash) bool {
	return slices.Contains(view.LetGo(member), id) || slices.ContainsFunc(view.Left(member), func(d Departure) bool {
		_, admitted := view.Device(d.Device)
		return d.Restored && d.Successor == id && admitted
	})
}

// GivenUp reports whether a member has let go of all that they have in one partition of an index, or has forfeited it.
func GivenUp(view View, member identity.Key, index Successor, partition uint16) bool {
	for _, id := range view.LetGo(member) {
		s, known := FindSuccessor(view, id)
		if known && s.Covers(partition) && s.Compare(index) > 0 {
			return true
		}
	}
	return view.Forfeited(member)
}

// UploadsGivenUp reports whether nobody holds on to what a member has uploaded in one partition of an index. A block
// names its writer and not its bucket, so that takes the word of every owner whose guest the member was there.
func UploadsGivenUp(view View, member identity.Key, index Successor, partition uint16) bool {
	holdsOn := func(v Visit) bool { return v.Partition == partition && !GivenUp(view, v.Owner, index, partition) }
	return GivenUp(view, member, index, partition) && !slices.ContainsFunc(view.Visits(member), holdsOn)
}
