package s3

import (
	"context"
	"fmt"
	"testing"

	"keyroute.example/keyroute/internal/index"
)

// noRoomForIdleDeletes refuses a tombstone for a name that has no record.
type noRoomForIdleDeletes struct{ index.Index }

func (x noRoomForIdleDeletes) Put(ctx context.Context, b index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	if held, _ := x.Get(ctx, b, r.Entry.Name); r.Entry.Deleted && held.Record.Entry.Stamp.IsZero() {
		return index.Result{Outcome: index.Refused}, index.ErrQuota
	}
	return x.Index.Put(ctx, b, r, generation)
}

func TestABatchFreesRoomThoughSomeOfItsDeletesFindNone(t *testing.T) {
	a, _ := twoDesks(t)
	batch := "<Delete>"
	for i := range maxBatch {
		if i >= maxBatch-10 {
			a.expect(200, "PUT", fmt.Sprint("/box/", i), "")
		}
		batch += fmt.Sprint("<Object><Key>", i, "</Key></Object>")
	}
	a.Index = noRoomForIdleDeletes{a.Index}
	a.expect(503, "POST", "/box?delete", batch+"</Delete>") // 507 would say that nothing has been deleted
	equal(t, "keys left", field(a.expect(200, "GET", "/box?list-type=2", ""), "KeyCount"), "0")
	a.expect(507, "POST", "/box?delete", "<Delete><Object><Key>absent</Key></Object></Delete>")
}
