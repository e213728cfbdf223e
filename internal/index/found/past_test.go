package found

import (
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

func (l *laptop) kept(by identity.Secret, bucket record.Bucket, name byte, counter uint64, detail string) record.Item {
	entry := record.Entry{Name: record.Name{name}, Stamp: record.Stamp{Counter: counter}}
	item, err := record.Sign(by, bucket, record.Record{Entry: entry, Detail: []byte(detail)}, 1, nil)
	if err != nil {
		l.t.Fatal(err)
	}
	return record.Keep(item, record.Since{Generation: 1})
}

// beside is a bucket in the same partition.
func (l *laptop) beside(owner identity.Key) record.Bucket {
	b := record.Bucket{Owner: owner}
	for i := 1; b == l.bucket || b.Partition() != l.bucket.Partition(); i++ {
		b.Salt[0], b.Salt[1] = byte(i), byte(i>>8)
	}
	return b
}

func TestEveryKeptVersionIsFoundByItsOwner(t *testing.T) {
	onLaptop(t, func(l *laptop) {
		const versions = pageLength + 10
		items := []record.Item{l.kept(l.member, l.bucket, 0, 1, "policy"), l.kept(l.member, l.bucket, 2, 1, "")}
		for counter := range uint64(versions) {
			items = append(items, l.kept(l.member, l.bucket, 1, counter+1, ""))
		}
		// Two records under one stamp, where the first page ends.
		items = append(items, l.kept(l.member, l.bucket, 1, versions-pageLength+2, "a thief's"))
		other, second := identity.Generate(), l.beside(l.member.Key())
		l.keep(0, items...)
		l.keep(0, l.kept(other, l.beside(other.Key()), 1, 1, ""), l.kept(l.member, second, 1, 1, ""))

		want := map[record.Bucket]int{l.bucket: len(items), second: 1}
		for _, c := range l.copies(l.owner) {
			read, err := l.read(l.owner, c)
			distinct := map[Version]bool{}
			for _, item := range read {
				distinct[VersionOf(item)] = true
			}
			if err != nil || !c.Aside() || c.SetAside() || len(distinct) != want[c.Bucket] {
				l.t.Fatalf("%+v has %d records, not %d: %v", c.Shelf, len(distinct), want[c.Bucket], err)
			}
			delete(want, c.Bucket)
			policies := 0
			err = l.owner.ReadPolicy(l.t.Context(), c, func(page Page) error { policies += len(page.Items); return nil })
			if err != nil || (policies == 1) != (c.Bucket == l.bucket) {
				l.t.Fatalf("%+v has %d policies: %v", c.Shelf, policies, err)
			}
		}
		if len(want) > 0 || len(l.copies(l.stranger)) > 0 {
			l.t.Fatalf("%v were not found, or a stranger finds some", want)
		}
	})
}
