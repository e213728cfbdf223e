package rescue

import (
	"math"
	"slices"

	"go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/roster"
)

// maxCompared is more than the copies that a bucket has at one time.
const maxCompared = 256

// mark says for which bucket of its name a version is no longer lacking. Each restore makes a new bucket, and may leave
// out what the last one had. So a mark counts the restores.
type mark byte

const (
	unseen mark = iota
	// forItself is for the version's own bucket. Release 0.5 wrote only this mark.
	forItself
)

// markOf is for the bucket that has taken the name of a found one.
func (s *Service) markOf(replaced index.Bucket) mark {
	now := roster.IndexOf(s.Roster.Current(), s.member.Key(), replaced.Partition())
	return forItself + mark(min(now.Number, math.MaxUint8-1))
}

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
