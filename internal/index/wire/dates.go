package wire

import (
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/rpc"
)

// Dates says how old a host's copies of the partitions are, or with none named, all of its copies. Numbers from
// record.Partitions on are of the records that it has set aside.
var Dates = rpc.Typed[[]uint16, map[uint16]Date]{Method: rpc.Method{ID: 67, Name: "index.dates", Access: rpc.Members, ReadOnly: true, MaxRequest: 64, MaxReply: 64 << 10}}

// Date says when a copy was last known to be the partition's.
type Date struct {
	Passed   uint64 `cbor:"1,keyasint,omitzero"` // generations, by then
	Complete bool   `cbor:"2,keyasint,omitzero"` // it then had every record
	Long     bool   `cbor:"3,keyasint,omitzero"` // ago, by the host's own clock too
	Sure     bool   `cbor:"4,keyasint,omitzero"` // it was a seat's then, or matched one; otherwise the date is a guess
	Agreed   uint64 `cbor:"5,keyasint,omitzero"` // most seats have held each of its records up to this generation
}

// dateMargin allows for the generations that a write may take to commit, and to reach every seat.
const dateMargin = 4

// Lapsed reports whether the copy may have missed a deletion whose tombstone had expired before the rescue. Lying seats can
// make generations pass, but cannot move the host's clock.
func (d Date) Lapsed(rescued seat.Config) bool { return d.Long && !d.covers(rescued) }

// Whole reports whether the copy has every record that the rescue would count as seat.Config.Outlived.
func (d Date) Whole(rescued seat.Config) bool { return d.Complete && d.covers(rescued) }

// Shows reports whether a record of that generation in the copy has been the partition's. A write that failed is gone from
// the seats once its generation has expired, unless it has taken effect.
func (d Date) Shows(generation uint64) bool {
	return d.Sure && seat.Passed(generation)+1 < d.Passed || d.Agreed != 0 && generation <= d.Agreed
}

func (d Date) covers(rescued seat.Config) bool {
	return d.Passed+seat.TombstoneGenerations > rescued.Generation/seat.RecoveryLeap+dateMargin
}
