package store

import (
	"bytes"
	"os"
	"testing"

	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/record"
)

// A file that is mended at a start may have lost a commit unnoticed.
func TestAFileShowsHowFarARunGotUnlessItWasPutBackOrMended(t *testing.T) {
	for befalls, reaches := range map[string]bool{"nothing": true, "an image": false, "rot": false} {
		t.Run(befalls, func(t *testing.T) {
			config := Config{Dir: t.TempDir(), Boot: 1}
			s := open(t, config)
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			must(s.Remember("a note", "which will rot"))
			image, err := os.ReadFile(s.path())
			must(err)
			before := s.Position(7)
			must(s.Update(7, func(tx *Tx) error {
				tx.Replace(record.Item{Key: record.Key{Bucket: record.Releases}, Stamp: record.Stamp{Counter: 1}})
				return nil
			}))
			told := s.Position(7)
			must(s.Remember("another note", "which changes no record"))
			if told <= before || s.Position(7) != told {
				t.Fatalf("the positions are %d, %d and %d", before, told, s.Position(7))
			}
			must(s.Close())
			file, err := os.ReadFile(s.path())
			must(err)
			switch befalls {
			case "an image":
				file = image
				must(lineage.Rewind(config.Dir))
			case "rot":
				file = bytes.ReplaceAll(file, []byte("will rot"), []byte("is rotte"))
			}
			must(os.WriteFile(s.path(), file, 0o600))
			for range 4 {
				config.Boot++
				s = open(t, config)
				if reached := s.Reached(1); reached >= told != reaches {
					t.Errorf("run %d has reached %d of %d", config.Boot, reached, told)
				}
				must(s.Close())
			}
		})
	}
}
