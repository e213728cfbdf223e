package store

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
)

func residentKB(t *testing.T, path string) int {
	maps, _ := os.ReadFile("/proc/self/smaps")
	match := regexp.MustCompile(regexp.QuoteMeta(path) + `\n(?s:.*?)Rss: +(\d+)`).FindSubmatch(maps)
	if match == nil {
		t.Skip("the file's mapping is not listed")
	}
	kb, _ := strconv.Atoi(string(match[1]))
	return kb
}

func TestPagesThatWereReadDoNotStayMapped(t *testing.T) {
	const records, size = 40_000, 1000
	dir := t.TempDir()
	s := open(t, Config{Dir: dir})
	defer s.Close()
	nth := func(i int) record.Item {
		it := item(1, record.Name{byte(i >> 8), byte(i)}, 1)
		it.Body = bytes.Repeat([]byte{0xff, byte(i)}, size/2)
		return it
	}
	s.Update(1, func(tx *Tx) error {
		for i := range records {
			tx.Merge(nth(i))
		}
		tx.Bulk()
		return nil
	})
	s.View(1, func(tx *Tx) error {
		var walked []record.Item
		for it := range tx.Items(record.Range{Bucket: record.BucketID{1}}) {
			walked = append(walked, it)
		}
		for i, it := range walked { // the bodies outlive the unmapping
			if want := nth(i); !bytes.Equal(it.Body, want.Body) || !bytes.Equal(tx.Get(want.Key).Body, want.Body) {
				t.Fatalf("record %d has changed", i)
			}
		}
		if kb := residentKB(t, filepath.Join(dir, FileName)); len(walked) != records || kb > records*size/1024/4 {
			t.Errorf("%d kB are mapped after reading %d records", kb, len(walked))
		}
		return nil
	})
}
