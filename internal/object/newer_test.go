package object_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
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
