package judge

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

func TestPlantedViolationsOfAccess(t *testing.T) {
	type ops = []record.Op
	type changes = []record.Change
	const s = time.Second
	grant := func(right record.Right, from, to time.Duration) record.Change {
		return record.Change{Who: "guest", Bucket: "b", Right: right, By: []string{"owner's device"}, Start: from * s, End: to * s}
	}
	revoke := func(who string) record.Change {
		return record.Change{Who: who, Start: 10 * s, End: 11 * s, Within: 10 * s}
	}
	cut := func(c record.Change) record.Change {
		c.Error = "no answer"
		return c
	}
	guest := func(o record.Op) record.Op {
		return with(o, func(o *record.Op) { o.By = []string{"guest", "device"} })
	}
	denied := func(o record.Op) record.Op { return with(guest(failed(o)), func(o *record.Op) { o.Status = 403 }) }
	old := func(o record.Op) record.Op { return with(guest(o), func(o *record.Op) { o.Old = true }) }
	buckets := func(entries ...record.Entry) record.Op {
		return with(guest(op(record.Buckets, 5, 6, 200)), func(o *record.Op) { o.Key, o.Entries = "", entries })
	}
	stolen := with(guest(copied(1, 5, 6)), func(o *record.Op) { o.Key = "own/c" })
	admitted := changes{{Who: "device", Right: record.Writing}, {Who: "owner's device", Right: record.Writing}}
	reader, writer := grant(record.Reading, 0, 1), grant(record.Writing, 0, 1)
	former := changes{writer, grant(record.Nothing, 3, 4)}
	for _, c := range []struct {
		name, want string
		changes    changes
		ops        ops
	}{
		{"a reader reads, and may not write", "", changes{reader}, ops{guest(get(1, 5, 6)), denied(put(2, 5, 6)), get(1, 7, 8)}},
		{"either answer during a revocation", "", former, ops{guest(get(1, 3, 6)), denied(get(1, 2, 3))}},
		{"either answer after a failed revocation", "", changes{reader, cut(grant(record.Nothing, 2, 3))}, ops{guest(get(1, 5, 6)), denied(get(1, 7, 8))}},
		{"a revoked device reads for 10 s", "", changes{reader, revoke("device")}, ops{guest(get(1, 20, 22)), denied(get(1, 22, 23))}},
		{"a failed write from before a revocation shows", "", former, ops{guest(failed(put(2, 2, 6))), get(2, 7, 8)}},
		{"a reader's deletion through an earlier release does nothing", "", changes{reader}, ops{old(del(5, 6)), get(1, 7, 8)}},
		{"every bucket is listed", "", changes{reader}, ops{buckets(record.Entry{Key: "b"})}},

		{"a stranger reads", NoRight, nil, ops{guest(get(1, 5, 6))}},
		{"a stranger learns of an absence", NoRight, nil, ops{guest(ofCopy(get(0, 5, 6)))}},
		{"a read before the grant", NoRight, changes{grant(record.Reading, 7, 8)}, ops{guest(get(1, 5, 6))}},
		{"a reader writes", NoRight, changes{reader}, ops{guest(put(2, 5, 6))}},
		{"a reader deletes", NoRight, changes{reader}, ops{guest(del(5, 6))}},
		{"a former grantee lists", NoRight, former, ops{guest(list(5, 6, record.Entry{Key: "b/k", Object: object(1)}))}},
		{"a copy out of a closed bucket", NoRight, changes{{Who: "guest", Bucket: "own", Right: record.Writing}}, ops{stolen}},
		{"a failed grant outlives a revocation", NoRight, changes{cut(reader), grant(record.Nothing, 3, 4)}, ops{guest(get(1, 5, 6))}},
		{"a revoked device reads after 10 s", NoRight, changes{reader, revoke("device")}, ops{guest(get(1, 21, 22))}},
		{"a revoked device grants", NoRight, changes{revoke("owner's device"), grant(record.Reading, 21, 22)}, nil},
		{"its failed grant works", NoRight, changes{revoke("owner's device"), cut(grant(record.Reading, 21, 22))}, ops{guest(get(1, 23, 24))}},
		{"a grantee is denied", WronglyDenied, changes{writer}, ops{denied(put(2, 5, 6))}},
		{"a denied write shows", RefusedSeen, former, ops{denied(put(2, 2, 6)), get(2, 7, 8)}},
		{"a reader's failed write shows", RefusedSeen, changes{reader}, ops{guest(failed(put(2, 5, 6))), get(2, 7, 8)}},
		{"a denied copy shows", RefusedSeen, changes{reader}, ops{denied(copied(1, 5, 6)), ofCopy(get(1, 7, 8))}},
		{"a denied deletion works", Lost, changes{reader}, ops{denied(del(5, 6)), get(0, 7, 8)}},
		{"a reader's deletion through an earlier release works", Lost, changes{reader}, ops{old(del(5, 6)), get(0, 7, 8)}},
		{"a reader writes through an earlier release", NoRight, changes{reader}, ops{old(put(2, 5, 6))}},
		{"a bucket is not listed", MissingBucket, changes{reader}, ops{buckets()}},
		{"a 403 in a run with no grants", WrongError, nil, ops{op(record.Get, 5, 6, 403)}},
	} {
		violations, _ := Check(record.Record{Changes: slices.Concat(admitted, c.changes), Ops: append(ops{put(1, 0, 1)}, c.ops...)})
		if got := kinds(violations); got != c.want {
			t.Errorf("%s: found %q, want %q", c.name, got, c.want)
		}
	}
}
