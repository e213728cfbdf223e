package object_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
)

func TestAVersionOfALaterSealedFormatIsNotCalledAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		hosts, writer, reader := pair(t)
		want(t, writer.SetVersioning(ctx, bucket, object.Enabled), nil)
		var ids []string
		for range 3 {
			stored, err := writer.Put(ctx, bucket, "k", nil, body([]byte("x")))
			want(t, err, nil)
			ids = append(ids, stored.VersionID)
			synctest.Wait() // for the filing
		}
		hosts.Tamper(func(buckets map[index.Bucket]map[index.Name]index.Record, _ map[block.ID][]byte) {
			for _, records := range buckets {
				for name, r := range records {
					if name.IsLockable() {
						r.Detail = slices.Concat([]byte{4}, r.Detail[1:])
						records[name] = r
					}
				}
			}
		})
		_, err := reader.StatVersion(ctx, bucket, "k", ids[0])
		want(t, err, object.ErrUnavailable)
		_, err = reader.DeleteVersions(ctx, bucket, "k", ids[:1], false)
		want(t, err, object.ErrUnavailable)
		want(t, put(t, reader, bucket, "k", nil), nil)
	})
}

func TestAListingDoesNotSkipAVersionOfALaterSealedFormat(t *testing.T) {
	if knownbug.Open(t, "later-format-called-absent", `1 of 2 versions are listed`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		hosts, writer, reader := pair(t)
		want(t, writer.SetVersioning(t.Context(), bucket, object.Enabled), nil)
		for range 2 {
			want(t, put(t, writer, bucket, "k", nil), nil)
			synctest.Wait()
		}
		_, err := writer.SetTags(t.Context(), bucket, "k", "", "a=b") // so that the head no longer carries the first
		want(t, err, nil)
		hosts.Tamper(func(buckets records, _ blocks) {
			for _, held := range buckets {
				for name, r := range held {
					if name.IsLockable() {
						r.Entry.Summary = slices.Concat([]byte{4}, r.Entry.Summary[1:])
						held[name] = r
					}
				}
			}
		})
		page, err := reader.ListVersions(t.Context(), bucket, object.VersionQuery{Query: object.Query{Max: 10}})
		if err == nil && len(page.Versions) != 2 {
			t.Errorf("%d of 2 versions are listed", len(page.Versions))
		}
	})
}
