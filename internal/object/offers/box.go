// Package offers tells a member of the buckets that others have shared with them by name.
//
// Two members' own devices may never be on at the same time, so the owner leaves a sealed note with a few laptops, and
// the guest asks those. A note gives no access: only the bucket's policy does. So laptops keep notes only in memory,
// and the owner's device leaves them again now and then.
package offers

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// noteLife is how long a laptop keeps a note, and how long an owner goes on leaving it.
	noteLife = 30 * 24 * time.Hour
	maxNote  = 1 << 10
	// maxFromOne keeps one member from crowding out the notes of others.
	maxFromOne = 1000
	maxForOne  = 256
	maxInAll   = 10_000
)

var (
	leaveNote = rpc.Typed[note, struct{}]{Method: rpc.Method{
		ID: 161, Name: "offers.leave", Access: rpc.Members, MaxRequest: maxNote, MaxReply: 16,
	}}
	fetchNotes = rpc.Typed[struct{}, []note]{Method: rpc.Method{
		ID: 162, Name: "offers.fetch", Access: rpc.Members, ReadOnly: true, MaxRequest: 16,
		MaxReply: (maxForOne + 1) * maxNote,
	}}
)

// note shows a laptop only what the bucket's seats know already: who shares which bucket with whom.
type note struct {
	To     identity.Key   `cbor:"1,keyasint"`
	About  index.BucketID `cbor:"2,keyasint"`
	Era    int            `cbor:"3,keyasint,omitempty"` // the guest's, to whose key it is sealed
	Sealed []byte         `cbor:"4,keyasint"`
}

type heldNote struct {
	note
	from identity.Key
	left time.Time
}

// box is the notes that one laptop holds, the oldest first.
type box struct {
	mu    sync.Mutex
	notes []heldNote
}

// Hold has a node keep notes for members.
func Hold(endpoint rpc.Endpoint, members roster.Source) {
	b := new(box)
	leaveNote.Handle(endpoint, func(_ context.Context, caller identity.Key, n note) (none struct{}, _ error) {
		device, admitted := members.Current().Device(caller)
		if !admitted || device.IsHost() || !members.Current().IsMember(n.To) {
			return none, rpc.ErrDenied
		}
		b.add(heldNote{note: n, from: device.Member, left: time.Now()})
		return none, nil
	})
	fetchNotes.Handle(endpoint, func(_ context.Context, caller identity.Key, _ struct{}) ([]note, error) {
		device, admitted := members.Current().Device(caller)
		if !admitted || device.IsHost() {
			return nil, rpc.ErrDenied
		}
		return b.notesFor(device.Member), nil
	})
}

func (b *box) add(n heldNote) {
	b.mu.Lock()
	defer b.mu.Unlock()
	samePair := func(held heldNote) bool { return held.from == n.from && held.To == n.To }
	b.notes = slices.DeleteFunc(b.notes, func(held heldNote) bool {
		return samePair(held) && held.About == n.About || n.left.Sub(held.left) > noteLife
	})
	b.makeRoom(maxForOne, func(held heldNote) bool { return held.To == n.To })
	b.makeRoom(maxFromOne, func(held heldNote) bool { return held.from == n.from })
	b.makeRoom(maxInAll, func(heldNote) bool { return true })
	b.notes = append(b.notes, n)
}

// makeRoom drops a note of a kind that has reached its limit: the oldest from the member who has left the most.
func (b *box) makeRoom(limit int, ofKind func(heldNote) bool) {
	count, most, from := 0, 0, map[identity.Key]int{}
	for _, held := range b.notes {
		if ofKind(held) {
			count++
			from[held.from]++
			most = max(most, from[held.from])
		}
	}
	if count >= limit {
		oldest := slices.IndexFunc(b.notes, func(held heldNote) bool { return ofKind(held) && from[held.from] == most })
		b.notes = slices.Delete(b.notes, oldest, oldest+1)
	}
}

func (b *box) notesFor(member identity.Key) (notes []note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, held := range b.notes {
		if held.To == member {
			notes = append(notes, held.note)
		}
	}
	return notes
}
