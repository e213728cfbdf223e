package store

import (
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
)

const lossesNote = "losses"

// Loss is what mending has cost a partition that is blank for no other reason. Its state, with its votes, is whole.
type Loss struct {
	_       struct{} `cbor:",toarray"`
	Epoch   uint64
	Held    record.Sum // the digest of its records before
	Lacking record.Sum // that, less the digest of those that were left
}

// Losses gives them by partition. One counts only while its partition is blank in its epoch.
func (s *Store) Losses() (losses map[uint16]Loss) {
	s.Recall(lossesNote, &losses) // mostly there is no note
	return losses
}

// Losses is Store.Losses.
func (t *Tx) Losses() (losses map[uint16]Loss) {
	_ = codec.Unmarshal(t.Note(lossesNote), &losses) // mostly there is no note
	return losses
}

// HasRegained reports whether the lost records are known to be back. Among later writes, only a single one can be
// told by its digest.
func (t *Tx) HasRegained(loss Loss) bool {
	if loss.Held.Count == 0 { // the digest itself was lost
		return false
	}
	if t.sum == loss.Held {
		return true
	}
	if loss.Lacking.Count != 1 {
		return false
	}
	for bucket := range t.Buckets(record.BucketID{}) {
		for row := range t.Rows(bucket.Range) {
			if record.ChecksumOf(row.Key, row.Stamp) == loss.Lacking {
				return true
			}
		}
	}
	return false
}
