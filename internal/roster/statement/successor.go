package statement

import (
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// MaxFounders is the most laptops that a successor starts from. Even among 300 homes, four of them are then ranked
	// for nearly every partition.
	MaxFounders = 64
	// MinFounders is the homes that a write takes.
	MinFounders = 2
	// MaxVisits is the most that a member can name when they let go. They fit in maxBackingBody.
	MaxVisits = 120
	// maxBackingBody leaves room for fields that later versions add.
	maxBackingBody = 5 << 10
)

// Successor proposes an empty index beside partitions that are stuck. Each vote holds all of it.
type Successor struct {
	Number     uint16              `cbor:"1,keyasint"`
	Partitions roster.PartitionSet `cbor:"2,keyasint"`
	Founders   []roster.Founder    `cbor:"3,keyasint"`
}

// ID names the successor. The index's votes cover it in place of the cooperative's hash, so it covers that.
func (s *Successor) ID(cooperative roster.Hash) roster.Hash {
	return HashOf("successor", []any{cooperative, s})
}

// Valid reports whether the proposal is well formed.
func (s *Successor) Valid() bool {
	switch {
	case s.Number < 1, s.Number > roster.MaxSuccessor:
		return false
	case s.Partitions == roster.PartitionSet{}:
		return false
	case len(s.Founders) < MinFounders, len(s.Founders) > MaxFounders:
		return false
	}
	for i, f := range s.Founders {
		if f.Weight <= 0 || i > 0 && f.Key.Compare(s.Founders[i-1].Key) <= 0 {
			return false
		}
	}
	return true
}

// NewBacking signs a member's vote for a successor.
func NewBacking(cooperative roster.Hash, device identity.Secret, member identity.Key, s Successor) Statement {
	return newSigned(cooperative, device, Act{Member: member, Backs: &s})
}

// NewLeft signs that a member's own device has left for a successor.
func NewLeft(cooperative roster.Hash, device identity.Secret, member identity.Key, successor roster.Hash) Statement {
	return newSigned(cooperative, device, Act{Member: member, Left: successor})
}

// NewRestored signs that a device which has left for a successor has finished its member's restore.
func NewRestored(
	cooperative roster.Hash, device identity.Secret, member identity.Key, successor roster.Hash,
) Statement {
	return newSigned(cooperative, device, Act{Member: member, Restored: successor})
}

// NewLetGo signs that a member gives up what they have in the earlier indexes of a successor's partitions.
// It frees blocks, so it takes the recovery key, which a stolen device lacks.
func NewLetGo(cooperative roster.Hash, recovery identity.Secret, member identity.Key, successor roster.Hash,
	visits ...roster.Visit) Statement {
	return newSigned(cooperative, recovery, Act{Member: member, LetGo: successor, Visits: visits})
}

func (a Act) validAboutSuccessors(size int) bool {
	switch {
	case a.Backs != nil:
		return a.Backs.Valid() && size <= maxBackingBody
	case a.Left != roster.Hash{}, a.Restored != roster.Hash{}:
		return size <= maxBallotBody
	case a.LetGo != roster.Hash{}:
		return len(a.Visits) <= MaxVisits && size <= maxBackingBody
	}
	return true
}
