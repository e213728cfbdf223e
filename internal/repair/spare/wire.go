package spare

import (
	"time"

	"errors"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/parity"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
)

// The calls. Only the list is for lenders too. Blocks travel by the replicator.
var (
	reportMethod = rpc.Typed[placement.Stock, allotment]{Method: rpc.Method{ID: 128, Name: "spare.report"}}
	nudgeMethod  = rpc.Typed[struct{}, struct{}]{Method: rpc.Method{ID: 129, Name: "spare.nudge", MaxRequest: 64}}
	offerMethod  = rpc.Typed[offer, struct{}]{Method: rpc.Method{
		ID: 130, Name: "spare.offer", MaxRequest: 128 << 10, MaxReply: 64, Patience: time.Minute,
	}}
	listMethod = rpc.Typed[listRequest, listReply]{Method: rpc.Method{
		ID: 131, Name: "spare.list", Access: rpc.Members, ReadOnly: true, MaxRequest: 4 << 10, Patience: time.Minute,
	}}
	entrustMethod = rpc.Typed[entrustRequest, entrustReply]{Method: rpc.Method{
		ID: 243, Name: "parity.entrust", MaxRequest: 256 << 10, MaxReply: 256 << 10, Patience: time.Minute,
	}}
	// changedMethod tells a maker that the caller's rows have changed.
	changedMethod = rpc.Typed[placement.Group, struct{}]{Method: rpc.Method{
		ID: 245, Name: "parity.changed", MaxRequest: 16, MaxReply: 16,
	}}
	lacksMethod = rpc.Typed[lacksRequest, []bool]{Method: rpc.Method{
		ID: 244, Name: "parity.lacks", ReadOnly: true,
		MaxRequest: 32 * maxAsked, MaxReply: 2 * maxAsked, Patience: time.Minute,
	}}
)

// maxAsked bounds the blocks of a lacksRequest.
const maxAsked = 8192

// lacksRequest asks a sponsor, for each of some blocks, whether it has no copy.
type lacksRequest struct {
	Volume block.Volume `cbor:"1,keyasint,omitempty"`
	IDs    []block.ID   `cbor:"2,keyasint,omitempty"`
}

// errNotNow answers a caller whose roster or verdicts differ, or who is early. It asks again later.
var errNotNow = errors.New("not this host's job just now")

// allotment answers a report.
type allotment struct {
	Ration placement.Ration `cbor:"1,keyasint"`
	Count  uint32           `cbor:"2,keyasint,omitempty"` // changes when sponsors should find out again what has been deleted
}

// offer tells a spare host the volumes of which it should now have other blocks than before.
type offer struct {
	Volumes []block.Volume `cbor:"1,keyasint,omitempty"`
	Popular []block.Volume `cbor:"2,keyasint,omitempty"` // those of them that have a much-read upload
	Covers  []cover        `cbor:"3,keyasint,omitempty"` // the same as Volumes, for a maker of parity
}

// cover is a volume, and the group that should cover its blocks or has done so.
type cover struct {
	_      struct{} `cbor:",toarray"`
	Volume block.Volume
	Group  placement.Group
}

// stripeSets is some stripes of each batch.
type stripeSets = map[parity.BatchID]parity.Set

// entrustRequest is a maker's word to a host of its group's circle.
type entrustRequest struct {
	Group placement.Group `cbor:"1,keyasint,omitempty"`
	Drop  stripeSets      `cbor:"2,keyasint,omitempty"`
	Ready stripeSets      `cbor:"3,keyasint,omitempty"` // whose rows it may now pull
}

type entrustReply struct {
	Have stripeSets `cbor:"1,keyasint,omitempty"` // of which it has a row
	Full bool       `cbor:"2,keyasint,omitempty"`
}

// listRequest asks a sponsor what the caller should have, in the ranges where that differs from what it has.
type listRequest struct {
	Volume block.Volume  `cbor:"1,keyasint,omitempty"`
	Sums   transfer.Sums `cbor:"2,keyasint"`
	// Group, if it is set, asks for the blocks that this group's parity should cover.
	Group *placement.Group `cbor:"3,keyasint,omitempty"`
}

type listReply struct {
	Differ  transfer.RangeSet `cbor:"1,keyasint,omitempty"`
	Entries []entry           `cbor:"2,keyasint,omitempty"`
}

type entry struct {
	ID         block.ID       `cbor:"1,keyasint"`
	Generation uint64         `cbor:"2,keyasint,omitempty"`
	Size       uint32         `cbor:"3,keyasint,omitempty"`
	Kind       placement.Kind `cbor:"4,keyasint,omitempty"`
	Popular    bool           `cbor:"5,keyasint,omitempty"` // the ration favours it for its reads
}

// order is negative for a popular upload, and otherwise grows with its size.
func (e entry) order() int {
	if e.Popular {
		return -1
	}
	return int(e.Kind)
}
