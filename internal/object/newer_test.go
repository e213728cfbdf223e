package object_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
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
	synctest.Test(t, func(t *testing.T) {
		hosts, member := objecttest.NewHosts(), identity.Generate()
		writer := hosts.Gateway(member)
		want(t, writer.CreateBucketWith(t.Context(), bucket, object.Versioning{Status: object.Enabled}), nil)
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
		config, roster := hosts.Config(member), rostertest.New()
		roster.Outgrow()
		config.Roster = roster
		reader, all := object.New(config), object.VersionQuery{Query: object.Query{Max: 10}}
		for range 2 {
			_, err = reader.ListVersions(t.Context(), bucket, all)
			want(t, err, object.ErrUnavailable)
		}
		_, err = hosts.Gateway(member).ListVersions(t.Context(), bucket, all) // at its own level, the record is junk
		want(t, err, nil)
	})
}

func TestAGuestsObjectOfALaterSealedFormatIsNeitherSkippedNorDeletedWithItsBucket(t *testing.T) {
	inVillage(t, func(v village, owner *object.Gateway, _ *meddler) {
		ctx := v.t.Context()
		want(v.t, owner.Delete(ctx, bucket, "a"), nil)
		guest, m, shared := v.guest(owner)
		m.onPut = func(r *index.Record) { r.Entry.Summary[0] = 4 }
		v.put(guest, shared, "k")
		v.lists(owner, bucket) // at its own level, the record is junk

		v.Roster.Outgrow()
		behind := object.New(object.Config{Member: v.Member("owner"), Index: v.Gateway("owner"), Roster: v.Roster})
		_, err := behind.List(ctx, bucket, object.Query{Max: 10})
		want(v.t, err, object.ErrUnavailable)
		want(v.t, behind.DeleteBucket(ctx, bucket), object.ErrUnavailable)
		want(v.t, owner.DeleteBucket(ctx, bucket), nil)
	})
}
