package copies

import (
	"slices"

	"keyroute.example/keyroute/internal/index/record"
)

// coversKin reports whether a tombstone is all that says of a live record that it has been deleted. If it expired, that
// version would be back. The record must name it too, so no writer can keep more such tombstones than there are versions.
func (j *judge) coversKin(key record.Key, tombstone record.Record) bool {
	return slices.ContainsFunc(tombstone.Kin, func(name record.Name) bool {
		kin, _ := record.Decode(j.tx.Get(record.Key{Bucket: key.Bucket, Name: name}).Body) // there may be none
		return !kin.Record.Entry.Deleted && slices.Equal(kin.Record.Kin, []record.Name{key.Name})
	})
}
