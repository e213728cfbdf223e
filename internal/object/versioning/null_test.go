package versioning

import (
	"context"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// buryNull gives "k" the versions "3", "null" and "1", and leaves versioning suspended.
func (s street) buryNull() {
	set := func(status object.VersioningStatus) { s.must(s.owner.SetVersioning(s.t.Context(), bucket, status)) }
	s.put("k", "1")
	set(object.Suspended)
	s.put("k", "null")
	set(object.Enabled)
	s.put("k", "3")
	set(object.Suspended)
	time.Sleep(time.Second)                                          // until "null" has been filed
	_, err := s.owner.SetTags(s.t.Context(), bucket, "k", "", "a=b") // after which the head no longer carries "null"
	s.must(err)
}

// slowReader runs meanwhile before it reads a version's own record.
type slowReader struct {
	index.Index
	meanwhile func()
}

func (r slowReader) GetHinted(
	ctx context.Context, in index.Bucket, name index.Name, hint func(index.Record),
) (index.Lookup, error) {
	if name.IsLockable() {
		r.meanwhile()
	}
	return r.Index.GetHinted(ctx, in, name, hint)
}

func TestTheNullVersionIsFoundWhileItIsReplaced(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		s.buryNull()
		replace := sync.OnceFunc(func() {
			s.put("k", "new")
			time.Sleep(time.Second) // for the filing
		})
		reader := s.device("owner", func(c *object.Config) { c.Index = slowReader{c.Index, replace} })
		o, err := reader.StatVersion(s.t.Context(), bucket, "k", object.NullVersion)
		s.must(err)
		if got, err := contents(s.t.Context(), o); got != "new" {
			s.t.Fatalf("it reads %q, %v", got, err)
		}
	})
}

func TestAPageThatEndsAtTheNullVersionGoesOnFromThere(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		s.buryNull()
		query := object.VersionQuery{Query: object.Query{Max: 2}}
		first, err := s.owner.ListVersions(s.t.Context(), bucket, query)
		s.must(err)
		s.put("k", "new")
		query.After, query.AfterVersion = first.Next, first.NextVersion
		rest, err := s.owner.ListVersions(s.t.Context(), bucket, query)
		s.must(err)
		if oldest := s.holds("k", "new", "3", "1")[2]; len(rest.Versions) != 1 || rest.Versions[0].VersionID != oldest {
			s.t.Fatalf("the second page has %+v", rest.Versions)
		}
	})
}
