package spare

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

// SwapEvery is how often at most a lender gives up loans for better ones, which it then has to fetch.
const SwapEvery = 24 * time.Hour

// StockMethod asks a sponsor what lenders could keep. It takes the digest of the last answer, or zero.
var StockMethod = rpc.Typed[uint64, StockReply]{Method: rpc.Method{
	ID: 237, Name: "spare.stock", Access: rpc.Members, ReadOnly: true, MaxRequest: 16, MaxReply: 512 << 10,
}}

// StockReply is what a sponsor offers.
type StockReply struct {
	Digest uint64 `cbor:"1,keyasint"`
	Lots   []Lot  `cbor:"2,keyasint,omitempty"` // left out if the caller has that digest
	// Sure says that the sponsor has run for long enough to have heard from the lenders that now sleep.
	Sure bool `cbor:"3,keyasint,omitempty"`
}

// Lot is the small objects of one volume.
type Lot struct {
	_       struct{} `cbor:",toarray"`
	Volume  block.Volume
	Sum     uint64
	Bytes   int64 // on disk
	Lenders int   // besides the caller
}

// lendable is the grant of a member's device.
func lendable(cell placement.Cell) bool { return !placement.Kind(cell / placement.Lots).Large() }

func (s *sponsor) serveStock(_ context.Context, from identity.Key, known uint64) (StockReply, error) {
	s.mu.Lock()
	surveys := s.surveys
	s.mu.Unlock()
	if surveys == nil {
		return StockReply{}, errNotNow
	}
	reply := StockReply{Digest: 1, Sure: s.began.Awake() > SwapEvery}
	for v, in := range surveys {
		one := Lot{Volume: v, Sum: in.sum(lendable), Bytes: in.lendable, Lenders: s.Repair.Lenders(v, from)}
		if one.Bytes > 0 {
			reply.Lots = append(reply.Lots, one)
			reply.Digest += budget.Mix(one.Sum + uint64(one.Lenders)) //nolint:gosec // a count
		}
	}
	slices.SortFunc(reply.Lots, func(a, b Lot) int { return cmp.Compare(a.Volume, b.Volume) })
	if reply.Digest == known {
		reply.Lots = nil
	}
	return reply, nil
}

// isLender reports whether a caller is a member's own device.
func (c Config) isLender(key identity.Key) bool {
	device, admitted := c.Roster.Current().Device(key)
	return admitted && !device.IsHost()
}
