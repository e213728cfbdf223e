package store

import (
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
)

// locksNote has the last day, since 1970, on which the retention of any record that this host has stored runs out.
const locksNote = "locks"

func dayOf(unixMillis int64) int64 { return unixMillis / (24 * time.Hour).Milliseconds() }

func (t *Tx) noteLock(lock record.Lock) {
	if lock.Mode == record.NoRetention {
		return
	}
	var last int64
	if codec.Unmarshal(t.Note(locksNote), &last) != nil || dayOf(lock.Until) > last {
		t.SetNote(locksNote, codec.Marshal(dayOf(lock.Until)))
	}
}

// HasLocks reports whether some record may be under a retention that runs out yesterday or later. It does not touch the disk.
func (s *Store) HasLocks(now time.Time) bool {
	var last int64
	return s.Recall(locksNote, &last) && dayOf(now.UnixMilli())-1 <= last
}
