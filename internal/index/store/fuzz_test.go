package store

import (
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// Whatever is written over the file or over one of bodies, a partition has all its rows and bodies, or cannot vote.
func FuzzDamage(f *testing.F) {
	f.Add(false, true, uint8(3), uint16(20), []byte{0xff, 0xff})
	f.Add(true, false, uint8(24), uint16(1000), []byte{0xfe})
	f.Fuzz(func(t *testing.T, inBodies, restarts bool, sector uint8, at uint16, patch []byte) {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Dir: t.TempDir(), Boot: 1}
			s := open(t, config)
			defer func() { s.Close() }()
			first, second := twoAlbums(t, s)
			path := s.path()
			if inBodies {
				path = s.logPath(1)
			}
			s.Update(1, func(tx *Tx) error { tx.SetNote("last", []byte{1}); return nil }) // so both headers lead to the same records
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			info, _ := file.Stat()
			if restarts {
				s.Close()
			}
			file.WriteAt(patch, (int64(sector)*sectorSize+int64(at))%info.Size())
			if restarts {
				s = open(t, config)
			}
			first.isIn(s)
			second.isIn(s)
			s.Scrub(t.Context())
			time.Sleep(time.Minute)
			for _, a := range []*album{first, second} {
				if st := s.Status(a.number); !a.isIn(s) && st.Known() && !st.Blank || s.Failure() != nil {
					t.Errorf("partition %d is neither whole nor blank: %v", a.number, s.Failure())
				}
			}
		})
	})
}
