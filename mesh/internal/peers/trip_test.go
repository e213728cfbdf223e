package peers

import (
	"testing"
	"time"
)

func TestAnAnswerThatWasNotHeldDoesNotShortenTheLeastRoundTrip(t *testing.T) {
	const actual = 55 * time.Millisecond
	var trip Trip
	trip.SampleRTT(time.Second, actual, 0)
	trip.SampleRTT(2*time.Second, actual, 100*time.Millisecond)
	if trip.Least != actual {
		t.Fatalf("the least round trip is %v", trip.Least)
	}
}
