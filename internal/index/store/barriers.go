package store

import "keyroute.example/keyroute/internal/index/record"

// exact is the value in versionsTable for a conditional record.
var exact = []byte{1}

// listed is a kept record's value in versionsTable.
func listed(r record.Record) []byte {
	if r.Exact {
		return exact
	}
	return present
}

// HasBarrierAbove reports whether the key has a conditional record above the stamp, current or kept.
func (t *Tx) HasBarrierAbove(key record.Key, stamp record.Stamp) bool {
	held := t.Row(key)
	if held.Stamp.Compare(stamp) <= 0 {
		return false
	}
	if key.Name.Guarded() || decodeBody(t.Item(held)).Record.Exact {
		return true
	}
	end := string(words(^stamp.Counter, ^stamp.Tie))
	for rest, value := range t.scan(versionsTable, t.key(key.Bucket[:], key.Name[:]), nil) {
		if string(rest) >= end {
			break
		}
		if string(value) == string(exact) {
			return true
		}
	}
	return false
}
