package serve

import (
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The calls of readers.
var (
	HostSource = SourceMethods{
		Ask:  rpc.Method{ID: 80, Name: "block.ask", Access: rpc.Members, ReadOnly: true, MaxRequest: block.SmallRequest},
		Pull: rpc.Method{ID: 81, Name: "block.pull", Access: rpc.Members, ReadOnly: true, MaxRequest: block.SmallRequest},
	}
	CacheSource = SourceMethods{
		Ask:  rpc.Method{ID: 82, Name: "cache.ask", Access: rpc.Members, ReadOnly: true, MaxRequest: block.SmallRequest},
		Pull: rpc.Method{ID: 83, Name: "cache.pull", Access: rpc.Members, ReadOnly: true, MaxRequest: block.SmallRequest},
	}
	FillMethod  = rpc.Method{ID: 84, Name: "cache.fill", Access: rpc.Members, MaxRequest: block.SmallRequest + block.MaxSize}
	ShareMethod = rpc.Typed[block.Ref, struct{}]{Method: rpc.Method{ID: 85, Name: "block.share", Access: rpc.Members, MaxRequest: block.SmallRequest}}
	DoubtMethod = rpc.Typed[block.Ref, struct{}]{Method: rpc.Method{ID: 86, Name: "block.doubt", Access: rpc.Members, MaxRequest: block.SmallRequest}}
)

// SourceMethods are the calls that read from a host's store or from a gateway's cache. Both take a
// Query and answer with an offer, which in a successful pull is followed by the bytes.
type SourceMethods struct{ Ask, Pull rpc.Method }

// Query names a run of bytes in a block.
type Query struct {
	_              struct{} `cbor:",toarray"`
	Ref            block.Ref
	Offset, Length uint32
	Patience       block.Millis // the source answers statusBusy rather than queue the bytes for longer
}

// Offer is a source's answer to a query.
type Offer struct {
	_          struct{} `cbor:",toarray"`
	Status     block.Status
	Wait       block.Millis   // until the last of the bytes would have left
	Overloaded bool           // many readers have found a long queue here, so one that can give up should rather than join one
	Hot        bool           // the source is pressed and many want this block: keep it and share it
	Wanted     bool           // this cache lacks the block and would keep it; this host has uplink to spare
	Peers      []identity.Key // gateways that lately offered to share it
}
