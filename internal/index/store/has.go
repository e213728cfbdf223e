package store

import "keyroute.example/keyroute/internal/index/record"

// Has reports whether the record with this print is the name's current one, or is kept.
func (t *Tx) Has(key record.Key, stamp record.Stamp, printed record.Print) bool {
	if held := t.Get(key); held.Stamp == stamp && record.PrintOf(held.Body) == printed {
		return true
	}
	sought := record.NameStamp{Name: key.Name, Stamp: stamp}
	for kept := range t.past(key.Bucket, sought) {
		if kept.NameStamp != sought {
			break
		}
		if record.PrintOf(kept.Item().Body) == printed {
			return true
		}
	}
	return false
}
