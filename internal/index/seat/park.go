package seat

// A partition is parked by an ordinary change, to an epoch that serves nothing and so cannot change its records.
// That epoch names their digest. Its seats, the restart voters, are many, mostly asleep, and need hold no records: they
// only vote on the next epoch. Any host whose copy has the digest is a parked replica, and can give the records to a restart voter.
// So the morning needs any one of the night's hosts, and not most of them. model/parking.pml checks these rules.

import (
	"encoding/binary"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

// A digest takes sumWords in Config.Given, and its hash hashWords more.
const sumWords, hashWords = 8, 8

// Park is the parked epoch that follows this one. It begins no generation, as that would change the digest.
func (c Config) Park(restartVoters []identity.Key, sum record.Sum, awake time.Duration) Config {
	next := Config{Partition: c.Partition, Epoch: c.Epoch + 1, Generation: c.Generation, Age: c.Age + uint32(awake/time.Second)}
	next.Objections, next.Strict, next.Shut = c.Objections, c.Strict, c.stillShut()
	for _, key := range restartVoters {
		next.Seats = append(next.Seats, Seat{Key: key})
	}
	for _, word := range []uint64{sum.Count, sum.Weight, sum.Hi, sum.Lo} {
		next.Given = append(next.Given, uint32(word>>32), uint32(word))
	}
	if sum != sum.Checksum() {
		for word := range slices.Chunk(sum.Hash[:], 4) {
			next.Given = append(next.Given, binary.BigEndian.Uint32(word))
		}
	}
	return next
}

// Parked reports whether the epoch is a parked one.
func (c Config) Parked() bool {
	hasDigest := len(c.Given) == sumWords || len(c.Given) == sumWords+hashWords
	return hasDigest && len(c.Seats) > 0 && c.Seats[0].Boot == 0
}

// ParkedSum is the digest of a parked epoch's records.
func (c Config) ParkedSum() record.Sum {
	word := func(i int) uint64 { return uint64(c.Given[2*i])<<32 | uint64(c.Given[2*i+1]) }
	sum := record.Sum{Count: word(0), Weight: word(1), Hi: word(2), Lo: word(3)}
	for i, part := range c.Given[sumWords:] {
		binary.BigEndian.PutUint32(sum.Hash[4*i:], part)
	}
	return sum
}

// Carries reports whether the epoch is parked, and a copy with that digest is its records.
func (c Config) Carries(sum record.Sum) bool { return c.Parked() && c.ParkedSum().Matches(sum) }

// Pinned reports whether a copy with that digest must stay as it is. It may be the only one of a parked epoch,
// from the moment that its host votes for that.
func (s State) Pinned(sum record.Sum) bool {
	return s.Config.Carries(sum) || s.Accepted != nil && s.Accepted.Link.Config.Carries(sum)
}

// Source reports whether others may copy the host's records, whose digest is sum, as the epoch's.
func (s State) Source(self Seat, sum record.Sum) bool { return s.Holds(self) || s.Config.Carries(sum) }
