package indextest

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Succeed starts the next successor of the partitions of all the buckets, and waits until it serves Bucket's.
func (c *Cooperative) Succeed(founders ...*Host) roster.Successor {
	c.t.Helper()
	var partitions []uint16
	for _, b := range c.All {
		partitions = append(partitions, b.Partition())
	}
	s := c.Roster.AddSuccessor(roster.PartitionsOf(partitions...), Keys(founders)...)
	c.Await(2*time.Minute, "the successor serves", func() bool { return c.Serves(s, c.Bucket.Partition()) })
	return s
}

// Keys lists the hosts' keys.
func Keys(hosts []*Host) (keys []identity.Key) {
	for _, h := range hosts {
		keys = append(keys, h.Key)
	}
	return keys
}

// SeatIn is the host's seat in a partition of any index.
func (h *Host) SeatIn(s roster.Successor, partition uint16) (indexhost.SeatStatus, bool) {
	if h.Server == nil || h.Indexes.Find(s.ID) == nil {
		return indexhost.SeatStatus{}, false
	}
	seats := h.Indexes.Find(s.ID).Seats()
	i := slices.IndexFunc(seats, func(st indexhost.SeatStatus) bool { return st.Partition == partition })
	if i < 0 {
		return indexhost.SeatStatus{}, false
	}
	return seats[i], true
}

// Serves reports whether every seat of some epoch of an index's partition serves, with the same records.
func (c *Cooperative) Serves(s roster.Successor, partition uint16) bool {
	return slices.ContainsFunc(c.Hosts, func(h *Host) bool {
		first, seated := h.SeatIn(s, partition)
		return seated && !slices.ContainsFunc(first.Seats, func(key identity.Key) bool {
			st, _ := c.Host(key).SeatIn(s, partition)
			return !st.Serving || st.Epoch != first.Epoch || st.Digest != first.Digest
		})
	})
}

// Beside is another bucket of the same owner in the same partition. Each n gives a different one.
func Beside(b index.Bucket, n uint8) index.Bucket {
	next := index.Bucket{Owner: b.Owner, Salt: b.Salt}
	next.Salt[15] ^= n
	for i := 0; next == b || next.Partition() != b.Partition(); i++ {
		next.Salt[12], next.Salt[13], next.Salt[14] = byte(i), byte(i>>8), byte(i>>16)
	}
	return next
}
