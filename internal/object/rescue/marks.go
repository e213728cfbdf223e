package rescue

import (
	"slices"

	"go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/index/found"
)

// maxCompared is more than the copies that a bucket has at one time.
const maxCompared = 256

// markSeen notes versions that the bucket has had, or that its owner does not want.
func (f *file) markSeen(versions []opened) error {
	if len(versions) == 0 {
		return nil
	}
	return f.db.Update(func(tx *bbolt.Tx) error {
		for _, o := range versions {
			if err := tx.Bucket(seenTable).Put(o.key(), []byte{1}); err != nil {
				return err
			}
		}
		return nil
	})
}

func (f *file) wasSeen(o opened) (seen bool) {
	_ = f.db.View(func(tx *bbolt.Tx) error { // if the file is closed, markSeen says so
		seen = tx.Bucket(seenTable).Get(o.key()) != nil
		return nil
	})
	return seen
}

// markCompared notes that the bucket has been compared with these copies, and lacks so many of the file's objects.
func (f *file) markCompared(copies []found.Copy, lacking int64) error {
	return f.change(func(a *about) {
		for _, c := range copies {
			if !slices.Contains(a.Compared, c.Sum) {
				a.Compared = append(a.Compared, c.Sum)
			}
		}
		a.Compared, a.Lacking = a.Compared[max(0, len(a.Compared)-maxCompared):], lacking
	})
}
