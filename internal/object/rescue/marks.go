package rescue

import (
	"slices"

	"go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/index/found"
)

// maxCompared is more than the copies that a bucket has at one time.
const maxCompared = 256

// mark says for which bucket a version is no longer lacking. A higher one includes the lower.
type mark byte

const (
	// forItself is the version's own bucket. That has had it, but a restore may yet leave it out. Release 0.5 wrote
	// only this mark.
	forItself mark = 1
	forAll    mark = 2 // the bucket that has replaced that one too
)

// markSeen notes versions that the bucket has had, or that its owner does not want.
func (f *file) markSeen(versions []opened, m mark) error {
	if len(versions) == 0 {
		return nil
	}
	return f.update(func(tx *bbolt.Tx) error {
		for _, o := range versions {
			if err := tx.Bucket(seenTable).Put(o.key(), []byte{byte(m)}); err != nil {
				return err
			}
		}
		return nil
	})
}

func (f *file) wasSeen(o opened, m mark) (seen bool) {
	_ = f.view(func(tx *bbolt.Tx) error { // if the file is closed, markSeen says so
		stored := tx.Bucket(seenTable).Get(o.key())
		seen = len(stored) > 0 && mark(stored[0]) >= m
		return nil
	})
	return seen
}

// markCompared notes that the bucket has been compared with these copies, and lacks so many of the file's objects.
func (f *file) markCompared(copies []found.Copy, lacking int64, m mark) error {
	return f.change(func(a *about) {
		if a.ComparedFor != m {
			a.Compared, a.ComparedFor = nil, m
		}
		for _, c := range copies {
			if !slices.Contains(a.Compared, c.Sum) {
				a.Compared = append(a.Compared, c.Sum)
			}
		}
		a.Compared, a.Lacking = a.Compared[max(0, len(a.Compared)-maxCompared):], lacking
	})
}
