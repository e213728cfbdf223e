package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/knownbug"
)

// redirect changes each pointer in a branch page that leads to one page so that it leads to another.
func redirect(t *testing.T, path string, data []byte, from, to int) {
	const branchFlag, headerSize, elementSize = 1, 16, 16
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	order := binary.NativeEndian
	for page := 0; page < len(data); page += os.Getpagesize() {
		if order.Uint16(data[page+8:]) != branchFlag {
			continue
		}
		for i := range int(order.Uint16(data[page+10:])) {
			if at := page + headerSize + i*elementSize + 8; order.Uint64(data[at:]) == uint64(from) {
				if _, err := file.WriteAt(order.AppendUint64(nil, uint64(to)), int64(at)); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
}

// A record is overwritten. Rot then turns the pointer to its page to the copy that the commit left behind.
func TestAPointerToAnOlderPageGivesNoOlderRecord(t *testing.T) {
	if knownbug.Open(t, "stale-page", `reads as version 2, and not 3`) {
		return
	}
	config := Config{Dir: t.TempDir(), Boot: 1}
	s := open(t, config)
	defer s.Close()
	rewritten, path := sample(t, s, 100)[1][0], filepath.Join(config.Dir, FileName)
	texts := [][]byte{[]byte("the older text"), []byte("the newer text")}
	for _, text := range texts {
		rewritten.Version.Counter++
		rewritten.Body = codec.Marshal(record.Signed{Record: record.Record{Entry: record.Entry{Summary: text}}})
		if err := merge(s, rewritten); err != nil {
			t.Fatal(err)
		}
	}
	data, err := os.ReadFile(path)
	if err != nil || bytes.Count(data, texts[0]) != 1 || bytes.Count(data, texts[1]) != 1 {
		t.Fatal(errors.Join(err, errors.New("the file does not hold each version once")))
	}
	redirect(t, path, data, bytes.Index(data, texts[1])/os.Getpagesize(), bytes.Index(data, texts[0])/os.Getpagesize())
	var got record.Item
	err = s.View(1, func(tx *Tx) error { got = tx.Get(rewritten.Key); return nil })
	if err == nil && !s.Status(1).Blank && got.Version != rewritten.Version {
		t.Errorf("the record reads as version %d, and not %d", got.Version.Counter, rewritten.Version.Counter)
	}
}
