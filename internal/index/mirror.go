package index

import (
	"bytes"

	"github.com/google/btree"

	"keyroute.example/keyroute/internal/index/record"
)

// mirror holds the versions that a follower has been given, about 45 bytes a name, so that it can
// compare digests with any seat of any epoch.
type mirror struct {
	bucket   BucketID
	stamps   *btree.BTreeG[record.Stamp]
	failures int             // changes the lead, in case the last one sent a damaged entry
	slices   [256]record.Sum // by a name's first byte
}

func newMirror(bucket BucketID) *mirror {
	less := func(a, b record.Stamp) bool { return bytes.Compare(a.Name[:], b.Name[:]) < 0 }
	return &mirror{bucket: bucket, stamps: btree.NewG(32, less)}
}

func (m *mirror) version(name Name) Version {
	stamp, _ := m.stamps.Get(record.Stamp{Name: name})
	return stamp.Version
}

// change is what setting the name would add to a digest.
func (m *mirror) change(name Name, to Version) record.Sum {
	return record.Change(record.Key{Bucket: m.bucket, Name: name}, m.version(name), to)
}

func (m *mirror) set(name Name, to Version) {
	m.slices[name[0]] = m.slices[name[0]].Add(m.change(name, to))
	if to.IsZero() {
		m.stamps.Delete(record.Stamp{Name: name})
	} else {
		m.stamps.ReplaceOrInsert(record.Stamp{Name: name, Version: to})
	}
}

func (m *mirror) within(r record.Range) (stamps []record.Stamp) {
	m.stamps.AscendGreaterOrEqual(record.Stamp{Name: r.First}, func(s record.Stamp) bool {
		if r.Contains(s.Name) {
			stamps = append(stamps, s)
		}
		return r.Contains(s.Name)
	})
	return stamps
}

func (m *mirror) children(r record.Range) []record.Sum {
	if r.Depth >= 2 {
		return childSums(r, m.within(r))
	}
	sums := make([]record.Sum, record.Fanout)
	for first, sum := range &m.slices {
		if name := (Name{byte(first)}); sum.Count > 0 && r.Contains(name) {
			sums[r.Branch(name)] = sums[r.Branch(name)].Add(sum)
		}
	}
	return sums
}

func childSums(r record.Range, stamps []record.Stamp) []record.Sum {
	sums := make([]record.Sum, record.Fanout)
	for _, s := range stamps {
		i := r.Branch(s.Name)
		sums[i] = sums[i].Add(record.SumOf(record.Key{Bucket: r.Bucket, Name: s.Name}, s.Version))
	}
	return sums
}

func total(sums []record.Sum) (sum record.Sum) {
	for _, s := range sums {
		sum = sum.Add(s)
	}
	return sum
}
