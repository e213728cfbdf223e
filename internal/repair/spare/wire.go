package spare

import (
	"time"

	"errors"

	"keyroute.example/keyroute/internal/block"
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
)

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
}

// listRequest asks a sponsor what the caller should have, in the ranges where that differs from what it has.
type listRequest struct {
	Volume block.Volume  `cbor:"1,keyasint,omitempty"`
	Sums   transfer.Sums `cbor:"2,keyasint"`
}

type listReply struct {
	Differ  transfer.RangeSet `cbor:"1,keyasint,omitempty"`
	Entries []Entry           `cbor:"2,keyasint,omitempty"`
}

// Entry is a block that a sponsor lists.
type Entry struct {
	ID         block.ID       `cbor:"1,keyasint"`
	Generation uint64         `cbor:"2,keyasint,omitempty"`
	Size       uint32         `cbor:"3,keyasint,omitempty"`
	Kind       placement.Kind `cbor:"4,keyasint,omitempty"`
	Popular    bool           `cbor:"5,keyasint,omitempty"` // the ration favours it for its reads
}

// order is negative for a popular upload, and otherwise grows with its size.
func (e Entry) order() int {
	if e.Popular {
		return -1
	}
	return int(e.Kind)
}
