package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The calls with which gateways list a bucket. A quorum answers the first three, and any one seat the others.
var (
	Since = quorum[SinceRequest, SinceReply](rpc.Method{ID: 72, Name: "index.since", Access: rpc.Members, ReadOnly: true, MaxReply: snapshot.MaxHead + snapshot.MaxChanges<<7})
	// Turn returns the device to which the seat has given the turn.
	Turn = quorum[TurnRequest, identity.Key](rpc.Method{ID: 73, Name: "index.turn", Access: rpc.Members, ReadOnly: true})
	// Fingerprints has that of each name's entry, or zero if the seat has no record of it.
	Fingerprints = quorum[EntriesRequest, []snapshot.Hash](rpc.Method{ID: 71, Name: "index.fingerprints", Access: rpc.Members, ReadOnly: true, MaxReply: snapshot.MaxChanges << 5})
	// Entries leaves out the names that the seat has no record of.
	Entries = rpc.Typed[EntriesRequest, []record.Entry]{Method: rpc.Method{ID: 74, Name: "index.entries", Access: rpc.Members, ReadOnly: true}}
	// Pages returns the spans one after another, or nothing if the seat lacks one.
	Pages = rpc.Typed[PagesRequest, []byte]{Method: rpc.Method{ID: 75, Name: "index.pages", Access: rpc.Members, ReadOnly: true, MaxReply: snapshot.MaxPack + briefReply}}
	// Publish reports whether the seat now has all that was sent.
	Publish = rpc.Typed[PublishRequest, bool]{Method: rpc.Method{ID: 76, Name: "index.publish", Access: rpc.Members, MaxRequest: rpc.MaxMessage, MaxReply: briefReply}}
)

// The calls with which seats copy snapshots from each other.
var (
	Snapshots = rpc.Typed[uint16, []Ranked]{Method: rpc.Method{ID: 77, Name: "index.snapshots", ReadOnly: true}}
	Snapshot  = rpc.Typed[record.BucketID, Marked]{Method: rpc.Method{ID: 78, Name: "index.snapshot", ReadOnly: true}}
	// Pack returns nothing if the seat lacks the pack.
	Pack = rpc.Typed[PackRequest, []byte]{Method: rpc.Method{ID: 79, Name: "index.pack", ReadOnly: true, MaxReply: snapshot.MaxPack + briefReply}}
)

// SinceRequest asks for a seat's snapshot of a bucket, and for what has changed since.
type SinceRequest struct {
	Bucket record.Bucket `cbor:"1,keyasint,omitzero"`
	// The caller has this snapshot, and the changes since with this hash.
	Have        snapshot.Rank `cbor:"2,keyasint,omitzero"`
	HaveChanges snapshot.Hash `cbor:"5,keyasint,omitzero"`
	// Known, if set, has the tags of those changes, and asks for a Patch.
	Known []snapshot.Tag `cbor:"6,keyasint,omitempty"`
	// Calm says that the seats will probably list the same changes. A brief one then sends only their hash. If the caller
	// lacks up to MaxShown of them, the others send those entries too.
	Calm bool `cbor:"7,keyasint,omitzero"`
	// Partial asks for the first changes if there are too many to send them all.
	Partial bool `cbor:"4,keyasint,omitzero"`
}

// MaxShown is more changes than a bucket has while its owner keeps up.
const MaxShown = 96

// SinceReply leaves out what the caller has.
type SinceReply struct {
	Sum     record.Sum        `cbor:"1,keyasint,omitzero"`
	Rank    snapshot.Rank     `cbor:"2,keyasint,omitzero"`
	Signed  []byte            `cbor:"3,keyasint,omitempty"`
	Changes []snapshot.Change `cbor:"4,keyasint,omitempty"` // in the order of their names
	More    bool              `cbor:"5,keyasint,omitzero"`  // there are more than snapshot.MaxChanges
	Same    bool              `cbor:"6,keyasint,omitzero"`  // the caller has the snapshot and the changes
	Patch   *snapshot.Patch   `cbor:"7,keyasint,omitempty"` // in place of Changes
	Hash    snapshot.Hash     `cbor:"8,keyasint,omitzero"`  // likewise
	Entries []record.Entry    `cbor:"9,keyasint,omitempty"`
	Shown   snapshot.Hash     `cbor:"10,keyasint,omitzero"` // HashEntries of those, even if they are left out
}

// TurnRequest takes, renews or ends a turn. A bucket has one for writing its snapshot, and one for reading
// all its records. Turns save work, and no answer depends on them.
type TurnRequest struct {
	Bucket record.Bucket `cbor:"1,keyasint,omitzero"`
	Write  bool          `cbor:"2,keyasint,omitzero"`
	End    bool          `cbor:"3,keyasint,omitzero"`
}

// EntriesRequest asks for up to snapshot.MaxChanges entries.
type EntriesRequest struct {
	Bucket record.Bucket `cbor:"1,keyasint,omitzero"`
	Names  []record.Name `cbor:"2,keyasint,omitempty"`
}

// PagesRequest asks for up to snapshot.MaxPack bytes.
type PagesRequest struct {
	Bucket record.Bucket   `cbor:"1,keyasint,omitzero"`
	Spans  []snapshot.Span `cbor:"2,keyasint,omitempty"`
}

// PublishRequest stores packs, and then a snapshot if it has one.
type PublishRequest struct {
	Bucket   record.Bucket `cbor:"1,keyasint,omitzero"`
	Packs    [][]byte      `cbor:"2,keyasint,omitempty"`
	Snapshot Marked        `cbor:"3,keyasint,omitzero"`
}

// Marked is a signed root, with what it holds for the names that the receiver may otherwise get wrong.
type Marked struct {
	Signed []byte           `cbor:"1,keyasint,omitempty"`
	Marks  []snapshot.Entry `cbor:"2,keyasint,omitempty"`
}

// Ranked says which snapshot of a bucket a seat has.
type Ranked struct {
	Bucket record.Bucket `cbor:"1,keyasint,omitzero"`
	Rank   snapshot.Rank `cbor:"2,keyasint,omitzero"`
}

// PackRequest asks for a whole pack.
type PackRequest struct {
	Bucket record.Bucket `cbor:"1,keyasint,omitzero"`
	Pack   snapshot.Hash `cbor:"2,keyasint,omitzero"`
}
