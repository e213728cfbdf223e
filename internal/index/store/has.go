package store

import "keyroute.example/keyroute/internal/index/record"

// Has reports whether the record with this print is the name's current one, or is kept.
func (t *Tx) Has(key record.Key, stamp record.Stamp, printed record.Print) bool {
	if held := t.Row(key); held.Stamp == stamp && held.Print() == printed {
		return true
	}
	sought := record.NameStamp{Name: key.Name, Stamp: stamp}
	for kept := range t.past(key.Bucket, sought) {
		if kept.NameStamp != sought {
			break
		}
		if kept.Row().Print() == printed {
			return true
		}
	}
	return false
}
