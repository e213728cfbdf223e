package backup

import (
	"cmp"
	"os"
	"slices"
	"time"
	"unicode/utf8"
)

// witnesses is how many of a disk's files are remembered.
const witnesses = 16

// earliestBirth is later than the fixed dates that systems make up for the top folder of a FAT disk.
var earliestBirth = time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()

// Mark tells a disk or a folder from another that has taken its place. Cards and sticks of one make have one label, and
// so are all mounted at one path. No system gives an ID for every kind of disk.
type Mark struct {
	Born  int64    `json:"born,omitempty"` // of its top folder
	Files []string `json:"files"`          // an even sample of those in it
}

// see may take a file into the sample, which holds those whose paths have the lowest hashes.
func (m *Mark) see(path string) {
	hash := hashOf(path)
	at, known := slices.BinarySearchFunc(m.Files, hash, func(file string, hash pathHash) int {
		return cmp.Compare(hashOf(file), hash)
	})
	if !known && at < witnesses && utf8.ValidString(path) { // JSON would alter any other
		m.Files = slices.Insert(m.Files, at, path)
		m.Files = m.Files[:min(len(m.Files), witnesses)]
	}
}

// fits reports whether a folder is the one that was marked: it has the same date of birth, or half of the same files.
func (m Mark) fits(folder string) bool {
	if m.Born > earliestBirth && m.Born == birthOf(folder) {
		return true
	}
	gone := 0
	for _, path := range m.Files {
		if _, err := os.Lstat(path); err != nil {
			gone++
		}
	}
	return 2*gone <= len(m.Files)
}

// missSwapped notes each disk that is not the one which an earlier backup found at its path. It returns the marks for
// the next backup, in which those of the missing disks stay.
func (v *survey) missSwapped(disks []string, earlier map[string]Mark) map[string]Mark {
	marks := map[string]Mark{}
	for _, disk := range disks {
		now := Mark{Born: birthOf(disk)}
		for _, p := range v.places {
			if nearest(p.path, disks) == disk {
				for _, path := range p.mark.Files {
					now.see(path)
				}
			}
		}
		old := earlier[disk]
		switch {
		case len(now.Files) == 0 || !isMounted(disk): // missDisks reports that, if anything on it is still chosen
			now = old
		case !old.fits(disk):
			now = old
			v.lacks("the disk at %s is not the one that was there before: plug that in, or add its folder again to "+
				"back this one up", disk)
		}
		marks[disk] = now
	}
	return marks
}
