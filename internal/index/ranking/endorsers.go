package ranking

import (
	"bytes"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// IsEndorsedIn reports whether two of an epoch's seats have endorsed the body of a record in it.
func IsEndorsedIn(view roster.View, epoch seat.Config, body []byte) bool {
	return isEndorsed(view, body, func(e record.Endorsement) (keys [record.Endorsers]identity.Key, found bool) {
		for i, tag := range e.By {
			place := slices.IndexFunc(epoch.Seats, func(s seat.Seat) bool { return record.TagOf(s.Key) == tag })
			if place < 0 {
				return keys, false
			}
			keys[i] = epoch.Seats[place].Key
		}
		return keys, e.Epoch == epoch.Epoch && keys[0] != keys[1]
	})
}

// IsEndorsed reports whether laptops of two homes have endorsed the body of a record, in any epoch. Nobody keeps the seats of
// past epochs, but an honest laptop endorses only as a seat.
func IsEndorsed(view roster.View, body []byte) bool {
	return isEndorsed(view, body, func(e record.Endorsement) (keys [record.Endorsers]identity.Key, found bool) {
		one, other := tagged(view, e.By[0]), tagged(view, e.By[1])
		return [record.Endorsers]identity.Key{one.Key, other.Key}, one.IsHost() && other.IsHost() && one.Home != other.Home
	})
}

func isEndorsed(view roster.View, body []byte, find func(record.Endorsement) ([record.Endorsers]identity.Key, bool)) bool {
	signed, err := record.Decode(body)
	if err != nil || signed.Endorsement == nil {
		return false
	}
	endorsers, found := find(*signed.Endorsement)
	if !found {
		return false
	}
	terms := record.Terms{Successor: successor.Of(view).ID, Epoch: signed.Endorsement.Epoch, Bucket: signed.BucketID()}
	if terms.Outline, err = record.OutlineOf(body); err != nil {
		return false
	}
	for i, key := range endorsers {
		if !terms.SignedBy(key, signed.Endorsement.Signatures[i]) {
			return false
		}
	}
	return true
}

// tagged finds a laptop, admitted or removed. It is zero if there is none.
func tagged(view roster.View, tag record.Tag) roster.Device {
	compare := func(d roster.Device, tag record.Tag) int { return bytes.Compare(d.Key[:len(tag)], tag[:]) }
	for _, laptops := range [][]roster.Device{view.Hosts(), view.Removed()} {
		if i, found := slices.BinarySearchFunc(laptops, tag, compare); found {
			return laptops[i]
		}
	}
	return roster.Device{}
}
