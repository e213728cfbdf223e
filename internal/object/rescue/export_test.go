package rescue

import (
	"go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
)

// NoteEarlierCopy leaves the bucket's file as RestoreAs of release 0.5 did.
func (s *Service) NoteEarlierCopy(of index.Bucket, name string) error {
	f, err := s.fileOf(of)
	if err != nil {
		return err
	}
	return f.change(func(a *about) { a.As = name })
}

// Rot flips a bit in the highest record of each name but the policy, in the bucket's file. at picks the byte by the stored size.
func (s *Service) Rot(of index.Bucket, at func(size int) int) error {
	f, err := s.fileOf(of)
	if err != nil {
		return err
	}
	return f.walk(func(names [][]version) error {
		return f.update(func(tx *bbolt.Tx) error {
			for _, versions := range names {
				if v := versions[0]; v.item.Key.Name != index.PolicyName {
					stored := codec.Marshal(kept{Body: v.item.Body})
					stored[at(len(stored))] ^= 1
					if err := tx.Bucket(recordsTable).Put(v.key(), stored); err != nil {
						return err
					}
				}
			}
			return nil
		})
	})
}
