package history

import (
	"testing"
	"time"
)

func TestBucketHistories(t *testing.T) {
	create, drop := BucketRequest{Verb: CreateBucket, Answer: Done}, BucketRequest{Verb: DeleteBucket, Answer: Done}
	put := func(answer Answer) BucketRequest { return BucketRequest{Verb: Put, Value: 1, Answer: answer} }
	get := func(value uint64) BucketRequest { return BucketRequest{Verb: Get, Value: value, Answer: Done} }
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
	} {
		for i := range c.inTurn {
			c.inTurn[i].Began, c.inTurn[i].Ended = int64(2*i), int64(2*i+1)
		}
		if decided, err := CheckBucket(c.inTurn, time.Minute); !decided || (err == nil) != c.legal {
			t.Errorf("%s: %v", name, err)
		}
	}
}
