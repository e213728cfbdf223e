package store

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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

const records, size = 40_000, 1000

func nth(i int) record.Item {
	it := item(1, record.Name{byte(i >> 8), byte(i)}, 1)
	it.Body = bytes.Repeat([]byte{0xff, byte(i)}, size/2)
	return it
}

func stock(s *Store) {
	s.Update(1, func(tx *Tx) error {
		for i := range records {
			tx.Merge(nth(i))
		}
		tx.Bulk()
		return nil
	})
}

func TestScatteredWritesDoNotMapTheFileInOneCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, most := t.TempDir(), 0
		s := open(t, Config{Dir: dir, BeforeCommit: func() error { time.Sleep(time.Second); return nil }})
		defer s.Close()
		stock(s)
		var group sync.WaitGroup
		for i := range 2 * maxGroup {
			group.Go(func() {
				it := nth(i * (records / 2 / maxGroup))
				it.Key.Name[2] = 1
				s.Update(1, func(tx *Tx) error {
					if i%16 == 0 {
						tx.tx.OnCommit(func() { most = max(most, residentKB(t, filepath.Join(dir, FileName))) })
					}
					tx.Merge(it)
					return nil
				})
			})
		}
		if group.Wait(); s.Status(1).Sum.Count != records+2*maxGroup || most<<10 > maxCommitMapped+maxMapped/2 {
			t.Errorf("%d records, and %d kB mapped", s.Status(1).Sum.Count, most)
		}
	})
}

func TestPagesThatWereReadDoNotStayMapped(t *testing.T) {
	dir := t.TempDir()
	s := open(t, Config{Dir: dir})
	defer s.Close()
	stock(s)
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

// A snapshot's marks must change in one commit, however many pages they lie on.
func TestAnUpdateThatCannotBeSplitGivesUpItsPages(t *testing.T) {
	dir, kb := t.TempDir(), 0
	s := open(t, Config{Dir: dir})
	defer s.Close()
	stock(s)
	s.Update(1, func(tx *Tx) error {
		for i := 0; i < records; i += 20 {
			tx.Replace(record.Item{Key: nth(i).Key})
		}
		tx.tx.OnCommit(func() { // the commit lasts until this returns
			for range 1000 {
				if kb = residentKB(t, filepath.Join(dir, FileName)); kb<<10 <= maxCommitMapped {
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
		return nil
	})
	if kb == 0 || kb<<10 > maxCommitMapped {
		t.Errorf("%d kB stay mapped", kb)
	}
}
