package judge

import (
	"strings"
	"testing"

	"keyroute.example/keyroute/lab/witness/record"
)

func TestPlantedBucketRaces(t *testing.T) {
	type ops = []record.Op
	mb := func(from, to int) record.Op { return op(record.MakeBucket, from, to, 200) }
	rb := func(from, to int) record.Op { return op(record.RemoveBucket, from, to, 204) }
	head := func(from, to int) record.Op { return op(record.HeadBucket, from, to, 200) }
	says := func(o record.Op, status int, code string) record.Op {
		return with(o, func(o *record.Op) { o.Status, o.Code, o.Got = status, code, record.Object{} })
	}
	gone := func(o record.Op) record.Op { return says(o, 404, "NoSuchBucket") }
	full := func(o record.Op) record.Op { return says(o, 409, "BucketNotEmpty") }
	for _, c := range []struct {
		name, want string
		ops        ops
	}{
		{"the write wins", "", ops{put(1, 2, 5), full(rb(3, 4)), get(1, 6, 7), list(6, 7, record.Entry{Key: "b/0", Object: object(1)})}},
		{"the removal wins", "", ops{gone(put(1, 2, 5)), rb(3, 4), gone(get(1, 6, 7)), mb(8, 9), get(0, 10, 11)}},
		{"a failed removal takes effect late", "", ops{failed(rb(2, 3)), head(4, 5), gone(head(6, 7))}},
		{"a failed write takes effect late", "", ops{failed(put(1, 2, 3)), get(0, 4, 5), full(rb(6, 7))}},

		{"both win", BucketRace, ops{put(1, 2, 5), rb(3, 4)}},
		{"a write is lost in a bucket that stays", BucketRace, ops{put(1, 2, 5), failed(rb(3, 4)), get(0, 6, 7)}},
		{"a full bucket is missing", BucketRace, ops{put(1, 2, 5), failed(rb(3, 4)), gone(head(6, 7))}},
		{"a removed bucket serves", BucketRace, ops{failed(put(1, 2, 5)), rb(3, 4), get(1, 6, 7)}},
		{"a refused write is in the next bucket", BucketRace, ops{gone(put(1, 2, 5)), rb(3, 4), mb(6, 7), get(1, 8, 9)}},
		{"a failed write is in the next bucket", BucketRace, ops{failed(put(1, 2, 3)), rb(4, 5), mb(6, 7), get(1, 8, 9)}},
		{"a failed removal undoes a later creation", BucketRace, ops{failed(rb(2, 3)), mb(4, 5), gone(head(6, 7))}},
		{"an empty bucket is called full", BucketRace, ops{full(rb(2, 3))}},
		{"a write is not listed", BucketRace, ops{put(1, 2, 3), list(4, 5)}},
		{"a bucket is not listed", BucketRace, ops{op(record.Buckets, 2, 3, 200)}},
	} {
		all := append(ops{mb(0, 1)}, c.ops...)
		for i := range all {
			all[i].Expect, all[i].Key = record.Racing, strings.Replace(all[i].Key, "/k", "/0", 1)
		}
		if violations, _ := Check(record.Record{Ops: all}); kinds(violations) != c.want {
			t.Errorf("%s: found %q, want %q", c.name, kinds(violations), c.want)
		}
	}
}
