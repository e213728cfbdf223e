package index

import (
	"bytes"

	"github.com/google/btree"

	"keyroute.example/keyroute/internal/index/record"
)

// mirror holds the stamps that a follower has been given, about 45 bytes a name, so that it can
// compare digests with any seat of any epoch.
type mirror struct {
	bucket   BucketID
	stamps   *btree.BTreeG[record.NameStamp]
	failures int             // changes the lead, in case the last one sent a damaged entry
	slices   [256]record.Sum // by a name's first byte
}

func newMirror(bucket BucketID) *mirror {
	less := func(a, b record.NameStamp) bool { return bytes.Compare(a.Name[:], b.Name[:]) < 0 }
	return &mirror{bucket: bucket, stamps: btree.NewG(32, less)}
}

func (m *mirror) stamp(name Name) Stamp {
	holding, _ := m.stamps.Get(record.NameStamp{Name: name})
	return holding.Stamp
}

// change is what setting the name would add to a digest.
func (m *mirror) change(name Name, to Stamp) record.Sum {
	return record.Change(record.Key{Bucket: m.bucket, Name: name}, m.stamp(name), to)
}

func (m *mirror) set(name Name, to Stamp) {
	m.slices[name[0]] = m.slices[name[0]].Add(m.change(name, to))
	if to.IsZero() {
		m.stamps.Delete(record.NameStamp{Name: name})
	} else {
		m.stamps.ReplaceOrInsert(record.NameStamp{Name: name, Stamp: to})
	}
}

func (m *mirror) within(r record.Range) (holdings []record.NameStamp) {
	m.stamps.AscendGreaterOrEqual(record.NameStamp{Name: r.First}, func(s record.NameStamp) bool {
		if r.Contains(s.Name) {
			holdings = append(holdings, s)
		}
		return r.Contains(s.Name)
	})
	return holdings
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

func childSums(r record.Range, holdings []record.NameStamp) []record.Sum {
	sums := make([]record.Sum, record.Fanout)
	for _, s := range holdings {
		i := r.Branch(s.Name)
		sums[i] = sums[i].Add(record.SumOf(record.Key{Bucket: r.Bucket, Name: s.Name}, s.Stamp))
	}
	return sums
}

func total(sums []record.Sum) (sum record.Sum) {
	for _, s := range sums {
		sum = sum.Add(s)
	}
	return sum
}
