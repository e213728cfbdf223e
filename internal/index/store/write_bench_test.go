package store

import (
	"encoding/binary"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
)

func photo(first uint64, counter uint64) record.Item {
	var name record.Name
	binary.BigEndian.PutUint64(name[:], first)
	i := item(1, name, counter)
	i.Body = append(i.Body, make([]byte, 541-len(i.Body))...)
	return i
}

func copyInto(s *Store, records int) {
	step := ^uint64(0) / uint64(records)
	for n := 0; n < records; {
		s.Update(1, func(tx *Tx) error {
			for ; n < records && !tx.Brimming(); n++ {
				tx.Replace(photo(uint64(n)*step, 1))
			}
			tx.Bulk()
			return nil
		})
	}
}

// BenchmarkCopy stores records in the order of their names.
func BenchmarkCopy(b *testing.B) {
	s, _ := Open(Config{Dir: b.TempDir(), Boot: 1})
	defer s.Close()
	copyInto(s, b.N)
}

// BenchmarkOverwrite commits one write at a time, in a bucket of 100,000 records.
func BenchmarkOverwrite(b *testing.B) {
	const records = 100_000
	s, _ := Open(Config{Dir: b.TempDir(), Boot: 1})
	defer s.Close()
	copyInto(s, records)
	var pages int64
	for n := uint64(0); b.Loop(); n++ {
		s.Update(1, func(tx *Tx) error {
			err := tx.update(func(tx *Tx) error { tx.Replace(photo(n*7919%records*(^uint64(0)/records), n+2)); return nil })
			pages += tx.Pages()
			return err
		})
	}
	b.ReportMetric(float64(pages)/float64(b.N), "pages/op")
}

// BenchmarkStart opens a file of 100,000 records.
func BenchmarkStart(b *testing.B) {
	config := Config{Dir: b.TempDir(), Boot: 1}
	s, _ := Open(config)
	copyInto(s, 100_000)
	s.Close()
	for b.Loop() {
		s, _ = Open(config)
		s.Close()
	}
}
