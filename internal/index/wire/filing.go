package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
)

// MaxFiled is the most records that one File call names or carries.
const MaxFiled = 1000

// The calls by which a stuck partition's records reach its successors. Only hosts may make them.
var (
	// File returns those of the request's names that the seat lacks, after it has stored the request's records.
	File = quorum[FileRequest, []record.Name](rpc.Method{
		ID: 179, Name: "index.file", MaxRequest: 2 * record.MaxSize, MaxReply: uploadsReply,
	})
	// Filed asks a host whether a successor has all that the host holds of an earlier index's partition.
	Filed = rpc.Typed[FiledRequest, bool]{Method: rpc.Method{
		ID: 180, Name: "index.filed", ReadOnly: true, MaxReply: briefReply,
	}}
)

// FileRequest offers records of an earlier index.
type FileRequest struct {
	Names  []record.Name `cbor:"1,keyasint,omitempty"` // of their kept items
	Bodies [][]byte      `cbor:"2,keyasint,omitempty"`
}

// FiledRequest names a partition of one index, and a later index.
type FiledRequest struct {
	Partition uint16      `cbor:"1,keyasint,omitzero"`
	From      roster.Hash `cbor:"2,keyasint,omitzero"`
	Into      roster.Hash `cbor:"3,keyasint,omitzero"`
}
