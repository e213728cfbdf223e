package store

import (
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

// SetFree says how many more bytes blocks may take on the real disk, whatever the capacity. The store counts its
// writes against that until the next call. A negative number puts the store over its capacity, and deletes nothing.
func (s *Store) SetFree(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = bytes
}

// Counted is the bytes that blocks take. It does not touch the disk, so the latest deletions may be missing.
func (s *Store) Counted() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used
}

// Disk is the most that blocks and the files beside them can take on the real disk. It does not touch the disk.
func (s *Store) Disk() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.others() + s.used + s.free
}

// others is the bytes of the files that share the capacity.
func (s *Store) others() int64 {
	if s.beside == nil {
		return 0
	}
	return min(s.beside(), s.capacity)
}

// limit is the bytes that blocks may take now. It needs s.mu.
func (s *Store) limit() int64 {
	return max(min(s.capacity-s.others(), s.used+s.free), 0)
}

// Failing reports whether the disk is sick or has just failed a write, as when it is fuller than the space that it
// offers.
func (s *Store) Failing() bool {
	if s.health.Fault() != nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.failedAt) <= failedWriteMemory
}

// Room is how a store's space is used.
type Room struct {
	Free  int64 // zero just after a failed write
	Used  int64 // by blocks, those being written included, and by the files beside them
	Taken int64 // by one member's blocks
}

// Room does not wait long for the disk, so the latest deletions may be missing.
func (s *Store) Room(member identity.Key) Room {
	s.settle(time.After(roomPatience))
	s.mu.Lock()
	defer s.mu.Unlock()
	free := s.limit() - s.used - s.reserved
	room := Room{
		Used:  s.others() + s.used + s.reserved,
		Taken: s.members[accountOf(member)],
	}
	if time.Since(s.failedAt) > failedWriteMemory {
		room.Free = free
	}
	return room
}

// Upload is what a store holds of one upload.
type Upload struct {
	Bytes  int64     // on the disk
	Stored time.Time // the latest block
}

// Uploads lists a member's uploads by partition. It goes by the catalogues, and leaves out a shard that cannot be listed.
func (s *Store) Uploads(member identity.Key) map[uint16]map[block.UploadID]Upload {
	all, _ := attempt(s.health, listing, func() (map[uint16]map[block.UploadID]Upload, error) {
		all := map[uint16]map[block.UploadID]Upload{}
		for n := range s.shards {
			if !s.shards[n].exists.Load() {
				continue
			}
			for _, r := range s.catalogued(n) {
				if r.account != accountOf(member) {
					continue
				}
				if all[r.ID.Partition] == nil {
					all[r.ID.Partition] = map[block.UploadID]Upload{}
				}
				uploads := all[r.ID.Partition]
				u := uploads[r.ID.Upload]
				u.Bytes += Footprint(r.Size)
				if r.Stored.After(u.Stored) {
					u.Stored = r.Stored
				}
				uploads[r.ID.Upload] = u
			}
		}
		return all, nil
	})
	return all
}

// catalogued returns a shard's records. It first rebuilds a catalogue that has lost some of those that usage counts.
func (s *Store) catalogued(n int) []Info {
	s.mu.Lock()
	counted := s.shards[n].counted.blocks
	s.mu.Unlock()
	records, _ := s.readCatalogue(n)
	if int64(len(records)) < counted {
		records, _ = s.survey(n) // the census reports a failure
	}
	return records
}
