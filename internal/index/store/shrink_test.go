package store

import (
	"encoding/binary"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
)

func TestTheFileShrinksAfterACopyIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, withoutLogs(Config{Dir: t.TempDir(), Boot: 1, Reserve: 256 << 10}))
		size := func() int64 {
			info, err := os.Stat(s.path())
			if err != nil {
				t.Fatal(err)
			}
			return info.Size()
		}
		const dropped = sampledPartitions
		body := codec.Marshal(record.Signed{Record: record.Record{Detail: make([]byte, 1000)}})
		for n := uint64(0); n < 20_000; {
			s.Update(dropped, func(tx *Tx) error {
				for range 2000 {
					var name record.Name
					n++
					binary.BigEndian.PutUint64(name[:], n<<40)
					tx.Merge(record.Item{Key: record.Key{Bucket: record.BucketID{9}, Name: name}, Stamp: record.Stamp{Counter: 1}, Body: body})
				}
				tx.Bulk()
				return nil
			})
		}
		all := sample(t, s, 200) // which lie at the file's end
		before := size()
		for s.Status(dropped).Sum.Count > 0 {
			s.Update(dropped, func(tx *Tx) error { tx.DropSome(); return nil })
		}
		time.Sleep(time.Minute)
		if size() > before/10 {
			t.Errorf("the file had %d bytes, and has %d", before, size())
		}
		s.Close()
		s = open(t, s.config)
		defer s.Close()
		if expectWholeOrBlank(t, s, all) != sampledPartitions || s.rewritten {
			t.Error("the file was damaged")
		}
	})
}
