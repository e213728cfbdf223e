package gateway

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/object"
)

// moveInParts copies an object in ranges of a size, and deletes it.
func (s *street) moveInParts(ctx context.Context, from, to string, size int64) {
	g := s.gateways[0]
	source, err := g.Stat(ctx, "photos", from)
	fixture.Must(s, err)
	id, err := g.CreateUpload(ctx, "photos", to, nil)
	fixture.Must(s, err)
	var parts []object.Part
	for offset := int64(0); offset < source.Size; offset += size {
		r := object.Range{Of: source, Offset: offset, Length: min(size, source.Size-offset)}
		r.Checksums = func(object.Attributes) (object.Attributes, error) { return object.Attributes{}, nil }
		part, _, err := g.CopyPart(ctx, "photos", to, id, len(parts)+1, r)
		fixture.Must(s, err)
		parts = append(parts, part)
	}
	_, err = g.CompleteUpload(ctx, "photos", to, id, parts, nil)
	fixture.Must(s, err)
	fixture.Must(s, g.Delete(ctx, "photos", from))
}

// copiesOf counts the copies of each of an object's blocks.
func (s *street) copiesOf(o object.Object) (counts []int) {
	held := map[object.Location]int{}
	for _, h := range s.hosts {
		for info := range h.Store.All() {
			held[object.Location{Block: info.ID, Volume: info.Volume, Size: info.Size}]++
		}
	}
	for _, at := range o.Locations() {
		counts = append(counts, held[at])
	}
	return counts
}

// collect deletes at once the blocks that no current record names. A host would wait for over a month.
func (s *street) collect(ctx context.Context) {
	for _, h := range s.hosts {
		for info := range h.Store.All() {
			named, err := s.collector.Named(ctx, info.ID.Partition, [][16]byte{info.ID.Upload})
			fixture.Must(s, err)
			if len(named) == 0 {
				fixture.Must(s, h.Store.Delete(info.Ref))
			}
		}
	}
}

func TestCopiesOutlastTheCollectionOfTheirSource(t *testing.T) {
	t.Parallel()
	inStreet(t, 3, 4, 2, func(ctx context.Context, s *street) {
		g, content := s.gateways[0], fixture.RandomBytes(1, format.Stretch+1000)
		fixture.Must(t, g.CreateBucket(ctx, "first"))
		body := object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))}
		_, err := g.Put(ctx, "first", "film", nil, body)
		fixture.Must(t, err)
		time.Sleep(20 * time.Second)
		source, err := g.Stat(ctx, "first", "film")
		fixture.Must(t, err)

		everyone := slices.Concat(s.laptops, s.members)
		before := s.sent(everyone...)
		for _, key := range []string{"whole", "other"} {
			_, err = g.Copy(ctx, source, "photos", key, nil)
			fixture.Must(t, err)
		}
		s.moveInParts(ctx, "other", "cloned", format.Stretch)
		s.moveInParts(ctx, "cloned", "shared", format.Stretch)
		if sent := s.sent(everyone...) - before; sent > len(content)/8 {
			t.Errorf("the copies sent %d bytes", sent)
		}

		fixture.Must(t, g.Delete(ctx, "first", "film"))
		fixture.Must(t, g.DeleteBucket(ctx, "first"))
		s.collect(ctx)
		if left := s.copiesOf(source); slices.Max(left) > 0 {
			t.Fatalf("the source's blocks still have %v copies", left)
		}
		for _, key := range []string{"whole", "shared"} {
			fixture.Must(t, fetch(ctx, s.gateways[1], key, content))
			o, err := g.Stat(ctx, "photos", key)
			fixture.Must(t, err)
			if copies := s.copiesOf(o); slices.Min(copies) < 3 {
				t.Errorf("the blocks of %s have %v copies", key, copies)
			}
		}
	})
}
