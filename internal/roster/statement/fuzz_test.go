package statement

import (
	"reflect"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Places that a settlement gives are valid, and read back the same.
func FuzzPlaces(f *testing.F) {
	places := []roster.Place{{Name: identity.Key{1}, Home: roster.HomeID{1}, Weight: 1}, {Name: identity.Key{2}, Home: roster.HomeID{1}, Shared: 1}}
	body := codec.Marshal(placed{places, new(roster.Whole)})
	f.Add(append([]byte{0, 0, 0, byte(len(body))}, body...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var week, again Week
		for part := range slices.Chunk(data[:min(len(data), MaxListed*hashBytes/2)], hashBytes) {
			week.Votes = append(week.Votes, roster.Hash(append(part, make([]byte, hashBytes)...)))
		}
		changes, steady := week.Places()
		again.SetPlaces(changes, steady)
		if read, share := again.Places(); !slices.Equal(read, changes) || !reflect.DeepEqual(share, steady) {
			t.Errorf("%+v reads back as %+v", changes, read)
		}
	})
}
