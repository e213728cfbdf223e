package history

import (
	"testing"
	"time"
)

func TestBucketHistories(t *testing.T) {
	create, drop := BucketRequest{Verb: CreateBucket, Answer: Done}, BucketRequest{Verb: DeleteBucket, Answer: Done}
	put := func(answer Answer) BucketRequest { return BucketRequest{Verb: Put, Value: 1, Answer: answer} }
	get := func(value uint64) BucketRequest { return BucketRequest{Verb: Get, Value: value, Answer: Done} }
	swap := func(old, value uint64, answer Answer) BucketRequest {
		return BucketRequest{Verb: Put, If: &old, Value: value, Answer: answer}
	}
	failedDelete := BucketRequest{Verb: Delete, Answer: Unknown}
	for name, c := range map[string]struct {
		inTurn []BucketRequest
		legal  bool
	}{
		"a failed put appears":                   {[]BucketRequest{create, put(Unknown), get(0), get(1)}, true},
		"a failed put never appears":             {[]BucketRequest{create, put(Unknown), drop, create, get(0)}, true},
		"a failed put appears in the next life":  {[]BucketRequest{create, put(Unknown), drop, create, get(1)}, false},
		"a refused put appears":                  {[]BucketRequest{put(NoBucket), create, get(1)}, false},
		"a full bucket is deleted":               {[]BucketRequest{create, put(Done), drop}, false},
		"a full bucket is absent":                {[]BucketRequest{create, put(Done), {Verb: HeadBucket, Answer: NoBucket}}, false},
		"a failed delete erases an earlier put":  {[]BucketRequest{create, put(Done), failedDelete, get(1), get(0)}, true},
		"a failed delete erases a following put": {[]BucketRequest{create, failedDelete, put(Done), get(0)}, false},
		"a key is created twice":                 {[]BucketRequest{create, swap(0, 1, Done), swap(0, 2, Done)}, false},
		"a chain of swaps":                       {[]BucketRequest{create, put(Done), swap(1, 2, Done), swap(1, 3, Unmet), get(2)}, true},
		"a true condition is refused":            {[]BucketRequest{create, put(Done), swap(1, 2, Unmet)}, false},
		"a refused swap appears":                 {[]BucketRequest{create, put(Done), swap(0, 2, Unmet), get(2)}, false},
		"a failed swap replaces another value":   {[]BucketRequest{create, put(Done), swap(0, 2, Unknown), get(2)}, false},
	} {
		for i := range c.inTurn {
			c.inTurn[i].Began, c.inTurn[i].Ended = int64(2*i), int64(2*i+1)
		}
		if decided, err := CheckBucket(c.inTurn, time.Minute); !decided || (err == nil) != c.legal {
			t.Errorf("%s: %v", name, err)
		}
	}
}
