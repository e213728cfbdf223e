package wire

import (
	"encoding/binary"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/rpc"
)

// Scan describes one range of a bucket's names: by its entries if they fit a reply, and otherwise by its children.
var Scan = quorum[ScanRequest, ScanReply](rpc.Method{
	ID: 232, Name: "index.scan", Access: rpc.Members, ReadOnly: true, MaxReply: 2 * MaxScanBytes,
})

// A range fits a reply if it has at most MaxScanned entries, whose summaries take at most MaxScanBytes.
const MaxScanned, MaxScanBytes = 2048, 1 << 20

// ScanRequest asks about all of a range's records, unless Since or Closing is set.
type ScanRequest struct {
	Bucket record.Bucket `cbor:"1,keyasint,omitzero"`
	First  record.Name   `cbor:"2,keyasint,omitzero"`
	Depth  uint8         `cbor:"3,keyasint,omitzero"`
	// Since asks only about the names that have changed since this snapshot.
	Since snapshot.Rank `cbor:"4,keyasint,omitzero"`
	// Closing asks only about live records, for an owner who wants to delete the bucket. The seat must have this policy.
	Closing *record.Stamp `cbor:"5,keyasint,omitempty"`
	// Have is a digest of all the range's records, with which the caller needs nothing.
	Have *record.Sum `cbor:"6,keyasint,omitempty"`
	// Cells is HashCells of what the caller has. The reply leaves out the cells in which the seat has the same.
	Cells  []snapshot.Hash `cbor:"7,keyasint,omitempty"`
	Split  bool            `cbor:"8,keyasint,omitzero"` // send the children even if the entries fit
	Prints bool            `cbor:"9,keyasint,omitzero"` // send each entry's print, and not only a hash of them all
}

// ScanReply has only a Sum if that is the caller's.
type ScanReply struct {
	Sum      record.Sum     `cbor:"1,keyasint,omitzero"` // of all the range's records
	Replaced bool           `cbor:"2,keyasint,omitzero"` // the seat has another snapshot
	Children []record.Sum   `cbor:"3,keyasint,omitempty"`
	Differs  []bool         `cbor:"4,keyasint,omitempty"` // for each cell
	Entries  []record.Entry `cbor:"5,keyasint,omitempty"` // from the lead
	Prints   []EntryPrint   `cbor:"6,keyasint,omitempty"`
	Hash     snapshot.Hash  `cbor:"7,keyasint,omitzero"` // HashEntries of what the seat would send as the lead
}

// EntryPrint stands for an entry.
type EntryPrint struct {
	_     struct{} `cbor:",toarray"`
	Name  record.Name
	Stamp record.Stamp
	Print snapshot.Hash
}

// HashEntries stands for a list of entries.
func HashEntries(entries []record.Entry) snapshot.Hash {
	if len(entries) == 0 {
		return snapshot.Hash{}
	}
	return snapshot.HashOf(codec.Marshal(entries))
}

// CellOf is the one of so many cells in which a name lies.
func CellOf(name record.Name, cells int) int {
	return int(binary.BigEndian.Uint16(name[len(name)-2:])) % cells
}

// HashCells divides stamps, which are in the order of their names, into cells. It returns a hash of each.
func HashCells(stamps []record.NameStamp, cells int) []snapshot.Hash {
	divided := make([][]record.NameStamp, cells)
	for _, s := range stamps {
		cell := CellOf(s.Name, cells)
		divided[cell] = append(divided[cell], s)
	}
	hashes := make([]snapshot.Hash, cells)
	for cell, some := range divided {
		hashes[cell] = snapshot.HashOf(codec.Marshal(some))
	}
	return hashes
}
