package control

import (
	"fmt"
	"testing"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/usage"
)

func TestABucketThatCannotBeMeasuredGetsPlainWords(t *testing.T) {
	buckets := []usage.Bucket{{Cause: fmt.Errorf("%w: no quorum in partition 7", object.ErrUnavailable)}, {}}
	if sayPlainly(buckets); buckets[0].Plain != tooFewAwake || buckets[1].Plain != "" {
		t.Errorf("%+v", buckets)
	}
}
