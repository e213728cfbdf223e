package copies

import (
	"crypto/sha256"
	"encoding/binary"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// mostSighted bounds the stored sightings, as a thief can sign any number of records.
const mostSighted = 1 << 20

// sightings holds the records that one home alone has shown, by the hash of their bytes.
type sightings map[[sha256.Size]byte]roster.HomeID

// second notes that the host shows the record, and reports whether another home has.
func (seen sightings) second(view roster.View, key identity.Key, item record.Item) bool {
	host, known := roster.Laptop(view, key)
	if !known {
		return false
	}
	hash := sha256.Sum256(item.Body)
	if first, again := seen[hash]; again && first != host.Home {
		delete(seen, hash)
		return true
	}
	seen[hash] = host.Home
	return false
}

// pool stores the sightings that are new. Where another home's is stored, that takes its place, and pool reports true.
func (s *Copier) pool(seen sightings) (seconded bool, err error) {
	hashes := make([][sha256.Size]byte, 0, len(seen))
	for hash := range seen {
		hashes = append(hashes, hash)
	}
	for err == nil && len(hashes) > 0 {
		err = s.Store.Update(sighted, func(tx *store.Tx) error {
			for full := false; len(hashes) > 0 && !full; hashes, full = hashes[1:], tx.Full() {
				hash, home := hashes[0], seen[hashes[0]]
				note := tx.Get(record.Key{Bucket: record.Releases, Name: record.Name(hash[:])})
				ours := record.Stamp{Counter: binary.BigEndian.Uint64(home[:]), Tie: binary.BigEndian.Uint64(home[8:])}
				if note.Stamp.IsZero() && tx.Sum().Count < mostSighted {
					tx.Replace(record.Item{Key: note.Key, Stamp: ours})
				} else if !note.Stamp.IsZero() && note.Stamp != ours {
					seen[hash] = roster.HomeID(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, note.Stamp.Counter), note.Stamp.Tie))
					seconded = true
				}
			}
			return nil
		})
	}
	return seconded, err
}

// dropSightings forgets them once no partition is salvaging.
func (s *Copier) dropSightings() {
	for s.Store.Status(sighted).Sum.Count > 0 && len(s.Store.Partitions(func(state *seat.State) bool { return state.Config.Salvaging() })) == 0 {
		if s.Store.Update(sighted, func(tx *store.Tx) error { tx.DropSome(); return nil }) != nil {
			return
		}
	}
}
