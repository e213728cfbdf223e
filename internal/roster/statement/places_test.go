package statement

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/roster"
)

func TestPlacesTakeAsManySettlementsAsTheyNeed(t *testing.T) {
	for laptops, wantWeeks := range map[int]int{3: 1, 700: 1, 2400: 3} {
		var hosts []roster.Device
		for i := range laptops {
			hosts = append(hosts, roster.Device{Key: sha256.Sum256(fmt.Append(nil, i)), Home: roster.HomeID{1, byte(i)}, Weight: 500e9, Steady: i%3 == 0})
		}
		first, recorded, weeks := roster.FirstPlaces(hosts), roster.Places{}, 0
		for ; !recorded.Fixed && weeks < 10; weeks++ {
			m := Motion{Kind: Settle, Week: new(Week)}
			m.Week.SetPlaces(first.Changes(recorded, nil), &first.Steady)
			if !m.valid(roster.Hash{}) {
				t.Fatalf("%d laptops: the settlement is not valid", laptops)
			}
			recorded = recorded.Record(m.Week.Places())
		}
		if weeks != wantWeeks || recorded.Steady != first.Steady || !slices.Equal(recorded.List, first.List) {
			t.Errorf("%d laptops: %d places after %d weeks", laptops, len(recorded.List), weeks)
		}
	}
}

func TestMalformedPlacesChangeNothing(t *testing.T) {
	var negative Week
	negative.SetPlaces([]roster.Place{{Home: roster.HomeID{1}, Weight: -1}}, new(roster.Share))
	for _, w := range []Week{negative, {Votes: []roster.Hash{{0xff}}}, {Votes: []roster.Hash{{3: 9, 4: 0xff}}}} {
		if changes, steady := w.Places(); changes != nil || steady != nil {
			t.Errorf("%x gives %v", w.Votes, changes)
		}
	}
}
