package backup

import (
	"cmp"
	"context"
	"os"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// witnesses is how many of a disk's files are remembered.
const witnesses = 16

// fewEdits of those may have other contents, as on a stick that holds just one file.
const fewEdits = 2

// earliestBirth is later than the fixed dates that systems make up for the top folder of a FAT disk.
var earliestBirth = time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()

// DiskID tells a disk or a folder from another that has taken its place. Cards and sticks of one make have one label, and
// so are all mounted at one path. No system gives an ID for every kind of disk.
type DiskID struct {
	Born  int64     `json:"born,omitempty"` // of its top folder
	Files []Witness `json:"files"`          // an even sample of those in it

	volume volume // if it has no date of birth
}

// volume is what the system says of a disk. Each field is empty where it says nothing.
type volume struct {
	// Serial is made when the disk is formatted. For a network share it is the address.
	Serial string `json:"serial,omitempty"`
	// Mount is never the same again once the disk has been unplugged.
	Mount string `json:"mount,omitempty"`
}

// diskIDOf has no files yet.
func diskIDOf(ctx context.Context, folder string, isDisk bool) DiskID {
	mark := DiskID{Born: birthOf(folder)}
	if isDisk && mark.Born <= earliestBirth {
		mark.volume = volumeAt(ctx, folder)
		if strings.Trim(mark.volume.Serial, "0-") == "" { // as some cameras format every card
			mark.volume.Serial = ""
		}
	}
	return mark
}

// Witness is one of a disk's files. Its path alone says little: folders are renamed, and cameras name their files alike.
type Witness struct {
	Path     string `json:"path"`
	Size     int64  `json:"size"`
	Modified int64  `json:"modified"`
}

// zoneless is what stays of a likeness when the time zone changes, which moves the dates on a FAT disk.
func zoneless(size, modified int64) likeness { return likeness{size, modified % int64(15*time.Minute)} }

// see may take a file into the sample, which holds those whose paths have the lowest hashes.
func (m *DiskID) see(file Witness) {
	at, known := slices.BinarySearchFunc(m.Files, hashOf(file.Path), func(other Witness, hash pathHash) int {
		return cmp.Compare(hashOf(other.Path), hash)
	})
	if !known && at < witnesses && utf8.ValidString(file.Path) { // JSON would alter any other
		m.Files = slices.Insert(m.Files, at, file)
		m.Files = m.Files[:min(len(m.Files), witnesses)]
	}
}

// fits reports whether a folder, which has the mark current, is the one that was marked.
func (m DiskID) fits(folder string, current DiskID, now *survey) bool {
	was, is := m.volume, current.volume
	switch {
	case m.Born > earliestBirth && m.Born == current.Born, was.Mount != "" && was.Mount == is.Mount:
		return true
	case was.Serial != "" && is.Serial != "":
		return was.Serial == is.Serial
	}
	return m.sharesFiles(folder, now)
}

// sharesFiles reports whether half of the same files are still there, under any name.
func (m DiskID) sharesFiles(folder string, now *survey) bool {
	missed, edited := map[likeness]int{}, 0
	for _, file := range m.Files {
		like := zoneless(file.Size, file.Modified)
		switch info, err := os.Lstat(file.Path); {
		case err == nil && zoneless(info.Size(), info.ModTime().UnixNano()) == like:
		case err == nil && edited < fewEdits:
			edited++
		default:
			missed[like]++
		}
	}
	for _, file := range now.files {
		if len(missed) == 0 {
			break
		}
		if like := zoneless(file.size, file.modified); missed[like] > 0 && isWithin(file.in.path, []string{folder}) {
			delete(missed, like)
		}
	}
	gone := 0
	for _, files := range missed {
		gone += files
	}
	return 2*gone <= len(m.Files)
}

// missSwapped notes each disk that is not the one which an earlier backup found at its path. It returns the marks for
// the next backup, in which those of the missing disks stay.
func (v *survey) missSwapped(ctx context.Context, disks []string, earlier map[string]DiskID) map[string]DiskID {
	marks := map[string]DiskID{}
	for _, disk := range disks {
		now := diskIDOf(ctx, disk, true)
		for _, p := range v.places {
			if nearest(p.path, disks) == disk {
				for _, file := range p.mark.Files {
					now.see(file)
				}
			}
		}
		old := earlier[disk]
		switch {
		case len(now.Files) == 0 || !isMounted(disk): // missDisks reports that, if anything on it is still chosen
			now = old
		case !old.fits(disk, now, v):
			now = old
			v.lacks("the disk at %s is not the one that was there before: plug that in, or add its folder again to "+
				"back this one up", disk)
		}
		marks[disk] = now
	}
	return marks
}
