package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The round between those of a write, in a strict epoch. It takes two seats, and stores nothing. Its request is that of the
// put, with an encoded record.Outline in place of each body.
var (
	// Endorse returns the seat's signature of the record.Terms.
	Endorse = quorum[PutRequest, identity.Signature](rpc.Method{
		ID: 196, Name: "index.endorse", Access: rpc.Members, ReadOnly: true, MaxRequest: record.MaxSize + 32<<10,
	})
	// EndorseBatch returns one for each claim, which is zero if the seat does not endorse that record.
	EndorseBatch = quorum[PutBatchRequest, []identity.Signature](rpc.Method{
		ID: 197, Name: "index.endorse_batch", Access: rpc.Members, ReadOnly: true, MaxRequest: 2 * MaxBatch * MaxBatched, MaxReply: MaxBatch << 7,
	})
)
