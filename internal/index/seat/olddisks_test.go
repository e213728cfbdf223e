package seat

import (
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

func TestWithoutProofTheHostsThatAVoteNamesAreUnheardToo(t *testing.T) {
	epoch, reports := Config{Epoch: 2, Start: new(record.Sum)}, Reports{}
	for i := range byte(4) {
		epoch.Seats = append(epoch.Seats, Seat{Key: identity.Key{i + 1}, Boot: 1})
		reports[identity.Key{i + 1}] = Report{Boot: 2}
	}
	expect := func(when string, lost func(identity.Key) bool, want ...identity.Key) {
		t.Helper()
		if got := epoch.Unheard(reports, lost); !slices.Equal(got, want) {
			t.Errorf("%s: %v are unheard, want %v", when, got, want)
		}
	}
	expect("all have rebooted and answer", nil)

	newcomer := identity.Key{9}
	next := Config{Epoch: 3, Seats: []Seat{epoch.Seats[1], epoch.Seats[2], {Key: newcomer, Boot: 1}}}
	reports[epoch.Seats[0].Key] = Report{Boot: 2, Accepted: &Proposal{Link: Link{Config: next}}}
	expect("one has voted", nil, newcomer)
	expect("the newcomer is lost", func(key identity.Key) bool { return key == newcomer })

	reports[epoch.Seats[1].Key], reports[epoch.Seats[2].Key] = Report{Boot: 1}, Report{Boot: 1}
	expect("half are live", nil)
}
