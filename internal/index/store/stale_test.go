package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/safefile"
)

// redirect changes the page's number in each pointer of a branch page that leads to one page, so that it leads to another.
func redirect(t *testing.T, data []byte, from, to int) {
	const branchFlag, headerSize, elementSize = 1, 16, 16
	order, found := binary.NativeEndian, false
	for page := 0; page < len(data); page += os.Getpagesize() {
		if order.Uint16(data[page+8:]) != branchFlag {
			continue
		}
		for i := range int(order.Uint16(data[page+10:])) {
			if pointer := data[page+headerSize+i*elementSize+8:]; uint32(order.Uint64(pointer)) == uint32(from) {
				order.PutUint64(pointer, order.Uint64(pointer)^uint64(from^to))
				found = true
			}
		}
	}
	if !found {
		t.Fatal("nothing points to the page")
	}
}

// A record is overwritten, and a fault then brings back the page that the commit left behind. No digest notices that before the scrub.
func TestAnOlderPageGivesNoOlderRecord(t *testing.T) {
	size := os.Getpagesize()
	for name, fault := range map[string]func(t *testing.T, before, after []byte, older, newer int){
		"a rotten pointer": func(t *testing.T, _, after []byte, older, newer int) { redirect(t, after, newer, older) },
		"a misdirected write": func(_ *testing.T, _, after []byte, older, newer int) {
			copy(after[newer*size:][:size], after[older*size:])
		},
		"a lost write": func(_ *testing.T, before, after []byte, _, newer int) {
			copy(after[newer*size:][:size], before[newer*size:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Dir: t.TempDir(), Boot: 1}
			s := open(t, config)
			defer s.Close()
			rewritten, path := sample(t, s, 100)[1][0], filepath.Join(config.Dir, FileName)
			var before, after []byte
			text := func(ago uint64) []byte { return fmt.Appendf(nil, "text %02d", rewritten.Stamp.Counter-ago) }
			for range 20 { // so that its page has been in the same place before
				rewritten.Stamp.Counter++
				rewritten.Body = codec.Marshal(record.Signed{Record: record.Record{Entry: record.Entry{Summary: text(0)}}})
				if err := merge(s, rewritten); err != nil {
					t.Fatal(err)
				}
				before = after
				after, _ = os.ReadFile(path)
			}
			if bytes.Count(after, text(1)) != 1 || bytes.Count(after, text(0)) != 1 {
				t.Fatal("the file does not hold each version once")
			}
			fault(t, before, after, bytes.Index(after, text(1))/size, bytes.Index(after, text(0))/size)
			if err := os.WriteFile(path, after, 0o600); err != nil {
				t.Fatal(err)
			}
			var got record.Item
			err := s.View(1, func(tx *Tx) error { got = tx.Get(rewritten.Key); return nil })
			if err == nil && !s.Status(1).Blank && got.Stamp != rewritten.Stamp {
				t.Errorf("the record reads as version %d, and not %d", got.Stamp.Counter, rewritten.Stamp.Counter)
			}
		})
	}
}

func TestABackupPutOverARunningStoreGivesNoOlderAnswer(t *testing.T) {
	for name, restore := range map[string]func(path string, backup []byte) error{
		"copied":  func(path string, backup []byte) error { return os.WriteFile(path, backup, 0o600) },
		"renamed": func(path string, backup []byte) error { return safefile.Write(path, backup, 0o600) },
		"deleted": func(path string, _ []byte) error { return os.Remove(path) },
		// As on a dead disk, no page can be read.
		"emptied": func(path string, _ []byte) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			if runtime.GOOS == "windows" && (name == "renamed" || name == "deleted") {
				t.Skip("Windows replaces no open file")
			}
			synctest.Test(t, func(t *testing.T) {
				s := open(t, Config{Dir: t.TempDir(), Boot: 1})
				all := sample(t, s, 20)
				note := func(text string) error {
					return s.Update(0, func(tx *Tx) error { tx.SetNote("note", []byte(text)); return nil })
				}
				note("older")
				backup, _ := os.ReadFile(s.path())
				all[1][0].Stamp.Counter++
				emptied := s.Update(2, func(tx *Tx) error { tx.DropSome(); tx.DropSome(); return nil }) // and the release notes
				if err := errors.Join(emptied, merge(s, all[1][0]), note("newer"), restore(s.path(), backup)); err != nil {
					t.Fatal(err)
				}
				if err := note("lost"); !errors.Is(err, ErrDamaged) {
					t.Fatalf("a write gets %v", err)
				}
				time.Sleep(2 * mendGap)
				for run := range 2 {
					var text []byte
					err := s.View(0, func(tx *Tx) error { text = tx.Note("note"); return nil })
					if whole := expectWholeOrBlank(t, s, all); err != nil || string(text) != "newer" || s.Status(2).Sum.Count > 0 ||
						(whole == 2) != (name == "copied" || name == "renamed") {
						t.Errorf("%d partitions are whole, the dropped one has %d records, and the note is %q; %v", whole, s.Status(2).Sum.Count, text, err)
					}
					if s.Close(); run == 0 {
						s = open(t, s.config)
					}
				}
			})
		})
	}
}
