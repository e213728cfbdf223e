package judge

import (
	"testing"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

func TestConditions(t *testing.T) {
	swap := func(start, end time.Duration, old, etag string, status int) record.Op {
		object := record.Object{ETag: etag}
		return record.Op{Kind: record.Put, Key: "b/k", If: old, Sent: object, Got: object, Start: start, End: end, Status: status}
	}
	seen := func(at time.Duration, etag string) record.Op {
		return record.Op{Kind: record.Get, Key: "b/k", Got: record.Object{ETag: etag}, Start: at, End: at + 1, Status: 200}
	}
	const none = record.NoObject
	first := swap(0, 1, none, "a", 200)
	for name, c := range map[string]struct {
		ops   []record.Op
		legal bool
	}{
		"one of two wins":             {[]record.Op{first, swap(2, 5, "a", "b", 200), swap(3, 4, "a", "c", 412)}, true},
		"both win":                    {[]record.Op{first, swap(2, 5, "a", "b", 200), swap(3, 4, "a", "c", 200)}, false},
		"both lose":                   {[]record.Op{first, swap(2, 5, "a", "b", 412), swap(3, 4, "a", "c", 412)}, false},
		"one loses to one that fails": {[]record.Op{first, swap(2, 5, "a", "b", 503), swap(3, 4, "a", "c", 412)}, true},
		"one that failed wins too":    {[]record.Op{first, swap(2, 5, "a", "b", 200), swap(3, 4, "a", "c", 503), seen(6, "c")}, false},
		"a refused one is seen":       {[]record.Op{first, swap(2, 3, "x", "b", 412), seen(4, "b")}, false},
		"two create":                  {[]record.Op{first, swap(0, 1, none, "b", 200)}, false},
		"a second creator is refused": {[]record.Op{first, swap(0, 1, none, "b", 412)}, true},
		"the only creator is refused": {[]record.Op{swap(0, 1, none, "b", 412)}, false},
		"a plain write came first":    {[]record.Op{first, swap(2, 3, "", "b", 200), swap(4, 5, "a", "c", 200)}, false},
		"a plain write comes last":    {[]record.Op{first, swap(3, 4, "", "b", 200), swap(2, 5, "a", "c", 200), seen(6, "b")}, true},
		"a plain write comes between": {[]record.Op{first, swap(3, 4, "", "b", 200), swap(2, 5, "a", "c", 200), seen(6, "c")}, false},

		"a 409 was replaced at once":   {[]record.Op{first, swap(2, 7, "a", "b", 409), seen(3, "b"), swap(5, 6, "", "c", 200), seen(8, "c")}, true},
		"a 409 stays current":          {[]record.Op{first, swap(2, 7, "a", "b", 409), swap(5, 6, "", "c", 503), seen(3, "b"), seen(8, "b")}, false},
		"a 409 lands later":            {[]record.Op{first, swap(2, 5, "a", "b", 409), swap(3, 4, "", "c", 503), seen(6, "a"), seen(8, "b")}, false},
		"a 409 is built on later":      {[]record.Op{first, swap(2, 5, "a", "b", 409), swap(3, 4, "", "c", 503), swap(6, 7, "b", "d", 200)}, false},
		"a 409 has no rival":           {[]record.Op{first, swap(2, 3, "a", "b", 409), swap(4, 5, "", "c", 200)}, false},
		"a 409 has an undecided rival": {[]record.Op{first, swap(2, 3, "", "c", 503), swap(4, 5, "a", "b", 409)}, true},
	} {
		if violations, _ := Check(record.Record{Ops: c.ops}); (len(violations) == 0) != c.legal {
			t.Errorf("%s: %+v", name, violations)
		}
	}
}
